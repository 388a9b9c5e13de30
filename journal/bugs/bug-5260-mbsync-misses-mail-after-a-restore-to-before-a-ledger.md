# Bug 5260: mbsync misses mail after a restore to before a folder's first ledger

**Found by** an independent test of the mail server.

**How it showed.** A cluster was restored to a time at which nobody had opened the inbox, or before the mail server's upgrade. mbsync deleted its copies of the lost mail, and never fetched the new mail that got those UIDs.

**The cause.** A folder without a ledger was taken for one of which no program had been told, and went on at its next UID.

**The fix.** A folder gets its ledger as it is made, and only that ledger starts at UID 1. Any other gives UIDs that [rise with the clock](bug-5261-mbsync-fetches-nothing-after-a-second-restore.md). Starting every folder at the clock would also do, but gives all mail UIDs of eight digits. The messages of `729cc945` still keep their UIDs, which leaves [bug 5271](bug-5271-mbsync-can-overlook-a-restore.md).

**The test.** `TestARestoredInboxGetsHigherUIDs` and `TestNewMailGetsHigherUIDsAfterARestoreToBeforeTheUpgrade`. `TestAFolderWithoutALedgerKeepsItsUIDs` no longer expects new mail to get the very next UID.

**The cost.** `CREATE` takes the four commits that the folder's first use took before.
