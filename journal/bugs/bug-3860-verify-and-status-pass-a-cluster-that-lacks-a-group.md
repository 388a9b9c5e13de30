# Bug 3860: `verify` and `status` pass a cluster that lacks a group

**How it showed.** An independent test of the operator's tools damaged a group in every region, and replaced the disks one by one. The group still got `UNAVAILABLE`, but `verify` exited 0, and `status` said "Healthy".

**The cause.** Both went by the store's marks of damage. A replica that has recovered without a group has no such mark, and has applied nothing of it.

**The fix.** A group that lacks slots which no peer can send counts as damaged: in a survey, in the status, and in `quorate_groups_damaged`, whose alert had the same gap.

**The test** is `verify_and_status_report_a_group_of_which_no_disk_has_anything_left`.

**The cost.** Each of the three asks the partitions for a list that is normally empty.
