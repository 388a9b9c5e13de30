# Bug 4972: an export lacks the messages that are on their way

**Found by** an independent test of the operator's tools.

**How it showed.** Programs committed a debit with a queued credit. An export beside them had debits without credits, and said nothing. After an import, those never arrive.

**The cause.** An export [waits for messages](bug-4103-an-export-lacks-acknowledged-messages.md), and then fixes its time. It had the entities of that time, and not the letters that were queued in between.

**The fix.** Once it has its time, an export scans its groups' outboxes at that time. The node reads each receiver's mark at the same time, and lists only the letters beyond it.
The export leaves out the entities that those write or delete, and adds the written ones at its end. That is the state which the cluster would have reached if all clients had stopped at that time.
The bookmark keeps the messages, so `--resume` needs no more history than before. If they cannot be read, the export writes what it can, and fails.

| Option | Why it lost |
|---|---|
| Wait again, and take a later time | Beside busy senders, every time has letters on their way |
| Fail then | No busy project could be exported |
| Only say so | That was done first, and is no fix |
| Add a line for each letter | One that has arrived stays in its outbox for a moment, and would undo the receiver's later write. A line cannot delete, and two lines would have one key |
| Have each `--part` scan all senders | The receiver's part may have an earlier time than the sender's. So parts can lack each other's messages, as they can split a transaction. A part says so if it has such a letter |

An export reads only its own groups' outboxes. One without a time (`--group-by-group`, a single key, or version 12) reads none.

**The test.** `an_export_has_the_messages_of_every_commit_that_it_has`. Its letters replace and delete entities and fill several pages, and one has arrived but is still in its outbox.

**The cost.** One more scan of the export's groups, which reads their heads, and a read for each queue with letters. Exporting 20,000 small groups from three regions took 1.20 s instead of 1.11 s, in the median of three runs on a busy machine. The command holds those letters in memory. Nodes have one more kind of read, from version 13.
