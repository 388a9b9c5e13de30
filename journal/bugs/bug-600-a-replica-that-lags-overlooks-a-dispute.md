# Bug 600: a replica that lags overlooks a dispute

**How it showed.** An independent review repeated the case of [bug 509](bug-509-disputed-copies-count-for-the-last-resort.md) while clients went on writing, and with syncs of 200 ms or more at the wrong replica.
Both of its peers had stopped the group, and said so whenever it asked. It took the last resort all the same, and acknowledged writes from its wrong copy.

**The cause.** Only an answer to `AskTestimony` told of the stop, and a replica kept only each peer's newest testimony. One that lagged compared many at a time, and the last was mostly one that had come unasked.

**The fix.** Unasked testimony tells of the stop too. A replica takes note of that when the testimony arrives, and not when it reaches that slot.

**The test** is `a_replica_that_lags_behind_disputed_copies_confirms_nothing`, in `crates/sim/tests/confirm.rs`.

**The cost.** Nothing beyond that of bug 509. No message has changed its form.

**Since then** the fix of [bug 506](bug-506-the-only-execution-in-reach-is-wrong.md) has deleted the last resort, and copies execute the slot again instead. The tests remain.
