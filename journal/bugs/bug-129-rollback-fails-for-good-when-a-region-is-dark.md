# Bug 129: Rollback fails for good when a region is dark

## How it showed

While a transaction's home was dark, its reads got `UNAVAILABLE` without end, and `Rollback` got `FAILED_PRECONDITION`. Go's client then
gave up a transaction that it could have run again.

## The cause

Without the home, no node could tell whether a commit had been sent, or to which group.

## The fix

With the fence of [bug 123](bug-123-a-committed-transaction-is-rolled-back.md), any node can settle the transaction. A read then gets
`ABORTED`, and `Rollback` succeeds.

## The test

`a_transaction_whose_home_is_dark_can_be_rolled_back_anywhere`.

## The cost

That of bug 123. A read that cannot reach its home ends its transaction, even if the home returns a moment later.
