# Bug 4231: an emptied group without its log fails a read at an earlier time

**This bug is fixed in part.**

**Who found it.** An independent test of the fix of [bug 3757](bug-3757-a-neighbours-emptied-group-fails-a-read-time.md). `729cc945` has it too.

**How it showed.** Another project deleted one root entity, and then wrote enough to turn the log over. Every query without an ancestor at a time before that delete got `FAILED_PRECONDITION`, although its own project had not changed. No answer is wrong.

**The cause.** Nothing that an empty group stores tells whose it was. The fix of bug 3757 asks the log, which is trimmed by its size.

**The fix.** The query first asks for the owner that a checkpoint stores with each group's state. A session may be created and deleted between two checkpoints, so the first write of an entity after each one now notes the owner in memory.
A row with the group's partition would reach every copy, but is a new rule for applying.

**What remains.** A store knows no owner of a group in which it has seen neither an entity nor [a write](bug-3859-one-lost-group-stops-every-projects-queries.md): one that version 12 has emptied, or that was copied when it was empty. Only the log tells whose those are.

**The tests** are `a_query_of_the_past_passes_over_a_neighbours_emptied_group_without_its_log`, `a_query_of_the_past_passes_over_a_neighbours_group_that_never_had_an_entity` and, for what remains, `known_issue_4231_a_query_of_the_past_passes_over_a_neighbours_group_that_was_copied_empty`.

**The cost** is one more hash of a key for each written group and checkpoint, under its partition's lock, and one read of the tables for each emptied group that a query meets. We have not measured either. No format changes.
