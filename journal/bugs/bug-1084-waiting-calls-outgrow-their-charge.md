# Bug 1084: waiting calls outgrow their charge

**How it showed.** `admitted_calls_take_no_more_memory_than_they_are_charged` failed in CI, and then in one of six runs. The test was right. Its 6,000 calls took 96 to 103 MiB and are charged 99, where they had taken about 88 at `cd3fcfb`.

**The cause.** The checks of reads and replies had made the two futures of a waiting read a little larger than 6 KiB, and the allocator rounds such a size up.

**The fix.** The read of a kept snapshot, which was the largest part of those futures, has an allocation of its own.

**The test** is the one that showed it, which is unchanged.

**The cost.** Each later read of a transaction or a query makes one more allocation.
