# Bug 595: the end of a disk's outage condemns its store

**How it showed.** A disk failed all its reads for a few seconds and then recovered. Its store counted as damaged from then on, although every byte was intact.
`a_disk_that_fails_all_reads_for_a_while_keeps_its_store` failed in this way once on a busy machine, and in 16 of 181 runs when 24 test processes shared two cores.

**The cause.** The scrubber read the table that a compaction had failed on, and only afterwards asked whether the disk answered at all ([bug 322](bug-322-a-read-error-of-a-moment-loses-a-group.md)).
If the outage ended between the two, the table seemed to be the only thing that could not be read. The pause that was meant to confirm this had been spent during the outage, so one look decided.
A read error that was 30 seconds old was believed without reading the table at all.

**The fix.** A read error counts only if the disk answers both before and after the failed read (`Folder::lasting_read_error`, which [bug 751](bug-751-a-disk-that-fails-some-reads-condemns-its-store.md) made stricter), and only if that is seen twice, at least 0.9 s apart.
Any other outcome starts the count again. The table must also still be in use, because a compaction that has got through meanwhile deletes it.

**The test.** `an_outage_that_ends_while_it_is_looked_into_keeps_its_store` ends the outage at exactly that point, and fails without the fix.
`a_sector_among_the_promises_that_stays_unreadable_counts_as_a_lost_disk` covers the other side. The older test passed 117 runs of 117 under the same contention.

**The cost.** A sector that goes bad during an outage is given up about a second later. One that can be read now and then is not given up, and its table is rewritten when a compaction gets through.
