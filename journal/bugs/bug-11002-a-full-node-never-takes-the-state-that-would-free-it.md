# Bug 11002: a full node never takes the small state that would free it

**It is open.** It came with the fix of [bug 9156](bug-9156-a-returning-node-fills-its-disk-with-second-copies.md).

**Found by** an independent test of that fix.

**What happens.** Three disks had 60 MB free beside a mailbox of 300 MB. While one node was down, the mailbox was erased and got 5 MB of new mail, and the peers' logs were trimmed. The node returned, and never caught up in that group. It stayed full, and kept the erased mail.

**The cause.** With `RoomForCopies::None`, a node asks for no state of more than one page, whatever the sizes of the two states.

**Left to try.** Let one transfer at a time use the room of `Purpose::Freeing` if the node's own copy is larger than that, and abandon it if it runs out. A first page does not tell its state's size, and abandoned pages are garbage too.

The fix of 9156 stays meanwhile, since that bug took down a node that was only half full. This one has no test yet.
