# Bug 120: deferred keys escape their transaction

## How it showed

With Go's `BeginLater`, racing transactions each looked up 2.4 MB and raised a counter. Forty commits were acknowledged, and the counter
showed 22.

## The cause

The lookup that began the transaction deferred some keys. The client asked for those with the same options, which began a second
transaction. It committed the first, so nothing checked the deferred keys.

## The fix

Only a lookup that names an existing transaction may defer a part of a group. One that begins a transaction is answered whole, or refused.
Go's client may not begin a transaction with a read at all, because of [bug 302](bug-302-two-first-reads-begin-two-transactions.md).

## The test

`a_lookup_that_begins_a_transaction_defers_nothing`, and `test_no_update_is_lost` and `TestNoUpdateIsLost` with the real clients.

## The cost

A first lookup of more than 4 MiB is refused. The program must begin its transaction first.
