# Bug 3084: nothing saves the readable rows of a lost group or store

**This bug is open in part.**

**Who found it.** An independent audit of the documents and the journal, at `729cc945`.

**How it showed.** A group whose copies are all damaged is never served again, and no command saves its readable rows. `restore-store` saves nothing of a store without RocksDB's `MANIFEST`. Under `serve`, one bad block is enough for either.

**The cause.** A group is repaired only as a whole, from a sound copy. A store is read only through its list of files.

**The fix.** `quorate diverged give-up` saves the entities that each region can still read, and then [gives the group up](../membership/giving-a-lost-group-up.md).

**What is left.** A store without its `MANIFEST`. RocksDB's repair was not tried: it knows no blob files, and cannot tell whether a table is missing too, so a group could silently lack rows.

**The tests.** `an_export_names_a_lost_group_and_ends_once_that_is_given_up`, and `can_be_given_up` in `bad_blocks.rs`. `known_issue_3084_a_store_is_restored_without_its_manifest` is expected to fail.
