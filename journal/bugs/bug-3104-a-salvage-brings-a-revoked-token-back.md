# Bug 3104: a salvage brings a revoked token back

**Who found it.** An independent audit of the documents and the journal, at `729cc945`.

**How it showed.** A token was revoked, and the cluster was then salvaged from earlier copies of its folders. The token worked again. By the documents, an operator's order can be given up likewise.

**The cause.** A revocation is a write, and a salvage gives up the writes that the remaining copies lack.

**The fix.** A revocation is final only once a majority of every shard has it. So a salvage first gives all nodes the revocations that any node has. If every shard is lost, nothing can show that no revocation went with the disks. The salvage is then refused, and lists the tokens that would work afterwards, other than the caller's. The operator revokes what must not work, and adds `--keep-tokens`.

**What was considered.** Revoking all tokens by default cannot be undone, and would stop every program after a move of all volumes, which loses nothing. Trusting an intact copy is unsound, since its node may have been dark during the revocation.

**What is left.** An operator who overlooks a token in that list brings it back. The caller's own token is not listed.

**The tests.** `a_salvage_of_three_lost_disks_brings_no_revoked_token_back`.

**The cost.** A script that salvages a cluster with several tokens needs the new flag.
