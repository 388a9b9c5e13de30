# Bug 574: a shard that is cut off calls a new token unknown

**How it showed.** An independent review ran what was left of [bug 581](bug-581-a-new-token-is-called-unknown.md). Each region has two nodes, and a partition divides them so that each side has a majority of some shard.
A token that was made on one side got `UNAUTHENTICATED` on the other, for as long as the partition lasted.

**The cause.** A majority of any one shard confirms a node's list. A secret was shown once a majority of any one shard had stored its token, and the two shards need have no node in common.

**The fix.** The secret is shown only if a majority of every shard has stored the token. Every later comparison then meets it.
That left [bug 620](bug-620-a-copy-that-has-not-recovered-counts-for-a-new-token.md).

**The test** is `nodes_that_are_cut_off_with_a_shard_of_their_own_do_not_call_a_new_token_unknown`. It gets 401 without the fix.

**The cost.** No token can be made while any shard lacks a majority. That was so already with one node in each region. Existing tokens, revocations and `recovery_token_hash` work as before.
