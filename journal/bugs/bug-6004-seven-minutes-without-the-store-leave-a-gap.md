# Bug 6004: seven minutes without the backup's store leave a gap

**Found by** an independent test, which had the store answer 503 beside healthy nodes with 50 GB of free disk.

**How it showed.** The whole outage became a gap. A message that had arrived and been deleted in it was in no backup and on no node.

**The cause.** The logs were kept for the backup for five minutes, and not until it had them.

**The fix.** Every node keeps its log from the position that the backup has passed, within the room that an absent peer gets. [The design](../storage/the-log-waits-for-the-backup.md) has the options.

**The tests.** `every_node_keeps_its_log_until_the_backup_has_it_across_restarts_and_moves` has two nodes in each region, and ages the logs' files in place of waiting. `the_log_is_kept_from_where_the_backup_needs_it` tests the store.

**The cost.** A store that stays away lets the logs fill three quarters of the disks, and keeps what clients have deleted for up to a week.
