# Bug 877: streams that never become calls take uncounted memory

## How it showed

An independent review sent bursts of malformed heads, without a token, on 300 gRPC connections. The node grew by about 0.7 MiB for each connection. At that rate the 8,192 connections that
a node allows would take over 5 GiB. Frames for streams that were never opened do the same. Builds from before [bug 872](bug-872-cancelled-calls-break-a-connection.md) behave alike.

Well-formed heads could take more for a while. With 550 health checks begun on each of 1,400 connections, a node on three busy cores grew from 50 MiB to 2.8 GiB in 30 s, and then kept 1.4 GiB.

## The cause

The h2 library resets a malformed stream itself, and the node never sees it. The stream still takes a place in the connection's tables, which never shrink. A refused health check does too,
and its refusal waits there for the connection's next round, uncharged. One round reads 8 KiB, which can open 900 streams, and h2 remembers 1,024 resets. Nothing bounded the sum over all connections.

## The fix

A stranger is a connection that has had no call succeed and has sent no commit.

- The node follows the headers of frames before h2 sees them (`api/server/frames.rs`), and a stranger's round ends after 48 frames. The rest of its ration carries over, so the rule against floods
  judges the same bytes as before. Counting bytes would not do, since one large commit would then look like thousands of streams.
- A stranger is closed once its tables hold 128 streams more than the most calls that it has had waiting, which are charged. No commit has begun on such a connection, so none can apply twice.
- The budget of [bug 876](bug-876-idle-connections-keep-the-memory-of-their-bursts.md) now takes h2's own count of its streams, so it also covers the malformed streams of clients with a token.
  Once h2 remembers all the resets that it may, streams can come and go within a round, and that round's frames are added. Those clients are retired as before, and never closed during a commit.

This is what a node took with 1,400 connections, on three busy cores, in runs of 12 s, and of 40 s for the second row. It began with about 50 MiB. In the first case, the build before the fix reached 1,242 MiB in 30 s.

| Each connection sends | Peak, in MiB | Connections closed |
|---|---|---|
| 550 health checks that are only begun | 89 | all |
| 550 health checks that end with their heads | 314 | none |
| 300 whole health checks | 223 | none |
| 130 health checks that are only begun | 267 | none |
| 128 malformed heads | 180 | none |
| 2,048 bad `PRIORITY` frames for streams that were never opened | 64 | all |
| 17 health checks with 440 headers each | 167 | none |

## The test

`streams_that_never_become_calls_fit_in_their_connections_reserve` and `bursts_of_health_checks_fit_in_their_connections_reserve`. Their 200 connections may keep 50 MiB. They kept 142 and 122 MiB before the fix,
and keep 1 and 20 now. `a_new_connection_may_send_many_heads_before_its_first_body` shows that waiting calls do not get a connection closed, and
`a_strangers_round_reads_few_frames_but_a_whole_ration_of_a_large_request` tests the rounds. `the_malformed_streams_of_clients_get_their_connections_retired` covers the count for clients with a token.

## The cost

A new connection's first burst is read 24 calls to a round, in smaller reads, until one of them succeeds or is a commit. If over a hundred of its calls are refused before their bodies arrive, and none has
succeeded, it may be closed. Every connection looks at each frame's header once more. The count of streams needs h2's feature `unstable`, so a later release of h2 may rename it.
