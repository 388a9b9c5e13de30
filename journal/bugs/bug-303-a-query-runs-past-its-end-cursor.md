# Bug 303: a query runs past its end cursor

2027-01-02

## How it showed

In Python, a query up to the cursor after message 1,200 returned all 2,000 messages.

## The cause

That client sends the end cursor only with its first request.

## The fix

The cursor of an unfinished batch carries the query's end, which applies to the request that [continues](bug-122-a-query-shows-part-of-a-transaction.md) it, in a transaction too.

## The test

`a_query_stops_at_its_end_although_its_later_requests_name_none`, and `test_a_long_query_stops_at_its_end_cursor` with the real client.

## The cost

A new query without a limit, from such a cursor, also stops at the old end.
