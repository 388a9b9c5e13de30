# Bug 2533: a transaction at a recent time reads two states

**How it showed.** In the check's run of seed 777135728 at `52453a03`, a read-only transaction over two groups had a `read_time` of 82 ms before it began. It read one entity twice, and got two values.

**The cause.** A commit had been stamped 0.6 s before that time, and took 1.3 s. Each read of such a transaction shows the last version up to its time, and nothing keeps a commit with an earlier stamp from applying between two of them.
A transaction in one group keeps its snapshot, and is safe. The manual said so of separate reads, but also promised that all of a transaction's reads were true at one instant.

**The fix.** From version 13, every such read closes its time, at the cost that bug 3052 gives. Until then the transaction only notes the version that each group first showed, and reads the group at that version from then on. That does not cover a query without an ancestor.

**The tests** are `a_transaction_at_a_recent_time_reads_each_group_in_one_state` and `a_query_without_an_ancestor_at_a_recent_time_fits_a_lookup`.
