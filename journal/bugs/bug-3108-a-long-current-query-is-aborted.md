# Bug 3108: a long current query is aborted

**Found by** an independent audit of the documents and the journal, at `729cc945`.

**How it showed.** A current query of over 4 MiB from Go or Python gets `ABORTED` if results change on both sides of its cursor. So does any client's query without an ancestor.

**The cause.** For Go and Python, a continuation and a stored cursor are the same bytes, and no answer is both current and of one state. This is the price of the fix of bug 415.

**The fix.** **This bug is open.** For those two there is none. Java's, Node's and ndb's queries without an ancestor could go on at their first batch's closed time, which has not been built.

**The test.** `known_issue_3108_a_long_current_query_outlasts_changes_on_both_sides_of_its_cursor` is expected to fail.

**The cost.** None.
