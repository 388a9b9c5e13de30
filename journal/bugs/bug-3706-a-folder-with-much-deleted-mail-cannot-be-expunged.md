# Bug 3706: a folder with much deleted mail cannot be expunged

**Found by** an independent test of the mail server.

**How it showed.** `EXPUNGE` of 22 messages of 25 MB always failed. `DELETE` failed too, but dropped the folder and left its bytes.

**The cause.** Messages were removed 2,000 at a time, whatever their size, and a commit may delete 512 MiB.

**The fix.** A batch also ends at 64 MiB.

**The test.** `TestNoCommitDeletesMoreThanTheStoreAllows`.

**The cost.** One more commit for each 64 MiB.
