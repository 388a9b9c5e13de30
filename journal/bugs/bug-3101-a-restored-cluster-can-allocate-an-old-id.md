# Bug 3101: a restored cluster can allocate an old id

**This bug is fixed in part.**

**Who found it.** An independent audit of the documents and the journal, at `729cc945`.

**How it showed.** By reading. A restored cluster can allocate an id that the old one gave out after the backup's end. A cluster that is created again can do so with any old id.

**The cause.** A new cluster begins at a random one of 2^31 blocks of ids, and knows only the blocks that the backup has.

**The fix.** Whenever a cluster takes a block, it marks that *tract* of 65,536 blocks and the next with its name. A restore keeps the marks, and a counter passes over tracts that have another's. So the two clusters share no id while the old one stays within those.

Giving the new cluster the old counter and a fixed step would have made two restores of one backup collide.

**The test** is the end of `a_counter_that_comes_to_claimed_blocks_passes_over_them`.

**The cost** is two more commits, beside the claim, for each 2^20 ids and each worker's start.

**What remains.** A new cluster cannot avoid what it has no trace of: an original that had taken no block under version 13 by the backup's end, whose counter was salvaged afterwards, or that it was not restored from. The chance is as before, about one in 2^31 for each block that either has taken. `known_issue_3101_no_two_new_clusters_begin_with_the_same_ids` finds two names of clusters that collide.

Clusters that share nothing must choose among finitely many blocks, so some two always collide. Choosing by the time of creation was weighed too. Each worker's start takes a block, so a cluster that is created again within minutes would then be likely to collide.
