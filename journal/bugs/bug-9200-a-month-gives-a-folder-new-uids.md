# Bug 9200: a month gives every quiet mail folder new UIDs

**Found by** an independent test of the mail example.

**What happened.** A folder from which nothing had been removed for a month got a new UIDVALIDITY, and mbsync stopped.

**The cause.** A ledger was trusted only while `__deleted__` listed the page that it had replaced. Since version 14 a group forgets a deletion after 30 days.

**The fix.** Once a ledger is known to be true, the server writes a `Seal` whose key is the page's version. A sealed ledger is true if the store can list the deletions since that version, which needs none to be remembered. A restored or salvaged cluster refuses that query for good. An import or a restore of the group gives the page another version, and so breaks the seal.

Having the store say that deletions have merely aged was the suggested fix. But a ledger that `restore --group` has put back looks just so a month later.

**The test** is `TestAMonthChangesOnlyTheValidityOfAFolderThatWasPutBack`.

**The cost.** Reading a ledger takes two more local queries, and changing one takes one more commit. A ledger of an earlier mail server gets its seal at the next look, so one that is not opened within its 30 days is still renewed once. So is one whose server has crashed between its two commits.
