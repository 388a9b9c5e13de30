# Bug 5730: a query outlives its group, which has been given up

**Who found it.** An independent reading of `b299f29f`.

**How it showed.** In a test of the rows, a transaction's query passed its check although all its results had been given up since.

**The cause.** The emptied group began with an empty record of recent changes that claimed to be complete from slot 0.

**The fix.** That record begins at the slot at which the group is given up, so an earlier query can no longer be checked, and its transaction is aborted.

**The test** is `a_query_from_before_its_group_was_given_up_no_longer_holds`.
