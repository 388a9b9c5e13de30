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

**Beside a fast clock.** The query's part needed version 13, until [nodes stopped running at version 12](../membership/leaving-version-12.md). It still missed a proposal whose floor was ahead of the query's clock, because a fast clock had had that time closed.
From version 14 the query closes a time above [a reserve that a majority has saved](../protocol/a-reserve-for-early-times.md). Without that, all 32 commits of `a_commit_that_a_query_has_missed_never_applies_after_a_fast_clock_has_raised_its_floor` applied late.

**What remains.** Before the upgrade to version 14, nothing new may be sent. Afterwards one case is left: the query's own confirmed clock is seconds slow, and the absent region has a recent floor that no member of the query's majority has heard of.
A confirmed clock is that slow only while most of the clocks that its node hears are.
`known_issue_3092_a_commit_that_a_query_has_missed_never_applies_beside_slow_clocks` shows it on real processes, and the same steps with right clocks pass.
[A reserve for every time](../protocol/a-reserve-for-early-times.md) would end it, and has not been tried. It would add a majority's sync to the closes and pushed floors of every healthy cluster, for a case that takes a majority of slow clocks and a dark region at once.
