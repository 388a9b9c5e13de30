# Returning over narrow links

*A node that comes back takes its region's calls although its pings are late, and catches up in small pieces.*

## The problem

On links of four times the ordinary need, a region's return failed hundreds or thousands of operations, and some runs never recovered.
While the region is dark, its gateway's calls go abroad. Their answers alone take those four times. So the returning node's pings queue behind them, it calls itself cut off, and the calls stay abroad.

Catching up added to that. Each of a node's windows doubled in every round trip, also just after a cut, and was asked for in one reply. But a queue shows only after 150 ms, or three round trips to the nearest peer.

## The trials

All are `quorate bench rejoin --users 40000 --writes 600 --links 4 --partitions 2`, whose links have 26 Mbit/s. Each figure is one run, on 16 cores of a busy machine.
With four demos at once those cores were full, and workers saturated.

| Failed operations | Four demos at once | One or two |
|---|---|---|
| Before | 2,635 | 636, 5,517 (on four cores) |
| A window on the gateway's calls abroad | 374 | |
| Fetches in pieces, with gentler growth | 0, 0, 3,304 | |
| Both of those | 32, 78, 852 | |
| Pieces, and the gateway believes its home that the links are full | 2,682 | |
| Pieces, and a node that comes back expects a queue | 6,018 | |
| **Pieces, and both of the last two** | 51, 113 | 0, 0, 0, 0 |

Neither of the last two rules is of use alone, which is why an earlier trial of the second had shown nothing. A node that is well still sits out its probation, and a gateway sends nothing to one that is cut off.

**The window lost,** although it had looked like the root of the matter. We had taken the link for one queue. The emulator queues each connection apart, as many routers do, so the gateway's pings can be prompt
while the node's busiest streams wait for a second. And calls that found no room waited for seconds at the gateway. It was driven first by the delay that all other regions had in common, and then by that of the nodes with calls. [The patch](returning-over-narrow-links-window-abroad.patch) has the second.

## Those four runs were luck

Their slowest writes took 7 to 9 s, of the 10 that a client has. The calls that were abroad in the first two seconds waited there until their time was over, since the pong that would have told of their queue was in it.
A gateway now sees that answers keep passing its ping, and the calls come home within a second. But of the next two runs, one failed 119 writes.

For the first seconds nearly every read is of a stale group, and fetching those takes twice a region's usual traffic. All of it came from the nearest peer, which also led the region's groups, and so sent twice its usual votes.
That link's queue reached 3 s. Fetches and inquiries were repeated after half a second. And the node refused its own commits, which had not caused the queue.

| Three demos at once | Failed operations | The slowest write, s |
|---|---|---|
| While a node comes back, its window for commits keeps 96 KB | 0, 0, 0, 0, 1, 137 | 4.9 to over 10 |
| **It keeps 192 KB. Behind a queue, fetches for clients go to all peers, questions are repeated after 2 s, and every window heeds the delay that two links have** | None in nine runs | 4.2 to 7.6 |

The parts of the second row were not measured apart, except that the last had shown no gain by itself in two runs. Nor had sharing the backlog among all peers on busy links, which was left out.
After those runs, the floor was made to fall as the queue to the majority grows, so that a node whose own commits fill its link still sheds them.

## What is left

**It can still fail.** Five more runs at `1128a265`, with the falling floor, failed 0, 0, 0, 0 and 104 operations. The last had shown pauses of its processes before the return. Its queue reached 2 s, which is beyond a node's patience, and its calls went abroad for four seconds.
Gateways have since [stopped believing that](../network/full-links.md#a-flood-as-the-links-narrow) of a home with full links.

In the runs without failures, the region's reads take up to 3.4 s at p99 in its first five seconds, and the others' write p99 rises by up to 158% over the first eleven.

**The full size has not been shown.** One run with three million users and 750,000 stale groups failed nothing, but it had measured the need while the region was still catching up from an earlier outage. So its links had eleven times the need.

## On starved cores

The pauses were the clue. On four cores that other programs kept busy, most runs failed: see [bug 2590](../bugs/bug-2590-short-cores-hide-a-full-link-from-catching-up.md). We take that for the cause of the one failure above too, but have not shown it.
How starved a run was varied by the minute, so the runs are sorted by whether the returning worker was saturated for more than half of its first nine seconds.

| Failed operations | Starved | Less so, or not at all | Not recorded |
|---|---|---|---|
| Before | 754, 1,558, 1,576, 2,000 | 0, 0, 131 | 0, 0, 0, 490, 1,330, 2,163, 2,456 |
| **The fix** | | None in six runs | |
| With it, a node that comes back reports no lag | 32 | 0, 0 | |
| With it, readers wait longer before they ask for a fence or a filled slot | 62 | 0 | |
| With both of those | 149 | | |
| With [the three remedies](three-million-stale-groups.md#three-small-remedies) for wide links | 0, 112 | 0, 0, 1 | |

By chance the fix alone met no starved run. But it is all that the last four rows have in common, and none of their additions stood out, so those are only in [the trials' patch](three-million-stale-groups-trials.patch).
Before, the starved runs failed over 1% of the region's reads in some 5 s. With the fix, their read p99 was 1.8 to 3.7 s. **They can still fail some operations,** while the nodes refuse commits for want of cores.

On a quiet machine of 32 cores, `--users 773076 --writes 4125 --links 4 --partitions 4 --after-seconds 35` **failed nothing** in its one run, with the fix and the three remedies. That is a quarter of the full size, on links of 175 Mbit/s.
606 refused calls were sent again, and the slowest write took 4.4 s. The queue reached 1.5 s and had drained after four seconds. The worst read p99 was 1,704 ms, and the others' write p99 rose by 6%.
The summaries took 24 s. It caught up on 11,500 groups a second, and had 570,000 left after 32 s.

Two things are left. The peers send the digests of the 15 s before the break all at once, which took an eighth of the small runs' link in the first two seconds.
And at 100 writes a second, where the links have 5 Mbit/s and one large body fills them for seconds, one run with the fix failed 94 operations.
