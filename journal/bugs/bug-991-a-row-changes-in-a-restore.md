# Bug 991: a row changes in a restore

**How it showed.** This was a part of [bug 502](bug-502-a-bit-flips-where-one-node-works-alone.md). A restore checked each row of the old store, and gave a copy of it a new checksum. A bit that flipped in between was stored, and served.

**The fix.** Once a group has been copied, its rows are read from both stores and compared. If they differ, the restore fails and changes nothing, so it can be run again.

**The test** is `a_row_that_changes_in_a_restore_is_not_stored`.

**The cost.** A restore reads the rows that are not in a group's record four times instead of twice. That has not been measured.
