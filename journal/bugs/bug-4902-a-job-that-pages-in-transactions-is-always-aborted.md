# Bug 4902: a job that pages in transactions is always aborted

**Found by** an independent test of the fix of bug 4735, which has caused it.

**How it showed.** A job rewrote each batch of a group's query in a transaction of its own. If 80 MB had just been loaded, every try of a later batch got `ABORTED`, although nobody else wrote.

**The cause.** A batch is compared with the state of the query's first. Only the history has that, and it makes no state that is over 64 MiB of changes away from its snapshots.

**The fix.** **This bug is open.** [One attempt](bug-4902.patch) kept a query's snapshot of the first state, and named it in the cursor. The job still failed three times of three. We did not trace why. By reading, a snapshot that holds so many changed rows is dropped when the store wants their memory back.
The fix of bug 4735 stays, since that was a wrong answer.

**The test.** `known_issue_4902_a_job_rewrites_a_large_new_group_with_a_transaction_for_each_batch` is expected to fail.

**The cost.** None.
