# Bug 430: garbage was subtracted twice from the live data

**How it showed.** It was found by reading. A store whose blob files were a third garbage counted as mostly garbage, and its estimate of the live data, which sizes the vote log, was too low.

**The cause.** RocksDB's estimate already leaves out the garbage in blob files, and `Engine::sizes` subtracted it again.

**The fix.** It no longer does.

**The test.** `the_garbage_in_blob_files_is_left_out_of_the_live_data_only_once`.

**The cost.** A store with garbage keeps somewhat more of its vote log, as was intended.
