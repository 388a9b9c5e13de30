# Bug 10500: a full disk has no room to compact

**This bug is open.**

**Found by** starting this release on disks that the one before had filled with an index (bug 9151).

**What happens.** The nodes started, and deleted the unfinished index's rows. With 10 to 40 MB free of 524, every compaction gave up, and no room came back. With 120 MB more, writes resumed within half a minute.

**The cause.** A compaction writes its new tables before it deletes the old ones, and that of level 0 takes all of the next level.

**What was tried.** The node gives up its old log, and deletes an index's rows in turns, so that those do not take the rest. Whole tables cannot be dropped, since index rows lie among their groups' entities.

**The test** is `known_issue_10500_a_tenth_of_the_tables_size_is_room_enough_to_drop_deleted_rows`, which is expected to fail. A disk of a fixed size would need a mount, so it counts what one step of the sweep writes before the old tables go.
