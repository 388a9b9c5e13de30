# Bug 3083: a small node's memory can be exhausted

**This bug is fixed in part.**

**Who found it.** An independent audit of the documents and the journal, at `729cc945`. An independent test of the guards added the gateway's case, by reading.

**How it showed.** By reading. Hostile clients or a slow peer can exhaust a small node. A gateway keeps each watch's request, of up to 2 MiB, and charges it 10 KiB.

**The cause.** [Only some limits follow the memory](../storage/limits-follow-the-memory.md). Those of large calls, the links' backlogs, open transactions and gateways are fixed.

**What is fixed.** A gateway charges a watch for what its keys take beyond 96 bytes a group. The nodes' limits on watched groups bound the rest. What its connections may hold now follows its memory, as at a node.
The test is `a_gateway_counts_the_long_keys_of_its_watches`. A gateway with under 8 GiB holds fewer calls and watches.

**The second fix** followed [runs on a small node](../testing/memory-at-ten-times-the-load.md#a-small-node). Below 2 GiB, three more things follow the memory.

- The number of connections, since each has a reserve of 128 KiB. At 512 MiB it is 2,048, also at a gateway.
- A link's backlog. Its four connections could hold 128 MiB each, and now share an eighth of the memory. A slow peer is cut off sooner, and fetches what it has missed.
- Admission's limits in bytes, and the indexes for queries without an ancestor. This gained nothing that the runs could show. Such a node takes fewer large calls at once, and scans where an index no longer fits.

The tests are `the_reserves_of_a_small_nodes_connections_take_half_its_memory_at_most`, `a_small_node_keeps_little_for_a_slow_peer` and `what_one_worker_admits_fits_in_a_small_nodes_memory`.

**What is left.** There is no one budget. Each partition has a link to each peer, the background threads are as many as on a large node, and the limits together exceed the memory. A flood of the largest calls took a node of 512 MiB to just that.

**The test** of that is `known_issue_3083_what_the_background_threads_may_take_fits_in_a_small_nodes_memory`, which is expected to fail.

**The third fix.** A small node has fewer background threads, and that test passes as `what_the_background_threads_may_take_fits_in_a_small_nodes_memory`. There is still no one budget for admission, links and caches, so the bug stays open. `known_issue_3083_all_limits_together_fit_in_a_small_nodes_memory` adds the limits up, and is expected to fail.
