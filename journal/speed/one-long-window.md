# One long window

*A node with several cores of work gathers for 4 ms. Waking workers for each other's calls halved a read's wait, but cost all that the longer window saves.*

2027-01-10.

## What a read waits for

At [the peak](where-the-time-goes.md) a read's transit took 22 ms while cores were idle. [One node with eight gateways](calls-go-to-their-owners-unparsed.md#how-it-was-measured) shows the part of that which is our own design, since no worker there waited for a core.

| Eight workers, at 13,200 operations a second | Home read p50, ms | Write p50 | Workers' wake-ups a second |
|---|---|---|---|
| A link to each worker, so a read waits only for its own worker's window of 2 ms | 1.8 | 43 | 3,900 |
| One link with a beat, as at the peak | 8.9 | 61 | 3,800 |

So 7 ms are a chain: the gateway's window and its beat, the carrier's window, the owner's, the carrier's again, and the answers' beat. The last is longer than its 3 ms, because timers do not fire while a worker rests.
Each worker woke once in a window, which is 0.3 times for an operation, and all other threads together 0.06 times. The kernel had a tenth to a seventh of the node's time, half of it for writing to sockets.

The rest of the 22 ms is [full carriers](calls-go-to-their-owners-unparsed.md), and hosts that take cores away.

## The trials

[One patch](one-long-window-bells.patch), against `99eddadd`, has them as switches.

- **A longer window.** It was 2 ms, and shorter for a worker that was over half busy. On real servers that made it about 1.6.
- **A common start.** All workers begin their windows together, and one sync in the middle serves them all.
- **Bells.** With a common start, a call between workers ends the other's rest, and so does its answer. A link's answers wait until the quick ones are all back. A call then waits for one window, however many workers it meets.

In all rows but the first, plain reads cross unparsed. The brackets have the gateways' µs, as a gauge of the noise.

| Four workers, at 18,100 operations a second | Node's µs an operation | Wake-ups a second | Home read p50, ms | Write p50 |
|---|---|---|---|---|
| Before | 93 (52), 93 (52) | 1,840 | 8.1, 7.9 | 59, 58 |
| 2 ms | 87 (56), 78 (50) | 1,890 | 8.1, 8.0 | 59, 58 |
| **4 ms** | 77 (54), 72 (53) | 970 | 10.6, 10.6 | 71, 71 |
| 4 ms, a common start | 74 (51), 94 (66) | 990 | 10.0, 10.3 | 64, 66 |
| 4 ms, bells | 89 (57), 94 (56) | 3,100 | 6.7, 6.4 | 53, 52 |

| Eight workers on five cores, at 13,200, one run each | | | | |
|---|---|---|---|---|
| 2 ms | 100 (64) | 3,800 | 8.6 | 59 |
| 4 ms | 86 (63) | 2,000 | 11.1 | 72 |
| 4 ms, a common start | 97 (64) | 2,000 | 11.7 | 68 |
| 2 ms, bells | 122 (65) | 9,800 | 4.9 | 47 |

**We had expected a bell to be nearly free, and it cost about 100 µs.** Tokio looks at the sockets whenever a rest ends. So a worker that is rung probably takes a second, small turn, and the window is in effect half as long.
A common start also has all workers want a core at once: eight of them on five cores waited for 0.5 to 0.9 s in each second, and otherwise for 0.01.

The designs lie on one line, on which a millisecond of a read costs about 4% of the CPU. The peak is short of CPU, and its tail is hundreds of milliseconds, so we took the cheap end. **A call that crosses therefore still waits for two windows.**

## What was built

- The longest window is 4 ms. A node gets more than half of it only with many requests and over a core of work. Every lighter load has the window that it had.
- **The window counts as a part of a link's beat,** and syncs stay 3 ms apart. Without that, an answer or a vote that is ready just after a write waits for two windows. A peer's beat is now simply the longest window.
- **A fold is supposed to save little at that window.** The policy expected an heir to need half of the time, which is true of small turns. It would have folded eight workers that are 45% busy onto four that are nearly full, and then undone that.
- **Time that the host takes away counts as load.** A starved worker uses less processor time, so it looked as if it had room. This is reasoning, since we had no such host to try it on.

| Eight workers, at 18,100 operations a second, in turn | Node's µs an operation | Wake-ups a second | Home read p50 / p99, ms | Write p50 |
|---|---|---|---|---|
| Before | 102 (50), 98 (59) | 3,800 | 8.3 / 17, 8.4 / 18 | 59, 60 |
| With calls that cross unparsed, and this window, which was about 3 ms there | 80 (48), 93 (67) | 2,700, 2,400 | 9.7 / 19, 10.1 / 20 | 61, 64 |

## It gains nothing on one machine

A demo with four partitions had eight cores, and `mail` with 120,000 users had four others. These runs alternated, while the rest of the machine was compiling. Its gateways keep a link to each worker, and its nodes have about a core of work each at the middle load. No answer was wrong.

| | `8ca22a63` | `99eddadd` | With both changes |
|---|---|---|---|
| 800 writes a second: write p50, ms | 72.7, 71.8 | 71.9, 71.8, 71.9 | 71.7, 72.1, 72.1 |
| The nodes' µs an operation | 458, 392 | 388, 360, 392 | 382, 404, 387 |
| 4,000: write p50 | 109, 96 | 104, 98, 96 | 99, 98, 95 |
| The nodes' µs an operation | 156, 120 | 138, 117, 125 | 144, 130, 127 |
| 8,000 offered: writes done a second | 4,476, 7,113 | 5,879, 6,696, 7,432 | 6,794, 6,275, 6,870 |
| Nodes + gateways, µs an operation | 82 + 24, 85 + 19 | 86 + 20, 84 + 19, 86 + 20 | 85 + 21, 84 + 21, 85 + 20 |

**Saturation is level, so the aim of 1.3 times is missed.** Saturated workers hardly rest, and their turns are large by themselves. What is left there is the work of the operations, whose profile is flat.

**The middle load took 2 to 11% more CPU in each pair.** That is within what runs differ by. If it is real, the likely cause is that peers' links now write every 4 ms, where they wrote every 6.

**[The 4 to 10% that version 15 had lost](what-version-15s-first-fixes-cost.md) did not show here.** `99eddadd` took 0.85 to 1.05 of the nodes' CPU of `8ca22a63` in these runs, and 0.92 in one pair with 16 partitions. That comparison had eight times the users, so the loss may lie with cold groups. It is still not traced.

## What else was tried

| | Result |
|---|---|
| A fixed window of 8 ms | 70 µs where the default took 84 and 88, in one run. A read took 16.5 ms, and a write 102 where it took 64. An operator who is short of cores can set that |
| A gateway's window of up to 2 ms | 53 and 53 µs at the gateways, against 53 and 61, and 0.7 ms more for a read. Not kept |
| Letting that node fold | It took two workers, and 68 µs. So the policy does fold when there is room. Real servers at the peak have none: four workers or three saturated them |
| Folding [light nodes](partitions-that-fold.md) further | Not tried again. Those cost twice as much because they have no window, and a light load must not get slower |

**Compaction's lower priority does not keep it off the workers' cores.** The kernel wakes a thread on an idle core, or else beside another, and a core that compacts is not idle. In a small test on four cores, three threads worked for 0.8 ms and slept for 1.2, beside three that never rested.
They waited for 570 µs on average, whether those had their own priority, a lower one, or longer slices, and for 72 µs if those had `SCHED_IDLE`. Beside two such threads they waited for 90 µs either way.
We left it. Compaction has under one core of eight, a thread may leave `SCHED_IDLE` only with a privilege, and on a full machine it could hold RocksDB's lock for a second.
