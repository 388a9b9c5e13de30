# Bug 183: three good regions cannot decide a damaged slot again

**How it showed.** The only node that had applied a write had a bad block in that group, and two regions were gone. The other two had sound copies and votes for the write, and never served the group again.

**What caused it.** A slot can be decided again only by a majority that has not applied it, and there was none. The two votes alone prove nothing, since the three others may have chosen
another entry at a higher ballot.

**How it was fixed.** A replica that cannot send a slot answers with the digest of its log, at its head and at the oldest slot for which it has one. The replica that is behind gathers the votes
of the highest ballots, and applies them only if they lead to that digest (`group/missing.rs`).

**Which test shows it.** The scripts `damage/votes_that_lead_to_the_digest_of_the_log_are_applied` and `damage/votes_that_lost_are_not_applied`.

**What the fix cost.** Up to ten bytes in the vote log for each applied slot. The proof is a hash of 64 bits, which guards against chance and not against a node that lies.
