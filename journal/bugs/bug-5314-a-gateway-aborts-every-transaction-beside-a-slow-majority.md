# Bug 5314: a gateway aborts every transaction beside a slow majority

**Found by** an independent test of the core under faults. `729cc945` has it too.

**How it showed.** One of three regions was dark, and another had 400 ms added to its round trips. The node committed 8 of 8 transactions that had read, and its gateway none.

**The cause.** A node tells gateways that it is cut off once a majority's pongs are late, although it still commits. A gateway sent no commit to a transaction's home that had said so, even if no other node was better.

**The fix.** It sends the commit if the best other node says the same. A home that really has no majority refuses it by itself. A gateway that hears no other node, as in a dark region, aborts as before.
The gateway's `/readyz` still says meanwhile that no majority is in reach. And a transaction is still aborted if its home alone is that far from a majority, after which its next try goes to another node.

**The test.** `a_transaction_that_has_read_commits_while_the_only_majority_is_slow`. In the case that showed it, all 8 now commit.

**The cost.** Without a majority, such a commit can get its node's refusal instead of `ABORTED`. One that is sent in the half second before its node knows that it is cut off can end in doubt, as those just before it do.
