# Bug 259: `vouch` accepted a moved folder of a node that was being drained

**How it showed.** The copy was vouched for, the original was started beside two other regions, and current reads differed.

**The cause.** A folder took its new place for its home as soon as the node was ready, and readiness leaves out the replicas that are to move away.

**The fix.** It does so only when no replica still recovers on what the folder had.

**The test.** `vouching_is_refused_for_a_moved_folder_of_a_node_that_is_being_drained`.

**The cost.** Nothing.
