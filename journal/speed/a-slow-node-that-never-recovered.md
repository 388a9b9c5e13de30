# A slow node that never recovered

*A collapse that only real machines showed.*

## The problem

In the first preload on real machines, two of ten nodes stopped serving and stayed so after the load
had ended. Each used one core, and its links came and went every few seconds. In the next run, some of these
machines were losing a third of their CPU time to other tenants.

A profile showed only `Group::advance`, and the metrics showed 173,398 groups under way. A follower
votes as fast as its peers propose, since a majority does not wait for it, and nothing bounded the
groups that it had voted in and not yet applied. Every 20 ms it polled all that were due. Once a poll
took longer than that, it held the protocol's lock all the time, so it missed pings, lost its links,
and could finish nothing. Admission control did not help: the load was not its own clients'.

The simulator had not found it, because CPU time is free there, and a run has a handful of groups.

## The fix

- A poll takes at most 1,024 groups with clients and 1,024 without, the longest waiting first.
- With 24,576 groups under way, a node turns its peers' votes in other groups into marks, at some
  50 bytes each. It then catches up as if it had been away.

In the next preload two nodes again fell behind. One dropped 282,937 messages, never lost a link, and
had no stale groups when we looked, under a minute after the load.

## What the simulator then found

With a limit of one group in a quarter of its seeds:

- 21 of 1,562 never came to rest. With background catch-up turned off, nothing fetched what had been
  dropped. A node now makes up for votes that it dropped itself whatever that setting says.
- 5 of 6,000 deadlocked. Each node was full of its own group, and refused the others' Prepare. A full
  node now still takes on four groups in each poll. After that, 0 of 10,000.

## A relative

Earlier, a bulk load on an overloaded machine made links overflow for minutes. The protocol resent
transactions, resent entries, fetched slots and took groups over after fixed times, while the answers
were merely in the links' queues. Those time-outs now run on the time that pongs have covered
(`Cx::heard_since`), so a link that lags breeds no resends.

## Left

A slow node sheds its own clients' commits while it goes on applying everybody else's. During a preload
that runs flat out, its region therefore gets a small share until the others have finished.
What it sheds is now [served by the nearest region](the-slowest-of-sixty.md), if that has room.

## Details of the design, as of 2027-01-08

A worker whose peers' messages have waited 50 ms for two seconds, or that was paused for 1.2 s, stops being *well* for six seconds, if a majority of the other regions has room. It goes on voting, but loses its leases and hands its groups over.
While two regions or more are saturated, that takes nine seconds longer, leases and patience are as on full links, and catching up does not pause.
