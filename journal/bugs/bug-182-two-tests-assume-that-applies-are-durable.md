# Bug 182: two tests assumed that applies are durable

**How it showed.** `a_group_that_is_damaged_in_every_region_is_refused_and_listed_and_no_other_is` and `three_damaged_stores_are_kept_until_one_is_put_back_and_all_have_recovered` failed when syncs took seconds, because a node had no blob file.

**The cause.** They restart nodes to move rows into tables. A node that is killed before its applies are durable rightly fetches those rows again, and then has them only in memory.

**The fix.** Both now use `restart_into_tables`, which waits until every node has applied the rows and has then completed two syncs. What they require is unchanged.

**The test.** The two tests themselves.

**The cost.** None.
