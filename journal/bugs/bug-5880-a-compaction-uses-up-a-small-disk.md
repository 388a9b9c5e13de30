# Bug 5880: a compaction uses up a small disk

**Found by** the tests of [the rules for room](../storage/rules-for-room.md).

**How it showed.** Five disks of 839 MB had refused new data, with 280 MB in reserve. One node then met "No space left on device" in a checkpoint, and restarted itself. Nothing was lost.
In another run the refusal came at 327 MB of data.

**The cause.** We had blamed one large compaction of level 0. A trace of each level's size, taken every second, showed three causes.

1. A compaction keeps every table that was in use when it began, also those that other compactions replace meanwhile. With no bound on level 0, one ran for seconds, and the folder had up to 290 MB more than its levels.
2. Those bytes counted as data, so commits were refused early.
3. **Deleting wrote the deleted values again.** An apply keeps earlier values until its slot is confirmed. A delete of 8 MB made a checkpoint due at once, which put them all in level 0, where snapshots kept them for 10 s. Level 0 grew by 17 MB with each checkpoint, to 182 MB, while clients did nothing but delete.

**The fix.** Checkpoints [wait for compaction](../storage/a-bound-on-the-backlog.md), and level 0 follows the disk's size. Tables that are not in use count as free. A node that is short of room holds applies back until a burst has been confirmed, and takes its checkpoint then. And a compaction gives up before it takes the last quarter of the room that it found.

**What failed.** Giving up at a fixed quarter of the reserve, without the third fix, stopped all five nodes for good: garbage took the disk below that mark, and only a compaction could have removed it.

**The tests** are `clients_fill_every_disk_*`, which `make test` now runs unchanged, and `a_compaction_that_lacks_room_gives_it_back_and_stops_no_checkpoint`.

Commits are now refused at about 490 MB, with and without a dark region, and 80 MB more were stored within 18 s of the deletes.

**The cost.** On a nearly full disk, each checkpoint's worth of deletes takes up to 2 s more. A store that is not packed yet has no compactions that give up, since RocksDB would keep their unfinished blob files.
