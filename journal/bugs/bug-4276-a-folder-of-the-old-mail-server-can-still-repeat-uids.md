# Bug 4276: a folder of the old mail server can still repeat UIDs

**Found by** an independent test of the fixes to the mail server.

**How it showed.** An export from before the upgrade, of 10,000 messages, was put back by a delete and an import. New mail got a used UID under the same UIDVALIDITY.

**The cause.** Such a folder has no time of writing, and the delete overruns the record of deletions. So nothing shows that it was put back.

**The fix.** An undated folder whose group has forgotten deletions goes on at a high UID, taken from the clock. A new UIDVALIDITY would have stopped every user's mbsync at the upgrade. Undated messages that come back still keep their UIDs, so a mail program that has seen them expunged may not fetch them again.

**The test.** `TestAnUndatedFolderThatIsPutBackRepeatsNoUID`.

**The cost.** Such a folder has a quarter fewer UIDs left, at most.

**Since then** [a ledger](../transactions/a-mailbox-that-is-put-back.md) has replaced that rule.
