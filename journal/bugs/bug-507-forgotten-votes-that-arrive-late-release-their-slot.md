# Bug 507: forgotten votes that arrive late release their slot

**How it showed.** It is what the fix of [bug 546](bug-546-a-forgotten-majority-releases-its-slot.md) left, and an independent review reproduced it in the simulator. A majority voted in one slot that was out of reach,
as one flipped bit at the leader would make it do. The group forgot those votes, and later used the slot again. Three of the old votes were held up on their way to one replica until it had come within 8,192 slots of theirs.
It then counted a majority, and applied another entry than the rest.

**What caused it.** A campaign forgets only slots in which [nothing can have been chosen](../../docs/protocol.md#slots-out-of-reach-groupreachrs) unless somebody proposed out of reach. Nobody but the leader could tell whether it had.
To the replica, the votes looked like the late votes of a leader that has just been replaced, which do release their slot.

**How it was fixed.** A request now says how far its leader knows the log to be decided, and a vote repeats that figure. An acceptor ignores a request whose slot is out of reach of it, and a learner does not count such a vote.
Neither compares the slot with its own log, so a replica that is far behind still votes at once. This replaces the rule of bug 546.

A checksum over the request would not have covered a slot that was already wrong when the request was made.

**Which tests show it.** `forgotten_votes_that_arrive_late_release_nothing`, in `crates/sim/tests/far_votes.rs`, needs the learner's check, because the simulator's `misvote` flips the bit after the acceptor's.
The script `basics/a_request_out_of_reach_gets_no_vote` needs the acceptor's.

**What the fix cost.** Every vote carries one more slot number, so the protocol between nodes has changed. A leader that restarts while it is over 8,192 slots behind its own proposals gets no votes for them until it has caught up or been replaced.
A flipped bit that moves a request to another slot within reach is not noticed by these checks. Nor do they remove a vote whose slot changes at one acceptor after its check. If no campaign follows
before the log reaches that slot, the acceptor has another entry there than its leader, at the same ballot. That was so before this fix too.
