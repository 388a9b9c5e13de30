# Bug 3801: a large and wide transaction pays for ever

**Found by** an independent review of the design.

**How it showed.** Through a gateway, a transaction of 4 MB in 20 groups waited for 60 s and failed, once its project had spent its burst beside a neighbour.

**The cause.** That of bug 3800: `Call::commit` paid twice. A gateway's copy has a short deadline, and a direct call a long one.

**The fix.** `pay_for_commit` takes both numbers, and admits their sum at once.

**The test.** `large_transactions_over_many_groups_commit_through_a_gateway`.

**The cost.** None. A project pays the same sum, and waits once.
