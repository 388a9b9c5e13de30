# Bug 833: chosen keys share their conflicts

**How it showed.** An independent review of the fix of [bug 567](bug-567-a-missing-entity-has-a-false-conflict.md) deleted `User/ada/A/8935565165804498204/N/1`.
A mutation of `User/ada/B/8935565165804498204/N/1`, which had never existed, was then reported as a conflict. Such a collision never lets a mutation apply wrongly, and stays within one group.

**The cause.** The record of deletions knew a key by its XXH3 hash. That function multiplies words of its input after mixing them with public constants, and this id makes one factor zero, so the bytes before it do not count.
The results of a transaction's query are kept by the same hash, where a collision aborts the transaction needlessly.

**The fix.** `layout::row_hash` takes 64 bits of BLAKE3, for both uses.

**The test** is `a_key_that_is_chosen_to_collide_gives_no_other_a_conflict`, which fails without the fix.

**The cost.** The hashes in the record of deletions and in the log's read sets have changed. Each deletion, each result of a transaction's query and each change that is checked against one takes a slower hash, which we have not measured.
Somebody who chooses both keys can still find a pair with about 2^32 hashes, and gives only those two a false conflict. To match somebody else's key takes about 2^64.
