# Bug 280: a stalled upload gets an error that is not retryable

## How it showed

A valid commit whose body paused for ten seconds was told `CANCELLED`, after which no official client tries again.

## The cause

That code had been chosen for a client that has gone away.

## The fix

It gets `UNAVAILABLE`, and is told that the call did nothing.

## The test

`a_commit_whose_body_stops_arriving_may_be_sent_again`.

## The cost

None.
