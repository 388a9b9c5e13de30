# Bug 178: a restore gave up writes that could be read

**How it showed.** Three nodes each had one bad bit in their vote logs. After `restore-store` on all three, 38 of 40 acknowledged writes were gone, and the nodes deleted the stores that still had them.

**The cause.** The replay ended at the first bad frame, and a group that could not be read lost its votes with its rows. The result nevertheless counted as a disk that had lost nothing.

**The fix.** The restore goes on past a gap with every record whose own checksum is good. It leaves out only the pages of longer transfers and the ends of stops, which may depend on what is missing. A group with unreadable rows keeps its head,
promise and votes as a damaged copy. If promises or votes may be missing, the replicas say that they have lost writes, so three such disks wait for a salvage, which preserves the kept stores.

**The test.** `a_restore_reads_on_past_a_gap_in_the_log_and_counts_as_a_disk_that_has_lost_writes`, and `whichever_file_is_spoiled_a_restored_group_is_as_it_once_was`, which now also requires every loss to be reported.

**The cost.** Three stores with gaps need `quorate cluster salvage --accept-data-loss`, even if together they have every write.
