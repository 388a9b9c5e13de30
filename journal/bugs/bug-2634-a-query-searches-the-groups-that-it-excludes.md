# Bug 2634: `!=` and `NOT_IN` search the groups that they exclude

**How it showed.** Among 100,000 root entities, 20 with `f NOT IN ARRAY(0, 1, 2)` took 600 ms on busy cores, where 20 in a range took 9 ms. `state != 'done'` gets slower with every task that is done.

**The cause.** An index's range cannot leave out a value, so the search visited every group that has it.

**The fix.** The search jumps over the entries of an excluded value, as it does for `distinct_on`. One range for each gap would have copied the index's definition up to 3,000 times.
In three alternating runs of `quorate serve` on three shared cores, that query took 504, 448 and 352 ms before, and 2 ms each time after.
Within one group, a scan still passes over such rows, at about a tenth of the cost for each.

**The test** is the end of `explain_names_the_projects_own_index_and_counts_what_was_read`.
