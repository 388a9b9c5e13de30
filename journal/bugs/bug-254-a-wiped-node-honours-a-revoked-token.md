# Bug 254: a wiped node honours a revoked token

**How it showed.** A node confirmed a revocation, lost its disk, and then reached only the two regions that had missed it. It served the token snapshot reads, and let it suspend the root token.

**The cause.** A node without its own disk trusted its list once any majority had answered, and counted itself with the list that it had just copied.

**The fix.** Such a node trusts its list only once that has been confirmed, or an operator has vouched for the disk. It stores that doubt, so that a recovery and a restart cannot end it. Until then it does not count towards other nodes' majorities either. Promise 14 has lost this exception.

**The test.** `a_wiped_node_and_two_that_missed_a_revocation_are_no_majority_for_the_token`, which used to expect that the revoked token could suspend another.

**The cost.** With tokens, a rebooted node beside two dark regions also refuses snapshot reads and `quorate status`. Its `/readyz` still says what it waits for, and the other nodes answer `status`.
