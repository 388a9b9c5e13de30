# Bug 505: a restarted node refuses a snapshot read

**A small part of this bug is open.** It was the price of the fix for [bug 500](bug-500-a-cut-off-node-serves-an-unconfirmed-snapshot.md).

**How it showed.** A node could not reach a majority, and did not know a group's newest state to be confirmed. If it had no earlier view of the group, its snapshot reads got `UNAVAILABLE`
until the majority was back. That met the groups that were written in the last second before the node was killed, and those that were installed, were not in memory when they were written, or had lost their views.

**The cause.** Earlier views were only in memory.

**The fix.** The store makes such a view from the undo rows of [bug 506](bug-506-the-only-execution-in-reach-is-wrong.md) (`group/undo/earlier.rs`). A step is deleted only once it is confirmed, so the state before the oldest one is
confirmed, also in a state that has come from a peer. The earlier rows are laid over a view in memory, with checksums, and large entities stay in their chunks. The rows of complete indexes are worked out from the
entities that differ, so a query is as exact and as cheap as on the newest state. The worker keeps that view for as long as it has no majority.

**The tests** are `restarted_nodes_without_a_majority_serve_snapshot_reads_from_what_is_confirmed` with real nodes, `the_last_confirmed_state_is_read_exactly_through_copies_checkpoints_and_restarts`,
`the_last_confirmed_state_has_its_indexes` and `an_install_does_not_make_snapshot_reads_go_backwards` for the store, and `a_restarted_node_without_a_majority_serves_a_snapshot_read` in the simulator, whose judge now checks such reads.

**The cost.** A group's state has one more slot number. The first such read of a group reads all of its undo rows twice, on a thread for expensive work. After a commit that has replaced hundreds of megabytes, that can take
longer than a client waits. The view holds the earlier values of up to 4 KiB each in memory.

**What remains.** A node installs a peer's state, and loses its majority before that is confirmed. If the peer's last confirmed state is older than the copy that the node had before, snapshot reads of that group are still refused.
Clients may have read that copy there, and snapshot reads at one running node must not go backwards. The node cannot show the old copy either, since the install has deleted it. To keep it would take a second
copy of each group that is installed. The test is `known_issue_505_an_install_can_leave_no_confirmed_state_to_read`.
The same holds for a copy that has been mended ([822](bug-822-snapshot-reads-go-backwards-after-a-group-is-mended.md)), as `known_issue_505_a_mend_can_leave_no_confirmed_state_to_read` shows. A read is also refused if its view would take too much memory ([824](bug-824-a-view-of-the-last-confirmed-state-takes-any-amount-of-memory.md)).
