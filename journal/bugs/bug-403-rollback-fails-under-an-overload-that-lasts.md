# Bug 403: Rollback fails under an overload that lasts

## How it showed

An independent check saw `Rollback` get `UNKNOWN` from an overloaded node, although the transaction never committed and a majority was in reach.
That answer is safe, but no client runs the transaction again after it.

## The cause

A worker settled only 64 transactions at once, and each takes a round trip or two. The others waited for ten seconds, and were refused, while the logs were nearly idle. A cancellation
was also given up after four seconds without room, and at once if it was slow while the class `stalled` was full.

## The fix

A worker settles 2,048 at once. A home's fences are eight groups, whose logs take many cancellations in one entry, so that costs little more. A cancellation that is shed in either way is sent again, after growing pauses,
for as long as a majority is in reach. A `Rollback` has 17 s in all, of which the transaction's home may use half.

The 17 s cannot be longer. Java's client stops waiting after 20 s, and may then run the transaction again, although it has committed. If the logs have taken no cancellation by then,
no majority has told anything, and `UNKNOWN` is the true answer.

## The test

`every_rollback_succeeds_under_an_overload_that_lasts` rolls back 6,000 transactions of a dead node at a slow node that admits 16 calls.

## The cost

More work that has not been admitted can be in progress, and its retries go before new commits of its project.
