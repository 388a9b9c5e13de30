# Bug 3065: a move waits for a lost group

**Who found it.** The simulator, with seed 1799448879022268 in three regions. An independent test of storage traced it.

**How it showed.** A replica waits for a first copy after all faults have ended.

**The cause.** Two copies are damaged at slot 35, and their logs begin at slot 31. The move's source has a sound copy at slot 29. Slot 30 survives only as a vote that the move's target has copied. No link joins the target and the source, and a recovering replica gives no promise, so nobody can get that vote. The simulator's `can_catch_up` counts it all the same. So its operator never takes the group for lost, and never empties the source, as the manual says to.

An earlier reading blamed a missing excuse in `unsettled`. That was wrong.

**The fix** is in the simulator, whose check asked for what the protocol never promised. `can_catch_up` no longer counts the votes of a move's target for that move's source. An independent review traced the seed again, and refused a wider rule that would have hidden them from other regions too.
So one case is excused in which all of a group's bytes still exist. Without the move, that group is lost just the same. The manual now says to keep the source's folder.

**The test** is `a_move_ends_beside_a_lost_group`.
