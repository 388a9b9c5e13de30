# Many partitions

*Why three nodes a region with eight partitions cost twice as much, and two designs that did not help.*

2027-01-08. The target is that they cost at most 25% more than one node with two partitions, at 5,000 writes a second. **It is missed: they cost 117% more.**

## Where it goes

`quorate bench mail --writes 5000 --users 40000 --seconds 8` at `63eb606e`, on a quiet machine of 32 cores. Each row is one run. "Fixed" is `min_batch_window_us = 2000`, which the first row reaches by itself.

| Nodes a region | Partitions | Workers | Window | Nodes' µs an operation | Workers' cores, user + kernel | Their wake-ups a second | The WAN emulator's cores | Over the floor, ms |
|---|---|---|---|---|---|---|---|---|
| 1 | 2 | 2 | default | **142** | 4.2 + 0.9 | 4,000 | 1.3 | 16 |
| 3 | 1 | 1 | fixed | 178 | 4.6 + 1.3 | 7,000 | 1.7 | 17 |
| 3 | 8 | 1 | fixed | 239 | 6.4 + 2.5 | 4,000 | 3.4 | 23 |
| 3 | 8 | 3 | fixed | 295 | 8.1 + 3.1 | 19,000 | 3.5 | 24 |
| 3 | 8 | 3 | default | **308** | 8.3 + 3.4 | 36,000 | 3.7 | 15 |
| 3 | 8 | 8 | fixed | 352 | 9.6 + 4.2 | 56,000 | 3.8 | 20 |
| 3 | 8 | 8 | default | 361 | 10.0 + 4.3 | 61,000 | 3.9 | 20 |

So more nodes cost 36 µs, more partitions 61, and more threads 56 to 113. **The second row is what perfect sharing would reach, and it is 25% already.**
The emulator's cores follow the packets. Eight partitions make 480 one-way links, each with about a hundred urgent messages a second and 40 pings and pongs, so a window of 2 ms joins almost nothing.

We had expected the kernel to take the difference. Three fifths of it is user time, which a rough profile spreads evenly, and that points to cold caches. The dearer rows also fill the machine, with about 22 to 25 cores in use, so some of it is their neighbours' doing.

## What did not help

**A relay** ([patch](many-partitions-relay.patch), against `63eb606e`). A worker that begins to rest wakes the next one on its own core, so that a node's workers take their turns in a row on warm caches.

| Fixed window | Without | With | With, on any core |
|---|---|---|---|
| 8 workers: µs an operation, ms over the floor | 352, 20 | 354, 31 | 355, 27 |
| 3 workers | 295, 24 | 292, 24 | |

A core for each node would have been full at this load, and the machine had none to spare. We did not try it on small virtual machines, where waking a core is dearer.

**Spare replicas** ([patch](many-partitions-spares.patch)). While its window is open, a leader sends no packet to the regions whose votes would come over 10 ms after a majority's. Its request goes with the link's next message, and so does their vote.
That leaves 4 of a home write's 8 urgent messages. These are three simultaneous pairs on four busy cores, with 400 writes a second for two partitions, which loads a link as above:

| | Without | With |
|---|---|---|
| TCP segments a second, clients' included | 22,000, 29,000, 16,000 | 18,000, 27,000, 15,000 |
| Nodes' µs an operation | 286, 269, 236 | 273, 267, 238 |

That is within the noise. It also takes slack away: in the simulator a write just after a near region's failure took 140 ms, and 100 once that was known. So it was not kept.

## What would

Both a connection that all partitions of two nodes share, and workers that fold onto fewer threads while they are light. The first alone can gain a fifth at most, and between threads it adds a hand-over at each end.
The second means moving a partition, with its links, snapshots and gateways' connections, between running threads. Both [have been built since](partitions-that-fold.md).
