# Bug 9160: a damaged store's old log leaves no room to refill

**Found by** an independent test of small disks.

**What happened.** A store that was set aside kept 974 MB of old segments, and the refill filled a disk of 3.2 times the data.

**The cause.** Nothing ever trimmed the log of such a store.

**The fix.** While the node is short of room, a store that is set aside gives up its old segments, unless it is preserved. Its tables and the rest of its log stay.

**The test** is `a_store_that_is_set_aside_gives_up_its_old_log_unless_it_is_preserved`.

**The cost.** `quorate restore-store` can then no longer make up for a bad block from the older entries.
