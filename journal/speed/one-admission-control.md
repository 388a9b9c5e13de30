# One admission control

*One table in place of eleven limiters, and a backlog that prolonged an overload.*

2 January 2027.

## The problem

The node had eleven limiters. Each had been added for one fault, with its own queue, its own rule for fairness and its own message. Nobody could say which had refused a
call, and most could be tested only with real processes and real time. Several took a lock that all requests shared, which workers cannot afford.

## The design

There is one table of classes, one call and one kind of queue, in a crate that takes the time as an argument. [The documentation](../../docs/limits.md) describes it.

**Ordinary calls are limited by turns and not by a rate.** A worker starts 128 calls and then looks at its sockets. That bounds the delay of votes on any machine without a guess at its capacity.
Commits also have a rate under pressure, because their cost falls on a disk and on other nodes.

**One control law moves every adaptive limit.** We tuned it in simulated time, against a disk that takes 2,000 commits a second. A proportional cut of 0.2, a lasting cut of 0.15 and
an acceleration of 2 oscillated: 1,621 commits a second, with delays of up to 457 ms. With 0.15, 0.05 and 0.5 it gave 1,957 and 242 ms.

**Excess calls are held, and refusals are paced.** A refusal costs nearly as much as a read and brings the client back, so refusing at once feeds the overload. Holding replaced the old fingerprints by which a node recognised retries.

## What the simulation did not show

The simulated overload ended at once. The real one did not: after 24,000 writes a second, new calls had a p99 of 9 s for six seconds. Held calls started whenever a turn had been short.
But most of a call's cost comes later and on other nodes, so the backlog kept the whole cluster saturated, and the simulation has only one worker.

These are single runs of `bench mail --users 60000 --overload`, with two partitions and the load generator on other cores. The last column is the worst region's write p99 in ms, for each second after the overload.

| Nodes' cores, and writes offered a second | Held calls start | Calls in a turn while sockets wait | Writes done a second | Afterwards |
|---|---|---|---|---|
| 16, 24,000 | after a short turn | 16 | 10,276 | 1,376, 8,913, 9,437, 9,675, 8,126, 7,340 |
| 16, 20,600 | also at a rate | 16 | 12,354 | 328, 262, 262, 6,806, 623, 4,981 |
| 16, 20,600 | also at a rate | 64 | 12,506 | 655, 279, 262, 295, 459, 590 |
| 8, 14,400 | after a short turn | 16 | 6,369 | 8,913 falling to 4,719 |
| 8, 14,400 | after a short turn | 64 | 7,612 | 10,120 falling to 2,097 |
| 8, 14,400 | also at a rate | 64 | 7,394 | failures in two of six seconds |
| 8, 14,400 | also at a rate | 128 | 6,838 | failures in four of six seconds |

We chose the rate and 64. With ten workers on eight cores no variant recovered in time. Our explanation is that turns are never short there, so a call that once became late was never served.
We removed the rule about short turns for that reason, but did not run that case again. [The results](results-up-to-c64d4c4.md#the-node-with-workers) have the final runs on 16 cores.

We also tried to let catching up ignore full cores. [That ruined the returning region's reads](../testing/the-new-node-on-virtual-machines.md), so full cores still count as pressure.

## Details of the design, as of 2027-01-08

Commits give way first: saturated workers admit only as many as delay their pings by 30 ms, and refuse the others with `commit/turn`. A transaction is admitted or refused at its first read.
Retries get what new commits leave: 30 ms too, and 10 once no new one has been refused for 3 s.
A call that has waited 100 ms gives way to newer ones, so what is served is served quickly.
A refusal costs nearly as much as a read, and brings the client back. So a worker refuses only about 500 calls a second, and *holds* the others until just before their deadlines.
What a replica refuses for its own lack of room *overflows*: the nearest other region is asked, once.
A worker's hedges and retries that bring no answer are limited to 5% of its answers.

Twenty times a second each worker looks at the shortest recent wait in three places: its own turns, the pool for the protocol's jobs,
and the sync of votes. They may take 60, 40 and 100 ms. The *pressure* is the worst of them, as a share
of what it may take. Full cores count as 0.25 while clients are reading. One control law moves five limits by that figure:

| Above | This gives way | Down to |
|---|---|---|
| 0.125 | The rate of `upload` | 2 MB/s, and 1 more for each worker |
| 0.125 | The rate at which held calls start | 500 a second on each worker |
| 0.125 | Stale groups that are caught up at a time | 512 |
| 0.25 | Stale groups that are fetched for clients at a time. Other regions serve the rest | 16 |
| 1 | The rate of `commit` | 50 a second |

A share of the cores is 1/32 of the workers, counted as four at least, and four times that while the machine is idle. A share of the disk is a quarter of the time.
While 16 groups or 16 MiB of a project's long applies have waited for a second, or the next must wait for two, commits to those groups are refused. From 512 groups or 64 MiB on, all of the project's are.
An entry that another replica has applied waits for no share, so no replica falls behind.
