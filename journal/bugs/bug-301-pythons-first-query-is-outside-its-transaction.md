# Bug 301: Python's first query is outside its transaction

## How it showed

With `begin_later=True` and a query as the first read, forty increments were acknowledged, and the counter showed 20.

## The cause

Python's client takes a new transaction's id only from the reply to a lookup. After a query it begins another transaction, and commits that
one, which looks like any transaction that only writes.

## The fix

A query or an aggregation with `new_transaction` is refused if its header `x-goog-api-client` names Python (`api/datastore/library.rs`). A
lookup stays allowed: the client keeps its id, and raises an error if two lookups at once return two.

## The test

`pythons_client_may_begin_a_transaction_only_with_a_lookup`, and `test_no_update_is_lost` with the real client.

## The cost

Such programs must leave out `begin_later`, which takes one more call to the local node. Users of Python's low-level API must begin first
too.
