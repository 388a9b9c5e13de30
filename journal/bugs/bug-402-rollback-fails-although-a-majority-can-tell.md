# Bug 402: Rollback fails although a majority can tell

## How it showed

An independent review of [bug 304](bug-304-ndb-applies-a-transaction-twice.md) got `UNKNOWN` from a healthy node, for transactions that had
sent no commit. No client runs a transaction again after that. It took either a home that the node could reach but that had no majority, or a
burst of rollbacks after the home was killed.

## The cause

A node passed on the home's refusal of a `Rollback`, and asked the logs only if the home was silent. And admission control shed both the
calls beyond the 64 reserved places and the cancellations that they send to the logs.

## The fix

If the home answers `UNAVAILABLE` or runs out of time, the node has the logs decide, as it does without the home. A `Rollback` that admission
refuses waits up to ten seconds for a reserved place. A cancellation that is refused is sent again for four seconds, as work that has
waited already.

An overload that outlasted those times was [bug 403](bug-403-rollback-fails-under-an-overload-that-lasts.md), whose fix has changed the figures.

## The tests

`a_rollback_succeeds_although_its_home_refuses_it` and `rollbacks_wait_for_room_instead_of_leaving_their_clients_in_doubt`.

The check did not require any `Rollback` to succeed. Now each one in a calm spell must, unless it says that its transaction has committed, and
that must then be in the log. Each audit also rolls back up to two of the group's transactions whose clients never learnt their end, in a
healthy region and while the other regions may still be broken.

## The cost

At a full node, a `Rollback` can take longer to fail.
