# Bug 790: leaders that take turns never end a read

**How it showed.** In seed 75117294 three regions were healthy and could write, but their current reads of one group failed for 30 seconds. The fix of [bug 774](bug-774-a-late-write-leaves-a-cache-stale.md) had caused it.

**The cause.** Two absent regions had led the group long before, so reads waited for a fence. The leader's fence lacked a vote, and another region took over before the leader asked again. That region finished the slot, proposed a fence of its own,
and invited the first back, which was a lease region. So every fence was chosen under its proposer's successor. An entry counted as a fence only if the present leader had been the first to propose it, so none ever did.

**The fix.** A read notes the highest ballot that it knows of when its doubt begins, and any entry of a higher ballot fences that, whoever leads when it is applied. Later leaders do not matter to that read.
The first fix kept a ballot in memory for each former leader, and sometimes forgot one too early ([bug 792](bug-792-an-old-entry-counts-as-a-fence-after-a-recovery.md)). The second fix of bug 774 replaced it.

**The tests** are the script `late/an_entry_that_a_successor_has_finished_is_a_fence`, and `reads_end_although_each_fence_is_chosen_under_the_next_leader`, which runs the seed. The seed failed before the first fix. Its timing has changed since.

**The cost.** None beyond that of bug 774.
