# Bug 322: a read error of a moment lost a group

**How it showed.** The disk with the last copy of a group failed its reads for 5 ms. The group was refused from then on, although every byte of it was intact.

**The cause.** Both attempts fell within the error, and a mark could never be taken back. It also replaced the record, and the group then passed over its entries.

**The fix.** A longer pause would only move the limit, so the mark became reversible. It is kept in the `meta` family with a state of its own, and the last sound record and the rows stay beneath it.
The scrubber reads them again after one second, and then at growing intervals of up to 30. If all can be read, it executes the entries that were passed over, and removes the mark (`damage/mend.rs`).
The worker then tells the protocol. A mark is final only if a compaction may have skipped some of the group's keys, or if its rows were found changed in memory.

Two other paths made a passing error permanent. A compaction now keeps a block that gives read errors until its groups have been repaired from peers, for an hour at most, or until compaction is far behind. And while no table at all can be
read, the store counts as a failing disk and not as a damaged one.

**The test.** `a_group_that_can_be_read_again_makes_up_for_the_entries_that_it_passed_over`, `a_block_that_the_disk_fails_to_read_is_kept_until_its_groups_have_been_repaired`,
`a_disk_that_fails_all_reads_for_a_while_keeps_its_store`, and with real nodes `the_last_copy_of_a_group_is_served_again_once_it_can_be_read_again`.

**A gap in the fix.** An independent review found that the log gave up a group's entries as soon as its mark was gone, although only the next checkpoint makes the mending durable. A crash before then
brought back a mark that could never be taken back again. The entries are now spared until that checkpoint (`a_group_that_has_been_mended_is_mended_again_after_a_crash_however_full_the_log_is`).

**The cost.** A group that stays damaged is read twice a minute, within a quarter of the scrubber's time. A copy that has made up for entries counts as an installed one when replicas compare their histories.
