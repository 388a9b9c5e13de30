# Bug 602: a difference that has long been settled stops a group

**How it showed.** The fix of [bug 509](bug-509-disputed-copies-count-for-the-last-resort.md) caused it, and an independent review reproduced it in the simulator. A replica executed a slot wrongly and died.
The others confirmed that slot and a hundred more. Then a second region was lost, and two damaged copies were repaired from the third. That one stopped the group until an operator came, although all three copies were right.

**The cause.** A replica remembered that a peer had differed for as long as the group stayed busy, but not in which slot. So it held the dead peer's word against slots that the peer had never seen.

**The fix.** A replica keeps the slot of such testimony, and forgets it when it confirms that slot.

**The test** is `a_difference_that_has_long_been_settled_stops_no_group`, in `crates/sim/tests/confirm.rs`.

**The cost.** Nothing.

**Since then** the fix of [bug 506](bug-506-the-only-execution-in-reach-is-wrong.md) has deleted the last resort, and copies execute the slot again instead. The tests remain.
