# Bug 304: ndb applies a transaction twice

## How it showed

A commit applied, and its answer was lost. ndb ran the transaction again, and reported success.

## The cause

After a failed commit, ndb calls `Rollback`, and starts again if that gets a code which it takes for lasting. The node answered
`INVALID_ARGUMENT` for a transaction that had committed.

## The fix

`Rollback` succeeds or gets `UNKNOWN` (`Method::failure`). That is the only code after which neither ndb nor Java runs the transaction again
or reports it as refused. It is applied where the reply leaves the node, so it covers admission control, a stalled body, and a node that is
starting or stopping. A malformed id and a bad token keep their codes. Because no client goes on after `UNKNOWN`, `Rollback` must succeed
wherever that is true, which the fence of [bug 123](bug-123-a-committed-transaction-is-rolled-back.md) allows.

## The test

`a_rollback_that_does_not_succeed_gets_unknown`, and `test_ndb_does_not_run_a_transaction_again_whose_answer_was_lost` with the real client.
The check judges the code of every `Rollback` of a write.

## The cost

A transaction whose `Rollback` is shed under overload is not run again by its client. So each worker serves 64 of them at a time without
admission (`a_full_node_still_rolls_back`), and [further ones wait](bug-402-rollback-fails-although-a-majority-can-tell.md).
