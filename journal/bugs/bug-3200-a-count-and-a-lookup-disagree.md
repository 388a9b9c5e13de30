# Bug 3200: a count and a lookup of one transaction disagree

**Who found it.** An independent test of transactions over several groups, at `729cc945`.

**How it showed.** A transaction counted the open tasks without an ancestor, and got 1. One commit closed that task, and the transaction read `Team.open = 0`. Another commit inserted an open task before the lookup's check, and the check passed. It did so in 14 of 24 tries.

**The cause.** If all changes after the first slot were inserts, the check compared only the first state with the last. In an aggregation's totals, an insert can make up for an earlier change.

**The fix.** [The check judges every write by itself](../transactions/a-check-retraces-every-write.md). That entry also has the cost.

**The tests.** The first case of `global_queries::checks::a_change_that_is_undone_aborts_a_query_and_changes_beside_its_results_do_not` commits without the fix. The entity crate's `checks::no_check_passes_a_read_whose_answer_has_changed` covers the whole kind.
