# Bug 5701: a query's note is read as a lookup's

**Found by** an independent test of the fix of bug 6405, which compared 118 combinations of offset, limit and consistency with a list. No release has it.

**How it showed.** A query with an ancestor, an offset and a limit, outside a transaction, got `INVALID_ARGUMENT`. That hit Ruby, PHP and every other library that has not been examined.

**The cause.** The port adds a note to a lookup's sequel, and another sort to such a query, in the same field. Any read with a note took the lookup's path. Without a limit, the query's note begins with a zero, and so passed for a lookup's empty one. The tests had no limit.

**The fix.** Only a lookup's notes lead there.

**The test** is `a_query_with_an_ancestor_an_offset_and_a_limit_gets_its_page`.

**The cost.** None.
