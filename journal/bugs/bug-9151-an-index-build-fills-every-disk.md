# Bug 9151: an index's build fills every disk

**Found by** an independent test of small disks.

**What happened.** Two declared indexes took tables of 226 MB to 451 MB on disks of 524 MB, in all regions at once. Nobody could then drop them.

**The cause.** The indexer looked only at memory.

**The fix.** Each step of a build asks for room, and stops before clients would be refused. The sweep then goes ahead once, to delete dropped indexes and to build those for expiry, and waits where it had stopped. `quorate status` says so. Automatic indexes take the same path. [One account of room](../storage/one-account-of-room.md) has the options.

**The test** is `a_build_waits_for_room_and_holds_up_no_drop`, with `the_index_for_expiry_is_built_while_others_wait`.

**The cost.** One `statvfs` for each step. An index that does not fit stays unfinished until there is room.
