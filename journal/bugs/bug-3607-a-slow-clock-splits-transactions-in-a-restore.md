# Bug 3607: a slow clock splits transactions in a restore

**This bug is open.**

**Who found it.** An independent test of restores, at `729cc945`.

**How it showed.** One node's clock was 0.45 s behind, which the cluster does not correct. Six of 49 restores to the backup's end had parts of transactions, messages that never arrived, or messages that were never sent.

**The cause.** By reading, a step of a transaction or of a delivery gets a stamp below the time of a round that has already passed. So one shard's backup has its step, and another's lacks it.

**What is left.** No fix has been tried yet. The end should be a time that every stamping node is known to have passed. A fixed margin is unsafe, since skews reach 120 s.

**No test shows it.** One was too unsteady to keep. It committed transactions of seven groups at the slow node, in 64 shards, and restored after each `backup wait`. One run had a split in its fifth restore, and the next had none in two minutes. With right clocks, 36 restores had none.
