# Bug 9101: marks name an erased user's senders

**Found by** an independent test of transactions.

**What happened.** After an erasure, any reader of the project could list who had sent the user queued messages, and when.

**The cause.** A receiver keeps a mark for each sender for ever, and `ScanGroups` listed them.

**The fix.** An erased group lists no marks, and the answer is the one of a cluster that has no such list. An export then reads all outboxes, as every release does after that answer. Hiding only the marks from before the erasure was the first idea, but an export would then miss a message that was on its way at its time. The marks themselves must stay, or a stale outbox would deliver again, so erasure.md lists them.

**The test** is `an_erased_group_lists_no_senders_and_still_takes_no_letter_twice`.

**The cost.** An export of a key whose group has ever been erased looks at all groups of the project.
