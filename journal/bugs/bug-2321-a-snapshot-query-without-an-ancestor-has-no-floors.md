# Bug 2321: a snapshot query without an ancestor has no floors

**How it showed.** We found it while fixing [bug 827](bug-827-snapshot-reads-at-one-address-go-backwards.md), and a test with real nodes confirmed it. An `EVENTUAL` query without an ancestor neither heeded floors nor set them.
So if different replicas answered, it could be older than the node's last snapshot read of a group, or newer than its next.

**The fix.** Its answer counts as a forgotten floor of every group, and it carries the `max_lag` of bug 827 for all that the node has shown. A replica that cannot keep to that takes a barrier.
Answering it as a current query would have needed a majority, and the next snapshot read could still have been older.

We first left it open, because a busy neighbour always lacks some slot that it knows of, so every such query would have taken a barrier. But a replica already notes when all that its cursors have passed is applied.
It now keeps the time up to which that made it level, and a slot in flight no longer counts against it.

**The cost** is that of known issue 987, which now also follows such a query: without a majority, the node refuses snapshot reads from a neighbour that has restarted, or whose newest state of the group is unconfirmed.

**The test** is `a_snapshot_query_without_an_ancestor_does_not_go_backwards`.
