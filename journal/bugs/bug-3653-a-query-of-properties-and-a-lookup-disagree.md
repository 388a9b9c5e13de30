# Bug 3653: a query of properties and a lookup disagree

**Who found it.** An independent test of what spans entity groups, at `729cc945`.

**How it showed.** A transaction's query of `__property__` listed `due`. One commit took that from the only task, and the transaction found no task with it. Another inserted a task that had it, and the check passed. It did so in 23 of 40 tries.

**The cause.** As in [bug 3200](bug-3200-a-count-and-a-lookup-disagree.md), with a set of names in place of a total.

**The fix.** [The check judges every write by itself](../transactions/a-check-retraces-every-write.md). That entry also has the cost.

**The tests.** The third case of `global_queries::checks::a_change_that_is_undone_aborts_a_query_and_changes_beside_its_results_do_not` commits without the fix. The entity crate's `checks::no_check_passes_a_read_whose_answer_has_changed` has all three kinds of metadata.
