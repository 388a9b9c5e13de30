# Bug 9156: a returning node fills its disk with second copies

**Found by** an independent test of small disks.

**What happened.** A node that was half full returned after its peers' logs had been trimmed. It wrote a second copy of each large group beside the first, and ran out of space.

**The cause.** Installs never stopped, and snapshots kept the replaced copies.

**The fix.** A node asks for no pages while less than half of its reserve is free. That alone failed, since the compactions that drop the replaced copies no longer fitted in what was left. So it also pauses whenever second copies have used a quarter of its room, for 20 s, or for up to 90 s while the sweep is urgent. With half, nothing ran out, but most compactions gave up. [One account of room](../storage/one-account-of-room.md) has the options.

**The test** is the script `catch_up/a_copy_waits_for_room`.

**The cost.** One `statvfs` for each batch of pages. A group whose second copy does not fit at all stays behind, and `quorate status` says so.
