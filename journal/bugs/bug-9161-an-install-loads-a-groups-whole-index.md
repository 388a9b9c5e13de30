# Bug 9161: an install loads a group's whole index

**Found by** an independent test of small disks.

**What happened.** A node of 256 MiB took 891 MiB to fetch a group with 400,000 rows in a declared index.

**The cause.** The install put all the old state's keys into one change.

**The fix.** With 10,000 keys or more, the group gets a note instead, as a [damaged copy](bug-6770-an-index-keeps-the-keys-of-a-damaged-copy.md) does, and the indexer deletes them in steps. That begins with version 15, since a restart would lose the note before, and an erased user's keys would stay.

**The test** is `an_install_takes_the_keys_of_a_large_state_off_the_list_in_steps`.

**The cost.** Such an install is followed by one pass over its shard's listed keys.
