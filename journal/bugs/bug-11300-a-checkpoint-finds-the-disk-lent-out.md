# Bug 11300: a checkpoint finds the disk lent out

**Found by** CI, in `clients_fill_every_disk_and_then_delete_and_write_again`, which had passed many times.

**How it showed.** Five disks of 839 MB had refused new data at 501 MB. While clients deleted, one node's log said "No space left on device". Nothing was lost.

**The cause.** That run's log was not kept, and the failure itself did not come again. So we sampled each disk every 10 ms, and found the margin to be as little as 12 MiB, beside checkpoints of 15 to 25 MiB. Nothing made sure that a checkpoint fitted, and three things narrowed the margin.

1. Compactions left a quarter of the room that was free or in unfinished tables, as measured once a second. Deleted files that were being freed gently counted as neither. Just after a compaction they took up to 268 MiB, so the quarter came to 15 MiB, and a quick machine's next compactions used all the rest within that second.
2. A compaction that gives up keeps its tables for another second, while RocksDB sleeps. If an older job is running after that, they stay until some other compaction fails.
3. Deletes of 8 MB were below the 16 MB from which copies ask for room. They were only let settle, and only while the node called itself short. One node's tables grew from 466 to 555 MiB while clients did nothing but delete.

**The fix.** The log and the checkpoints [claim their room](../storage/claims-on-the-last-room.md), and wait for what is lent. Copies of over 1 MB ask for room, if the disk has less than 1 GB to spare.

**The tests** are `the_log_and_a_checkpoint_take_back_the_room_that_is_lent`, `a_compaction_gives_up_rather_than_touch_what_is_claimed`, and the case of two messages in `a_large_delete_that_has_no_room_waits_for_its_attestation_and_then_copies_nothing`. Each fails without its part of the fix. The tests of the cluster are unchanged.

**The cost.** Each frame of the log asks the file system for its free space, which takes 1 to 1.6 µs on a busy machine. With less than 1 GB to spare, an entry that replaces 1 to 16 MB is executed twice, or takes one more round trip if its copies do not fit. A replica that catches up on such a disk then applies one of those entries in each round trip.
