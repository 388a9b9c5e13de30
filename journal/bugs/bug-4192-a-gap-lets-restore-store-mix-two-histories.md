# Bug 4192: a gap lets `restore-store` mix two histories

**How it showed.** An independent review of the fixes to recovery repeated bug 4300 with a gap in the node's own log. A group that the damage had not touched was replaced by a fork's.

**The cause.** The first fix took a gap for reason enough for the other store to be ahead. It had overlooked that the log keeps a digest for each slot.

**The fix.** The two digests are compared at the last slot that both stores have. A store that is ahead must show that it went on from there.

**What remains.** A fork that has written only to groups of which this folder has nothing cannot be told from a copy that fills the gap. It adds those groups, and replaces nothing.

**The test** is `a_gap_is_filled_from_a_copy_of_the_same_history_until_the_node_has_gone_on`.

**The cost.** A sound copy whose log has been trimmed past that slot is refused too. It can be restored into an empty folder.
