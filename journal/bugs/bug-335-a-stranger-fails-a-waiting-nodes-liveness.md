# Bug 335: a stranger fails a waiting node's liveness

**How it showed.** Beside 300 idle connections, a node that waited to join did not answer `/livez`.

**The cause.** It served 256 connections at a time, and closed any further one at once.

**The fix.** It closes the oldest connection instead, as a serving node does.

**The test.** `idle_connections_do_not_fail_the_liveness_of_a_node_that_waits`.

**The cost.** None.
