# Bug 3500: a query waits at a node without a majority

**Who found it.** An independent check of the promises, at `729cc945`.

**How it showed.** A node in a dark region kept each current query without an ancestor waiting for 3 s before it refused it. Other current reads failed at once.

**The cause.** The query had its own loop for barriers and its own search for replicas. Neither asked whether the node was cut off.

**The fix.** Its barrier ends as soon as the node knows that, and then no other node is asked. A transaction's check takes the same barrier. `ScanGroups` lacked the test too, and now has it.

**The test.** `global_queries::freshness::a_node_without_a_majority_refuses_a_current_query_at_once`. The refusal now takes under 1 ms.

**The cost.** A query no longer rides out a cut that has lasted for over 850 ms.
