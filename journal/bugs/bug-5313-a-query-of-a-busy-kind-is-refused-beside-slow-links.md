# Bug 5313: a query of a busy kind is refused beside slow links

**Found by** an independent test of the fix of bug 5132. The census caused it, and no release had it.

**How it showed.** With one region dark and two 600 ms slow, current queries without an ancestor were refused while their kind was being written. `729cc945` answers them. No answer is wrong.

**The cause.** By reading, such a query takes two censuses in a row, with a barrier between them. The first bars the absent region, and the second closes a version that the query has since seen. Each may take 4.2 s, but the call has 4.5 s in all.

**The fix.** **This bug is open,** and no fix has been built. The second census cannot begin before its time is known, and closing a time ahead of the clock would move versions there. A longer deadline would also make every such query beside a real outage take longer to fail.

**The test.** `known_issue_5313_a_query_of_a_busy_kind_is_answered_over_slow_links`, which is expected to fail.

**The cost.** None.
