# Bug 827: snapshot reads at one address go backwards

**This bug is open.**

**How it showed.** An independent review ran five real nodes, with six busy groups that were read by lookups and by queries on a composite index. In 59 rounds, one or two regions were cut off, and in half of those a node was killed and restarted.
Of 288,540 snapshot reads, 55,475 were at a node that was cut off. None of those was refused, and no read showed part of a transaction. But five reads were older than the one that the same client had made
before at the same running node, by up to 185 commits. None was at a node that was cut off at the time.

**The cause.** A node passes a read on if it cannot answer it soon, as while it takes a peer's state. The peer's answer is fresh. The next read may be answered from the node's own copy, which is still behind.
In the last of the three runs, each worker also checked the slots of its own answers. They never went backwards, although a client's did once.
The guarantees say that two snapshot reads may go backwards if they reach different nodes, but a client cannot tell which nodes its reads reach.

**What a fix would take.** None has been tried. The node would have to remember, for each group, the newest slot that it has passed to a client, and refuse older states. It would then refuse snapshot reads that it must serve
if it were cut off before it had caught up. Or it would never pass such a read on, and refuse it whenever its region's copy cannot answer.

**The test** is `known_issue_827_snapshot_reads_at_one_address_can_go_backwards`, with real nodes. There the node that the client asks holds no copy itself, which makes the case steady.
