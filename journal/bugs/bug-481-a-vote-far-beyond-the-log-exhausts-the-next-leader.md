# Bug 481: a vote far beyond the log makes the next leader run out of memory

**How it showed.** The fuzzer sent a vote for a slot far beyond the end of the log. No sound node does that, so it takes a flipped bit or a member that lies.

**What caused it.** A new leader proposed a no-op in every slot up to the highest that it had been told of, all at once. Each node that took the group over would have died in turn.

**How it was fixed.** A campaign that finds over 8,192 undecided slots proposes only in the first 512, and does not make its replica the leader. The next campaign goes on from there. No vote is ever ignored, so this needs no bound on honest slots.

**Which test shows it.** The script `basics/a_vote_far_beyond_the_log_is_reached_in_steps`.

**What the fix cost.** Nothing on a sound cluster. The nodes then lived, but that one group took no write until the slots were filled, which for a high bit was never. The fix of [bug 484](bug-484-a-group-never-reaches-a-distant-vote.md) forgets such a vote.

An independent review changed a copy of the code so that most campaigns with two or more undecided slots proposed in only half of them, without leading. All of 6,000 fresh seeds passed.
