# Bug 10100: the mail server says NO to a command that has deleted mail

**Found by** an independent test of the mail example.

**What happened.** The store went away between two transactions of a `DELETE`, `EXPUNGE`, `MOVE` or `STORE`. The answer was `NO`, although 2,000 messages had been changed.

**The cause.** Only a commit in doubt ended the connection.

**The fix.** Each command of several steps reports a failure after its first effect through `partway`, which says `BYE`. That includes `RENAME INBOX`, and a `FETCH` that has set `\Seen`.

**The test** is `TestACommandThatFailsBetweenItsTransactionsIsNeverToldNo`.

**The cost.** None.
