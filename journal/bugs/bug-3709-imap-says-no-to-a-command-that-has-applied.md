# Bug 3709: IMAP says NO to a command that has applied

**Found by** an independent test of the mail server.

**How it showed.** With its gateway down for 100 s, the server answered `NO` to an `APPEND` and a `COPY` that had committed. A client then stores the mail twice.

**The cause.** go-imap turns every error into `NO`, also one of the look that follows a successful command.

**The fix.** `transact` ends the connection with `BYE` if a commit's outcome is unknown, and so does a look that fails.
It also commits a transaction that only objects, such as one that finds no folder, so the server acts on no provisional read. A read-only transaction no longer fails for its commit.

**The test.** `TestACommandThatHasAppliedIsNeverToldNo` and `TestARefusalIsCheckedByACommit`.

**The cost.** A client must connect again after such a failure.
