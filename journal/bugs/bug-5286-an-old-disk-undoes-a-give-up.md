# Bug 5286: an old disk undoes a give-up

[Bug 5287](bug-5287-a-crash-undoes-a-give-up.md) has the same cause.

**Who found it.** An independent test of the operator's tools.

**How it showed.** After `diverged give-up`, one node returned on a snapshot from before the bad block. Its current reads showed the entities that had been given up, and then the group stopped in every region.

**The cause.** The empty state takes the place of the rows at the same slot, and only a passing order says so. The old copy is confirmed at that slot, and so seems current.

**The first fix.** The command ends with a write that changes nothing. An old copy is then behind, and no replica confirms its execution of that slot. A command that is interrupted before this write does not have that effect.

**The stop** remained. In 12 runs of the two scripts no current read showed an old entity, but in two the group stopped until an operator chose a copy.
We took that for a race, and it was a rule. If the old disk is sent a state, all is well. If it is sent the entry, it executes that on the old rows, and is then a witness with a confirmed past. The empty state rests on an operator's choice, and [a choice outvotes no witness](../protocol/replicas-that-differ.md).

**The second fix.** Half of the empty state's digest is a fixed mark (`Digest::of_given_up`). If a majority has that state, and it is confirmed in a later slot, it outvotes any copy that differs there. A give-up needs every region's word that it has no sound copy, so such a copy can only be from before. It is kept aside, like any that is outvoted.

| Option | Why not |
|---|---|
| A record of the give-up in the map | The old disk has an old map too, and the protocol reads none |
| A new kind of `Stop`, or a field in a history | The last release could not read it, so the fix would wait for an upgrade. A digest is any eight bytes |
| Send a state to whoever asks from the slot of an install | The old disk may have the entry from its own vote |

**The tests** are `a_majority_that_has_gone_on_from_a_give_up_outvotes_a_disk_from_before_it`, and `an_old_disk_shows_no_current_read_what_has_been_given_up`, which no longer lets an operator help. That one seldom takes the bad way: it passed six runs of six without the fix, and nine of nine with it. So the cause comes from reading the rules, and only the first test shows it.

**The cost.** One write for each group that is given up. Two different empty states of one slot are told apart by 32 bits.

**What is left.** Until it has caught up, the old disk's snapshot reads show the old entities. That is a committed prefix of the log, which a snapshot read may show, and a node that hears nobody cannot know better.
