# Three million stale groups

*At half of saturation nothing fails, and the others' write p99 rises by 12 to 18%. The first reads are too slow, and catching up takes 85 to 100 s.*

## The problem

A region returns to `mail` with three million stale groups. Nothing should fail, its read p99 should stay under 200 ms, the others' write p99 should rise by at most 15%, and it should catch up within 60 s.
That had never been run, and a smaller case had failed 672 operations on links of four times the need.
Until a shard had two summaries, all its reads went abroad. By estimate, their answers alone take four times the bandwidth of a region's votes.

The groups missed 4,157 MiB, which takes 35 s at 1 Gbit/s. A minute needs 50,000 groups a second, or 2.8 cores of the returning node at the measured 56 µs each.

## What was built

The gain of each change by itself was not measured.

- **An inquiry is a barrier for one group.** Before the summaries, a read asks a majority for the last slot and the highest ballot of its group. Provisional reads do so too, since a copy may be a whole outage old.
  None of 30,000 seeds failed, in three, five and seven regions, and 331 of a sample of 500 made inquiries. Without `InquiryNeedsMajority`, 20 of 2,248 gave a stale read, and without `FreshInquiry`, 2 of 5,000.
- **Summaries share the window of fetches,** and those that leases wait for go first.
- **A delay counts as the path's only if a pause leaves it unchanged,** or each window would take the others' queue for the path. The first version paused on every long path, which a script caught. A window now trusts its first reading.
- **Stale groups are read together, off the workers,** and leave the caches at once.
- **A gateway ends its home's probation once the way abroad is full.**

## The whole case

`quorate bench rejoin --users 3000000 --writes 4500 --after-seconds 75 --audit-every 20`, at `535304f5`, once, on a quiet machine of 32 cores.
Each node had two workers. The returning one had a disk, and the others' data was in memory. Bulk writes played the outage in 212 s. No answer was wrong.

| | Write p99, ms | Read p99, ms | Failed writes and reads |
|---|---|---|---|
| Before the outage | 531 | 287 | 0 |
| Dark, in the other regions | 335 | 114 | 0 |
| The first second | 4,448 | 4,018 | 10 |
| Until 10 s | 7,578 | 5,939 | 398 |
| The next 65 s | 3,502 | 2,298 | 53 |

With the probes, 465 operations failed. The region's worst read p99 in 5 s was 9,961 ms, and the others' write p99 rose by 314%.
The summaries took 19 s. It caught up on 9,800 groups a second, so it would have taken five minutes.

**This load is not half of saturation for three million cold users.** That guess came from runs with far fewer. The cluster was beyond the limits of `--saturate` before any fault, just after its preload.
After the return, 22 to 28 cores were busy. The returning node's two workers were nearly full, one partition had no lease for 40 s, and compaction took 28% of that node's time.
The link carried a tenth of its capacity, and syncs took 1 ms. So processor time was the limit, and the window of catch-up seems to have stayed near its floor.
The profile is flat: looking up marks, at most a tenth of the workers' time, is its largest part that belongs to catching up.

With 300,000 users and 1,500 writes a second, on 16 cores of a busy machine, nothing failed, the worst read p99 was 123 ms, and the others' write p99 fell by 6% (one region's rose by 20%).
Catch-up reached 33,000 groups a second, and then fell to 5,000, with the machine's cores full of other work. That run had the first half of the patch below.

`d5d2e49c` has since doubled the window's floor and stopped tying it to the window for clients, and `89782234` has moved a long comparison off the returning worker.

## At half the load

`--users 3000000 --writes 2500 --partitions 4 --after-seconds 65 --dark-seconds 10`, at `5d7bdb52`, once, on the same kind of machine. us-west and eu-east shared a disk.
Nothing failed. The summaries took 10 s, the worst read p99 was 377 ms, and the others' write p99 rose by 24%. It caught up on 32,000 groups a second, so it would have taken 105 s.

### The limits

A group's entry has 1.3 KB, so 1 Gbit/s carries 93,000 a second beside the live votes. In processor time, on the returning node:

| µs for a group | Three million groups | 350,000, all cached | The least that it could take |
|---|---|---|---|
| Workers: mark, fetch, release, confirm | 25 | 12 | 2, to pass a reply on |
| Loading, executing and logging | 32 | 20 | 20 |
| Checkpoint and flush | 18 | 13 | 13 |
| Compaction | 72 | 7 | 25, for one merge with the last level |

The workers' figures are estimates, since their clients' share has to be taken off. The peers took 49 µs more, with their summaries.

**So streaming each shard's log was again not built.** It could save the workers' share, a sixth at most, for a second path into the log that every safety rule would have to cover.
And a log is in the order of time, so it would read and write the store at random, where fetches of 256 groups already go in the order of the keys. The same path does 60,000 groups a second in the smaller store.

### What held it back

- **Compaction counted as a full machine.** It runs at a lower priority, yet the window for catching up fell once 80% of the cores were busy with anything. On a machine that other work filled, the rate fell from 56,000 to 7,000 a second as the readers came home.
  Nice time now counts as spare.
- **Compaction itself** [has since been halved](../storage/the-steady-state.md).
- **Groups that waited were polled ten times a second.** Each live vote in a stale group brings it into memory, and nothing was fetched until the summaries were in. On fifteen virtual servers, 17,000 such groups took 30% of the workers' time.
  They are now fetched meanwhile, and looked at once a second. Only the marks wait for the summaries.
- **Each summary was compared with the disk,** which took 2.6 cores for those ten seconds. Now a shard whose page was nearly all news marks the following ones unseen, and a scan gives up if it passes 16 groups for each that it wants.
  A needless mark costs one load, and no answer depends on it.
- **The window began at 512 groups,** and took three seconds to open. It now begins at 2,048.

The last three were not measured apart.

### Reads in the first seconds

Catching up keeps a queue of 10 to 15 ms before the region. Its gateway took that for an overloaded stand-in, and passed calls on to Europe while its own node sat out a probation.
After an outage, calls now go home as soon as they wait longer at the nearest other region. With `--users 350000 --writes 1500 --link 400 --partitions 4` on 16 busy cores, once each, that took the worst read p99 from 328 to 131 ms.
Both runs ignored how full the cores were, and filled the link with 44,000 groups a second.

## At half of saturation

The run above had been at less than a third of what the code now carries. At `e343527f`, `quorate bench mail --saturate --users 3000000 --partitions 4 --writes 4000 --seconds 6 --warm-up 3` carried 8,250 writes a second.
The same folder then had `rejoin --preloaded --writes 4125 --after-seconds 64 --dark-seconds 6`, once, on a quiet machine of 32 cores, with only us-west on a disk. No answer was wrong.

| | Result | Target |
|---|---|---|
| Failed operations | 0 | 0 |
| The others' write p99 | +11.8%, and +33% in the worst region | +15% |
| Its worst read p99 in 5 s | **1,049 ms.** Each second that we saw from the ninth on had under 200 | 200 |
| Caught up after | **Not within the 64 s.** 784,000 groups were left, so about 85 s | 60 s |

The restart came 5 s before the stretch that the others' p99 is compared with, which may flatter that figure. That stretch had 269 ms over all regions, where the search had had 250 at much the same load.

A group cost the returning node 92 µs, where it had cost 161. Compaction fell from 2.3 cores to 0.5. The node fetched 36,000 to 54,000 entries in most seconds, and every shard had its lease after 5 s.

**What is left.** For the first ten seconds the marks waited, behind the summaries and then behind full cores. The five nodes and the load share one machine, and that held the window down for much of the next twenty too.
With the window open, neither the link (5 ms of queue) nor the disk was the limit, and the first worker was 70% busy. All workers together took only 1.3 cores, so four partitions seem to have been folded onto two threads.
We guessed that spreading them would mend the rate and the first reads. Those all came home within a second, and each made an inquiry and a fetch beside the summaries.
Whether they would have fared better abroad at this size was not measured.

## Three small remedies

| Change | Why it might help | Kept |
|---|---|---|
| *Cores:* a full machine cuts the window only at a worker that is itself saturated | Other work held the window at its floor of 512 groups, which gives under 10,000 a second | Yes |
| *Workers:* [no fold while a node comes back](three-million-stale-groups-all-workers.patch) | Its log showed that it folded a second after it was well | No |
| *Stream:* [a reader's fetch leaves the stream at a delay of 60 ms](three-million-stale-groups-readers-in-the-stream.patch), and not at 25 | Catching up itself keeps about 25 ms, and its replies took 500 ms on the bulk lane | No |

[One patch](three-million-stale-groups-trials.patch) has all the trials' switches, and the timers and counters behind the figures below. No run in this section failed an operation or gave a wrong answer.

With `--users 600000 --writes 2062 --partitions 4 --after-seconds 22`, each on one half of a quiet machine of 32 cores, there was time for only one run each:

| | Caught up after, s | Worst read p99, ms | The others' write p99 |
|---|---|---|---|
| Before | Over 22 | 295 | +6% |
| Cores | 13 | 164 | +17% |
| Workers | Over 22 | 172 | +17% |
| All three | 20 | 262 | +17% |

With `--users 150000 --writes 900 --partitions 2`, in three alternating rounds on four cores of a shared machine. The stream's limit was 150 ms in these:

| | Caught up after, s | Worst read p99, ms | The others' write p99, % |
|---|---|---|---|
| Before | 11, over 22, over 22 | 279, 426, 213 | +6, +38, +6 |
| **Cores** | 11, 18, 15 | 279, 229, 156 | +13, +6, +10 |
| All three | 9, 11, 11 | 344, 442, 279 | +69, +159, +6 |

So more workers catch up sooner there, but every client pays, since the five nodes share their cores. A node with a machine to itself might gain, which was not measured.
The stream's change was not run by itself. In the run at full size, which had it, reads stayed slow for other reasons.

### At full size

`quorate bench rejoin --users 3000000 --writes 4125 --partitions 4 --audit-every 200`, once, on the whole quiet machine, **with all three changes**. The kept one alone has not been run at this size.
Unlike the run above, it began straight after its preload. The nodes took 15 cores before the fault, where 773,000 users take 6, presumably for compaction. Saturation was not measured again. So the two runs are no pair.

| | Result | Target |
|---|---|---|
| Failed operations | 0, after 115 refused calls were sent again | 0 |
| The others' write p99 | **+17.6%**, and +50% in the worst region | +15% |
| Its worst read p99 in 5 s | **508 ms.** Single seconds still had up to 294 after 48 s | 200 |
| Caught up after | **About 100 s.** A million groups were left after 68 s, at 35,000 a second | 60 s |

**The guess was wrong: folding was not the limit.** Four workers took 2.9 cores for less than two had done with 1.3, and a group cost the node 125 µs. The first worker was again 70% busy, and waited for a core for another 20%.
The nearest peer's waited for 30%. The link carried a third of its capacity. When the load ended, the rate doubled at once to 72,000 a second. So the shared cores are the limit, and with them the four threads of the pool for catching up, before which jobs waited 50 to 260 ms.

**Why the first reads are slow.** In the first four seconds, 4,000 to 7,000 reads a second had to wait, for 170 ms on average:

- Such a read takes three round trips in a row, by mean times since its start: its inquiry ends at 95 ms, its fetch at 140, and its doubt about old proposals at 195. Even on idle nodes that leaves little of the 200.
- Up to one fetch in seven went to Europe, and took 160 to 190 ms. A delay of 60 ms on any link spreads them over all peers for 3 s, and short cores cause such delays too. Seconds without any had a p99 under 200 ms, or near it.
- Jobs waited up to 1.9 s for the pool while the summaries came. Some dozen reads a second found their group being loaded there, and waited as long.

The patch has switches that ask for the proposals beside the fetch, and that spread fetches only if the nearest link has the queue. Their turn on the quiet machine did not come. A client's load should also overtake the one in the background.

## Links of four times the need

The full size ran out of memory ten seconds after the return, and gave no result. Small runs, with 600 writes a second and 30,000 or 40,000 users on four cores of a very busy machine, still fail:

| Failed operations | With large bodies | Without |
|---|---|---|
| As landed | 255, 349 | 0, 1,384 |
| A node that is only behind a queue says that it is well | 254 | 26 |
| The same, three runs at once on those four cores | 15,963 | 15,243, 50,875 |

The links then have about 25 Mbit/s. The gateway sends calls abroad until all partitions have linked, the queue reaches 0.7 to 1.9 s, the node calls itself cut off, and the calls go abroad again.
We also guessed that inquiries began again before their answers came. A script showed that they do not.

The second row's change showed no clear gain by itself. [A later entry](returning-over-narrow-links.md) says why.

## A day's outage

`a_days_outage_is_served_from_the_log` dates the peers' logs back by a day, and writes five times what they would otherwise keep. No group is copied whole. After eight days some are.
In the large run, the peers held 4.1 GiB of missed writes, and the region had installed 81 states by the end, beside some 700,000 fetched entries. A real day's 150 GB was not run.

`quorate bench outage --partitions 4 --mailboxes 640 --messages 20 --missed 2880`, once at `e343527f` on the quiet machine, missed 6,054 MB in a store of 42 MB. The region fetched 3,459 MB, since entries are compressed,
and had caught up and been checked after 25 s. That is 4% of a day, which at this rate would take ten minutes. The run did not count how many groups came as states.

## Known issues 892 and 483

[Another patch](three-million-stale-groups-bug-892.patch) gives an unproven link less time before it counts as lagging, keeps fetches over it small, and lets the replica behind it abstain from confirming.
Its script passes, but the test of bug 892 still failed in its one run, and abstaining weakens confirmation. So it was left out. Nothing new was tried for bug 483.
