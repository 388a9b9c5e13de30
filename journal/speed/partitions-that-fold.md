# Partitions that fold

*A node uses only as many workers as its load needs, and their partitions share packets.*

2027-01-08. [Eight light partitions cost twice what two do](many-partitions.md), so the defaults were small, and a demo carried 10,500 writes a second on a machine that can carry 15,000.

## How a partition moves

| Design | Why not |
|---|---|
| One thread drives several workers' runtimes in turn | Tokio shows neither its poller nor its next timer, and the tasks are not `Send`. Each worker would keep its own sockets, so this is [the relay](many-partitions.md#what-did-not-help) again |
| A lock around each partition, which any worker may take | A read asks the protocol and then takes a view, and trusts that nothing happens in between. Every such place would have to be found, and a missed one gives a stale read |
| Drain a partition, and then move it | Its commits take 70 to 200 ms, so every move would be a pause |
| **Send its state as one letter, between two events** | Built. A missed place is a panic, and no wrong answer |

The others were not built. The host, its sessions, its snapshots and its watches travel, and so do the senders of its pending answers. Only tasks stay behind, and `worker/owners.rs` has three rules for them.
A closure is sent on. A read is dropped and begun again, as it would be by a hedge. A link's tasks are `Send`, and go along with their sockets.
A commit is never begun again, because its second try could be refused as if nothing had been done. It waits where it is for its answer.

Gateways learn the number of active workers from each pong. Until then their calls cross by mail, as a direct client's do.

A worker without partitions knows nothing of the node's health, but is still asked. So all workers are active while any is unwell, recovering, or has full links, and faults look as they did before.

## How partitions share a connection

Each partition keeps its own session, handshakes and bulk connections. Only its stream *rides* on the connection of the lowest partition that is on the same worker **at both ends**.
So no message changes threads for it, and nodes of unlike sizes merely share less. It costs one byte in each frame.

The streams were numbered already, for [copies on lossy links](../network/lossy-links.md). So a stream may change its connection at any message, and a pong still cannot pass a vote.
A carrier that ends takes its passengers' sessions with it. If a connection that a stream has left loses its last messages, the gap ends that session after 3 s.

We did not merge the pings. All are due at the same moments, so they share one packet as it is, and each partition still measures the queue that its own votes stand in. In a profile of sixteen folded partitions they were under 1% of the node.

**It has two prices, which we have not measured.** A lost packet now holds up all of a worker's partitions, until copies begin. And a partition that spreads goes on over a connection that has been idle, whose window is small for a few round trips.

## The first policy lost

It folded while the sum of two workers' loads was under 0.6, and counted the wait for a core as load. `quorate bench mail --writes 5000 --users 40000 --seconds 4 --warm-up 4`, on a quiet machine of 32 cores, in three alternating rounds.
Folding was switched off by `min_workers`, and sharing by a trial's switch.

| Nodes a region, partitions | | Nodes' µs an operation | At home over the floor, p50, ms |
|---|---|---|---|
| 1, 2 | | 132, 130, 124 | 19.1, 19.1, 19.0 |
| 3, 8 | Neither | 344, 340, 338 | 18.3, 16.5, 16.5 |
| 3, 8 | Sharing | 340, 346, 334 | 16.3, 16.2, 14.9 |
| 3, 8 | Folding | 326, 327, 320 | 17.1, 17.0, 15.6 |
| 3, 8 | Both | 330, 323, 331 | 15.4, 14.3, 14.4 |
| 3, 8 | Both, with `min_batch_window_us = 2000` | 192, 193, 201 | 19.1, 19.3, 19.4 |

We did not log the moves, and took the last row for the only one that had folded. **Busy time is elastic:** three light workers take nearly twice the time that one needs for the same work, so by their own sum they never fit into one.
The policy now supposes that an heir needs half of the time. When that is wrong, the fold is undone within a few hundred milliseconds, and the next needs a lower load and twice the wait. Memory counts in full.

The same mistake cost latency at 2,000 writes a second, where two workers are best. And more workers than a full machine has cores for cost capacity:

| Partitions | 2,000: µs an operation | Over the floor, p50 | 15,000: µs an operation | Write p99 |
|---|---|---|---|---|
| 2, never folded | 379, 361, 372 | 3.8, 3.4, 3.4 | | |
| 4 | 419, 411, 391 | 4.5, 3.9, 3.8 | 129, 129, 129 | 287, 305, 344 |
| 8 | 426, 414, 402 | 4.5, 4.2, 3.9 | 140, 134, 138 | 536, 554, 399 |

So a demo divides two thirds of the cores into partitions, which gives four there. `cluster init` takes half of its machine's cores, and at least eight. `quorate serve` keeps eight, to which its folders are bound.
A flat default of 32 lost: on busy cores, one folded worker took 142 µs with one partition, 175 with eight and 218 with 32, in one run each. Each partition also has sixteen connections.

## What the second gives

These are three alternating rounds of `a51a0285` on such a machine, with the same command. The host was busy during the first, above all in the last two rows at 5,000. The runs at 15,000 have 60,000 users, and measure 3 s after 2.

| Writes a second | Nodes a region, partitions | Nodes' µs an operation | At home over the floor, p50 | Write p50 / p99 |
|---|---|---|---|---|
| 2,000 | 1, 2, never folded, as before | 382, 322, 325 | 5.9, 3.3, 3.4 | 75.3 / 255, 73.0 / 226, 73.1 / 226 |
| 2,000 | **1, 4: the default**, which folds onto two | 345, 329, 328 | 3.6, 3.3, 3.3 | 73.3 / 253, 73.0 / 253, 73.0 / 226 |
| 2,000 | The same with `workers = 1` | 258, 254, 258 | 4.4, 4.3, 4.2 | 73.9 / 230, 73.6 / 255, 74.0 / 232 |
| 5,000 | 1, 2, whose window is open by itself | 149, 131, 119 | 19.5, 19.0, 18.3 | |
| 5,000 | 3, 8 | 321, 323, 333 | 13.4, 13.1, 14.8 | |
| 5,000 | 3, 8, with a window of 2 ms | 341, 207, 188 | 40.1, 19.4, 19.1 | |
| 5,000 | The same without sharing | 321, 230, 221 | 43.7, 19.6, 19.5 | |
| 15,000 | **The default** | 124, 125, 125 | 38.6, 26.7, 27.8 | 124 / 352, 99 / 280, 102 / 285 |
| 15,000 | The same with a window of 4 ms | 118, 111, 114 | 42.3, 40.0, 40.0 | 116 / 304, 113 / 301, 113 / 300 |

Nothing failed, and no answer was wrong. So the larger default costs nothing at a light load. At 15,000 its home read p99 was 104, 17 and 25 ms.

**The target of 25% more for three nodes with eight partitions is still missed.** At the same window and latency they cost 58% more in the two quiet rounds, and 45 to 62% in the first table. Sharing gains 10 to 15% once the partitions are folded, and nothing before.
Folding gains the rest of the way down from about 340, for which we have no run with a fixed window. What is left is mostly that of fifteen nodes, each of which wakes, syncs and sends as often as one of five does.

**With default settings they cost 2.2 to 2.8 times as much, so folding gains nothing there.** Each node has 3,000 operations a second, which is fewer than in the rows at 2,000, where no window may open. So only the machine's fullness opens it, and that rule spends idle cores on latency.
It buys little here: 5 ms for 60% more CPU. Four of the six nodes whose logs we read folded, and spread again within 2.2 s. We suspect that the window swings, since the cores are measured only twice a second, but have not shown it.
An operator who pays for cores sets `min_batch_window_us = 2000`.

One worker would be a fifth cheaper at 2,000, but a transaction waits for it at nine places, which adds 0.9 ms. So a worker that has no window gets help at 64% of its time, and one that gathers anyway at 84%.

A window of 4 ms saves a full machine up to a tenth, and held home read p99 to 18, 17 and 15 ms, for 12 ms more in a write. We did not find how much more it then carries, so the default stays.

## How it was tested

With `QUORATE_RESTLESS_PARTITIONS=1`, a node draws a new number of workers at every report, some tens of times a second. Two tests use that. So did a run of `quorate-check` with 60 faults and 163,453 operations, which passed, as did one without it, with eight partitions, 72 faults and 247,111.
Of 65 other tests that we ran so, one failed: a query without an ancestor timed out in a region that was 400 ms slower, since each move begins its barrier again. Real folds are at least a second apart, and it passes with those.
