# Bug 3088: an id that format 11 has reserved is allocated

**Who found it.** An independent audit of the documents and the journal, at `729cc945`.

**How it showed.** By reading. After an upgrade from `c64d4c4`, `AllocateIds` can give an imported id between 2^51 and 2^52, and a write then replaces that entity.

**The cause.** `c64d4c4` recorded no reservations, which was [bug 1201](bug-1201-reserved-ids-are-allocated-again.md), and began its counter at a hash of the `id` in the nodes' files. So the ids of a cluster that had the same files lay just ahead of the counter, and the upgrade kept its place.

**The fix.** Such a counter now goes on at a random place, at least an eighth of the range away.

**What is left.** Imported ids of any other origin can still be met by chance: one in 2^29 for each of their blocks and each block that is taken. Only a scan of all keys could rule that out. The changelog of version 12 says to call `ReserveIds` again.

**The tests.** The end of `a_counter_that_comes_to_claimed_blocks_passes_over_them`.

**The cost.** Such a cluster has ids for 20 salvages, and no longer for 32.
