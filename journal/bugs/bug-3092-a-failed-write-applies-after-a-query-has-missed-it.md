# Bug 3092: a failed write applies after a query has missed it

**Who found it.** An independent audit of the documents and the journal, at `729cc945`.

**How it showed.** Only their leader had voted for some commits when their calls ended. Eight seconds later a query without an ancestor missed them, and they applied once the leader was back. By the documents, a read-write transaction's read can miss them too, and a failed write can undo one that was sent up to 5 s after its call ended.

**The cause.** Since [bug 774](bug-774-a-late-write-leaves-a-cache-stale.md) a current read of a group fences an absent leader. These two sorts of read do not.

**The fix.** A read-write transaction's read fences as any current read does.

A query without an ancestor cannot name its groups. If some region's votes have been unknown for 2 s, it closes the present time instead, unless one of the last 2 s is closed. That bars the absent region's proposals in whole shards.
The closes in the background would not do, since they lag by over 10 s. Closing for every query would cost a healthy cluster a round to its farthest region.

**The tests** are the script `late/a_write_that_a_transaction_has_missed_never_applies`, and `a_failed_commit_that_a_query_without_an_ancestor_has_missed_never_applies`. The simulator and the check no longer excuse either sort of read.

**The cost.** While a region is absent, a transaction's first read of a group that it has led waits for an empty entry. Queries take one more round trip and a sync every 2 s, and need a confirmed clock. We have not measured that.

**Two later fixes.** The gap of every closed time went with bug 4590, and `a_commit_that_a_query_has_missed_never_applies_after_a_second_outage` tests that. A query now also closes the time until earlier incarnations are void, since a replaced disk may hold a proposal.

**What remains.** The query's part needed version 13, until [nodes stopped running at version 12](../membership/leaving-version-12.md). It still misses a proposal whose floor is ahead of the query's clock, because a fast clock has had that time closed. A leader can raise its floor just as it goes dark, so no closer can know how high a bar must be.

**A second look,** on paper only, found no small fix. A bar two minutes above the clock would cover every floor that a confirmed clock can ask for. But a replica's own floor is the highest of its bars, so each outage would put all versions two minutes ahead, and a true `read_time` would lack them.
A bar that names ballots instead of times would need another census and another format. Before the upgrade, nothing new may be sent at all.
