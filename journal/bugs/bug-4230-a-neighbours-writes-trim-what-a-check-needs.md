# Bug 4230: a neighbour's writes trim what a check needs

**Who found it.** An independent test of [the check that retraces every write](../transactions/a-check-retraces-every-write.md). No release has had it.

**How it showed.** A transaction ran a query without an ancestor, and one entity beside its results was written. Another project then wrote 60 MB, and the transaction was aborted.

**The cause.** The check needs the logged entry of that harmless write. A small database keeps only 32 MiB of log, and nothing held it back for a guard.

**The fix.** A node keeps its log from 10 s before its oldest guard, in the way that it does for a backup.

**The test.** `global_queries::neighbours::a_neighbours_writes_do_not_trim_the_entries_that_a_check_needs`.

**The cost.** While such a transaction is open, the log may grow to twice its limit, or by 512 MiB if that is more. Beyond that, the transaction is still aborted.
