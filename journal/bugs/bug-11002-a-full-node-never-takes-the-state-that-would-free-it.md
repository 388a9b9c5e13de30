# Bug 11002: a full node never takes the small state that would free it

**It is open.** It came with the fix of [bug 9156](bug-9156-a-returning-node-fills-its-disk-with-second-copies.md).

**Found by** an independent test of that fix.

**What happens.** Three disks had 60 MB free beside a mailbox of 300 MB. While one node was down, the mailbox was erased and got 5 MB of new mail, and the peers' logs were trimmed. The node returned, and never caught up in that group. It stayed full, and kept the erased mail.

**The cause.** With `RoomForCopies::None`, a node asks for no state of more than one page, whatever the sizes of the two states.

**Left to try.** Let one transfer at a time use the room of `Purpose::Freeing` if the node's own copy is larger than that, and abandon it if it runs out. A first page does not tell its state's size, and abandoned pages are garbage too.

The fix of 9156 stays meanwhile, since that bug took down a node that was only half full.

**A second design** was worked out and not built. Below half of the reserve, copies would get one turn of a quarter of what is free, and another only once that room has come back. It would pass this case, but leave a state of 30 MB stuck. It would also let copies go on at the very moments when a compaction has borrowed the room, which the pause for replaced states is there to prevent.

**The test** is `known_issue_11002_a_full_disk_takes_a_small_state_that_would_free_it`, which is expected to fail.
