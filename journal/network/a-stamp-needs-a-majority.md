# A stamp needs a majority of the clocks

*One fast clock closed a group for a year.*

2027-01-01

## The problem

A node that had heard fewer than two other regions stamped transactions by its own clock, and could still commit through
the one region that it reached. Two stamps from a clock that was a year fast closed a group for a year (the audit's fault 12).
Separately, answers that had waited out a pause were taken as fresh, and set a right clock back by most of the pause (47).

Our test of a wrong clock accepted a wrong stamp if the node had logged that it gave up waiting, so it could not fail
in just this case. No test combined a wrong clock with a partial partition.

## Options (by reasoning, and by a test of all combinations of slow, right and fast clocks)

| | Result |
|---|---|
| Refuse until three regions have been heard, then take their median | two of the three may be the wrong ones, and "heard" never expired |
| Refuse unless three clocks agree | safe, but three regions with one wrong clock stop writing, against promise 12 |
| **Take the median if a majority agrees; otherwise the latest time that is known not to be in the future** | chosen |

Only a stamp from the future does lasting harm. Among any f + 1 clocks one is right, so the (f + 1)-th highest is never
ahead of every right clock. Nor is a time that was confirmed before, here or at a peer, so nodes exchange that too, and
a cluster that loses two right regions keeps its time. Readings and confirmations expire after 30 s each, by the boot clock,
so a jump of that clock in either direction ends them.

Our first version thought a slow stamp harmless. The independent check restarted every node with two slow regions, and a node with a
right clock answered `UNKNOWN`. Three changes followed. A node votes with what its system clock shows now if that is nearer to the
confirmed time than what it showed at the start, so putting a clock right helps at once. A node with no confirmed time waits 3 s for more regions if those it
has heard disagree. And it stores the confirmed time every minute, as one more time that is known not to be in the future.

A peer's reading was taken at some moment between our question and its answer. We now move our clock only as far as that
interval proves necessary. A pause makes the interval wide, and so moves nothing, with no threshold to tune.

## What remains

Three regions that all restart, with one slow clock and the other two regions dark, look exactly like three with two fast clocks.
Stamps then go on from the stored time, and lag by the length of the outage until another region is heard.

Since [bug 125](../bugs/bug-125-clocks-that-were-fast-close-groups.md), these stamps set only versions and update times, and no longer decide which outcomes are forgotten.
Since [bug 920](../bugs/bug-920-stamps-stay-wrong-after-the-clocks-are-put-right.md), they also follow a majority of wrong clocks that is put right.
