# Bug 172: three bad blocks stopped the cluster

**How it showed.** Three nodes with 26,000 groups each had one bad bit in a table of three groups. Each set its whole store aside.

**The cause.** The block spanned more than 16,384 groups, as in [bug 171](bug-171-bad-blocks-destroy-groups-that-they-never-held.md), and that many damaged groups counted as a lost disk.

**The fix.** Only the groups that the table has are marked. The limit is now about a million, since a bad index can cost a whole table of records, and that can have far more than 16,384.

**The test.** `a_bad_block_that_spans_tens_of_thousands_of_groups_does_not_cost_the_store`.

**The cost.** Each mark takes a few hundred bytes of memory. A node with a great many is repaired more slowly than an empty disk would be refilled.
