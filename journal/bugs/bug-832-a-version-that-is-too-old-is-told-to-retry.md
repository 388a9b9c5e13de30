# Bug 832: a base version that is too old is told to retry

**How it showed.** An independent review of the fix of [bug 567](bug-567-a-missing-entity-has-a-false-conflict.md) sent a mutation whose base version was older than its group's record of deletions.
It got `ABORTED`, with the advice to run the transaction again. Official clients do that by themselves, but a version only grows older, so the same mutation is refused again.

**The cause.** The refusal used the outcome of a conflict between transactions. The node therefore also noted a conflict in the group, and delayed the answer.

**The fix.** The commit gets `INVALID_ARGUMENT`, like one that is beyond any other limit. The message names the limit, and says to read the entity again.
We did not choose `FAILED_PRECONDITION`. That is the answer to a true conflict under the strategy `FAIL`, so a program would take it as proof that the entity had changed.

**The test** is `deletions_are_remembered_through_a_crash_and_a_version_before_them_is_an_invalid_argument`, with real nodes. It got `ABORTED` without the fix. Two tests of bug 567 now expect the new outcome, and are otherwise the same.

**The cost.** A transaction that reads the version afresh in each attempt is no longer repeated by its client. It meets this limit only if its group has 2,048 deletions between its read and its commit.
