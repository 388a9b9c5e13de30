# Bug 508: a replica that cannot catch up blocks the last resort

**How it showed.** Three replicas had a state that only one of them had executed. A fourth was healthy by its pings, but did not get to execute the slot, because its bulk lanes carried nothing or its long applies never got a thread.
The group answered `UNAVAILABLE` for as long as that lasted. An independent review reproduced it in the simulator.
In seed 70283705 four replicas shared one wrong execution, and the congested fifth disputed it. The four served nothing, but did not stop the group either.

**The cause.** The last resort of [bug 501](bug-501-a-group-waits-for-a-second-execution.md) waited for every healthy replica, since it could not tell one that was stuck from one that was about to give the second execution.

**The fix** is that of [bug 506](bug-506-the-only-execution-in-reach-is-wrong.md). The copies give the second execution themselves, so nobody else is waited for. They serve a right state, and stop a wrong one.

**The test** is `three_regions_serve_beside_a_replica_that_cannot_fetch`, in `crates/sim/tests/confirm.rs`. That seed is in `crates/sim/tests/seeds.rs`.

**The cost** is that of bug 506.
