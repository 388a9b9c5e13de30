# Bug 6831: checkpoints wait for compaction on an empty disk

**Found by** an independent test, by reading. No run is known to have met it: on 15 servers at 25,000 writes a second, the one that we looked at took its checkpoints without a gap.

**The cause.** [The bound on the backlog](../storage/a-bound-on-the-backlog.md) exists for the sake of room, but followed only the size of the data. In a small store it lay just above the point at which compaction gets its priority back. A burst could so hold applies up for 2 s at each checkpoint, with terabytes free.

**The fix.** Checkpoints never wait for a backlog of less than an eighth of the disk's free room. RocksDB's own limit on the tables of level 0 still bounds what a read costs.

**The cost.** On a disk that is three quarters full, the backlog may be a twenty-fourth of the data, and not a sixty-fourth. By arithmetic that raises the peak from 1.25 to 1.28. On a disk with much room, `bench aged` shows higher peaks than that entry has, since nothing holds its load back.

**The test** is `checkpoints_wait_only_for_a_backlog_that_the_disk_would_feel`.
On overloaded cores, `clients_fill_every_disk_*` stored 80 MB more within 39 s of the deletes, of the 300 s that they allow.
