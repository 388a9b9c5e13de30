# Bug 823: a snapshot read gets a view that is too old

**How it showed.** An independent review found it in the code. A worker keeps no view of a group that is not in memory, or that has 256 already. A client could read such a state once it was confirmed.
If the node then lost its majority, the next snapshot read there got an older view, and so went backwards.

**The cause.** The worker took the newest confirmed view that it had, although it may have had none of a later confirmed state.

**The fix.** It takes only the view of the last confirmed slot itself. Otherwise the store makes the right one from the undo rows ([bug 505](bug-505-a-restarted-node-refuses-a-snapshot-read.md)).

**The test** is `a_view_from_before_the_last_confirmed_slot_is_not_read`, in `worker/earlier.rs`. The case has not been run with real processes.

**The cost.** If the last confirmed slot lies within one apply, the first such read of the group waits for the store to make a view.
