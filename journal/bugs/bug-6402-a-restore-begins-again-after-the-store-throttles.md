# Bug 6402: a restore begins again after the store throttles

**Found by** an independent test, which throttled a founder for 25 s when it had 70% of a backup.

**How it showed.** The founder exited 8 and 10 times in two runs, and fetched the backup 1.79 times. `backup verify` gave up in the same way.

**The cause.** The library repeats a request ten times, which takes about three seconds. That suits a round of the backup, which is repeated anyway. A restore used the same limit, and recorded nothing.

**The fix.** A reader can have *patience*, with which the bucket repeats the one request that has failed. A founder's has no end, and `/readyz` shows the error. A command's lasts 15 minutes for each request, and begins once the backup is open, so that a wrong address still fails at once.
A founder also records each of the backup's shards once its groups are durable, and leaves those out at its next start.

| Option | Why not |
|---|---|
| More retries in the library | Nothing could say what it waits for, and credentials could not change meanwhile |
| Repeat the whole shard | A shard can take hours, so a store that fails now and then would never let it end |
| Wait after a denial too | Wrong credentials would look like a slow store. The founder stops, and has lost only the shards under way |

**The tests.** `a_founder_waits_for_a_throttled_store_and_after_a_crash_reads_only_what_it_lacks` and `verify_outlasts_a_throttled_store_but_not_a_denial`.

**The cost.** Each shard takes one more sync. A crash loses one shard for each core, since so many are under way. `verify` keeps no progress across runs.
