# Bug 4195: a folder that version 12 left behind votes

**How it showed.** An independent review of the fixes to recovery repeated bug 3551 with a first machine that had last run version 12, and removed the setting there. The write was lost again.

**The cause.** A counter in memory that version 12 wrote does not say whether it has a durable partner. And beside dark regions, the counter had vouched for the copy, under its original's incarnation.

**The first fix.** The counter never vouches for an unmarked copy. That still counts as the same disk, but recovers from its peers, which fences the original.
That left a node which had gone on elsewhere without a recovery: under version 12, or on its very folder beside dark regions. Nothing on its former machine shows this.

**The second fix.** A counter in memory that does not say whether it has a partner is taken to have one. So none that version 12 wrote makes a disk fresh by itself. It still proves disks old.
Letting it vouch after 5 s without peers, as the durable one does, would have left the loss beside dark regions.

**The tests** are `a_folder_that_was_left_behind_does_not_vote_without_its_durable_counter`, `a_counter_of_version_12_passes_no_old_disk_without_its_durable_partner` and `the_place_in_memory_suffices_only_if_it_is_known_to_have_been_alone`.

**The cost.** A move by copying beside dark regions needs `prepare-move`. Without `durable_counter_dir`, a node's first start after version 12 takes a recovery, as a reboot does.
So it waits for its peers or an operator if two of five regions are dark, or one of three.
