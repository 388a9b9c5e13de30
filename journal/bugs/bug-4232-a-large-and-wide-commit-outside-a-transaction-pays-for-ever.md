# Bug 4232: a large and wide commit outside a transaction pays for ever

**Found by** an independent test of the fix of bug 3801.

**How it showed.** Once its project had spent its burst beside a neighbour, a commit of 8 MB in 20 groups with a deadline of 5 s was refused ten times of ten. Through a gateway, 16 groups failed too.

**The cause.** By reading, such a commit pays for its bytes, and then for each group, which waits for that debt. A gateway's parts each pay by themselves, and each retry pays for the first ones again.

**The fix.** A node pays for the first 500 groups together with the bytes, as it does for a transaction.

**The test.** `large_commits_over_many_groups_get_through_outside_a_transaction`.

**The cost.** Up to 500 groups of one commit now start without waiting for their project's share one by one. Its next commit waits instead.

**What remains.** A gateway's parts still pay each by itself. That needs one payment for all parts, as bug 3124 does.
