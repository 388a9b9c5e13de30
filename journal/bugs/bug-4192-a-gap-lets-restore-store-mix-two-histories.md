# Bug 4192: a gap lets `restore-store` mix two histories

**How it showed.** An independent review of the fixes to recovery repeated bug 4300 with a gap in the node's own log. A group that the damage had not touched was replaced by a fork's.

**The cause.** The first fix took a gap for reason enough for the other store to be ahead. It had overlooked that the log keeps a digest for each slot.

**The fix.** The two digests are compared at the last slot that both stores have. A store that is ahead must show that it went on from there.

That left a fork which had written only new groups. A lone node now stores a random name at each start. A gap loses only writes of the last run, so a store of another run may not be ahead. A vote counts as being ahead too, since a crash leaves the last write as one. Stores that only version 12 has run have no such name.

**The test** is `a_gap_is_filled_from_a_copy_of_the_same_history_until_the_node_has_gone_on`.

**The cost.** A sound copy whose log has been trimmed past that slot is refused too, and so is one that has been started since it was made. A lone node's start takes one more checkpoint. Such a copy can be restored into an empty folder.
