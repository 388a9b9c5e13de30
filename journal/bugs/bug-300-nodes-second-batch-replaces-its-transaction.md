# Bug 300: Node's second batch replaces its transaction

## How it showed

Without `run()`, racing transactions of Node's client each listed 1,200 messages and raised a counter. Forty commits were acknowledged, and
the counter showed 13.

## The cause

For a query's second batch, that client sends the transaction's id and then `new_transaction` again. Decoding keeps the last of the two, so
the node began a second transaction, and the client committed that.

## The fix

The node looks for an id in the request's bytes, and a read that has one belongs to it. Node's client itself may no longer begin a
transaction with a read, because of [bug 302](bug-302-two-first-reads-begin-two-transactions.md), so this protects only a caller that does
not name itself.

## The test

`a_read_that_names_a_transaction_and_asks_for_a_new_one_stays_in_the_named_one`.

## The cost

One more pass over a read's outermost fields.
