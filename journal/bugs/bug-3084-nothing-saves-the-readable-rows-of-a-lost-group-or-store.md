# Bug 3084: nothing saves the readable rows of a lost group or store

**Who found it.** An independent audit of the documents and the journal, at `729cc945`.

**How it showed.** A group whose copies are all damaged is never served again, and no command saves its readable rows. `restore-store` saves nothing of a store without RocksDB's `MANIFEST`. Under `serve`, one bad block is enough for either.

**The cause.** A group is repaired only as a whole, from a sound copy. A store is read only through its list of files.

**The fix.** `quorate diverged give-up` saves the entities that each region can still read, and then [gives the group up](../membership/giving-a-lost-group-up.md).

**The second fix.** Each manifest is copied to the file `FILES` as it comes into use, with its name and a checksum. `restore-store` takes that copy if the manifest is missing, short or spoiled, and then loses nothing.
An outdated copy could name too few tables, so it counts only if `CURRENT` names its manifest. It is not synced, since every start writes a new one.

RocksDB's repair was not tried: it knows no blob files, and cannot tell whether a table is missing too, so a group could silently lack rows.
So a store that has lost both lists cannot be read. Version 12 writes no copy.

**The tests.** `an_export_names_a_lost_group_and_ends_once_that_is_given_up`, `can_be_given_up` in `bad_blocks.rs`, `a_store_is_restored_without_its_manifest`,
`a_missing_or_spoiled_manifest_costs_a_restored_store_nothing` and `an_outdated_or_spoiled_copy_does_not_stand_in_for_the_manifest`.

**The cost.** Each flush and compaction writes the manifest twice, without another sync. No vote waits for that. It was not measured.
