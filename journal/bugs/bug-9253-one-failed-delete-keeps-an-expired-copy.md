# Bug 9253: one failed delete keeps an expired copy in the backup

**Who found it.** An independent test of the operator's tools.

**How it showed.** The store refused one request to delete. An erased user was still there after ten retention periods.

**The cause.** Files were deleted only in the call that dropped their base from the list.

**The fix.** A writer lists its shard's files when it loads the chain, and 64 times in each retention period, and deletes what no base needs. A failed delete no longer fails the round, and `backup status` shows it. See [the design](../storage/the-backups-garbage-is-found-from-what-is-stored.md).

**The test** is `a_file_that_has_outlasted_its_base_is_deleted_later`, and with a real node `while_the_store_refuses_deletes_status_says_so_and_afterwards_an_erased_user_leaves`.

**The cost.** With the default retention, each shard is listed every 2.6 hours.
