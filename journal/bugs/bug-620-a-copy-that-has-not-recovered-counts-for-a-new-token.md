# Bug 620: a copy that has not recovered counts for a new token

**How it showed.** An independent review ran two nodes in each region. In one shard two nodes were off, and a third ran on a copy of its disk, which could not recover. A token was made, and its secret was shown.
The original of that copy then returned together with the two that had been off. They confirmed a list without the token, and answered it with `UNAUTHENTICATED`.

**The cause.** The fix of [bug 574](bug-574-a-shard-that-is-cut-off-calls-a-new-token-unknown.md) counted any three nodes of a shard that had stored the token. But a copy that has not recovered has not displaced its original,
which is why [bug 572](bug-572-an-unrecovered-copy-makes-a-revocation-final.md) had stopped counting it for a revocation.

**The fix.** In every shard, three replicas in good standing must have stored the token, or all five regions. That is the rule for revocations,
except that a retired node is not waited for. Otherwise no token could be made in the case of [bug 271](bug-271-with-tokens-a-salvage-after-a-replacement-is-impossible.md).

**The test** is `a_copy_that_has_not_recovered_makes_no_majority_for_a_new_token`. It gets 401 without the fix.

**The cost.** No token can be made while a region is silent and some shard has fewer than three replicas in good standing. Such a shard takes no writes either.
