# Bug 920: stamps stay wrong after the clocks are put right

**How it showed.** An independent review started three nodes with clocks that were a year ahead, and put those right while the nodes ran, as a time service would.
With five right clocks, every node went on stamping writes a year ahead, and would have until a restart. Each group that was written kept such times for good. Slow clocks did the same in the other direction.

**The cause.** A node voted with its system clock's present value only if that was nearer to the confirmed time than its value at the start. Once a wrong time had been confirmed, a correction looked like a clock that had been spoiled.

**The fix** has three parts (`node/clock.rs`).

- A clock that has been set back always votes with what it shows. So stamps come back as soon as three right clocks are heard. Until then, see [bug 923](bug-923-one-fast-clock-keeps-up-a-future-time.md).
- Nodes also tell each other what their clocks show. If all five regions agree on that, it is the time.
- The time that a node had stored before its start is replaced when a majority agrees on another ([bug 922](bug-922-one-clock-that-jumps-back-sets-the-stamps-back.md)). Otherwise a time that was stored under fast clocks could side with a single fast clock during a later outage.

Stamps that are behind stay behind until all five regions are heard and right, or until the corrected nodes restart. Before that, a jump forwards cannot be told from clocks that go wrong, and a slow stamp does no lasting harm.

**The tests.** `stamps_follow_clocks_that_most_regions_put_right_without_a_restart` uses real processes. `a_clock_that_is_set_back_ends_a_majority_of_fast_ones` and
`a_time_that_was_stored_under_fast_clocks_does_not_back_one_fast_clock_later` show the first and the last part.

**The cost.** Running nodes used to ignore every jump of right clocks. Stamps now follow if three regions' clocks jump back or all five jump ahead, and follow three that jump ahead by less than two minutes.
So if a time service that all regions share sends every clock ahead, the groups that are written meanwhile keep future update times for good. Before, that took restarts in three regions.
Beside two dark regions, two clocks that jump back by less than two minutes take the stamps with them.
The gossip between nodes has one more field.
