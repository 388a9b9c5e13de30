# Repair has a share

*Catching up gets half as many bytes as the live votes, however full the links and the cores are.*

2027-01-10.

## The problem

On fifteen servers, a region returned after 40 s. One of its nodes caught up on 15,000 groups a second. Another was overloaded, and stood at 200,000 stale groups for ten seconds.

Once pings wait for 100 ms, the links count as full, whatever the cause. Each link then fetches 16 KiB, and pauses for about a second. For 64 links that is under 800 groups a second, which fits that node, and [bug 7092](../bugs/bug-7092-a-region-hardly-catches-up.md). The pause itself was not traced on those machines.

## The options

| A floor of | Verdict |
|---|---|
| Fixed bytes under way | It fills narrow links, since a node has up to 64 windows |
| What a reply's time says of the link | Each window would claim the whole of a shared link |
| One rate for short cores, and another for full links | A delay does not say which of the two it is |
| **A part of the bytes that the host votes on** | Those grow with whatever links and cores carry. Chosen, with one half, so repair takes a third of a full link |

Only the last was built. A node that recovers votes on nothing, so while the cores are short each of its partitions gets a megabyte a second.

## Measured

These are single runs on reserved cores of a very busy machine. The new build also had [shorter lists](lists-leave-out-what-the-asker-has.md). No answer was wrong.

| | Before | After |
|---|---|---|
| `bench rejoin --users 24000 --writes 150 --links 4 --partitions 2 --no-large-bodies`: failed operations | 4,976 | 2,629 |
| It had its summaries after | Over 30 s | 22 s |
| The others' write p99 rose by | 55% | 10% |
| A region is dark for 30 s at 1,700 writes a second: failed calls | 0 | 0 |
| It had caught up after | 11 s | 10 s |
| The worst second's write p99 and read p99 after its return, ms | 786; 279 | 1,016; 508 |

So narrow links are better and still fail, and a return that is not overloaded gains nothing. **The overloaded return, for which the share was built, has not been run with it.** Only the script `a_backlog_has_a_share_of_full_links` shows that case. Without its writes, half of the groups are still stale at its end.

## What a dark region costs

In the second case, before the change, the 30 dark seconds took 6,522 takeovers, no empty entry, and 85,000 reads with a barrier where 13,000 are usual. The next 25 s took 59,500 fetched entries, 2,912 takeovers and 4 empty entries.
The returning node spent 41% of its time in its worker, 26% in the background's threads, and 24% on checkpoints, flushes and compaction. No function took over 3.2%, so we found nothing to cut but the scans.

## What was not done

A review had hoped that a share, and one window for all slots, would replace eight guards. **None was deleted.** This work and the shorter lists add eight constants.

- The share is slower than what `is_of_cores` allows. One core caught up on 4,500 groups a second, where its share is 850. So that rule stays, with `LONG_QUEUE`.
- The pauses still keep many windows from filling one narrow link. `is_squeezed` concerns the fetches for clients, which have no window.
- Fences do not pass the window of commits. A rationed fence makes a read fail, and shorter lists have taken most fences away. So `LONGER_BEFORE_FENCE` stays.
- Changes of leases and leaders keep their own ration, which now [applies on full links too](../bugs/bug-11802-changes-of-leases-pass-commits-on-full-links.md).
