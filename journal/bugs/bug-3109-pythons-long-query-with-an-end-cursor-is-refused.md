# Bug 3109: Python's long query with an end cursor is refused

**Found by** an independent audit of the documents and the journal, at `729cc945`.

**How it showed.** Such a query gets `INVALID_ARGUMENT` beyond 4 MiB, and did so sooner without an ancestor.

**The cause.** Python's second request has no end cursor, and equals a new query from a stored cursor. To stop at the old end would cut the new query short, and to go on would overrun the old one.

**The fix.** **This bug is open.** Beyond one reply there is none. The earlier refusal is fixed: if one node's share of the room cuts the first batch short, the nodes are asked again with four times as much. The test is `a_query_with_an_end_cursor_fills_its_reply_from_one_node`.

**The test.** `known_issue_3109_pythons_query_of_over_4_mib_reaches_its_end_cursor` is expected to fail.

**The cost.** Such a query is gathered twice with up to 4 nodes in a region, and three times with 16.
