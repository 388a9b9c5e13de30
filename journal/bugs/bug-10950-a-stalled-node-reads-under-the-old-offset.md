# Bug 10950: a node with a stalled disk reads a time under the old offset

**Who found it.** An independent test of the fixes of time. Clocks were put right while one node's disk was stalled. A read at that node, at the update time of a later write, showed the state from before the wrong date.

**The cause.** A node adopts a map only once it has stored it, so this one lacked the rise. It knew that it might, and refused commits. But the conversion of a `read_time` dropped that error. It also skipped the check at a node whose clock was not confirmed yet.

**The fix.** The read gets `UNAVAILABLE`, so that a gateway asks elsewhere. The cost is that a read at a time now needs a node that has compared maps with a majority in the last 5 s, as a commit does. An exact version needs no offset, and is exempt.

Such a node's replies can still name a version in place of its time. Other nodes accept that as a `read_time` for the same state.

**The test** is `a_node_with_a_stalled_disk_reads_no_time_under_the_old_offset`.
