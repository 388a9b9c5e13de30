# Bug 2301: a small node holds more calls than fit

**How it showed.** All five nodes of a benchmark were killed under overload, in cgroups of 680 MiB.

**The likely cause.** Waiting calls could hold 1 GiB, and snapshots 192 MiB, whatever the node's memory.

**The fix.** [Those limits follow the memory](../storage/limits-follow-the-memory.md). That entry also says what is not shown.

**The test** is `calls_hold_an_eighth_of_a_small_node_and_leave_room_for_the_largest`.
