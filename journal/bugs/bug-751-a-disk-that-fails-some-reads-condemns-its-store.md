# Bug 751: a disk that fails some of its reads condemns its store

**How it showed.** An independent review let every node's disk fail a tenth or a half of its reads, for up to 2.5 s at a time, while nodes restarted. Within a minute all five had set their stores aside,
although every byte was intact, and the cluster waited for an operator.

**The cause.** A file counted as damaged if some read of it failed again while other files answered ([bug 595](bug-595-the-end-of-an-outage-condemns-a-store.md)). A disk that fails only a share of its reads nearly always
answers one of eight probes, and nearly always fails some read of a whole file.

**The fix.** Only one sector that fails 128 times in a row is damage, and the rest of the disk must answer before, between and after those attempts (`Folder::lasting_read_error`). A drive whose failures
are slow gets as many attempts as fit into two seconds, and at least three ([bug 714](bug-714-slow-passing-failures-condemn-a-store.md)). That one rule serves the start, a failed write and the scrubber.

**The tests.** `a_start_takes_only_a_place_that_always_fails_for_damage` and `a_disk_that_fails_some_of_its_reads_for_a_while_keeps_its_store` both fail without the fix.

**The cost.** A bad sector is read up to 128 times before it is given up, which takes two seconds or three of the drive's own timeouts. A node whose disk keeps failing at random restarts again and again, and is not refilled.
