# Bug 4734: a heartbeat vouches for stale versions after a standstill

**Found by** an independent test of the core, at `91b13ed6`.

**How it showed.** A direct watch's node was paused with its clocks for over 30 s. Its next heartbeat lacked a write from that time. The watch ended 0.2 s later.

**The cause.** A watch measures its lag by the node's own clock. This is a remainder of [bug 1400](bug-1400-a-stopped-clock.md).

**The fix.** **This bug is open,** and no fix has been built. Each heartbeat would have to wait for a peer's answer that was asked for after it fell due. A client that leaves after 20 s of silence, as advised, is safe.

**The test.** `known_issue_4734_no_heartbeat_lacks_an_old_write_after_a_node_was_paused_with_its_clocks` is expected to fail.

**The cost.** None.
