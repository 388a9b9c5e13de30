# Bug 5286: an old disk undoes a give-up

**The wrong answer is fixed, and the stop is open.** [Bug 5287](bug-5287-a-crash-undoes-a-give-up.md) has the same cause.

**Who found it.** An independent test of the operator's tools.

**How it showed.** After `diverged give-up`, one node returned on a snapshot from before the bad block. Its current reads showed the entities that had been given up, and then the group stopped in every region.

**The cause.** The empty state takes the place of the rows at the same slot, and only a passing order says so. The old copy is confirmed at that slot, and so seems current.

**The fix.** The command ends with a write that changes nothing. An old copy is then behind, and no replica confirms its execution of that slot. A command that is interrupted before this write does not have that effect.

**What is left.** In 12 runs of the two scripts no current read showed an old entity, but in two the group still stopped until an operator chose a copy. That race was not traced. By reading, the node's snapshot reads can also show the old entities until the copies have been compared.
A lasting record of the give-up, by which a replica takes an older copy for a damaged one, would end that. It was not tried.

**The test** is `an_old_disk_shows_no_current_read_what_has_been_given_up`. Without the fix it fails only because the log has not grown: its reads did not meet the race in four runs. The stop has no steady one. One that put the old disk back again and again for two minutes, and also looked for the old entity in snapshot reads, showed the bug in only one run of four.

**The cost.** One write for each group that is given up.
