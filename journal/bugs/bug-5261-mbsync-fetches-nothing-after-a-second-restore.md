# Bug 5261: mbsync fetches nothing after a second restore

**Found by** an independent test of the mail server.

**How it showed.** After a second restore, half of the folders that were empty at mbsync's last run never got mail again, and mbsync reported success.

**The cause.** With no message to compare, mbsync accepts any UIDVALIDITY and keeps its highest UID. A new ledger's first UID was random.

**The fix.** It is the old ledger's bound, plus 65,536 for the lost time, plus one for each second of that ledger's age. The greater of the bound and the clock would not do: one backup that is restored twice would give the same UIDs twice. Past 2^31 the start wraps around, which takes 68 years or 32,000 restores. [Bug 5271](bug-5271-mbsync-can-overlook-a-restore.md) has what no such rule covers.

**The test.** `TestUIDsRiseWithEveryRestore`.

**The cost.** One more read for each new ledger.
