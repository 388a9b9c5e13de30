# Bug 3067: a check that cannot be made blames another transaction

**Who found it.** [A review by applications](../testing/a-review-by-applications.md).

**How it showed.** A shard's move aborted transactions that had queried without an ancestor, with "another transaction changed something after this one read it".

**The cause.** A lost guard, a moved shard, a missing majority and a silent node all became `Checked::Changed`.

**The fix.** They become `Checked::Unknown`, with a reason that the error gives. On the wire they are errors that `729cc945` already has, and takes for a change. The message still begins with "contention", since programs run a transaction again when they see that word.

Such a transaction is still aborted. Only the node that has answered the query has its earlier states.

**The test.** `global_queries::checks::a_project_with_too_many_guards_loses_only_its_own_and_is_told_of_no_rival`.

**The cost.** None.

**The rest is open,** and no fix for it has been tried. `known_issue_3067_*` is expected to fail.
