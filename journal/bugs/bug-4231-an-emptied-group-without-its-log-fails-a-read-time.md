# Bug 4231: an emptied group without its log fails a read at an earlier time

*This is still open.*

**Who found it.** An independent test of the fix of [bug 3757](bug-3757-a-neighbours-emptied-group-fails-a-read-time.md). `729cc945` has it too.

**How it showed.** Another project deleted one root entity, and then wrote enough to turn the log over. Every query without an ancestor at a time before that delete got `FAILED_PRECONDITION`, although its own project had not changed. No answer is wrong.

**The cause.** Nothing that an empty group stores tells whose it was. The fix of bug 3757 asks the log, which is trimmed by its size.

**What would fix it.** A row with the group's partition, which the commit writes that deletes an entity. That is a new rule for applying. The record of deletions cannot serve, since its paths leave the root out.
Remembering emptied groups in memory would cost every delete some work, and would not outlast a restart.

**The test.** `global_queries::neighbours::known_issue_4231_a_query_of_the_past_passes_over_a_neighbours_emptied_group_without_its_log` is expected to fail.
