# Large requests give way, before they are read

*A flood of megabytes took small writes down with it.*

## The problem

`quorate bench large --writes 500 --rate 150` offers 150 commits of a megabyte a second beside `mail`. On five cores, with the data in
memory, 88% of the *small* writes failed, and a fifth of the reads. [An earlier attempt](the-queue-that-nobody-saw.md) gave large commits
a limit of their own, and gained nothing. A profile shows why it is hard: a megabyte costs the five replicas some 50 ms or more of CPU, and about a third of
that comes seconds later, in flushes and compactions.

## What we tried

One run each, of 8 s with `--users 10000` (the first two of 12 s with 20,000), on a busy machine. Each row adds to the one before.

| | Small writes that failed | Reads' median, ms | Megabytes committed |
|---|---|---|---|
| As it was | 88% | 8,765 | 14% |
| Decode and compress them on a thread of their own | 87% | 9,716 | 16% |
| Leave them unread behind a second throttle, at a quarter of the delays that commits tolerate | 42%, 1.4% | 1,374, 553 | 25%, 37% |
| A rate of their own that falls when the cores are 85% full, from 50 MB/s | 2.8%, 0 | 877, 188 | 22%, 58% |
| **The same, from 8 MB/s** | **0** | **3** | 57% |

**The queues never seemed to stand.** The throttles go by the shortest wait in each 50 ms. We logged it: it was mostly 0 to 3 ms while
reads took half a second. Megabytes come in lumps, with empty queues between them. So the limit on uploads watches the cores as well,
but only while somebody reads, so that a bulk load may still fill them.

**A flood must not start quickly.** At 50 MB/s a node took in seconds of work before anything showed. It now starts at 8, and grows sevenfold in a second while
the cores are at ease.

**Unread, and not in the way.** A gRPC message begins with its length. A stream's window is now 256 KiB, so that is all that a
waiting or refused request costs, and the connection's window is too large for them to use up. The price, by reasoning: a client
that is 70 ms away needs a round trip for every 128 to 256 KiB. Clients should be in the region.

## A burst is not a flood

A node has 12 MiB of large commits in flight at most, and refused the next at once. So of 20 threads of Google's Python client that each put a megabyte, on
an idle cluster, up to 8 failed, and that client never resends. Now they wait, and bursts of 64 commits of 1 MB, or 8 of 9 MB, all commit.

At first they waited at their seat. A process test then failed: after a second, routing sent each to another region as well, so that a
refusal could no longer say that nothing was written. They now wait before they are routed.

## Without a majority

The waits added up: 3 s to be read, 3.5 s to be routed, and then the 4.5 s after which routing gives up, although a client should hear within five.
Counting them against those 4.5 s would leave a commit that had only waited its turn too little time, and turn a certain refusal into "may still commit" (reasoning only).
So a node that reaches no majority of the regions lets nothing wait: it reads at once, and refuses what does not fit.
Of 40 commits of 1 MB with three regions dark, the last failed after 9.0 s before, and after 4.5 s now.

## What is left

Nothing is done for requests under 256 KiB but the ordinary throttle. A large request may wait 3 s to be read, whatever its deadline, and
3.5 s more to be routed. That still comes on top of the 4.5 s until a node has noticed that it is cut off, and where the regions answer but their disks hang, or only some shards lack a majority.
Small writes no longer fail, but their p99 is 1.6 to 6.5 times as high while the flood lasts ([results](results-up-to-c64d4c4.md#overload-and-stalls)).
