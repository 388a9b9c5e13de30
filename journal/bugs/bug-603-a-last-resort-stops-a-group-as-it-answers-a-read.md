# Bug 603: a last resort stops a group in the step that answers a read

**How it showed.** In the simulator's seed 70177106, a replica answered a read and stopped the group in the same step. No answer was wrong.

**The cause.** The fix of [bug 509](bug-509-disputed-copies-count-for-the-last-resort.md) stops a group when its last resort is due and a peer has contradicted it. That was checked after
every input, and so also after a read had been answered. [Bug 452](bug-452-a-read-is-answered-in-the-instant-of-a-stop.md) had made it a rule that a ruling comes before the answers of its step.

**The fix.** Only a poll makes that ruling, and it does so before it answers anything.

**The test** is `no_group_is_stopped_in_the_step_that_answers_a_read`, in `crates/sim/tests/confirm.rs`. The seed passes too.

**The cost.** The stop comes up to one poll later. The unconfirmed state is not served in that time.

**Since then** the fix of [bug 506](bug-506-the-only-execution-in-reach-is-wrong.md) has deleted the last resort, and copies execute the slot again instead. The tests remain.
