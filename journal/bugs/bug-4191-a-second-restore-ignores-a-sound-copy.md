# Bug 4191: a second restore ignores a sound copy

**How it showed.** An independent review of the fixes to recovery restored a single node with a gap, and then again with `--from` a sound copy. The command named that copy, and took nothing from it.

**The cause.** The first fix of bug 3851 recorded the salvage in the restore itself, and a restore leaves out stores from before a salvage.

**The fix.** The node records the salvage when it starts on such a store, since only then are slots used again. From then on such a copy is refused, and no longer passed over.

**The test** is `a_gap_is_filled_from_a_copy_of_the_same_history_until_the_node_has_gone_on`.

**The cost.** None.
