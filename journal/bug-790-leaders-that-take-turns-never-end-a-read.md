# Bug 790: leaders that take turns never end a read

**How it showed.** In seed 75117294 three regions were healthy and could write, but their current reads of one group failed for 30 seconds. The fix of [bug 774](bug-774-a-late-write-leaves-a-cache-stale.md) had caused it.

**The cause.** Two absent regions had led the group long before, so reads waited for a fence. The leader's fence lacked a vote, and another region took over before the leader asked again. That region finished the slot, proposed a fence of its own,
and invited the first back, which was a lease region. So every fence was chosen under its proposer's successor. An entry counted as a fence only if the present leader had been the first to propose it, so none ever did.

**The fix.** An entry fences the leaders that came before its first proposer, whoever leads when it is applied. For each former leader a replica remembers a ballot that replaced it, and forgets that leader when it applies an entry
that was first proposed under that ballot or a later one. The same entry would have counted before, had the leader not changed again. Its proposer stays a former leader.
The ballots are kept in memory only. Where they have been lost, the first ballot of the leader that is replaced next stands in for them.

**The tests** are `reads_end_although_each_fence_is_chosen_under_the_next_leader`, which runs the seed, and the script `late/an_entry_that_a_successor_has_finished_is_a_fence`. Both fail without the fix.

**The cost.** A group that is in use holds five more ballots in memory. No format or message has changed.

**What it does not cover.** By reading, a region that counts as absent, and still takes the group over during every fence, would need a new fence each time. No run has shown that.

**An independent review** found no read that waits for ever: once the ballots are lost, an entry of the present leader still fences all others. It did find fences that count too early after a recovery or a restart.
[Bug 792](bug-792-an-old-entry-counts-as-a-fence-after-a-recovery.md) has the part that is fixed, and the part that remains.
