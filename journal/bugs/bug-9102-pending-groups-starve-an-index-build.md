# Bug 9102: pending groups starve an index's build

**Found by** an independent test of transactions.

**What happened.** Beside writes of its kind, an index was built over ten times more slowly. Pages of an older index took thirty times as long, and expiry stalled.

**The cause.** To ask whether a group had work left, the pass over pending groups worked out a whole step and threw it away. A written group was pending until every index was built there, and expiry waited for every index too.

**The fix.** The question goes to the head alone. A new index keeps no group pending that the sweep has yet to reach, since the sweep lists that group anew before any query uses the index. Expiry waits only for its own indexes.

**The test** is `an_index_that_no_query_uses_yet_keeps_no_group_pending`.

**The cost.** None that we know of.
