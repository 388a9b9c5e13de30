# Bug 305: Java applies a transaction twice

## How it showed

A commit applied, and its answer was lost as the region went dark. `runInTransaction` ran the transaction again, and returned normally.

## The cause

That client lets the error of `Rollback` replace the commit's, and starts again if it is `UNAVAILABLE`. A busy or dark node answered just
that.

## The fix

A node that answers at all now says `UNKNOWN`, as [bug 304](bug-304-ndb-applies-a-transaction-twice.md) describes.

**A part stays open, and no server can close it.** If the node is down for all of the client's commits and rollbacks, the client makes
`UNAVAILABLE` of the failed connections itself. Its second run is a new transaction, which by default does not name the first, and so cannot
be told from a program's next one. A program can ask for `previous_transaction` to be sent, but the client notes that id only after a `Rollback` that has
succeeded, so not in this case. An address that fails over to another node prevents it.

## The test

`a_rollback_that_does_not_succeed_gets_unknown`. The open part has `known_issue_305_rollback_at_a_dead_node_invites_a_second_run`, which is
expected to fail.

## The cost

That of bug 304.

## Through a gateway

[A gateway](../transactions/a-gateway-decides-how-a-transaction-ends.md) closes the open part for every failure of nodes and networks.
`a_transaction_is_settled_without_its_home_and_its_gateways_memory_but_not_without_the_list` shows it.
It remains for direct callers, and for a gateway that stays down for 40 s.

## Nodes refuse these commits by default

From version 14, [a cluster's node refuses them](../transactions/libraries-that-repeat-commits-use-a-gateway.md) unless they come through a gateway. A direct caller meets this bug only with `allow_repeatable_commits`, or at `quorate serve`.
The test of the refusal is `a_node_refuses_exactly_the_commits_that_their_library_may_repeat_and_a_gateway_takes_them`. The tests that are expected to fail stay, for what is left.
