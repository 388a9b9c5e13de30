# Bug 349: a transaction reads the wrong copy after its repair

**How it showed.** A transaction began at a replica whose copy was wrong. Ten seconds after the repair it read the wrong text, and its commit wrote that to all five regions.

**The cause.** A repair did not touch the snapshots of open transactions, and a commit is checked only by versions, which both copies shared.

**The fix.** A node drops a group's snapshots as soon as it stops the group, and gives up the reads of it that are under way. That alone would let a transaction commit what it
had read already. So a commit with mutations first takes its snapshot back from the node that holds it, and is `ABORTED` unless that was still kept.

Checking the contents of what was read at every replica would need no question. But each commit would then have to read those rows, even if the group had not been written since.

**The test** is `a_transaction_neither_reads_nor_commits_a_wrong_copy_after_its_repair`.

**The cost.** A transaction whose first read was served by another node pays one more round trip to it. If that node has restarted or cannot be reached, or has had to give the snapshot up, the
transaction is aborted, where it could commit before.
