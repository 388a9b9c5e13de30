# Bug 415: a stored cursor is taken for a continuation

2027-01-02. It is open, and is the price of the fix for [122](bug-122-a-query-shows-part-of-a-transaction.md).

Go's `Iterator.Cursor` after a batch's last result, and Python's `next_page_token`, are the very bytes that those clients send to get the next batch. Without a limit, a new query from a stored one is
the same request as that of an iterator which has paused, and a pause may have any length. The new query should see the present state. The iterator must see one state.

Where the results before the cursor are unchanged, the present state is right for both, and the node uses it: always once the snapshot is gone, and before that for the cursors of the first four batches. Where they have changed, no answer is right for both.
The node then answers from the snapshot, which is stale for the new query, and after that with `ABORTED`. For the same reason, a new query that names no end
[stops at the old query's](bug-303-a-query-runs-past-its-end-cursor.md).

Making the cursor a plain position at some age would silently show a slow iterator two states, and we prefer the error. The program can avoid it, by giving its new query any limit.

`known_issue_415_a_stored_cursor_is_a_position_although_the_results_before_it_have_changed` shows it.
