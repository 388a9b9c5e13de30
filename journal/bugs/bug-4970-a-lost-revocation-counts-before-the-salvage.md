# Bug 4970: a token whose revocation is lost works before the salvage

**This bug is open in part.** It takes three lost disks in every shard, which is outside assumption B.

**Who found it.** An independent test of the fix of [bug 3104](bug-3104-a-salvage-brings-a-revoked-token-back.md).

**How it showed.** Only three disks had a revocation, and all three were emptied. With no salvage, the token made snapshot reads at a survivor, and made a new admin token. The operator revoked the token that the refusal had listed, and the new one outlived the salvage.

**The cause.** Answers from all five regions confirm a list of tokens, however many of their disks are lost.

**The fix.** No token is made while every shard is lost. So the list that the operator sees no longer grows.
And a read needs a list that a majority of reliable books has confirmed. Answers from all five regions still do for the operator's commands, and for recovering.

**The second fix.** An admin's token could still order the salvage. We had written that no disk which is left tells it from the operator's own. That is true, but access to the machine does.
So while every shard is lost, the order needs the code from the node's log, as `vouch` does. A demo reads it there. The order covers only the shards that were lost at the look which decided this, or a caller could repeat it until the loss showed between two looks.

**What is left.** Until it is revoked again, an admin's token can give the commands that need no shard: it sees the status and the tokens, and can revoke others. One that was made with `--reads-without-majority` makes snapshot reads. The test is `known_issue_4970_a_token_whose_revocation_is_lost_cannot_list_the_tokens`.

**The tests** are `a_salvage_of_three_lost_disks_brings_no_revoked_token_back` and `a_token_whose_revocation_is_lost_cannot_order_a_salvage`.

**The cost.** A node that is not ready, or has no shard, asks all others before it makes a token. With tokens, there are no snapshot reads while a majority is recovering, or waits for a salvage.
