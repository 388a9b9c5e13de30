# Bug 564: a folder `diverged` that cannot be written stops the node

**How it showed.** An independent review suspected it, and tests of the store confirmed it. A copy of a group must be saved before a repair replaces it. If the folder `diverged` could not be written,
the store reported a failed disk. That stops all of the node's replicas, and would do so again after each restart. `quorate diverged keep` makes four nodes save a copy at once.
A copy that had filled the disk also stayed there, half written, while the node waited for room.

**The cause.** Every failure to save was taken for one of the whole disk, and the draft was never removed.

**The fix.** If the node may not write to that folder, or something else has its name, the copy is saved in the data folder itself, under a name that begins with `diverged-`. A draft that could not be finished is deleted.
A disk that fails, or has no room for the copy, still stops the node, as it does for any other write. The first form of the fix also saved the copy elsewhere after a full disk,
where the crash test rightly did not look for it.

**The tests** are `a_copy_is_saved_although_its_folder_cannot_be_written` and `a_copy_that_could_not_be_saved_takes_no_room`.

**The cost.** None.
