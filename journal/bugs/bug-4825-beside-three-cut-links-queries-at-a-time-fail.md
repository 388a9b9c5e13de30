# Bug 4825: beside three cut links queries at a time fail

**Found by** an independent review of the cuts, before their release.

**How it showed.** Each region still reached two others. Half a second after a write in a region that it could not hear, a node refused 10 of 30 queries without an ancestor at a closed time. It answered current ones.

**The cause,** by reading. No follower heard both a new group's entry and a majority of its votes, so each fetched the slot. A replica that had nothing of a group was sent its state, which has no history. Only the leader could then show the group before its second write, and the reader could not reach it.

**The fix.** A fetch that is not in the background gets the entries of a group with up to 64 slots, if one reply holds them. Refusals fell from 3 of 15 to none.

**The tests** are `a_query_at_a_time_is_answered_beside_three_cut_links` and, with the first workload and no retries, `no_query_at_a_time_is_refused_beside_three_cut_links`.

**The cost.** A client's first read of a small group that its region lacks fetches and executes the entries. We have not measured that.
