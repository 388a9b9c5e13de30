# Bug 621: an abstention hides a stop

**How it showed.** An independent review continued the case of [bug 601](bug-601-three-copies-outvote-a-peer-that-has-stopped.md) in the simulator. The replica that had stopped the group missed a write, and could not fetch it.
It answered every question of the three wrong copies, and yet they took the last resort and served the wrong state.

**The cause.** A replica that is behind and cannot catch up abstains, and only testimony tells of a stop. The others had forgotten its earlier testimony when the group left their memory.

**The fix.** A replica that has stopped the group over an undecided difference sends its testimony together with its abstention.
A copy that is damaged or otherwise condemned still has no testimony to give, which is part of [known issue 506](bug-506-the-only-execution-in-reach-is-wrong.md).

**The test** is `a_peer_that_abstains_still_tells_that_it_has_stopped_the_group`, in `crates/sim/tests/confirm.rs`.

**The cost.** The wait of bug 601 also applies while the stopped peer is behind. No message has changed its form.
