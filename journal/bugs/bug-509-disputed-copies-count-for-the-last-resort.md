# Bug 509: disputed copies count for the last resort

**How it showed.** In an independent review, a replica executed a slot wrongly and lost its links to the two that had executed it rightly. The other two took its state, heard the right ones, and stopped the group.
The wrong replica served its state all the same.

And in 3 of about 400,000 random runs, a replica heard a difference itself, from a peer whose disk then hung. Its clients timed out, but the group was not stopped, so no operator was told.
Once the group had left memory, the difference was forgotten, and the wrong state was served.

**What caused it.** The last resort of [bug 501](bug-501-a-group-waits-for-a-second-execution.md) looked only at the differences that a replica had seen itself. Its peers' testimony did not say that they had stopped the group.
And only a peer's history could stop a group, but not its testimony.

**How it was fixed.** An answer to `AskTestimony` now says so, and such a copy does not count towards the majority of the last resort.
That left [bug 600](bug-600-a-replica-that-lags-overlooks-a-dispute.md) and [bug 601](bug-601-three-copies-outvote-a-peer-that-has-stopped.md).
A replica that would take the last resort but for a difference that it has heard stops the group instead.
Peers that notice the difference only after the two seconds come too late, which was part of [bug 506](bug-506-the-only-execution-in-reach-is-wrong.md).

**Which tests show it.** `copies_that_are_in_dispute_confirm_nothing`, in `crates/sim/tests/confirm.rs`, and the script `confirm/a_recheck_that_differs_stops_the_group`.

**What the fix cost.** Testimony is one byte longer. A replica whose only execution is right also waits, while the peers that it needs have stopped the group.
If the silent peer was the wrong one, the stop lasts until all five agree or an operator chooses a copy.

**Since then** the fix of [bug 506](bug-506-the-only-execution-in-reach-is-wrong.md) has deleted the last resort, and copies execute the slot again instead. The tests remain.
