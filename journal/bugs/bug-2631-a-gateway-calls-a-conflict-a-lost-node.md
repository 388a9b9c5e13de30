# Bug 2631: a gateway calls a conflict a lost node

**How it showed.** Through a gateway, a read of a transaction over several groups got `ABORTED` with "the transaction has expired, or the node that held it was lost", in a healthy cluster.

**The cause.** The node ended the transaction because an earlier read was outdated, and reported that it no longer had it. The gateway then replaced the node's error with its own.

**The fix.** If the node's error is `ABORTED` too, the client gets that. It names the conflict, and tells a read-only transaction about `read_time`.

**The test** is that of [bug 2630](bug-2630-a-query-conflicts-beyond-its-limit.md).
