# Bug 4972: an export lacks the messages that are on their way

**This bug is open.**

**Found by** an independent test of the operator's tools.

**How it showed.** Programs committed a debit with a queued credit. An export beside them had debits without credits, and said nothing. After an import, those never arrive.

**The cause.** An export [waits for messages](bug-4103-an-export-lacks-acknowledged-messages.md), and then fixes its time. It has the entities of that time, and not the letters that were queued in between.

**What has been done.** Each page of a scan says whether one of its groups has letters in the state that it shows, and the export then says so. That reads each group's head. An export of keys makes no scan, and does not notice.

| Option | Why it is no fix, on paper |
|---|---|
| Wait again, and take a later time | Beside busy senders, every time has letters on their way |
| Fail then | No busy project could be exported |
| Add a line for each letter | One that has arrived stays in its outbox for a moment, and would undo the receiver's later write. A line cannot delete, and two lines would have one key |
| Apply the letters beyond the receiver's marks to its entities | This would work. It needs methods that read outboxes and marks at a time, and each `--part` would scan all senders. It was not built |

**The test.** `known_issue_4972_an_export_has_the_messages_of_every_commit_that_it_has` is expected to fail. It first requires the remark.
