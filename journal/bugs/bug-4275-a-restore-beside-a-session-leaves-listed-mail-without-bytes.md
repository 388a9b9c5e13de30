# Bug 4275: a restore beside a session leaves listed mail without bytes

**Found by** an independent test of the fixes to the mail server.

**How it showed.** `restore --discard-newer` ran while a session numbered and flagged new mail. Those messages stayed listed, and had no bytes.

**The cause.** The restore deletes the newer chunks, and rightly leaves the messages that were written meanwhile.

**The fix.** **This bug is open,** and no fix has been tried. Running the restore again removes them. The server could remove a message whose chunks are missing, but an import may write a message before its chunks.

**The test.** `TestKnownIssue4275AListedMessageHasItsBytes`, which makes that state directly.

**The cost.** None.
