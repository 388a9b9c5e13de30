# Bug 6770: an index keeps the keys of a damaged copy

**Found by** the work on [declared indexes over all groups](../transactions/declared-indexes-over-all-groups.md), from the code.

**What happened.** Entities were deleted while one node's copy of their group was damaged. After the repair, that node's index still had their root key and their indexed values. No answer showed them, but an erasure never removed them.

**The cause.** An install takes the old state's keys off the shard's list by reading its rows, and a damaged copy's rows cannot be read.

**The fix.** The write that ends a mark of damage also lists a note for its group, and so does an install that fails to read the old rows. The indexer goes through the shard's keys, and deletes each key of a noted group for which that group has no row (`storage/strays.rs`). It holds the group's lock for that, so no write can list the key in between.
A note is a listed key itself. So a replay makes it again, and no checkpoint can have its deletion without those of the strays.

| Option | Why not |
|---|---|
| Delete a stray when a query meets it | An erased user's keys may never be met |
| Keep a second copy of each key, in the order of groups | It doubles the list for the sake of a rare event |
| Drop the shard's keys and list all groups again | The shard's queries would lose their index meanwhile |
| Check every key against its group in each sweep | It reads a row for each key of the store, every time |

**The test** is `the_keys_of_a_damaged_copy_go_when_it_is_replaced`.

**The cost.** A repair is followed by one pass over its shard's listed keys, in the background. All groups that were repaired before a pass began share it. A start looks for notes once in each shard.
