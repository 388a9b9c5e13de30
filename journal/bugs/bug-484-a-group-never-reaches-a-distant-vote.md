# Bug 484: a group never reaches a distant vote

**How it showed.** It is what remained of [bug 481](bug-481-a-vote-far-beyond-the-log-exhausts-the-next-leader.md). In the simulator a replica voted in slot 2^40, and the leader crashed. The group then took no write and answered no current read.
No sound node casts such a vote, so it takes a flipped bit or a member that lies.

**What caused it.** A campaign that learnt of the vote had to fill every slot before it. Every replica that had heard of the vote also made its reads wait for that slot.

**How it was fixed.** Nobody proposes more than 8,192 slots beyond those that it knows to be decided. A campaign can therefore prove that nothing is chosen that far beyond a slot in which its majority has no vote.
It forgets such votes, and each replica that has heard of one campaigns once to do so. [protocol.md](../../docs/protocol.md#slots-out-of-reach-groupreachrs) has the argument.

We did not make acceptors refuse distant slots. They cannot tell those from the slots of a log that they are far behind on, and the word of a distant slot would still have stopped reads.

**Which tests show it.** `a_group_is_written_after_a_vote_in_a_very_distant_slot`, and the script `basics/a_vote_out_of_reach_is_forgotten`. One random run in twenty now has such votes,
and one in thirteen has the least reach that its pipeline allows, so that the argument is tested without a margin.

**What the fix cost.** Nothing on a sound cluster. After such a vote the group changes its leader up to five times, and its current reads wait for about two seconds. A replica that is over 8,192 slots behind, and fetches from a peer that is as far behind, may campaign
needlessly. A flipped bit that puts a vote within reach is still filled up to with no-ops.
