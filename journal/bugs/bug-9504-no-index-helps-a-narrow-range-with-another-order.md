# Bug 9504: no index helps a narrow range with an order by another property

**It is open,** and no fix has been tried. Its test is `known_issue_9504_an_index_helps_a_narrow_range_with_an_order_by_another_property`.

**Found by** an independent trial that followed the manual.

**What happens.** The manual's example of a slow query is `where words >= ? order by time desc`, and its remedy is an index. With every index that could be meant, the query still reads 20,000 rows for 10 results.

**The cause.** The planner prefers an index that gives the order to the narrow range of `words`.

**Left to try.** Weigh that range with a sort against the ordered index.
