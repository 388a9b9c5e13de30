# Bug 3055: a follower keeps writes that were taken back

**This bug is open.**

**Who found it.** An independent audit of the documents, at `729cc945`. An independent test of watches reproduced it.

**How it showed.** A client kept a copy of a group by queries of changes. The cluster was restored to an earlier time, or salvaged from earlier folders, and the group was written once. The client's next query succeeded, and its copy stayed wrong, in three runs of three. An operator's choice of a copy can do the same.

**The cause.** A query of changes and a watch notice a version that was given up only while it is above the group's. The next write ends that.

**What is left.** No fix has been tried yet. A group could record the ranges of versions that were given up.

**The test** is `known_issue_3055_a_query_of_changes_notices_a_restore_after_the_group_is_written_again`, which is expected to fail. It covers a restore.
