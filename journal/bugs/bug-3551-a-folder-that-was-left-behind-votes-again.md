# Bug 3551: a folder that was left behind votes again

**How it showed.** An independent test of storage copied a stopped node's folder to a second machine, and attached the volume of its durable counter there. The copy served.
The original was then started on the first machine, without that volume. It voted at once, and an acknowledged write was lost in all five regions.

**The cause.** The copy served under its original's incarnation, and the first machine's counter in memory still matched the original. A missing durable counter was taken for harmless.

**The fix.** The counter in memory records that it has a durable partner, and then makes no disk fresh without it, even if the setting is removed. It is written first, so no crash leaves a partner that it does not know of.
A new file inherits the other's proofs that disks are old, but not its last stamp. Otherwise a crash between two partitions' first batches would leave both files agreed on the old disk.
See [the decision](../membership/a-counter-that-moves.md).

**The tests** are `a_folder_that_was_left_behind_does_not_vote_without_its_durable_counter`, and the seeded runs of `counter/wanderings.rs`, which find this bug under the old rules.

**The cost.** Losing the file, changing the peer address or removing the setting now costs a recovery. Adding the setting, upgrading and rolling back cost none. The file has one more byte, which version 12 ignores.
A counter that version 12 wrote lacks that byte, and is taken to have a partner if the setting is there.
