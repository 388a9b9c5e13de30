# Bug 2533: a transaction at a recent time reads two states

**This bug is open** for queries without an ancestor.

**How it showed.** In the check's run of seed 777135728 at `52453a03`, a read-only transaction over two groups had a `read_time` of 82 ms before it began. It read one entity twice, and got two values.

**The cause.** A commit had been stamped 0.6 s before that time, and took 1.3 s. Each read of such a transaction shows the last version up to its time, and nothing keeps a commit with an earlier stamp from applying between two of them.
A transaction in one group keeps its snapshot, and is safe. The manual said so of separate reads, but also promised that all of a transaction's reads were true at one instant.

**What would mend it.** The read could wait until no commit with an earlier stamp can still apply, which takes seconds. Or it could have the group's log raise all later versions above its time, which costs a slot and needs a new rule for applying.

**What is fixed.** The transaction notes the version that each group first showed, and reads the group at that version from then on. A query without an ancestor neither notes nor heeds them.

**The tests** are `a_transaction_at_a_recent_time_reads_each_group_in_one_state` and `known_issue_2533_a_query_without_an_ancestor_at_a_recent_time_fits_a_lookup`.
