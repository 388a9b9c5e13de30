# A backlog gets what is left

*Why overload made work dearer, and why that outlasted it.*

## The problem

[Five servers](five-servers-through-gateways.md#at-a76d22cc) still failed a load that they had carried for seven minutes, 30 s after an overload. One machine shows the same with one core for each node, if the load afterwards is
60% of saturation or more, and not [the 40% that we had tried](commits-give-way-first.md). We read all nodes' and gateways' counters every two seconds, at 9,600 writes and 77,000 reads a second, which is at least twice saturation, and then at 3,000.

| A second | Before | In the overload | 5 to 11 s afterwards |
|---|---|---|---|
| Calls refused for want of a turn | 0 | 8,000 to 26,000 | 1,200 to 11,000 |
| Calls refused at once, since held calls filled their connection's memory | 0 | 48,000 to 112,000 | 0 to 300 |
| Calls sent abroad | 0 | 0 to 30,000, in bursts | 0 to 1,200 |
| Reads with a barrier | 700 | 600 to 5,900 | 500 to 900 |
| Takeovers | 0 | Up to 250 | Few |

So it was not leases, leaders or catch-up. The nodes were busy refusing reads, which cost no more to answer. There were four causes.

1. **Warm reads were queued as soon as a round had taken 2 to 10 ms.** In the long turns of an overload that happened in every round, and a queued read costs several times a warm one.
2. **Only 64 or 128 calls started in a turn,** however long other regions' commits had made it. So reads were shed while commits could still have given way.
3. **The rate of retries had a floor of 200 a second on each worker.** The five servers had 30 workers, so 6,000 of their 10,000 writes a second. Those competed with new writes, which were refused and joined the backlog.
4. **Gateways hedged the retries that were waiting.** At the other node they looked new.

## What was chosen

1. A round answers all its warm reads, unless the socket has not been empty for 100 ms.
2. One more call may start for each 25 µs of other work in the last turn, while pings wait for less than twice their target.
3. Retries have a window in place of the rate, with no floor. It counts new commits too. It holds pings at 30 ms as theirs does, and at 10 ms once no new call has been refused for 3 s.
   A retry that has waited for four seconds in vain goes last when it returns again. Large commits give way to retries.
4. A node that holds retries says so in its pongs. Its own gateways then hedge nothing, and others send it nothing.

## Trials

These are single runs on a very busy machine, with each node confined to one core: `mail --writes 1500 --users 60000 --partitions 1`, in steps to 5,700 writes a second, then 9,600 for 14 or 15 s, then 3,000.
The last step within the limits of `--saturate` was 3,900 before, and 4,800 afterwards.

| | Writes done a second | Reads done | Reads failed | Write p99 from 5 s afterwards, ms | Read p99 then |
|---|---|---|---|---|---|
| Before | 5,021 | 61,176 | 47,777 | 4,440 | 542 |
| With the first form of 3 | 7,781 | 76,403 | 0 | 259 | 29 |
| With its last form, and the store's larger checkpoints | 4,094 | 73,756 | 0 | 2,028 | 448 |
| The same, with each node confined from its start | 6,355 | 76,926 | 0 | 265 | 38 |

The third run was not traced. In the first three the nodes were confined only after they had started, so they paced their checkpoints for six cores. In a smaller run, every slow second afterwards was one in which all five took a checkpoint.

## On a quiet machine

`5d7bdb52` and `51c2c049` alternated on 32 cores, with the same command, beside two other such clusters. **That lowered saturation to 3,900 writes a second, and to 3,000 or less for the old code, which we had not foreseen.**
So the overload was 2.5 times saturation, and the load afterwards 77% of it. Neither target holds at those loads.

| Three runs each | `5d7bdb52` | `51c2c049` |
|---|---|---|
| Most writes done a second in a step | 3,879, 4,305, 4,688 | 4,524, 4,084, 4,677 |
| Writes done in the overload | 2,607, 3,685, 3,512 | 3,326, 2,945, 3,555 |
| Reads done | 36,530, 51,352, 48,746 | 76,170, 74,892, 74,062 |
| Reads failed | 343,585, 151,241, 157,004 | 0, 0, 4 |
| Write p99 before, ms | 1,260, 310, 282 | 265, 272, 265 |
| Write p99, 5 to 11 s afterwards | 9,470, 8,315, 8,782 | 630, 696, 4,149 |
| Read p99 then | 6,226, 5,538, 5,702 | 141, 103, 251 |

Reads now go first, so writes fall to 72 to 76% of their best. Each new run was followed by one with changes switched off. The other clusters ended during those, so **compare them only with each other:**

| One run each | Writes done | Reads done | Reads failed | Write p99 afterwards | Read p99 afterwards |
|---|---|---|---|---|---|
| Only 3 | 5,583 | 63,639 | 56,851 | 1,876 | 1,384 |
| Without 1 | 4,024 | 74,678 | 25 | 1,376 | 97 |
| Without 2 | 6,354 | 75,407 | 81 | 263 | 37 |

So either 1 or 2 keeps nearly all reads from failing, and without either one their p99 in the overload was over 4 s. Whether 2 costs writes is open. What 4 gains alone was not measured.

## What failed

- **One mark for the whole backlog,** set when any retry had timed out. A write that was refused later then waited behind all of it, for up to ten seconds.
- **Holding retries to 20 ms, and late ones to 10, at all times.** A node that stands in for a rebooted one stays near 30 ms for ten seconds, and its retries would starve although its window had room. That is by reasoning, from one run with 579 failures.
- **Retries that wait outside the commits' queue hid the shortage from large commits,** which give way only while that queue has waiters. Megabytes then entered the narrow links of `bench links`, and three runs of five collapsed, one to 6% of the writes.

## The price

What is left of a backlog three seconds after an overload is served slowly, and more of it fails. After 20 s of narrow links, 2,000 to 3,300 of 12,000 writes had failed, where 500 to 1,400 did before.

| `bench links --shares 0.75 --widened 2 --writes 600 --seconds 20`, on two to four busy cores | Writes carried, % | Home reads served | Write p99 from 5 s after the widening, ms |
|---|---|---|---|
| `5d7bdb52` | 66, 76, 69 | All | 3,977, 430, 2,646 |
| `bae15618` | 60, 66, 71, 64 | All | 360, 706, 373, 410 |
| `5d7bdb52`, on two cores of the quiet machine | 75, 62, 70 | All | 8,086, 6,292, 8,536 |
| `51c2c049`, alternating with it | 81, 67, 81 | All | 1,182, 2,634, 520 |

On wide links that p99 is about 260, so it is not normal five seconds afterwards. Held reads can still fill a connection's memory, if reads alone are more than the cores can do.

## At twice saturation

`1a5813f6` with [visitors that earn no lease](../protocol/visitors-earn-no-lease.md) ran on a quiet machine of 32 cores, with one core for each node, beside two other clusters under the same load. The host was busy in the first two rounds.

    quorate bench mail --writes 1500 --users 60000 --threads 5 --warm-up 3 --phases b:5:1.53,c:3:2.6,d:3:3.2,e:3:3.8,o:15:5.2,_r:5:1.53,z:6:1.53

At 3,900 writes a second their p99 was 403, 284 and 449 ms, so that is about saturation. The overload was 7,800 writes and 62,400 reads for 15 s, and the load before and afterwards 2,300 writes.

| Three runs each | As it is | Without 2 |
|---|---|---|
| Most writes done a second in a step | 4,215, 4,901, 4,028 | 4,055, 4,753, 4,388 |
| Writes done in the overload | 2,226, 3,574, 2,719 | 2,645, 3,771, 3,299 |
| Reads done | 60,703, 62,008, 62,226 | 56,638, 60,097, 58,851 |
| Reads failed | 0, 0, 0 | 3,582, 433, 1,234 |
| Read p99, ms | 2,122, 564, 614 | 8,897, 4,579, 8,667 |
| Write p50 / p99 before | 89 / 267, 81 / 260, 83 / 259 | 90 / 269, 79 / 249, 82 / 264 |
| The same, 5 to 11 s afterwards | 137 / 478, 128 / 402, 127 / 478 | 181 / 717, 128 / 562, 154 / 983 |
| Writes done a second then | 3,619, 3,427, 3,322 | 3,721, 3,634, 3,457 |

**Both targets are missed.** Writes fall to 53, 73 and 68% of their best, against a target of 85, because twice the reads go first. Reads and writes together are 28 to 32% above the best step's.
So 2 does cost writes, 5 to 18% of them. It stays, since without it reads fail.

Nothing fails from 5 s afterwards, but latency is not normal. The last row says why: the backlog is still being served, at 1,000 to 1,300 writes a second, and its window lets pings wait for 10 ms.

**The slow writes after narrow links came from the measurement.** The nodes alone take 2.2 cores while they serve that backlog, and we had given two to the whole demo and its generator. With ten, and `--users 10000`:

| Writes carried, % | Home reads served | Write p99 on wide links, ms | From 5 s after the widening | Failed then |
|---|---|---|---|---|
| 67, 62, 61 | All | 253, 250, 253 | 265, 259, 307 | None |
