# Bug 3757: a neighbour's emptied group fails a read at an earlier time

**Who found it.** An independent test of guards, bad input and stress, at `729cc945`.

**How it showed.** A query without an ancestor at a `read_time` got `FAILED_PRECONDITION`, because another project had since deleted all 80 MB of one group.

**The cause.** Only a group's entities told whose it was. So the query made the emptied group's earlier state again, and gave up at 64 MiB.

**The fix.** The query asks the group's last logged writes whose they were. A node that lacks those could not make the earlier state either, and leaves the query to another region.
Storing the project with each group would have needed a new format, and would not have helped groups that are empty already.

A busy node soon loses those writes, so the query now [asks for the group's stored owner](bug-4231-an-emptied-group-without-its-log-fails-a-read-time.md) first.

**The test.** `global_queries::neighbours::a_query_of_the_past_shows_its_own_emptied_group_and_passes_over_a_neighbours`.

**The cost.** Usually one read of the log for each group that has been emptied since the time, in place of its replay.
