# Bug 3609: one lost group stops the whole backup

**This bug is open.**

**Who found it.** An independent test of restores, at `729cc945`.

**How it showed.** One bad block lost one group under `serve`. No later time could be restored, and a restore to the end lacked every later transaction over several groups. `backup status` did fail. A backup to a new URL did not finish its first copy.

**The cause.** By reading, a group that cannot be read is lasting trouble in `Round::save`, so the backup's end stands still.

**What is left.** No fix has been tried yet. The backup could record the group as lost, keep its last base, and go on.

**The test** is `known_issue_3609_a_backup_goes_on_beside_a_lost_group`, which is expected to fail.
