# Bug 4903: an undated folder still repeats UIDs after a large COPY

**Found by** an independent test of the fix of bug 4276.

**How it showed.** After the upgrade a folder got 300 messages by one `COPY`. An export of the old server was then put back, and new mail got a used UID.

**The cause.** The folder goes on at a UID from the clock both times, and that rises by one a second.

**The fix.** It goes on at the bound in its ledger, which no import takes back. No UID comes from the clock.

**The test.** `TestAnUndatedFolderRepeatsNoUIDAfterALargeCopy`.

**The cost.** See [the design](../transactions/a-mailbox-that-is-put-back.md).
