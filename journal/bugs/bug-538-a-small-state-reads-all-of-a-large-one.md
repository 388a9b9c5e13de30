# Bug 538: a small state reads all of the large one that it replaces

**How it showed.** Installing a state of one page read up to 10,000 of the group's old rows with their values, which can be gigabytes. That job counts as a quick one, so the disk could seem to hang.

**What caused it.** Only the number of the old rows was limited.

**How it was fixed.** After 8 MiB, the old rows are deleted unread, as they are after 10,000 rows.

**Which test shows it.** `a_small_state_replaces_a_large_one_without_reading_all_of_it`.

**What the fix cost.** One range tombstone for each such group.
