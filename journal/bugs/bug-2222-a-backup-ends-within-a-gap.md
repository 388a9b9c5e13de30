# Bug 2222: a backup ends within a gap

**How it showed.** By reading, while the argument for queues in backups was written.

**The cause.** A restore to the latest time takes each group as far as its increments go, but stops before a transaction over several groups that is later than the backup's end.
An image that stands in for lost entries cannot be cut back like that. So it could bring one part of a transaction whose other parts were left out.

**The fix.** Such an image is skipped if its gap begins at the backup's end or later. And the end does not advance into a gap: the keeper and `backup wait` go on until every shard has passed the image's version.
Refusing such a restore would have been simpler, but would fail exactly when the backup is needed.

**The test** is `an_image_from_beyond_the_backups_end_brings_no_part_of_a_transaction`. The keeper's half has none of its own.

**What remains.** The end of a gap is kept only in memory, by the replica that wrote it and by the keeper. If both are replaced within one round of 10 s, and the cluster is then destroyed within the next, the end can still fall into the gap.
