# Bug 307: an insert that applied is told ALREADY_EXISTS

## How it showed

A region was dark for six seconds. Java's `add` stored its entity, and reported `ALREADY_EXISTS`.

## The cause

The node answered `UNAVAILABLE`, the client sent the insert again, and the copy met the entity of the first.

## The fix

The node waits up to ten seconds for the outcome, and then answers `DEADLINE_EXCEEDED`, as [bug
135](bug-135-one-put-delivers-a-message-twice.md) describes.

**A part stays open, and no server can close it.** After a broken connection, and for Java after a longer outage, the client still sends a
copy. It has the same bytes as a rival's insert of the same entity, which must be refused: otherwise two programs would both hold the lock.

## The test

`a_commit_without_an_id_waits_for_its_outcome_and_is_then_not_told_to_come_again`. The open part has
`known_issue_307_an_insert_whose_answer_is_lost_meets_its_own_first_copy`, which is expected to fail.

## The cost

That of bug 135.

## Through a gateway

[A gateway](../transactions/a-gateway-decides-how-a-transaction-ends.md) closes the open part for every failure of nodes and networks.
The tests of bug 135 include an insert.
It remains for direct callers, and for a gateway that crashes and loses its list while the application lives on. [Bug 1520](bug-1520-java-sends-a-commit-in-doubt-again.md) ended Java's copy after `DEADLINE_EXCEEDED` for both.

A running gateway [puts a deleted list back](bug-135-one-put-delivers-a-message-twice.md#a-list-that-is-deleted).

## Nodes refuse these commits by default

From version 14, [a cluster's node refuses them](../transactions/libraries-that-repeat-commits-use-a-gateway.md) unless they come through a gateway. A direct caller meets this bug only with `allow_repeatable_commits`, or at `quorate serve`.
The test of the refusal is `a_node_refuses_exactly_the_commits_that_their_library_may_repeat_and_a_gateway_takes_them`. The tests that are expected to fail stay, for what is left.

**Since then,** `quorate serve` [keeps a commit list](../transactions/any-request-may-come-twice.md), and tells such a copy that it is in doubt.
