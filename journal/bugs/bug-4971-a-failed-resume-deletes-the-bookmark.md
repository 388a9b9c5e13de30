# Bug 4971: a failed resume deletes an export's bookmark

**Found by** an independent test of the operator's tools.

**How it showed.** `export --resume` ran while the cluster had no majority, and failed. The next one began from the start.

**The cause.** The fix of bug 4852 deleted the bookmark of a run that may lack messages, although an earlier, sound run had left it.

**The fix.** Such a run only does not move the bookmark. The next one cuts the file back to it.

**The test.** `a_run_that_may_lack_messages_leaves_the_bookmark_where_it_was`.

**The cost.** None.
