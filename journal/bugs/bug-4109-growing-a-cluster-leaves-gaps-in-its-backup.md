# Bug 4109: growing a cluster leaves gaps in its backup

**Who found it.** An independent test of the operator's tools.

**How it showed.** One `cluster add` gave each of three regions a node, beside 100 writes a second. All ten sampled times of the growth could not be restored.

**The cause.** A replica moves in as a state, without entries. All regions moved a shard between two rounds, so no log reached back to the backup's tips.

**The fix.** A shard moves in one region at a time. The node that has claimed it now asks for a round of it, before it takes the replica. So the regions that have moved already have every entry since the tips. Waiting for the keeper's next round would have cost each batch of moves 10 s.

A move waits for 10 s at most. After three such waits in a row, its node leaves the backup alone for a minute. So moves can still leave a gap beside a store that fails. Rebuilds and replacements never wait.

**The test** is `growing_in_all_regions_at_once_leaves_no_gap`.

**The price.** While a backup runs, each batch of moves takes one round and one reading of the map longer. A dead backup slows moves by up to a sixth.
