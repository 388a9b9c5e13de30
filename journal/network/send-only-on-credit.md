# Send only on credit

*Each link has a window, which its pings measure. A silence tells a longer path from a narrow one (bugs 2700 and 6104).*

**The problem.** What a link has been given cannot be taken back. Once its queue was longer than a call's life, it carried only calls that had expired, and their retries kept it so.
Three guards tried to see that coming: whether a ping was 1.5 s behind other answers, whether the pace of those promised as much, and whether most nodes were late. Each had its exception, and the benchmark's own traffic fell under one.

**The rule.** A node reads in order, so any reply shows that it has read all earlier requests. The wire does not change. A ping measures the link's rate, as the bytes that were unread ahead of it over its round trip.
A link may have as much unread as that rate carries in the *target*, which is two round trips of the path and 75 ms. Other calls wait in the gateway, newest first, and are refused unsent in the end.

All figures are from [the rig](../testing/a-rig-in-virtual-time.md), with one seed, unless they say otherwise.

| The gateway's network carries | | Share of that done | Read p50, ms | Failed after being sent | Ten seconds later |
|---|---|---|---|---|---|
| 77% of 2,000 calls a second, to one node | Before | 85% | 804 | 6,822 | Calls fail |
| | After | 100% | 72 | 0 | Normal |
| 77% of 10,000, to 36 nodes | Before | 98% | 1,029 | 578 | Read p99 2,460 |
| | After | 99% | 73 | 0 | Normal |
| 20% of 3,000, to three nodes | Before, for 10 s | 46% | 2,220 | 12,557 | A quarter is done |
| | After, for 6 s | 91% | 591 | 0 | Normal |

**On real TCP,** `mail` ran through a link that carried 77% of it. These are single runs, on four cores of a very busy machine. The median counts whole operations, of which only about half get through at the first try.

| | Share of what the link allows | Read p50, ms | Ten seconds later |
|---|---|---|---|
| `b299f29f`, on other cores | 69%; 66% | 3,875; 4,182 | Calls fail |
| Each ping sets the rate anew | 95%; 96% | 270; 219 | Normal |
| The same, with 50 ms in place of 75 | 86% | 1,761 | Calls fail |
| **A limited link's rate is a mean over three targets** | 93% | 127 | Normal |

The rig had missed that, because its answers all have one size. Real ones differ, so the window swung between 60 and 230 KB. Our first guess had been that silences had lengthened the path, and a trace showed none.

## The hard part is the path

A late ping may mean a queue, and then the window must close. Or the path has become longer, and then it must open. The first trial, of 110 lines, took any delay for a queue until its window was shut. We tried these, in order.

| What counts as the path | What went wrong |
|---|---|
| The round trip of a ping with next to nothing ahead of it. An idle link is presumed to carry 3.5 MB/s | At 20%, idle links took the others' queue for their path, and so got windows of 1.5 s. A third of what the link allows was done, and 8,375 sent calls failed |
| The same, but an idle link gets only 64 calls, and none allows for a longer detour than the links that are limited | No collapse. But each link's path crept up whenever its window happened to be shut, to 345 ms. A path that grew by 500 ms stalled calls for 2.5 s |
| That, and a link forgets a longer path unless all others have found one too | The medians were 98 and 128 ms. But with 24 links on a longer path, each waited for the others, and thousands of calls failed |
| That, without forgetting, and a round trip that stays the same with three times as much ahead | It mended one case of a longer path, and broke another |
| **A silence.** A narrow link keeps bringing bytes, and a path cannot become longer without a gap in them | Chosen. The rule of the first row remains for a path that grows by degrees |

Links that share a narrow way are silent by turns. So a link's silence counts only if its whole region is silent, or if another's ping is quick meanwhile. Without the second condition, one slow node of three failed 2,871 calls.
It was also wrong to give a link its old rate back once it had found a longer path. When it was mistaken, it sent 4 s of calls at once.

A pause of the gateway itself counts as a silence too. At first such pings were ignored, as they are for a node's health. But under a quota of processor time every ping abroad spans a pause, and no window would ever have opened.

**What a longer path costs now.** No call fails in any of nine cases, from 90 to 1,000 ms. But some wait.

| At 7,000 calls a second, 500 ms longer: read p99 in the first seconds, ms | Before | After |
|---|---|---|
| To the home | 780 | 924 |
| To all stand-ins, while the home is dead | 742 | 1,925 |

In the second case the gateway spreads the groups over links that have carried nothing, and each has to open its window first.

**Another cost.** A starved node used to show its overload at once, and lost more groups than it had to. Now the queue stands in the gateway, and the node keeps more of them. Four seconds after it was starved, the read p99 was 141 ms, against 30. No call failed in either.

## What went

`is_full`, `Traffic`, `is_clogged`, `are_most_late` and the holding of calls for 250 ms are gone, with their six constants. The window has eight, and the wait for it one. So `gateway/cluster` has **60 constants, where it had 57.**
We had hoped for fewer. What has shrunk is the number of rules: one decides whether any copy of a call may leave.

**What is left.** The shares still go by a ping's delay, so a sixth of the calls go abroad when only the gateway's own network is narrow. The window limits what a node has not read, and not what waits in its admission control.
If a narrow link's requests are so large that its answers pause, it counts as a longer path, and its queue may reach 1.5 s.
