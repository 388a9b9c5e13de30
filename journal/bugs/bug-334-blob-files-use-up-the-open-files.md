# Bug 334: blob files used up the open files

**How it showed.** A node that had many small blob files ran out of file descriptors, and a checkpoint failed.

**The cause.** RocksDB keeps every table and every blob file that it has read open, and each checkpoint can add one of each. The paced deleter held hundreds more.

**The fix.** A wrapper of the file system keeps only the most recently read of those files open, up to a quarter of the process's limit, and opens the others again when they are read. The deleter takes an eighth at most.
Small blob files are still not merged, because RocksDB can only choose files by age, and would rewrite the large old ones again and again.

**The test.** `a_store_reads_and_writes_more_blob_files_than_it_may_have_open`.

**The cost.** Each read from the disk takes a mutex, and one of a file that has been closed opens it first.
