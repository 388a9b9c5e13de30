# Bug 9155: a node waits for room beside its own old log

**Found by** an independent test of small disks.

**What happened.** Another program filled the disk during a restart. The node waited for 32 MB for good, beside 890 MB of old segments.

**The cause.** Only an open, writable store trimmed its log.

**The fix.** A node that cannot start or write for want of room deletes old segments, oldest first, until 512 MB are free. It shortens each file too, since a store that has failed still holds it open.

**The test** is `a_store_that_cannot_run_gives_up_its_old_log_from_the_oldest_on_and_loses_nothing`.

**The cost.** Peers and a backup that needed those entries get states instead.
