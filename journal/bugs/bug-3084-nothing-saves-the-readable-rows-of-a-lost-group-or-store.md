# Bug 3084: nothing saves the readable rows of a lost group or store

**This bug is open.**

**Who found it.** An independent audit of the documents and the journal, at `729cc945`.

**How it showed.** A group whose copies are all damaged is never served again, and no command saves its readable rows. `restore-store` saves nothing of a store without RocksDB's `MANIFEST`. Under `serve`, one bad block is enough for either.

**The cause.** A group is repaired only as a whole, from a sound copy. A store is read only through its list of files.

**What is left.** No fix has been tried yet.

**The test** is `known_issue_3084_a_store_is_restored_without_its_manifest`, which is expected to fail. It covers the `MANIFEST`.
