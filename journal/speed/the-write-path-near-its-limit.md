# The write path near its limit

*What is left of a write's CPU, and why no redesign of it would give much.*

2027-01-08. A quiet machine of 32 cores carried 7,000 writes a second of `mail`, at 246 µs an operation. The target is 9,000 at 190, and the estimated least is 32.

**This entry does not show that target, and has no figure from the quiet machine.** Its one run at full size missed the limits. That was `a76d22cc` in the desk's build, with 480,000 users and two partitions,
on sixteen cores of a busy machine. The run got about eleven, and its ten workers together waited for a core for 3 to 4 s in each second. No answer was wrong.

| Writes a second | Write p50 / p99, ms | Home read p99 | Operations that failed | Nodes' µs an operation |
|---|---|---|---|---|
| 4,500 | 129 / 344 | 150 | 0 | 141 |
| 6,000 | 168 / 769 | 371 | 0 | 117 |
| 7,500 | 265 / 3,011 | 2,687 | 2 | 113 |
| 9,000 | 642 / failed | 8,585 | 2,648 | 114 |

So a node that is short of cores is about 3.6 times above the least. In the last two phases the store's threads rose from 0.8 cores to 3.3, although the workers were waiting. That is the first thing to look at next.

## Where it goes

One profile of five nodes of one worker each, at 2,200 writes a second and 60,000 users, on a busy machine, with the desk's build (`83b9cdea`, 7,625 samples, 132 µs an operation).
The least is an estimate of 220 µs for a write and 8 for a read.

| | Share | µs an operation | Least |
|---|---|---|---|
| Warm reads, and the gateways' sockets | 21% | 28 | 7 |
| A transaction's calls at its home, and reads that wait | 14% | 19 | 3 |
| Executing, five times | 11% | 15 | 4 |
| Packing the rows, checking them, and installing them | 10% | 13 | 2 |
| The protocol | 11% | 14 | 2 |
| Its messages and sockets | 8% | 11 | 1 |
| The vote log, with its syncs | 11% | 14 | 1 |
| Checkpoints, flushes and compaction | 9% | 11 | 11 |

No function of ours has over 1.5% by itself, and `memmove`, with 6%, has no caller over 0.4%. The kernel has about a quarter in all.
The estimate counts warm instructions, and a packet or a sync that is shared by twenty writes. A real worker has about four writes in a turn, and runs through all this code in each.

## What each change gives

The machine was so busy that equal runs differed by a third. So one cluster switched between variants every 131 ms, and we compared the workers' CPU for each forecast or apply, at 1,500 or 2,500 writes a second.
A difference has a standard error of 1.1 points, or 1.8 where marked ¹. For changes that cannot be switched, clusters ran side by side on the same cores (²), once each.

| Change, by itself | Workers' CPU | Kept |
|---|---|---|
| No undo step for a slot that a majority has forecast alike. One node did so in 99.9% of its applies | −2.0% ¹ | Yes |
| Prefetch the groups of a batch of messages, and the records and results of a batch of jobs | −3.1% | Yes |
| Of that, only a record before its check | −0.9% | Yes |
| Prefetch in searches of rows, and before hashing | 0.0% (in a first run −3.2% ¹) | No |
| Prefetch at a dozen places, but never for a batch | −2.0% | No |
| All of these prefetches together | −3.4% | No |
| The same, and all jobs at the end of the turn, sorted by kind | −3.5% | No |
| The same, and a replica without clients puts its apply off until the next poll | −2% of the nodes' beyond that ² | No: within the noise, and one more state of a group |
| Yield before writing to a socket | −0.3% ¹ | No |
| The program's code in huge pages of its file | −2.4% ² | No: it takes a linker flag and a new kernel |
| The same, in a private copy for each process | **+10%** ² | No |
| A batch window of 10 ms for one of 5, so eight writes in a turn for four | −11% of the nodes' ² | No: a full worker's turns grow by themselves |
| [`make fast`](the-build-for-releases.md), in three runs | **−21%**, and −18% of the nodes' ² | For releases |
| **Unsafe:** pack once, and never check the packed rows | −4.6% ¹ | No: it bounds what cheaper checks could give |

Three small changes were not timed by themselves: frames are decoded where they lie, a lookup finds the version without building the indexes, and the table of idle groups grows a part at a time.
The last is there to end a pause, and lifts the cap of 131,072 idle groups for a partition.

[The patch](the-write-path-trials.patch) has the switches, and applies to `83b9cdea`. For huge pages we linked with `-z max-page-size=0x200000`, and called `madvise(MADV_COLLAPSE)` on the code.

### Keeping nothing to undo a slot

The votes that choose a slot nearly always confirm it too, so its step was made twice, sealed and stored, only to be deleted by the next batch. The apply now takes the path of a catch-up whose source has confirmed the slots.
A crash can lose the record of that confirmation and keep the apply. That is safe, since the store takes the state before its oldest step for confirmed, as this one was.
Of 3,000 seeds, 2,321 took this path and none failed. Without the rule `OnlyAMajorityAttests`, 13 failed.

## Wrong guesses

- **That the first touch of a group's data is most of the cost,** and that one object for a warm group would [halve the store's share](../storage/what-an-apply-costs.md).
  All lookups of a group in the protocol's and the store's tables are 6% of the profile, and the first of them would stay. Decoding and encoding heads in an apply is 1.5%. So we did not build it.
- **That TLB misses on the code matter most.** But the private copies showed how much the code's place in the caches does: a dozen processes then no longer share it.
- **That phases can compare batch windows.** Work that one window has put off falls into the next phase, and equal variants then differed by 20%.

Sharing an entry's encoding with the log, and merging the records of stops, [had been weighed before](the-protocols-share-of-a-write.md). Encoding entries is still under 1%.
