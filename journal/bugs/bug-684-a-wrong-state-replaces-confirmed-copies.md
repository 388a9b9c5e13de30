# Bug 684: a wrong state replaces confirmed copies

**How it showed.** An independent review varied the script of [bug 690](bug-690-an-outvoted-copy-keeps-a-right-one-from-the-end-of-the-log.md). A replica executed a slot wrongly, and heard none of its peers. The other four executed it rightly, and served it.
The first then became the only one to apply the next slot, and trimmed its log. The four took its state to catch up. Their rechecks stopped the group, so no answer was wrong. But no right copy was left of a state that clients had read.

**The cause.** A replica sent its state whenever its log lacked the next entry, and the peer installed it. No digest showed the difference, because the source had none but that of its head.

**The fix.** Since [bug 506](bug-506-the-only-execution-in-reach-is-wrong.md), every state carries the entries of its unconfirmed slots, and a wrong slot is never confirmed. So a replica now sends those entries, in place of its state,
to a peer that has applied any slot in which the state is not confirmed (`Disk::unconfirmed_entries`). The peer executes them on its own copy, and the wrong one is outvoted as usual.
A peer that applies such a slot while a state is on its way drops that state, and asks again. Catching up therefore replaces only executions that the new state has had confirmed.

| Option | Why not |
|---|---|
| Keep the own copy aside before a less confirmed state is installed | That was the first fix. The group still stopped, and copies were kept for nothing ([bug 685](bug-685-a-region-that-merely-lags-fills-diverged.md)). It is deleted |
| Refuse such a state | A sound source may only have lost its confirmation. Three healthy regions would then never catch up |
| Refuse it for twelve fetches, so that a new leader decides the slot again | An independent review tried that. Only one of the four right copies survived |
| Trim no entry that is not confirmed | One group would hold up the log of all, and a replica that has installed a state has no log |
| Have the source recheck its state first | A fault of that machine may repeat itself |

**The tests** are `a_wrong_state_replaces_no_confirmed_copy` in the simulator, the scripts `an_unconfirmed_state_replaces_no_copy` and `a_state_that_entries_have_overtaken_is_not_installed` in `divergence`,
and `a_state_gives_the_entries_of_its_unconfirmed_slots_without_a_log` among the store's tests. `replicas_that_catch_up_keep_their_copies_beside_a_wrong_state_without_a_log` runs the case with real processes.
Four older tests no longer reached their cases, because their replicas now get the entries ([details](../testing/tests-that-were-loosened.md#the-tests-that-the-fix-of-bug-684-changed)).

**The cost.** A page of a state has one more field. A transfer begins again if its receiver applies slots meanwhile that the source has not had confirmed.
A damaged copy is still replaced by any state that nothing speaks against. It could not be served anyway, and that state is served only once it is confirmed.

**An independent review** found bugs [810](bug-810-replicas-that-catch-up-confirm-a-flipped-bit.md), [811](bug-811-a-state-whose-entries-cannot-be-read-replaces-right-copies.md) and [813](bug-813-a-replica-that-has-missed-an-order-loses-its-copy.md) in and beside this fix.
A transfer cannot begin again for ever by the new rule, because it does so only when its receiver has applied more slots.
