# Bug 5440: mbsync misses mail after an import into a cluster that has the user

**Found by** an independent test of the fix for [bug 5260](bug-5260-mbsync-misses-mail-after-a-restore-to-before-a-ledger.md).

**How it showed.** A user was made in a new cluster, and then imported from the old one. mbsync went on, deleted its copies of the mail that came after the export, and never fetched the new mail that got those UIDs.

**The cause.** The new inbox's ledger began at UID 1, and the imported counter was set to that ledger's bound. So the messages got their old UIDs again. That used to take an inbox which had been opened before the import. Since that fix, making the user was enough.

**The fix.** A counter of another UIDVALIDITY goes on at least 65,536 above its own next UID.

**The test.** `TestAnInboxFromAnotherClusterGetsHigherUIDs`.

**The cost.** A gap in the UIDs.
