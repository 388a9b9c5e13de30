# Bug 822: snapshot reads go backwards after a group is mended

**How it showed.** An independent review of the fix of [bug 505](bug-505-a-restarted-node-refuses-a-snapshot-read.md) found it in the code. A client read a confirmed slot at a node. The copy was then marked as damaged, and mended.
The node lost its majority before the mended copy was confirmed, and served the state from before that slot. Snapshot reads at one running node must not go backwards.

**The cause.** Undo rows are deleted some time after their confirmation. The protocol knows better meanwhile, but forgets that when a copy is mended. Only an install noted how far the earlier copy had gone.

**The fix.** A mark of damage notes that too (`State::replaced`), and the mended copy keeps it.

**The test** is `mending_a_group_does_not_make_snapshot_reads_go_backwards`, among the store's tests. The case has not been run with real processes.

**The cost.** Such a read is refused, as after an install. That is a part of known issue 505.
