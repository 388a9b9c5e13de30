# Bug 2222: a backup ends within a gap

**This bug is open.** The case under "The price" remains only for the dates that [the offset](../protocol/an-offset-for-versions.md) does not absorb.
`after_a_write_from_a_wrong_date_every_true_time_is_restored` tests the others, and `known_issue_2222_a_backup_keeps_no_update_time_at_a_date_beyond_any_offset` shows what remains.

**How it showed.** By reading, while the argument for queues in backups was written.

**The cause.** A restore to the latest time takes each group as far as its increments go, but stops before a transaction over several groups that is later than the backup's end.
An image that stands in for lost entries cannot be cut back like that. So it could bring one part of a transaction whose other parts were left out.

**The fix.** Such an image is skipped if its gap begins at the backup's end or later. And the end does not advance into a gap: the keeper and `backup wait` go on until every shard has passed the image's version.
Refusing such a restore would have been simpler, but would fail exactly when the backup is needed.

**The test** is `an_image_from_beyond_the_backups_end_brings_no_part_of_a_transaction`. The keeper's is `the_end_waits_until_every_shard_has_passed_a_gap`.

**The first fix was not enough.** It kept the end of a gap only in memory, at the writer and the keeper. Replacing both lost it, and so did any error between writing the image and answering, since that drops the chain.
Now every increment's index has it, so it is stored in the same request as the image, and whoever reports a later time has read it. The keeper remembers nothing. The test is `the_next_writer_finds_the_end_of_a_gap_in_the_files`.

The images alone say enough too, but only their blocks do: each new writer would have read all blocks since the base. The format was not released, so it got a field, and its fixtures were made again. Their expected states did not change.

**The price.** An image whose version is ahead of the clocks holds the backup's end back until they have passed it, now also across restarts.

**Why there is no small fix.** A backup's end is one version, and promises all commits up to it. To cover a write from a wrong date it must be that high. Then either later commits go above it, as now, or they go below it and the promise is false.
Leaving the write out would lose it in a restore. Only an end that names a slot for each group escapes all three, and that is another format of backups. The offset takes the first way, but keeps the later commits' times true.
