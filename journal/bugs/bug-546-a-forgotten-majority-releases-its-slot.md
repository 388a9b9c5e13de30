# Bug 546: a forgotten majority releases its slot

**How it showed.** An independent review of the fix of [bug 484](bug-484-a-group-never-reaches-a-distant-vote.md) had three replicas vote in the same distant slot, as a bit that flips in a leader's request would.
One replica was then cut off, and came back when the log had nearly got there. It applied another entry in that slot than the rest.

**What caused it.** The others had forgotten those votes, and used the slot again. The replica that was away still had its count of them, which was a majority. By the time that it could campaign, the slot was within reach, so it had no reason to.

**How it was fixed.** At first, votes that were counted while their slot was out of reach released it only as long as no higher ballot was known. That left votes that arrive much later.
The fix of [bug 507](bug-507-forgotten-votes-that-arrive-late-release-their-slot.md) has replaced that rule, and such votes are now never counted.

**Which test shows it.** `a_majority_that_the_others_have_forgotten_releases_nothing`, in `crates/sim/tests/far_votes.rs`.

**What the fix cost.** See bug 507.
