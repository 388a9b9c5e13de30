# Bug 4276: a folder of the old mail server can still repeat UIDs

**Found by** an independent test of the fixes to the mail server.

**How it showed.** An export from before the upgrade, of 10,000 messages, was put back by a delete and an import. New mail got a used UID under the same UIDVALIDITY.

**The cause.** Such a folder has no time of writing, and the delete overruns the record of deletions. So nothing shows that it was put back.

**The fix.** **This bug is open.** A new UIDVALIDITY for every folder without a time would mend it, and would stop every user's mbsync at the upgrade. Export again after the upgrade.

**The test.** None.

**The cost.** None.
