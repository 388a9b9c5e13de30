# Bug 568: a displaced node that is cut off serves a revoked token

**How it showed.** A copy of a node stood in for it, and stored a revocation, so `quorate token revoke` named no node. The original then ran again, on its own machine and without a reboot, and reached no peer.
It served the revoked token a `GET` request, and by the same rule it would serve `EVENTUAL` reads of its old data. It refused to make a token.

**The cause.** A node whose freshness counter proves its disk current trusts its list for such requests, so that they work without a majority. The copy answers under the original's name.

**Why it was left open at first.** The original has the same disk and hears the same, which is nothing, whether it has been displaced or is merely cut off. Its peers cannot tell whether it still runs, since a move looks the same to them.
So it could refuse the token only if every node that is cut off refused all tokens, and snapshot reads would then need a majority. A retired node that was never told is in the same position.
An independent review checked this argument. Refusing is possible, but it would break the promise of snapshot reads, and shut operators out of the console, at every node with tokens in every partition.
Refusing only after a restart would pass the test and fix nothing, since the original may only have been paused. The review also found that such a node could do more than read once it reached two peers,
which is fixed ([571](bug-571-a-displaced-node-confirms-an-old-list-of-tokens.md)).

**The fix.** We had weighed that wrongly, since a leak is worse than a refusal. Every node that is cut off now refuses data ([bug 1202](bug-1202-a-revoked-token-reads-at-a-node-that-is-cut-off.md)).

**The test** is `a_displaced_node_that_is_cut_off_refuses_a_revoked_token`.
