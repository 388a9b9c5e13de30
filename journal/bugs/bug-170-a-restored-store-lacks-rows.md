# Bug 170: a restored store lacked rows and said nothing

**How it showed.** A store had lost `CURRENT` and one blob file. `restore-store` reported no loss, and current reads at that node then missed every large entity.

**The cause.** If the store did not open, the command tried RocksDB's `best_efforts_recovery`, which opens a column family as empty if one of its files is missing.

**The fix.** That setting is gone. The command writes `CURRENT` in its copy, naming the newest manifest if the file is lost. Reads of a missing file then fail, and their groups become damaged copies that keep their heads, votes and logged entries.

**The test.** `a_store_that_has_lost_current_and_a_file_of_values_gives_no_group_without_its_rows`.

**The cost.** None is known.
