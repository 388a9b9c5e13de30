# Bug 1202: a revoked token reads at a node that is cut off

**How it showed.** Thirty seconds after its revocation was final, a token read mail with `EVENTUAL` reads at a node that was cut off, and again after that node's restart.
The manual listed this as an exception. [Bug 568](bug-568-a-displaced-node-serves-a-revoked-token.md) is the same fault, at a node that the command does not name.

**The cause.** We wanted snapshot reads to work without a majority, so a node that was alone trusted its own list of tokens for them, and for every `GET`. That included a group's log.

**The fix.** A node serves no data unless a majority has confirmed its list in the last five seconds. It checks that before a read and again before the result leaves.
Paths are closed unless `Guard::needs_majority` names them: the metrics, the status, the console's own files, and listing and revoking tokens. An operator needs those most during a partition, and they show no entity or key.

**The options.** A setting of the node would reopen the leak for every token. A right of one token, `--reads-without-majority`, confines it to those who ask.
A stored grant can get no new field, so the right is stored as three more variants of the access level, and old tokens lack it.

**The cost.** A secure node that is cut off refuses snapshot reads after five seconds. Nodes without tokens are unchanged.

**The tests** are `a_node_that_missed_a_revocation_serves_no_data_until_it_knows`, which used to demand that the read succeed, and `a_displaced_node_that_is_cut_off_refuses_a_revoked_token`.
