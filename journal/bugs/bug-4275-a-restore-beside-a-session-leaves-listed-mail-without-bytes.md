# Bug 4275: a restore beside a session leaves listed mail without bytes

**Found by** an independent test of the fixes to the mail server.

**How it showed.** `restore --discard-newer` ran while a session numbered and flagged new mail. Those messages stayed listed, and had no bytes.

**The cause.** The restore deletes the newer chunks, and rightly leaves the messages that were written meanwhile.

**The fix.** A look at a whole folder leaves out each message that lacks a chunk, and its UID counts as gone. A `FETCH` that meets one causes such a look, so an open session is told `EXPUNGE`. The message is not deleted, since an import may write it before its chunks. If those come, it gets a new UID.

**The test.** `TestAMessageIsListedOnlyWhileItHasItsBytes`, which makes that state directly.

**The cost.** `SELECT` and `STATUS` read the keys of all the user's chunks. While a folder has such a message, each look reads all of it. Running the restore again ends that.
