# Bug 470: an early recovery hides an old list of tokens

**How it showed.** An independent review put a node back on a disk from before a final revocation, while one region was silent. The node recovered its replicas from
one region that knew of the revocation and two that did not. When the first went away, the revoked token made admin tokens at the three that were left.
The same happened when a node returned after a copy of it had stored the revocation.

**The cause.** The keeper of tokens took a disk for current if a replica was in good standing when the keeper started. But a node waits for up to two seconds for silent
regions before that, and a recovery takes little more than one.

**The fix.** Before any replica runs, the node counts on its disk each start at which the freshness counter does not prove the disk current. It also counts each time that
the peers show that another disk has served in its name (`node/membership/provenance.rs`). The list of tokens
records the count that it has reckoned with, and is in doubt whenever the two differ. A crash after the recovery therefore hides nothing either.

**The test.** `an_old_disk_whose_replicas_recover_early_does_not_bring_a_revoked_token_back` and `a_node_whose_copy_has_stored_a_revocation_does_not_bring_the_token_back`.

**The cost.** Such a start takes one more sync, and the stored list has one more field.
