# Bug 6000: an export has a debit without its queued credit

**Found by** an independent test at `b299f29f`.

**How it showed.** Each transaction debited one account, and queued the credit to another in the outbox of a third group. Of 15 exports of the two accounts, 13 had a debit without its credit, and so had all 15 of their namespace. All exited 0. It took no fault.

**The cause.** An export read only the outboxes of the groups that it exported. One of a single key had no time, and read none. Each `--part` had its own time.

**The fix.** An export has the messages of every outbox of its project at its time. One of a single key gets a time too, and `--time` gives all parts the same.

| How the senders are found | Verdict |
|---|---|
| Scan the heads of all groups at the export's time | This was the trial, and it is kept for exports without keys, which look at every group anyway. For one mailbox it would read 60 million heads |
| The same, but a group that has never sent a message needs no earlier state | Added. Otherwise a busy group of another namespace could fail the export for want of history |
| Scan only the groups that have letters now | It misses a letter that was on its way at the time, and has arrived since |
| Let each node remember the groups whose outboxes have emptied lately | A restart, or a copy that catches up by pages, forgets them |
| **Close the time everywhere, wait for all its letters, and compare the receivers' marks then and now** | Chosen for exports of keys. A letter that was on its way has then moved its sender's mark. It reads only the groups that have letters now, and the real senders |

The time must be closed in every shard before the wait. Otherwise a transaction below it could commit late, and the export could have its message to one key and lack that to another.

**The test.** `an_export_has_the_messages_that_other_groups_had_queued`.

**The cost.** An export of keys waits for the outboxes twice, and lists its groups' marks twice. An export of one key now needs an earlier state of a group that is written meanwhile, unless it has `--no-wait` or `--group-by-group`. Each part of an export scans all the project's heads. Until `quorate cluster upgrade`, so does an export of keys.
