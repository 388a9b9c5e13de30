# Bug 5971: deletes free nothing in an older store

**Who found it.** [An independent test](../testing/disks-and-the-upgrade.md).

**How it showed.** A store of `b299f29f` took 55% of a disk of 1.5 GB, so it had no room to be converted. Clients wrote until they were refused, and deleted a fifth of all data, as the error advised.
Not one byte of the 832 MB of blob files went, and commits stayed refused. Before `quorate cluster upgrade` it was the same. Nothing was lost.

**The cause.** A blob file goes only when compactions have copied its live values. The sweep's one hurried pass found the garbage, but copied nothing, since none had been known when it began. No further compaction came, because nothing was written. Before the upgrade there was no pass at all.

**The fix.** While the disk is nearly full, the sweep's thread compacts the rows of a store that has blob files. Each time it empties as many of the oldest as take a quarter of the free space. It stops once there is room, or the garbage is under 1%.

**The test** is `a_nearly_full_store_frees_deleted_values_before_it_is_packed`. The runs above were repeated by hand, and writes resumed within 30 s of the deletes.

**The cost.** Each round writes all tables of rows again, and a disk with a tenth free needs about 36 rounds to copy every file. That was not measured on a large store.
