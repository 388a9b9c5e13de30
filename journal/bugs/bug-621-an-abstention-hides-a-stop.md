# Bug 621: an abstention hides a stop

**How it showed.** An independent review continued the case of [bug 601](bug-601-three-copies-outvote-a-peer-that-has-stopped.md) in the simulator. The replica that had stopped the group missed a write, and could not fetch it.
It answered every question of the three wrong copies, and yet they took the last resort and served the wrong state.

**The cause.** A replica that is behind and cannot catch up abstains, and only testimony tells of a stop. The others had forgotten its earlier testimony when the group left their memory.

**The fix.** A replica that has stopped the group over an undecided difference sends its testimony together with its abstention.
A copy that is damaged or otherwise condemned still has no testimony to give, which was part of [bug 506](bug-506-the-only-execution-in-reach-is-wrong.md).

**The test** is `copies_are_not_served_while_the_peer_that_has_stopped_abstains`, in `crates/sim/tests/confirm.rs`.

**The cost.** The wait of bug 601 also applies while the stopped peer is behind. No message has changed its form.

**Since then** the fix of [bug 506](bug-506-the-only-execution-in-reach-is-wrong.md) has deleted the last resort, and copies execute the slot again instead. The tests remain.
