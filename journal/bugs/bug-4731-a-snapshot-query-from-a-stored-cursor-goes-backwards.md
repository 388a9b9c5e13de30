# Bug 4731: a snapshot query from a stored cursor goes backwards

**Found by** an independent test of the core, at `91b13ed6`. `729cc945` has it too.

**How it showed.** At one node, an `EVENTUAL` lookup showed a write, and a later `EVENTUAL` query from Python's page token did not.

**The cause.** That request is byte for byte the library's own request for the next batch, which must show the first batch's state.

**The fix.** **Only the promise was reworded, and the behaviour is the same.** It now says that a snapshot query from the cursor of an unfinished batch continues its read, which the brief allows. Treating it as a current read is treated would abort long snapshot scans of busy groups, which work today. Trying that first, and falling back to the old state, would still go backwards, and would no longer show a scan its first state.

**The test.** `a_snapshot_query_from_an_unfinished_cursor_continues_its_read`, which also shows that a limit makes it a new read.

**The cost.** None.
