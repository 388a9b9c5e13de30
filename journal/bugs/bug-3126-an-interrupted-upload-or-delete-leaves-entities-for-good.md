# Bug 3126: an interrupted upload or DELETE leaves entities for good

**Found by** reading the mail server. Its README listed it.

**How it showed.** The chunks of a large message that was never published stayed, and so did the messages of a folder whose `DELETE` was interrupted.

**The cause.** Nothing named those chunks, and `DELETE` dropped the folder's name first.

**The fix.** `DELETE` drops the folder last, in a transaction that finds it empty. A message of several chunks first writes an `Upload`, which its publication reads and deletes. A login removes the uploads that are an hour old, as it would messages.

**The test.** `TestAnInterruptedDeleteCanBeFinished` and `TestALoginDeletesWhatAnOldUploadHasLeft`.

**The cost.** One more commit for a message of over 250 KiB, and one query in the background at each login.
