# Bug 2321: a snapshot query without an ancestor has no floors

**Open.** We found it while fixing [bug 827](bug-827-snapshot-reads-at-one-address-go-backwards.md). An `EVENTUAL` query without an ancestor neither heeds floors nor sets them.
So if different replicas answer, it can be older than the node's last snapshot read of a group, or newer than its next. It always shows a committed prefix, which is all that the brief promises.

| Option | What is against it |
|---|---|
| Answer it as a current query | It would need a majority, and the next snapshot read could still be older |
| Treat its answer as a forgotten floor of every group, and give it the `max_lag` of bug 827 | A neighbour would have to lack no slot of the kind. On a busy cluster it always does, so the query would take a barrier, and be refused without a majority |

The second would do if a replica also knew since when it has been level in all its groups. That has not been built.

**The test** is `known_issue_2321_a_snapshot_query_without_an_ancestor_does_not_go_backwards`.
