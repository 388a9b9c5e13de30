# Bug 3106: a founder keeps the backup's key and credentials

**Found by** reading the documents, which admit it.

**How it showed.** `restore.json` stays at every founder.

**The cause.** Nothing deletes it.

**The fix.** **This bug is open,** and no fix has been tried. A node could delete it once it serves.

**The test.** None.

**The cost.** None.
