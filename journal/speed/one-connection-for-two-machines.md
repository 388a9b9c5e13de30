# One connection for two machines

*A busy node's packets to its peers fell to a fifth. Pings were not the cost, and loopback shows no gain in CPU.*

**The problem.** We had reasoned that a node of the peak has up to 256 links, whose pings take 35,000 packets a second while it is idle. We meant to merge the pings of a pair of machines in the protocol.

## The count

**That guess was wrong.** Placement keeps regions aligned, so a node has 4 peers however large the cluster is, as long as its regions have equal numbers of nodes. With 16 partitions that makes 64 links, and 256 is the number of their connections.
On real machines an idle node folded onto one worker, and sent about 400 segments a second to its peers. Under load it had 32 busy connections, one for each worker and peer.

This is what one node of a demo sent in a second, with 16 partitions on 8 workers that could not fold. It received as much. The segments are from `ss`, for each socket, in single runs.

| Segments | Idle, at `99eddadd` | Idle, with trunks | 4,500 writes and 36,000 reads in the cluster, at `99eddadd` | With trunks |
|---|---|---|---|---|
| Streams: votes, pings, barriers and closes | 653 | 207 | 4,254 | 680 |
| Their bare acknowledgements | 163 | 59 | 424 | 66 |
| Other connections to nodes: keep-alives, gossip and large entries | 187 | 148 | 192 | 172 |
| Their bare acknowledgements | 162 | 102 | 157 | 129 |
| **All to other nodes** | **1,165** | **516** | **5,027** | **1,047** |
| To its one gateway | 16 | 16 | 1,692 | 1,758 |

At 5,000 writes, its streams had about 20,000 votes, 2,560 regular pings and pongs, 1,200 of barriers, and 340 messages of closes. Those figures are worked out from the node's counters of events. So pings were an eighth of the messages, and they already left in the votes' packets.
**What grew was workers times peers,** since each pair of workers wrote once in its own beat.

## The options

| Design | |
|---|---|
| One ping for a pair of machines, or traffic in place of a ping | Not built. It saves no packet under load. A pong also vouches for one partition's votes, and shows that its worker runs, so a shared one would have to ask every worker |
| All streams ride on one worker's connection | Not built. It needs no thread, but every message waits for that worker's rest at both ends, and that worker decodes for all. If it is stuck, all partitions lose their leases |
| Whichever worker ends a turn writes the shared socket | Not built. It helps only the sender. One thread must still read |
| **A thread that only moves bytes** | Built |

Streams were numbered already, and could [ride on any other partition's connection](partitions-that-fold.md#how-partitions-share-a-connection). So **neither the wire nor the protocol has changed,** and a pong still cannot pass a vote. A node of `8ca22a63` reads a trunk on one worker, and passes the messages on by mail.

- The lowest partition's connection is the **trunk**. Its two tasks move to the relay while it serves another worker's partition in either direction, and back a second after that has ended.
- Workers encode into its buffer. The relay writes that once in a beat, which is at least 1 ms, so that the workers' pings share a few packets. It checks the frames that it reads, and sorts them into parcels, which each partition's worker decodes.
- **The relay never waits for a worker.** A worker that is 64 MiB behind loses that session, as a peer does that cannot keep up.
- **One connection carries only 4 MiB in a round trip.** So streams board only up to 10 MB/s, and the others keep their own connections. The peak needs about 3.5.
- A link whose worker is stuck is closed after 10 s, when its bulk connections have been silent for that long. After 7 s its passengers change to the next partition's, so that they do not end with it.

Two small changes came with it, and were not timed alone. Quiet connections are kept alive every 4 s, and not every 2. And a connection that has frames in every beat is woken only by the beat, and not also by its first frame.

## The runs

`99eddadd` and this change alone ran in turn, at 4,500 writes and 36,000 reads a second through gateways, with 30,000 users. The whole demo had 12 cores, on a machine whose other cores were overloaded. Nothing failed, and no answer was wrong.

| | | `99eddadd` | With trunks |
|---|---|---|---|
| 16 partitions, 8 workers | A node's segments to peers in a second | 5,027; 4,958; 5,356 | **1,047; 944; 974** |
| | Nodes' µs an operation | 210; 207; 193 | 207; 202; 198 |
| | A commit over its floor, p50, ms | 32.9; 31.9; 25.7 | 27.1; 25.5; 24.8 |
| | The preload, s | 4.0; 4.0 | 4.0; 3.7 |
| 4 partitions, 4 workers | Segments | 2,597; 2,624 | **804; 807** |
| | Nodes' µs an operation | 171; 167 | 177; 166 |
| | A commit over its floor | 25.2; 25.4 | 23.6; 22.9 |

**On loopback the relay costs what the workers save.** It takes 0.05 cores, and wakes 700 times a second. The gain must come from networks on which a packet is dear. On the real machines the tunnel had 12% of a server, and peers had 57% of the segments that the node sent, so we expect a few percent, and not the largest part of the aim.

**The price** is paid by a node that has many workers and few requests. By default such a node folds, and has no trunk, so these runs set `min_workers = 8`. Each figure is one run.

| With 8 workers | `99eddadd` | With trunks |
|---|---|---|
| An idle node's cores | 0.095 | 0.13 |
| At 500 writes a second: write p50 / p99, ms | 72 / 253 | 73 / 255 |
| The same with 1% of loss | 73 / 318 | **97 / 383** |
| With a dark region | 97 / 438 | 100 / 437 |
| As it returns | 97 / 276 | 97 / 279 |
| With one region at 6 Mbit/s | 102 / 287 | 103 / 302 |
| 64 callers that write 50 KB in turn: MB/s | 37.4; 36.9 | 36.5; 35.9 |

A lost packet holds up all partitions, as it does at a folded node. The demo's kernel cannot see its losses, so no copies were sent. The 50 KB writes overfilled the trunk, and most streams left it, as they should. Their votes still waited for its beat, which cost each write 2 ms.

The first version also used the trunk for two workers that had a beat. Four workers gain no CPU on loopback, so two would lose, and one brief beat could put a light load on the relay. That rule is gone.

## Under faults

The first two are single runs.

- **One worker of four was held for 14 s** with `ptrace`, and it was the trunk's own. No operation failed, the latencies were those of `99eddadd`, and only that partition's links ended. They ended for their silent bulk connections, and no longer for a silent stream, but peers go by the missing pongs, as before.
- **Two nodes of five had this change,** and three were `8ca22a63`'s, with TLS and four workers. No link ended, and no operation failed.
- **The script of [bug 9301](../bugs/bug-9301-pings-keep-a-network-full.md)** passed three times, twice beside other changes. It sets its cap by what a healthy machine needs, which was about 4,700 packets a second, where the report of `8ca22a63` had 7,500.

`packets_grow_with_the_peers_and_not_with_the_partitions_or_the_workers` counts the writes in virtual time, for up to 64 partitions on 32 workers.

## What is left

- **Gateways' pings.** A gateway's thread that gathers a node's calls on one link still pings each other worker every 300 ms. With 40 such threads and 8 workers, a node answers 930 of those in a second, beside about 8,000 packets of calls. We estimate that at under 1% of a server. A prompt answer could stand in for the ping, but the pong also tells the worker's queue and the shards in which it is behind, and those would be seconds old.
- **Keep-alives and copies still grow with the partitions,** since each link has its own bulk connections. Keep-alives are about 130 segments a second with their acknowledgements. Copies are sent only while packets are lost.
- **A new trunk begins slowly.** It needs about three round trips more than eight connections do to reach the peak's rate. The demo cannot show that.
- **`idle_ping_factor` stays,** since without it every idle node would wake twice as often. So do `PATIENCE_WHILE_FULL` and the doubled grants. They answer queues of bytes, which fewer packets do not shorten.
- **Messages are cheap to make.** On a real server the protocol took 5.1% of the machine, decoding and encoding 0.7%, and the transport 0.5%. No function of those had over 0.6%.
