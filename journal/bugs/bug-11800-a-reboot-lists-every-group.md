# Bug 11800: a reboot lists every group

**Found by** an independent test of the limits, as a cause of [bug 3066](bug-3066-rolling-reboots-under-load-fail-operations.md).

**How it showed.** Near saturation, the lists after one reboot were not through before the next, and reads then wrote over a thousand empty entries a second.

**The cause.** Inventories, and the summaries of a new incarnation, named every group of a shard, although the asker had nearly all of them.

**The fix.** From version 15 on, [a list leaves out what the asker has](../protocol/lists-leave-out-what-the-asker-has.md). It costs a new message, and 48 bytes of memory for each group that is being compared.

**The tests** are the script `recovery/a_reboot_lists_only_what_differs`, the two scripts `recovery/a_sketch_hides_no_*`, which lose a vote or a promise without their rules, and `a_sketch_leaves_out_most_of_what_is_known_and_nothing_else`.
