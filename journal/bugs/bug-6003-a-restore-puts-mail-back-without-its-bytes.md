# Bug 6003: a restore puts mail back without its bytes

**Who found it.** An independent test, which followed up [bug 5263](bug-5263-an-expunge-during-an-import-hides-a-copy.md).

**How it showed.** `quorate restore --keep-newer` put back a copy of a message. Between its read and its commit, the user expunged the other copy, which deleted their shared bytes. The command reported success, and the message was in neither folder. In either serial order one folder would have had it.

**The cause.** Base versions guard what a restore writes. Nothing guarded what it had found in place, and so relied on.

**The fix.** A restore that has written anything reads the group's keys again. It fails if one that the backup has, and that it had left alone, is gone. The second run brings that back, which is the serial order in which the deletion came first.

**The options.** A query of `__deleted__` in each commit would stop sooner. But every later deletion in the group would abort those commits, and the answer can be `OUT_OF_RANGE` after the restore's own deletions.
Checking *all* of the backup's keys would be stricter, and wrong: the mail server at once moves a message that comes back to a new UID, so beside an open mail program no restore would ever succeed.

**The test** is `a_restore_fails_if_a_client_meanwhile_deletes_what_it_has_found_in_place`.

**The cost.** One more query of keys. A deletion between the last commit and that query fails the command too, although it did no harm. So does a move, which is a deletion to the store.
