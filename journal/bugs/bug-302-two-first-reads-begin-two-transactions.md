# Bug 302: two first reads begin two transactions

## How it showed

A program made its first two reads at once, in Node without `run()`, or in Go with `BeginLater`. Of 40 acknowledged increments, Node kept
19.

## The cause

Both reads carry `new_transaction`, and the client keeps one of the two ids. Its commit checks only that read.

## The fix

The node sees the same as from two honest transactions on one connection, so it cannot make this safe. It refuses `new_transaction` from
every client that names itself in `x-goog-api-client`, except in Python's lookups (`api/datastore/library.rs`). That includes read-only
transactions, which would show two states, and official clients that nobody has examined. A caller without the header uses the API itself,
and keeps the option.

Letting transactions that begin close together on one connection check each other's reads was rejected, because a slow reply or a second
connection defeats it.

## The test

`clients_that_can_begin_two_transactions_for_one_must_begin_it_first`, and the racing counters of the real Go and Node clients.

## The cost

Node programs must call `run()`, and Go programs must leave out `BeginLater`. That takes one more call to the local node. Two of Go's own
system tests no longer pass. A proxy that strips the header takes the protection away.
