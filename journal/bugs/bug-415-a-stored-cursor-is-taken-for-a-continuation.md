# Bug 415: a stored cursor is taken for a continuation

**A part of this bug is open, and no server can close it.** It is the price of the fix for [122](bug-122-a-query-shows-part-of-a-transaction.md).

## How it showed

A program stored the cursor of an unfinished batch, and later began a new query from it, without a limit. For up to an hour that query could read the old query's snapshot, and it stopped at
[the old query's end](bug-303-a-query-runs-past-its-end-cursor.md).

## The cause

Go's `Iterator.Cursor` after a batch's last result, and Python's `next_page_token`, are the very bytes that those clients send to get the next batch. The new query must see the present state. The iterator
must see one state. If the results before the cursor are unchanged, the present state is right for both, and the node used it, but only for the first four batches. Otherwise it used the snapshot.

## What is fixed

A cursor says when it was sent. A request that comes ten seconds or more later gets only an answer that is right for both (`api/datastore/batches.rs`):

1. the snapshot's next batch, if the present state has the same one, which lets a program change each entity that it reads;
2. or else the present state's, if the earlier results are unchanged;
3. or else `ABORTED`.

That holds for all the query's later batches from that snapshot, however soon they are asked for. Java, Node and ndb hand out no such cursors, so their requests are never in doubt.
Go sends the query's end with every request, so one without an end is a new query.

## Why the rest cannot be fixed

Take a query of Python or Go that has no limit, and whose first batch is unfinished. A transaction then changes one result of that batch and one of the next, and is acknowledged. In one run, the iterator goes on. In the other,
the program drops the iterator, and begins a new query from its cursor. Both clients build each request from the query and the cursor alone, and send no header that counts requests. So the node gets the same bytes
on the same connection at the same time. The old value is stale for the new query, and the new value shows the iterator a part of a transaction.

Only an error is right for both, and then no long query could succeed in a busy mailbox. A limit on the pause is the only thing that a node can choose. We take the iterator's side for ten seconds, which is
ample for a program that only reads, and the error after that. Python's client also leaves the end out of its later requests, so the same argument holds for that, at any age. A program avoids both by giving its new query any limit.

## The tests

`after_a_pause_a_cursor_gives_only_results_that_are_current_and_of_one_state` and `a_request_without_the_end_is_a_new_query_if_its_client_repeats_the_end`.
`known_issue_415_a_new_query_from_a_cursor_of_a_moment_ago_is_current` and `known_issue_415_a_stored_cursor_is_a_position_although_the_results_before_it_have_changed` are expected to fail.

## The cost

An iterator of Go or Python without a limit that has once paused for ten seconds reads each further batch twice, and needs a majority for it. It gets `ABORTED` if both its earlier results and its next batch have changed,
where it used to succeed. A limit or a read-only transaction avoids that.
