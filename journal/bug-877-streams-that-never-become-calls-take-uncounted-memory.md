# Bug 877: streams that never become calls take uncounted memory

This bug is open.

## How it showed

An independent review sent bursts of malformed heads, without a token, on 300 gRPC connections. The node grew by about 0.7 MiB for each connection. At that rate the 8,192 connections that
a node allows would take over 5 GiB. Frames for streams that were never opened do the same. Builds from before [bug 872](bug-872-cancelled-calls-break-a-connection.md) behave alike.

Well-formed heads can take more for a while. With 550 health checks begun on each of 1,400 connections, a node on three busy cores grew from 50 MiB to 2.8 GiB in 30 s, served no new connection
meanwhile, and then kept 1.4 GiB. Its established client was served as usual. Commit `7751d7f` grew as fast. The likely cause is that calls are charged only when they first run, which may be in their
connection's next round. The budget of bug 876 counts these streams, but at far less than they then take. The test below does not show this part.

## The cause

The h2 library resets such a stream itself, and the node never sees it. The stream still takes a place in the connection's tables, which never shrink. One round of reading and the 1,024
remembered resets bound each connection, but nothing bounds their sum.

## What was tried

The budget of [bug 876](bug-876-idle-connections-keep-the-memory-of-their-bursts.md) cannot simply count them. The library tells the size of its tables only through an unstable feature, and
a stream may come and go within one call to it. The bytes that a round has read bound the streams, but by that measure one large commit would look like thousands of streams, and would
get honest connections retired. A fix needs to follow the frames before h2 does, or to close a connection that has gone for long without a good call. Neither was built.

## The test

`known_issue_877_streams_that_never_become_calls_fit_in_their_connections_reserve` is expected to fail. Its 200 connections keep about 140 MiB, where their reserves are 50.
Until it passes, limit the connections of untrusted hosts with a firewall.
