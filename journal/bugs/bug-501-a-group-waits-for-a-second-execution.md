# Bug 501: a group waits for a second execution

**How it showed.** The fix for [bug 450](bug-450-one-replica-acknowledges-a-wrong-execution.md) caused it. Only one replica in reach had executed some slot that was not confirmed. The others were damaged, or behind the
trimmed logs, and had taken its state. While any region was away, that group answered `UNAVAILABLE`, although all the copies in reach were sound and equal. A write in flight when two regions were lost could be enough.
It showed in 2 of 1,000 random runs of the simulator, and in an independent check of real processes.

**The cause.** A confirmation needed two executions, or all five copies. A second execution needs the state before the slot, and no replica in reach still had that.

**The fix** is a last resort. If a majority has the digest, none is known to differ, and every healthy peer has agreed or abstained all through two seconds of asking, the slot counts as confirmed, and the node logs that.
The simulator excuses no such wait any more. [Bug 590](bug-590-a-write-stops-a-group-that-two-regions-have-yet-to-fetch.md) and [bug 593](bug-593-a-lost-confirmation-outlasts-the-executions.md) make the case rarer.

**The tests** are `three_regions_serve_what_only_one_has_executed`, `a_write_in_flight_stops_no_group_when_two_regions_are_lost` and the script `confirm/a_copy_is_executed_again_when_no_second_execution_is_in_reach`.

**The cost.** The first answer of such a group takes two seconds more. If that one execution was wrong, it is served, which was [bug 506](bug-506-the-only-execution-in-reach-is-wrong.md).

**Since then** the fix of [bug 506](bug-506-the-only-execution-in-reach-is-wrong.md) has deleted the last resort, and copies execute the slot again instead. The tests remain.
