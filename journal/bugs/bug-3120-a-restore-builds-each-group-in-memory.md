# Bug 3120: a restore builds each group in memory

**This bug is open.**

**Who found it.** An independent audit of the documents and the journal, at `729cc945`.

**How it showed.** Restoring a group of 400,000 small entities took 1.3 GB.

**The cause.** Restoring or verifying [a backup](../storage/backups.md) builds each group in memory, at about 3 KB for a small entity.

**What is left.** No fix has been tried yet.

**No test shows it.** It would have to measure memory, with a very large group.
