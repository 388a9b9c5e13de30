# Bug 3654: a commit has a lower version than its query has read

**Who found it.** An independent test of what spans entity groups, at `729cc945`.

**How it showed.** One node's clock was 0.4 s fast, and an order was written through it. A transaction elsewhere found the order by a query without an ancestor, and wrote an invoice with a lower version. A `read_time` then showed the invoice without the order.

**The cause.** The check of such a query always reported version 0.

**The fix.** A guard keeps the highest version of any state on which its part rests, and its check reports that. The results' own versions would not do, since the query may have seen that an entity is gone.
So an index keeps the highest version of all the groups that it has read, and the roster that of the empty groups, which no index reads.

A node of `729cc945` takes the first answer with a version for the whole result, even if another node has found a change. So nodes tell each other versions only once the cluster is at version 13. Until then the fix covers only the shards of the transaction's own home.

**The test.** `global_queries::checks::a_commit_has_a_higher_version_than_all_that_its_query_has_read`.

**The cost.** Such a commit's version can be ahead of its node's clock, by as much as another node's clock is. An emptied group counts whichever project it has belonged to.
