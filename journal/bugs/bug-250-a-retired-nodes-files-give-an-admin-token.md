# Bug 250: a retired node's files give a lasting admin token

**How it showed.** The holder of a retired node's files added a token to its list, and let it talk with one node that had missed the retirement. After the network had healed, every node honoured that token.

**The cause.** A node stored and passed on whatever any one peer said about tokens.

**The fix.** What a peer says is now *hearsay* (`api/auth/ledger.rs`), kept under the name that the handshake proved. It can make the node refuse a token, but grants none and is not passed on. It enters the list when a majority confirms that list, unless the map which that majority has brought retires its source. `cluster replace` returns only when the retired node can no longer find two peers that have not heard. We treat revocations in the same way as grants, since the thief could otherwise revoke every token for good.

This does not stop a program that was written to forge data, maps or commits for such a node. Preventing that would mean that a node which reaches only two others serves nothing, so [security.md](../../docs/security.md#if-a-key-was-stolen) still calls for a new authority.

An independent review found two gaps by reading. `replace` looked only at the shards that the retired node still had, although the nodes of any shard can confirm a list, and an old map may give it more. It now looks at every shard (`a_retirement_is_incomplete_while_any_shard_has_too_many_nodes_that_have_not_heard`). And a provisional revocation of a token that hearsay called revoked was stored as final, so a revoked admin token could make the thief's revocations last (`a_revoked_token_cannot_make_a_retired_nodes_revocation_last`).

**The test.** `a_retired_nodes_files_plant_no_token_through_a_node_that_missed_the_retirement` and `a_retired_node_can_neither_grant_nor_revoke_a_token_for_good`.

**The cost.** Making or revoking a token takes one more round trip, and each node then asks five others. A recovery token is good only for vouching until a majority has confirmed the list. The stored list has a new format.
