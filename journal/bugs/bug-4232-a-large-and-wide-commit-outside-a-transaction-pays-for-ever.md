# Bug 4232: a large and wide commit outside a transaction pays for ever

**Found by** an independent test of the fix of bug 3801.

**How it showed.** Once its project had spent its burst beside a neighbour, a commit of 8 MB in 20 groups with a deadline of 5 s was refused ten times of ten. Through a gateway, 16 groups failed too.

**The cause.** By reading, such a commit pays for its bytes, and then for each group, which waits for that debt. A gateway's parts each pay by themselves, and each retry pays for the first ones again.

**The fix.** A node pays for the first 500 groups together with the bytes, as it does for a transaction.

**The test.** `large_commits_over_many_groups_get_through_outside_a_transaction`.

**The cost.** Up to 500 groups of one commit now start without waiting for their project's share one by one. Its next commit waits instead.

**Through a gateway,** the first part that a node admits opens a *tab*, and the commit's other parts there are charged without waiting (`worker/src/tabs.rs`). A tab takes 16 MiB and 500 groups, and a project has one.
So it overdraws each node by one commit at most. Having the first part pay for all would need a new message, and would charge one node for what others do.
The test is `large_and_wide_batches_get_through_a_gateway`. In the case that showed it, a batch now takes at most 6.7 s and one refusal.
A try that is admitted just before its deadline still pays and fails. With a deadline of 3 s and no pause between tries, three batches took 5 and 15 failed tries in two runs.
