# Bug 4590: a closed time can gain a write when the majority changes

**Found by** the review of closed times, and the simulator.

**How it showed.** A leader votes for a write and goes dark, and a time is closed without it. It returns while two other regions are dark, and the write applies below that time. So two queries without an ancestor at one `read_time` could differ by a write that had failed, and so could two restores. [Bug 4940](bug-4940-a-snapshot-reply-names-a-time-that-gains-a-write.md) had the same cause.

**The cause.** A campaign among those three regions could not tell that write from one which the two dark regions had chosen and acknowledged. A read of one group prevents that with a fence. A read of a whole shard does not know which groups to fence.

**The fix.** Unless every proposer has answered a close, a majority takes a [census](../protocol/a-census-closes-a-shard.md), which tells any later campaign that the write was not chosen. A campaign no longer looks for a majority without the vote, or waits 1.5 s for one.

**The tests** are the script `times/a_closed_time_gains_no_write_when_the_majority_changes`, one script for each other rule, and `a_commit_that_a_query_has_missed_never_applies_after_a_second_outage` on real processes.
The simulator's excuse is gone. No run failed of 46,000 with five regions, 15,000 with three, 3,000 with seven, and 8,000 shaken scripts. A third of the random runs close times.

**The cost** is in that entry.
