# Bug 10401: a notice of a rise lapses although only its author has it

**Who found it.** The new simulation of stampers (`node/clock/simulation.rs`), in its tenth seed. It was not shown on real processes, where the cut must fall between a write of the map and the first message after it.

**How it showed.** A node gave notice of a rise, and was cut off at once. It came back 12 s later and raised the offset. The others had never had the notice, so they stamped under the old offset, and their commits got update times a day ahead.

**The cause.** The wait for silent nodes counted from the notice, on the assumption that all nodes in reach have it a second later. No other node reads the map's group unasked.

**The fix.** The wait counts only while the node compares maps with a majority without a break. That costs nothing otherwise.

The same seed showed that a node stored its date while it [doubted its clock](bug-9053-a-query-closes-a-wrong-date-twice-over.md), which brought a needless second rise. It no longer does, and the simulation now demands a single rise.

**The test** is `a_time_in_which_it_was_cut_off_does_not_count_towards_the_lapse_of_a_notice`.
