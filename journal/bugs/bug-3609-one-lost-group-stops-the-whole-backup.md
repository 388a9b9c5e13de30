# Bug 3609: one lost group stops the whole backup

**Who found it.** An independent test of restores, at `729cc945`.

**How it showed.** One bad block lost one group under `serve`. No later time could be restored, and a restore to the end lacked every later transaction over several groups. `backup status` did fail. A backup to a new URL did not finish its first copy.

**The cause.** By reading, a group that cannot be read is lasting trouble in `Round::save`, so the backup's end stands still.

**The fix.** A lost group takes no writes, and its head can still be read. If the backup has it up to its last write, the round is complete without it. Its shard's next copy of all groups waits at it, so its last image does not expire, and the backup grows meanwhile. That is also the second part of bug 3090.

**What is left.** The end still waits for a stopped or lost group whose last writes the backup lacks, which includes a first copy, or which has a lock or a message. It has not saved those, so it must not say so. It goes on once an operator chooses a copy or [gives the group up](../membership/giving-a-lost-group-up.md).
`known_issue_3609_a_new_backup_saves_the_sound_groups_beside_a_lost_one` shows the first copy.

**The test** is `a_backup_goes_on_beside_a_lost_group_and_brings_it_back`.

**The cost.** `backup status` passes beside such a group. `quorate status` and `verify` report it.

Letting the first copy pass over the group was weighed. The backup would then call a time restorable that lacks acknowledged writes, and the restored cluster would show the group as empty, where the original refuses it. To stay honest it needs a new kind of piece, and founders that create a group as lost. Giving the group up has that effect today, with the operator's consent.
