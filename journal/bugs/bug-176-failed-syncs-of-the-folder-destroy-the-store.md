# Bug 176: failed syncs of the folder destroyed the store

**How it showed.** After two failed syncs of the store's folder in a row, a table that the manifest named was gone, and the node set its store aside.

**The cause.** RocksDB protects the new tables of the first manifest that it fails to install, and deletes those of a second, although `CURRENT` may already name that one.

**The fix.** A wrapper of the file system ignores all of RocksDB's deletions in a folder once a sync of it, or a rename of `CURRENT`, has failed (`bad-blocks/cpp/files.cc`). The next process deletes what its manifest does not name.

**The test.** `failed_syncs_of_the_folder_delete_no_table_that_is_needed`.

**The cost.** Obsolete files stay until the node has restarted, which it does after such a failure anyway.
