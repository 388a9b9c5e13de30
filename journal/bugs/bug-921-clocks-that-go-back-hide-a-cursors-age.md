# Bug 921: clocks that go back hide a cursor's age

**How it showed.** An independent review kept the cursor of an unfinished batch, restarted three other nodes with clocks that were 15 s slow, and rewrote the group.
A new current query from that cursor, 15 s after the batch, got the old state. [Bug 415](bug-415-a-stored-cursor-is-taken-for-a-continuation.md) allows that for ten seconds only.

**The cause.** A cursor's age was measured by the wall clock that the regions agree on, and that can go back.

**The fix.** The cursor also has the cluster's running time, and is old if either time says so. The running time alone would not do, since it stands still at a node without a majority.

**The test** is `clocks_that_go_back_do_not_hide_the_age_of_a_stored_cursor`, with real processes.

**The cost.** The cursor is no longer than before. A node that has not yet learnt the running time checks a later batch as it does after a pause.
