# Bug 3652: a replaced entity passes for a new one

**Who found it.** An independent test of what spans entity groups, at `729cc945`.

**How it showed.** A transaction listed the open tasks without an ancestor, and found none. One commit opened a task, and the transaction read `Team.open = 1`. Another closed the task by a delete and an insert of its key, and the check passed. It did so in 25 of 40 tries.

**The cause.** The check took an entity whose create time was its version for one that had only been inserted. A delete and an insert in one commit give a new create time, and record no deletion. So does a parcel of messages.

**The fix.** [The check judges every write by itself](../transactions/a-check-retraces-every-write.md), and infers nothing from create times. That entry also has the cost.

**The tests.** The second case of `global_queries::checks::a_change_that_is_undone_aborts_a_query_and_changes_beside_its_results_do_not` commits without the fix. The entity crate's `checks::no_check_passes_a_read_whose_answer_has_changed` also sends such parcels.
