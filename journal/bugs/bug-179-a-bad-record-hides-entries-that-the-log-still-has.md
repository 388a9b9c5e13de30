# Bug 179: a bad record hides entries that the log still has

**How it showed.** Two of the three disks with a write were lost, and the third had a bad block in the group's record. The entry was intact in its vote log, and two copies lacked only
that entry, but the group was lost.

**What caused it.** The only pointers to a group's entries were in its record.

**How it was fixed.** The `groups` family holds the group's whole state in place of its head alone, and that stands in for a record that cannot be read.

**Which test shows it.** `a_bad_record_hides_neither_the_entries_of_its_group_nor_the_digest_of_its_log`, among the store's tests.

**What the fix cost.** About 60 more bytes for each group on disk, which each checkpoint of the group writes, and which summaries and inventories scan.
