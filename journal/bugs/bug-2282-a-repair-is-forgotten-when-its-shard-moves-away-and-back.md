# Bug 2282: a repair is forgotten when its shard moves away and back

**How it showed.** One of 54,000 fresh seeds made no progress: `quorate-sim trace 17994274231100 --regions 3 --shrink`, at `960ccf74`. One replica sent a damaged group's clients elsewhere for ever, although both peers had sound copies. No answer was wrong.

**The cause.** The replica was superseded between two pages of the repair, and so dropped the group from memory. It was given the shard again 40 ms later. The dispute lived on, but woke its group only when the sources *changed*.

**The fix.** A dispute that has sources also wakes a group that is not in memory.

**The test** is the script `damage/a_repair_goes_on_when_its_shard_has_moved_away_and_back`. It needs pages of one group: a recovery loads every group of a short list, which hides the bug.
