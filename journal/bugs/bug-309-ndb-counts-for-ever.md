# Bug 309: ndb counts for ever

2027-01-02

## How it showed

ndb's `count` with an end cursor never returned.

## The cause

It skips results until it is told `NO_MORE_RESULTS`, and a query with an end cursor was always told `MORE_RESULTS_AFTER_CURSOR`.

## The fix

A finished batch that has neither skipped nor returned anything says `NO_MORE_RESULTS`.

## The test

`an_empty_batch_before_an_end_cursor_says_that_there_are_no_more_results`.

## The cost

After such an empty batch, the Python client gives its program no `next_page_token`.
