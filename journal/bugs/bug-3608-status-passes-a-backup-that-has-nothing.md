# Bug 3608: `backup status` passes a backup that has nothing

**Who found it.** An independent test of backups.

**How it showed.** The store filled during the first copy. `status` said that the copy was under way, and exited with 0, for ever.

**The cause.** Trouble reached `status` only through the tally, which a full store cannot take.

**The fix.** A tally that is 30 s old is trouble, and the node adds its own last error. `status` also calls no time restorable before every shard has reached it. And a node that cannot decode the backup's settings no longer takes them for no backup: it keeps its log, and its lag grows until the alert fires. No test shows that last part.

**The test** is `status_fails_if_the_store_fills_during_the_first_copy`.

**The price.** None.
