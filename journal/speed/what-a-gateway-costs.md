# What a gateway costs

*From 170 µs a call to 36, against a target of 30.*

**The problem.** A gateway may take 30 µs of CPU a call under load. The first version took 170 µs at 650 calls a second, and 94 at 4,200, in single runs on badly oversubscribed cores.
Its profile was flat: the kernel 36%, HTTP/2 15%, Tokio and futures 11%, the allocator and copying 10%, parsing 9%, and routing 3%. At such rates nearly every call has two wake-ups and two packets of its own, and finds the caches cold.

**One thread.** All of an application's connections then share packets to the nodes, and transactions need no lock.

**A batch window,** as the workers have. At first it grew to a millisecond between 1,000 and 2,500 calls a second. By the rate alone it would halve the speed of one caller in a loop of reads, so it is also at most a tenth of the mean call's time.

## From 55 µs to 36

After [our own HTTP/2](../network/our-own-http2.md), the window had moved to between 6,000 and 14,000 calls a second, for the sake of reads at a moderate load. A call at half of saturation then took 55 µs.
The same code took 21 µs at 20,000 reads a second. So the cost lay in the number of turns and packets, and not in the work of a call.

One binary had a switch for each change. These are three alternating runs of `bench mail --nodes-per-region 3 --users 20000 --writes 4500 --warm-up 2 --seconds 3`, on a quiet machine of 32 cores,
built with `--release`. That is 9,700 calls a second at each gateway. No call failed.

| | Gateways' µs a call | Generator's µs an operation | Nodes' | Home read p50, ms |
|---|---|---|---|---|
| None of the changes | 55, 55, 57 | 58, 57, 58 | 284, 287, 286 | 2.4, 2.2, 2.4 |
| **All** | **35, 37, 37** | **26, 27, 27** | 271, 279, 280 | 2.7, 2.7, 2.8 |
| Without the window's being whole from 9,000 calls | 45, 45, 45 | 29, 28, 27 | 283, 291, 281 | 2.2, 2.0, 2.0 |
| Without one home for each load thread | 47, 46, 46 | 48, 48, 47 | 281, 280, 282 | 2.7, 2.7, 2.6 |
| Without the load threads' rests | 40, 41, 40 | 44, 44, 44 | 284, 283, 284 | 2.4, 2.6, 2.4 |
| With a timer for each call, instead of its link rousing it | 36, 38, 37 | 26, 29, 26 | 278, 275, 272 | 2.7, 3.0, 2.8 |
| Without more spare places for calls | 35, 37, 36 | 26, 28, 26 | 274, 280, 276 | 2.7, 2.9, 2.8 |
| Without huge pages and a delay in freeing | 36, 37, 37 | 26, 27, 26 | 272, 282, 275 | 2.7, 2.8, 2.7 |
| All, with eight partitions | 41, 40, 41 | 30, 30, 30 | 353, 355, 351 | 4.7, 4.5, 4.7 |
| The same without gaps between a link's packets | 43, 42, 44 | 30, 29, 30 | 355, 356, 349 | 3.3, 3.3, 3.3 |
| All, with one node a region | 28, 28, 27 | 24, 24, 24 | 130, 139, 142 | 3.6, 3.6, 3.6 |

**The target is met with one node a region, and missed with three.** Only about half of the gain is the gateway's own. The rest comes from a generator that sends fewer packets:

- Each of its six threads had called all five gateways alike. Now five threads each play the users of one home, as an application's server would. Direct calls keep the old way, or one worker would get nearly all of a node's.
- A busy load thread rests for up to a millisecond between turns. That wait counts as latency.

An application that spreads its calls over many connections, and sends each at once, should expect the higher figures.

**Not kept.**

- [Gaps](what-a-gateway-costs-gaps.patch) were meant for clusters in which each call of a turn goes to another worker. With 24 links they saved 2 µs, and nothing at the nodes, and cost every read 1.3 ms.
- [Warmer memory](what-a-gateway-costs-memory.patch). The allocator and page faults were 7% of a profile, but that was from an overloaded machine, where thousands of calls are in progress. That patch also runs a gateway's calls at a node
  as those of HTTP/2 are run, which had no switch.

**The build for releases** takes a fifth off. With one node a region and the earlier window, on 16 cores of a busy machine, a call took 34, 36 and 34 µs with `--release`, and 29, 27 and 25 with `make fast`.
Those were neighbouring commits. By that ratio three nodes a region would meet the target, but that has not been run.

**When idle,** a gateway added 0.21, 0.26 and 0.28 ms to a read's median on that busy machine (`--writes 0 --reads 500 --partitions 1`, beside `--direct`).
With three nodes a region it added 0.02, 0.03 and 0.04, since it saves most calls a hop.

**What is left.** The kernel has a third, and no line of our own has over 4%. By the two windows above, one of 2 ms would give about 32 µs, and cost reads another millisecond.
