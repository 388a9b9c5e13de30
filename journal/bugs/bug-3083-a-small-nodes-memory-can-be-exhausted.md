# Bug 3083: a small node's memory can be exhausted

**This bug is fixed in part.**

**Who found it.** An independent audit of the documents and the journal, at `729cc945`. An independent test of the guards added the gateway's case, by reading.

**How it showed.** By reading. Hostile clients or a slow peer can exhaust a small node. A gateway keeps each watch's request, of up to 2 MiB, and charges it 10 KiB.

**The cause.** [Only some limits follow the memory](../storage/limits-follow-the-memory.md). Those of large calls, the links' backlogs, open transactions and gateways are fixed.

**What is fixed.** A gateway charges a watch for what its keys take beyond 96 bytes a group. The nodes' limits on watched groups bound the rest. What its connections may hold now follows its memory, as at a node.
The test is `a_gateway_counts_the_long_keys_of_its_watches`. A gateway with under 8 GiB holds fewer calls and watches.

**What is left.** A node's limits on large calls and on the backlogs of links. The largest request must fit in each class, and a link that is cut off early makes its peer catch up by copying. So they cannot simply shrink, and one budget for all has not been built.

**The test** of that is `known_issue_3083_what_one_worker_admits_fits_in_a_small_nodes_memory`, which is expected to fail.
