# Bug 572: a copy that has not recovered makes a revocation final

**How it showed.** An independent review found it by reading. It was not reproduced with real nodes, since one of them must be lost within a particular round trip.

**The cause.** A copy of a node could be one of the three that stored a revocation, before its replicas had recovered. If it was lost then, no peer knew that it had existed.
The original could return, and confirm a list without the revocation together with the two nodes that had missed it.

**The fix.** A revocation is called final only if, in every shard, three replicas in good standing have stored it, or all five regions have. That is the rule by which lists are confirmed.
The peers of a copy in good standing know its incarnation, so [the fix for 571](bug-571-a-displaced-node-confirms-an-old-list-of-tokens.md) then keeps the original from counting.

**The test** is `a_copy_that_has_not_recovered_makes_no_majority_for_a_revocation`.

**The cost.** While some shard has no majority in good standing and a region is silent, `quorate token revoke` says that the revocation is provisional, and must be repeated. The token is refused wherever it was stored all the same.
The answers to a change of tokens list each node's shards.
