# Bug 1062: a flipped bit in a queued commit restarts its node

**How it showed.** Since the fix of [bug 1015](bug-1015-a-flipped-bit-in-a-vote-loses-a-write.md), a bit that flipped in a commit which only waited in its group's queue restarted the node. That ended all its open transactions.

**The cause.** The transaction was checked only once it was in a message or a vote, which cannot be left out.

**The fix.** It is also checked as it leaves the queue (`Settings::is_intact`). One that has changed is treated like one that is too late, so only its own commit fails.

**The test** is `a_bit_that_flips_in_a_queued_commit_does_not_restart_its_node`. It reaches the check before a transaction is forwarded or the one before it is proposed, whichever the node comes to.

**The cost.** A transaction is hashed once more each time that it is proposed or forwarded. We have not measured that.
