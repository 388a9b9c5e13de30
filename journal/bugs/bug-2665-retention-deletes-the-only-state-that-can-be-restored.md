# Bug 2665: retention deletes the only state that can be restored

**How it showed.** With `--retention 5s` and steady writes, `backup verify` said that the backup began after its own end. No cluster could have been restored from it at that moment.

**The cause.** Each shard let its bases expire by the clock. But the backup ends where its slowest shard does. So if one shard is held back for longer than the retention, as by a stopped group, the others delete the last state that all have in common.
The same could happen for a while after a `start` that follows a long `stop`.

**The fix.** Before a shard deletes a base, it reads the tally, and spares the base that the backup's end needs. So a backup that is stuck grows until it is mended, and its alert fires all that time.

**The test** is `retention_spares_the_end_of_a_backup_that_one_shard_holds_back`.
