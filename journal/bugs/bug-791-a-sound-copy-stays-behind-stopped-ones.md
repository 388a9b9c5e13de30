# Bug 791: a sound copy stays behind copies that are damaged or unrepeatable

The fault was in the simulator's operator. The replicas were right to wait.

**How it showed.** Seeds 76240680 and 76407263, two of 450,000, ended with "no catch-up". In both, every copy at the end of the log was stopped: one as `Unrepeatable`, and the others as `Damaged`.
The sound copies were some slots behind, and the stopped ones could not be repaired from them, since no head may fall. No answer was wrong.

**The cause.** The next entry that the sound copies needed, of slot 2 in one seed and slot 7 in the other, was in no log and no vote any more. So the unrepeatable copy was the only readable one that could be at the end of the log.
One of its two executions was wrong, and no replica can tell which, so only an operator may choose it. `quorate status` names the group, and points to `quorate diverged`.
But `choose_copies` in `random/heal.rs` knew that this copy happened to be the right one. It therefore counted it as a source of repairs, and did nothing.

**The fix.** The simulator's operator no longer counts an unrepeatable copy as one that could be right. It still does nothing while any other right copy can reach the end of the log, by entries or by votes, or while a majority of witnesses can.
No check and no limit has changed: after the choice, all five replicas must catch up, agree and serve. In 15,000 other seeds the operator chose 222 times, both before and after the change.
[operations.md](../../docs/recovery.md#when-replicas-differ) now describes the case.

**The test** is `an_operator_keeps_an_unrepeatable_copy_that_no_sound_one_can_reach`, which runs the plans of both seeds with 1,001 timings each, since any change of the protocol moves the timing of a seed. One of those fails without the change. The case has not been run with real processes.

**The cost.** None. The system has not changed.

**Since then** the fix of [bug 684](bug-684-a-wrong-state-replaces-confirmed-copies.md) lets the unrepeatable copy send the entries that its state carries. No timing of either plan now needs an operator to choose that copy over a sound one,
which `sound_copies_get_the_entries_of_an_unrepeatable_one_without_an_operator` requires in place of that test. An operator is still needed if the sound copies lack a slot that the unrepeatable one has had confirmed.
