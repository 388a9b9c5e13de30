# Bug 950: full peers ignore a reader's question

No answer was wrong, and no write was lost.

**How it showed.** In seed 100377986 three regions were healthy and could write, but one of them failed its current reads of one group for 30 seconds.
That run allowed each host one busy group, and a group that had stopped took that place.

**The cause.** The reader had no link to the group's leader, but its peers had. So it asked them what had been proposed ([bug 774](bug-774-a-late-write-leaves-a-cache-stale.md)).
A full host takes on a few more groups in each poll, but only for the messages that `GroupMessage::is_request` lists. `AskProposals` was not among them, so the peers dropped every question.
The reader also asked for a fence. The peers passed that on to the leader, which chose an empty entry under its old ballot, and such an entry fences nothing.

A peer does answer while the group is busy there, as it is while that entry is being chosen. In this run the regions were a few milliseconds apart, and no question arrived in those moments.
In scripts with longer delays one did, and the read only cost an empty entry.

**Real nodes.** The reader must be cut off from the leader, while every peer that hears the leader stays at its limit of busy groups. That is 24,576 by default, or a worker's share of them.
So it takes a broken link together with a lasting overload. The case has not been run with real processes.

**The fix.** A full host also takes on four groups in each poll for questions (`GroupMessage::is_question`). They have an allowance of their own, because the four places for votes and other requests
are what keeps full hosts from waiting for each other, and a flood of reads must not use those up. A question holds its place only while the group is loaded, unless the group has something unsettled.

**Other messages.** `AskEntry` is the only other one whose sender waits for an answer, so it counts as a question too. No run has shown it to be dropped.
The rest are answers, which go to a group that is busy with waiting for them, or news that a mark keeps or that is asked for again, or hints about who should lead.

**The tests** are the script `late/a_full_peer_answers_a_readers_question`, and `reads_end_although_the_peers_that_hear_the_leader_are_full`, which replays the seed. Both fail without the fix.

**The cost.** A full host may take on eight groups in each poll, where it was four. Questions beyond their allowance are dropped as before, and are asked again. The overload has not been measured with real nodes.
