# Bug 508: a replica that cannot catch up blocks the last resort

**This bug is open.** It is what the fix of [bug 501](bug-501-a-group-waits-for-a-second-execution.md) leaves of that wait. An independent review reproduced it in the simulator.

**How it shows.** Three replicas have a state that only one of them has executed. A fourth is healthy by its pings, but does not get to execute the slot, because its bulk lanes carry nothing or its long applies never get a thread.
The group answers `UNAVAILABLE` for as long as that lasts. It is served again once that replica has executed the slot, or two seconds after its node is stopped.

One form of it is fixed, which a random run found. A replica whose load of the group hangs in the background now abstains (script `confirm/a_replica_whose_load_hangs_abstains`).

Since the fix of [bug 601](bug-601-three-copies-outvote-a-peer-that-has-stopped.md), the same wait follows if that replica has stopped the group. In seed 70283705 four replicas share one wrong execution, and the fifth, whose bulk lanes are
congested, disputes it. The four serve nothing, which is right, but they do not stop the group either, so their clients time out. Before that fix the seed passed.

**Why it stays.** The others cannot tell a replica that is stuck from one that is about to give the second execution. A time limit would end the wait, but would serve a wrong execution whenever its check was merely slow,
and so widen [bug 506](bug-506-the-only-execution-in-reach-is-wrong.md). We prefer the error.

**The test** is `known_issue_508_three_regions_serve_beside_a_replica_that_cannot_fetch`, in `crates/sim/tests/confirm.rs`. That seed is in `crates/sim/tests/seeds.rs`.
