# Bug 507: forgotten votes that arrive late release their slot

**This bug is open.** It is what the fix of [bug 546](bug-546-a-forgotten-majority-releases-its-slot.md) leaves. An independent review reproduced it in the simulator.

**How it shows.** A majority votes in one slot that is out of reach. That takes a corrupt request, but one bit that flips at the leader is enough. The group forgets those votes, and later uses the slot again.
Three of the old votes are held up on their way to one replica, in sessions that stay open, until that replica has come within 8,192 slots of theirs. It then counts a majority, and applies another entry than the rest.
By reasoning, the same follows if a replica has counted them early, and gets that far without hearing of any higher ballot.

Sound nodes cannot cause it. A campaign forgets only slots in which [nothing can have been chosen](../docs/protocol.md#slots-out-of-reach-groupreachrs) unless somebody proposed out of reach.

**Why it stays.** To the replica these look like the late votes of a leader that has just been replaced, which do release their slot. To tell the two apart it would have to remember how far the log was when each ballot was overtaken.
The fix of [bug 484](bug-484-a-group-never-reaches-a-distant-vote.md) is kept, because without it one very distant vote at any replica stops its group for good.

**The test** is `known_issue_507_forgotten_votes_that_arrive_late_release_nothing`, in `crates/sim/tests/far_votes.rs`.
