# Bug 5232: a deleted entity stays in the tables

**Who found it.** An independent check of the promises, at `508ef70c`.

**How it showed.** The manual said that deleted data stays on disk for `history_s` and a third more. Three regions ran with `history_s = 10`. An entity of 300 random bytes was checkpointed and deleted, and one write a second followed.
Seven minutes later, a table of every node still had those bytes, in two runs of two. No answer is wrong.

With the default of an hour, a small store with one write a second lost such a value within 30 minutes. An idle `serve` still had it after 83 minutes, and values of 5 and 200 kB too.

**The cause.** The limit covers only the vote log and the snapshots. A row leaves RocksDB's files when a compaction reaches them, and only further writes bring one about.

**The fix.** From version 14 on, [a sweep](../storage/the-sweep.md) compacts every range that has changed, twice within `erase_within_s`.

**The test** is `deleted_and_overwritten_entities_leave_the_tables_of_an_idle_store`.

**The cost.** An estimated 0.14 cores on a full node, with the default of a week.
