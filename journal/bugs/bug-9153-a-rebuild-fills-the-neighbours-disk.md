# Bug 9153: a rebuild fills the neighbour's disk

**Found by** an independent test of small disks.

**What happened.** Both nodes of a region were 64% full. One was switched off, and the other claimed all its shards, filled its disk and stopped too.

**The cause.** Room was asked for only when a shard was claimed, and a rebuild claims all at once.

**The fix.** A replica that has yet to displace another node copies nothing once the disk is at the reserve. It has not fenced that node, which therefore serves the shard if it returns. Claims are still made all at once, so a rebuild that does not fit may leave all its shards half copied. [One account of room](../storage/one-account-of-room.md) has the options.

**The test** is the script `catch_up/a_copy_waits_for_room`, which has the wait, but no rebuild.

**The cost.** A rebuild that does not fit waits until there is room.
