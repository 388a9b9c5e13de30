# Bug 950: full peers ignore a reader's question

**It is open.** It gives no wrong answer, and loses no write.

**How it showed.** In seed 100377986 three regions were healthy and could write, but one of them failed its current reads of one group for 30 seconds.
That run allowed each host one busy group, and a group that had stopped took that place.

**The cause.** The reader had no link to the group's leader, but its peers had. So it asked them what had been proposed ([bug 774](bug-774-a-late-write-leaves-a-cache-stale.md)).
A full host takes on a few more groups in each poll, but only for the messages that `GroupMessage::is_request` lists. `AskProposals` is not among them, so the peers dropped every question.
The reader also asked for a fence. The peers passed that on to the leader, which chose an empty entry under its old ballot, and such an entry fences nothing.

A peer does answer while the group is busy there, as it is while that entry is being chosen. In this run the regions were a few milliseconds apart, and no question arrived in those moments.
In scripts with longer delays one did, and the read only cost an empty entry.

**Real nodes.** The reader must be cut off from the leader, while every peer that hears the leader stays at its limit of busy groups. That is 24,576 by default, or a worker's share of them.
So it takes a broken link together with a lasting overload. The case has not been run with real processes.

**The proposed fix** is to add `AskProposals` to `is_request`, since its sender cannot go on without an answer.

**The test** is `known_issue_950_reads_end_although_the_peers_that_hear_the_leader_are_full` in the simulator, which replays the seed and is expected to fail.
