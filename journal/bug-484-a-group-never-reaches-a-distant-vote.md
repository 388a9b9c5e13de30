# Bug 484: a group never reaches a distant vote

**How it showed.** It is what remains of [bug 481](bug-481-a-vote-far-beyond-the-log-exhausts-the-next-leader.md). In the simulator a replica voted in slot 2^40, and the leader crashed. The group then took no write and answered no current read.
No sound node casts such a vote, so it takes a flipped bit or a member that lies.

**What causes it.** A campaign that learns of the vote must fill every slot before it, and fills 512 at a time.

**What was tried.** No fix. A leader cannot ignore the vote, because it cannot tell it from the vote of a replica that is merely far behind. A fix needs a proof that no sound vote lies more than a fixed distance beyond what a majority has voted on.

**Which test shows it.** `known_issue_484_a_group_is_written_after_a_vote_in_a_very_distant_slot`, in `crates/sim/tests/far_votes.rs`, which is expected to fail.
