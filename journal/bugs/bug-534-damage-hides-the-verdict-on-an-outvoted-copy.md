# Bug 534: damage hides the verdict on an outvoted copy

**How it showed.** This is [442](bug-442-a-copy-of-an-outvoted-copy-is-served.md) with one more bad block, in the outvoted copy. The replica that had installed its wrong state went on serving that, and all four others were then repaired from it.

**What caused it.** A replica that was both outvoted and damaged told its peers only that it was damaged.

**How it was fixed.** It now tells the verdict, which names the digest that was condemned. Any copy that has this digest in that slot is refuted, whether or not the outvoted replica can still read its own.

**Which test shows it.** The script `divergence/a_verdict_outlasts_damage_to_the_outvoted_copy`.

**What the fix cost.** Such a group is refused until a right copy can be read again, or an operator chooses one.
