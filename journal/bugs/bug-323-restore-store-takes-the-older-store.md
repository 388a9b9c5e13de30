# Bug 323: `restore-store` took the older of two kept stores

**How it showed.** A node was damaged a second time before it had deleted its first kept store. The command put back the first, and a write that only the second had was lost. Running it again with `--from` changed nothing.

**The cause.** It read one kept store, by default the oldest, and took whole shards from whatever store was in use, even if that was its own earlier result.

**The fix.** It now reads every kept store and the present one, and merges them group by group (`storage/restore/`). A group gets the highest head and promise, the latest votes and the newest readable rows. Stores from different sides of a salvage
are never mixed. If a newer store cannot be opened, the result counts as a disk that has lost writes.

**The test.** `the_newest_of_several_kept_stores_counts_whichever_is_named_and_however_often`, `a_newer_kept_store_that_cannot_be_opened_makes_the_older_one_count_as_a_lost_disk` and
`rows_that_only_an_older_store_has_are_brought_forward_with_the_entries_of_a_newer_one`.

**The cost.** A restore opens and replays every kept store, and its rows pass through checkpoints, so it takes longer. To leave a store out, an operator must move it out of the data folder.
