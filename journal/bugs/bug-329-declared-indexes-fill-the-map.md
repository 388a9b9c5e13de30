# Bug 329: declared indexes filled the map

**How it showed.** After indexes with very long names had been declared, no node could join.

**The cause.** The map is one entity of at most 1 MiB, and nothing kept room in it for members and moves.

**The fix.** The declarations may take 256 KiB. A change beyond that is refused, and says that nothing was changed.

**The test.** `declared_indexes_leave_room_in_the_map`.

**The cost.** A limit that is some thousands of ordinary indexes.
