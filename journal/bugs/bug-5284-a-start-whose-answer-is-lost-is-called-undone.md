# Bug 5284: a start whose answer is lost is called undone

**Found by** an independent test of the operator's tools.

**How it showed.** The answer to `backup start` was lost. The command said "the backup was not started", and the backup ran.

**The cause.** Every error got those words.

**The fix.** After a broken connection, or a failure to change the map, it says that the backup may have been started.

**The test.** `a_start_whose_answer_is_lost_is_not_called_undone`. The failure to change the map has none.

**The cost.** None.
