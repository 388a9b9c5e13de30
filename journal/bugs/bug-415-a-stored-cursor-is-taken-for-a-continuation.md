# Bugs 415 and 1200: a stored cursor is taken for a continuation

## How it showed

A program stored the cursor of an unfinished batch, and began a new `STRONG` query from it. The query read the old query's snapshot, missed an acknowledged write, and from
Python stopped at [the old query's end](bug-303-a-query-runs-past-its-end-cursor.md). It was the price of the fix for [122](bug-122-a-query-shows-part-of-a-transaction.md).

A first fix trusted the snapshot for ten seconds, and told programs to give their queries a limit. An independent review showed that the remedy was false (1200): a page of 18
after a page of 20, or the same limit after an empty page, counted as a continuation at any age.

## Why something must give

Go's `Iterator.Cursor` after a batch's last result, and Python's `next_page_token`, are the very bytes that those clients send to get the next batch. Both build each request from
the query and the cursor alone. Let a delivery change the root, which an export has passed, and add a message ahead of it. The next request can get one of three answers.

| Answer | For a new query | For the iterator |
|---|---|---|
| The snapshot | stale: it misses an acknowledged message | right |
| An error | safe | no export of a live mailbox ever ends |
| The present state | right | shows the old root beside the new message |

We looked for a way to make the two requests differ, by `skipped_results`, by the cursors of single results, and by an empty batch in between. There is none: whatever an iterator
keeps, a new query from its cursor has too. Only a limit changes between requests.

## The rule

**A request that may be a new query is answered from the present state, or refused.** No clock is involved any more.

- The batch is read as a current read. If the group's version has not changed, that is all.
- Otherwise the snapshot is asked whether it has the same results in the batch's range. It gets a digest and an edge, and sends back one bit.
- If the snapshot disagrees, the query moves to the present state, provided that its earlier results are the same there. Otherwise it gets `ABORTED`.

For one release we chose the third answer for entities that were created meanwhile, if the query had no limit, so that an export of a live mailbox would end. An independent review of the promises showed the price on real nodes:
a root that counts 3,000 messages beside 3,001 of them, which is part of a transaction. **That exception is gone.** Instead every current query that could be aborted fills its first reply to 4 MiB, so most need no second.

A request is surely a continuation only if its client hides such cursors.

At first we made one exception, which stayed a known issue: a query that began with a limit of over 1,000, of which every request had taken exactly the last batch. That was the way to keep one state from Go and Python.
But a program that counts down its own limit across pages sends the same requests, and got stale answers. The exception is gone, with its batches of 997 results and its third sort of paging.
Such a query is now as any other with a limit: current and of one state, or `ABORTED`. A read-only transaction or a `read_time` keeps one state of a busy group, and says so openly.
Python loses its only way to read over 4 MiB up to an end cursor in one query, and is told to ask for pages.

That broke more than it had to. `c64d4c4` tells programs to give a long query a huge limit, and 1,001 small results in a busy mailbox were now enough for `ABORTED`. So a current query with a limit of over 1,000 fills its reply.
Up to 4 MiB it is one batch, which needs no cursor, and the old tests of Go, Python and the check pass as they were. Beyond that, the two promises do exclude each other, and a clear refusal is better than a stale answer.
Keeping the exception only for limits of many millions would break no iterator, but a program that counts down from the largest integer would still be answered from the past.

Python drops the end cursor after its first request. A query that could suffer from that now fills its first reply to 4 MiB. A later request runs without the old end, and is refused at the first result beyond it.

## What lost

- *Looking for a state between the snapshot and the present* that fits all batches would save a few queries. It means reading the query again for each version, and one delivery changes both sides at once.
- *Comparing two whole batches at the calling node*, as the first fix did, sends megabytes twice, and aborts for nothing if the two replicas pause at different places.
- *Refusing every Python query with an end cursor and a second batch* would have broken those of 1,001 small results.

- *Serving the later batches from the first one's snapshot, as in a read-only transaction,* was weighed once more by an independent review, and is not safe. A transaction's requests name it. With Python 2.27 and 3,000 entities of 2 kB,
  the second request of `fetch(limit=1_000_000)` and the first of `fetch(limit=998_006, start_cursor=next_page_token)` were captured, and are the same bytes. A larger batch is no way out either, since gRPC clients take 4 MiB by default.

## The cost

A later batch that may be new needs a majority. In a group that has been written meanwhile, it is also evaluated in the snapshot. An iterator without a limit gets `ABORTED` if
its results change on both sides of its cursor. So over 4 MiB of a mailbox that gets mail need a read-only transaction. The mail server and the benchmarks use one, and our commands keep their first state.

A program that gives no limit and takes only the first results pays for a full reply. For 20,000 entities of 300 bytes, in JSON, that took 167 ms instead of 12 (medians of eleven, on shared cores). A query with a small limit does the same work as before.

A current batch also waits for a write that is under way. With deliveries back to back, an export of 50,000 small entities took 3.6 to 3.7 s instead of 0.6 to 0.75 s, at one round trip for each batch, and 0.25 s in a quiet
group as before (three runs each, on shared cores). So from the fifth on, such batches fill their replies.

## The tests

`a_cursor_gives_only_results_that_are_current_and_fit_the_earlier_ones`, `a_query_without_a_limit_shows_all_of_a_delivery_or_is_aborted`, four tests in `entity/tests/entity/replies.rs`, and Python's
`test_a_current_query_fails_rather_than_mix_two_editions`. The check's trial `long-reads` makes such a delivery too. The tests that rewrite both ends of a query and require one state run with a huge limit, in a read-only transaction, and as snapshot reads.
