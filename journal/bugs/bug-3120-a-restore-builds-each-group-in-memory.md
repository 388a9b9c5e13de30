# Bug 3120: a restore builds each group in memory

**This bug is open.**

**Who found it.** An independent audit of the documents and the journal, at `729cc945`.

**How it showed.** Restoring a group of 400,000 small entities took 1.3 GB.

**The cause.** Restoring or verifying [a backup](../storage/backups.md) builds each group in memory, at about 3 KB for a small entity.

**What is left.** No fix has been built. A group is whole in memory at four steps: its pieces, the rows on which its entries are executed, `Restored`, and what a founder installs. Streaming the pieces alone leaves the peak in proportion to the group.
Entries read any row, so a fix needs a scratch store on disk, also for `backup verify` and `restore --group`, which have no data folder.

That store would have to stand in for `MemoryRows` under `Replay`, and a founder would have to install a group in pages as they are read. By reading, a spill of the values alone could pass the test below, and would not mend the case that showed the bug, whose entities are small.
The same limit causes a gap in [bug 5344](bug-5344-a-backup-gets-a-gap-although-a-disk-has-the-writes.md).

**The test.** `known_issue_3120_reading_a_backup_takes_less_memory_than_its_largest_group` is expected to fail. A group of 64 MB took 133 MB.
