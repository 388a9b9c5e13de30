# Bug 5232: a deleted entity stays in the tables

**This bug is open.**

**Who found it.** An independent check of the promises, at `508ef70c`.

**How it showed.** The manual said that deleted data stays on disk for `history_s` and a third more. Three regions ran with `history_s = 10`. An entity of 300 random bytes was checkpointed and deleted, and one write a second followed.
Seven minutes later, a table of every node still had those bytes, in two runs of two. No answer is wrong.

With the default of an hour, a small store with one write a second lost such a value within 30 minutes. An idle `serve` still had it after 83 minutes, and values of 5 and 200 kB too.

**The cause.** The limit covers only the vote log and the snapshots. A row leaves RocksDB's files when a compaction reaches them, and only further writes bring one about.

**The fix.** None was tried. A periodic compaction would rewrite the whole store each hour. A compaction of each deleted key's range would rewrite a file at every level, and would leave large values in their blob files.
The manual now says what happens, which is a weaker promise and no fix.

**The test** is `known_issue_5232_a_deleted_entity_leaves_the_tables`.

**The cost.** None.
