# Bug 257: the old machines of three moved nodes formed a second majority

**How it showed.** Three nodes were moved, and their old machines were started again. They served stale reads, and acknowledged a write that the
cluster never got.

**The cause.** It took refusals from three regions to stop a copy, and only two were left to refuse.

**The fix.** One refusal is enough if that peer knows the node from a later place, and sees the process there in good standing. Without the second
condition, an empty machine that one peer had taken for the node could stop a healthy original. A node that starts also waits up to two seconds for
every region's answer before it serves clients, so the old machines serve nobody in the meantime.

Old machines that reach only each other cannot be stopped: their disks, counters and messages are those of three regions that restart during a
partition, and those must serve. Bug 463 is about them.

**The test.** `the_old_machines_of_three_nodes_that_have_moved_are_refused`.

**The cost.** A node that restarts while a region is silent serves clients up to two seconds later. It votes at once, as before.
