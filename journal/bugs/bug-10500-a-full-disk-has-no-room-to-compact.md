# Bug 10500: a full disk has no room to compact

**This bug is open.**

**Found by** starting this release on disks that the one before had filled with an index (bug 9151).

**What happens.** The nodes started, and deleted the unfinished index's rows. With 10 to 40 MB free of 524, every compaction gave up, and no room came back. With 120 MB more, writes resumed within half a minute.

**The cause.** A compaction writes its new tables before it deletes the old ones, and that of level 0 takes all of the next level.

**What was tried.** The node gives up its old log, and deletes an index's rows in turns, so that those do not take the rest. Whole tables cannot be dropped, since index rows lie among their groups' entities.

**Left to try.** On starved cores, level 0 of a disk of 839 MB has reached 175 MiB with the next level, and all of that goes in one compaction. Compactions may therefore [use the whole room](../storage/claims-on-the-last-room.md) when they are that far behind. A store that has less room than that could pass its oldest table of level 0 down alone, with `CompactFiles`, while RocksDB's own compactions are off. That would still need room for one table and the next level, which is more than the test below allows.

**The test** is `known_issue_10500_a_tenth_of_the_tables_size_is_room_enough_to_drop_deleted_rows`, which is expected to fail. A disk of a fixed size would need a mount, so it counts what one step of the sweep writes before the old tables go.
