# Bug 630: a stop goes unheard while a load hangs

**How it showed.** Three replicas had copied a fourth's wrong execution. Only that fourth had heard the right one, and it had stopped the group. It was then restarted, and its load of the group hung.
The three took the last resort and served the wrong state. The same happened while it recovered from a power cut, and for one of the three that was cut off from it. An independent review reproduced it in the simulator.

**The cause.** The last resort was safe only as long as the stopped replica kept telling its peers of the stop, and it could not always do so.

**What was tried.** A replica that had stopped the group did not abstain while its load hung. That only delayed the wrong answer.

**The fix** is that of [bug 506](bug-506-the-only-execution-in-reach-is-wrong.md). There is no last resort any more. The copies execute the slot themselves and stop the group, so no answer depends on hearing of another replica's stop.

**The tests** are `copies_are_not_served_while_the_load_of_the_peer_that_has_stopped_hangs`, `copies_are_not_served_while_the_peer_that_has_stopped_recovers` and
`copies_are_not_served_by_one_that_is_cut_off_from_the_peer_that_has_stopped`, in `crates/sim/tests/confirm.rs`.

**The cost** is that of bug 506.
