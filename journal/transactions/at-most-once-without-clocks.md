# A transaction takes effect at most once, whatever the clocks say

*How long outcomes are kept, without trusting a clock.*

## The problem

Nodes resend a transaction after any doubt, and so do the Go and Java clients. Every copy must get the
first one's outcome. Outcomes cannot be kept for ever, and all replicas must forget them at the same
point in the log. No clock can be trusted with that.

## Options (by reasoning)

1. **Keep the last N.** A hot group would pass any N that 60 million quiet ones can afford.
2. **Keep ten minutes, and refuse whatever is older than the newest stamp minus ten minutes.** One
   transaction from a clock that is a year fast then shuts the group for a year.
3. **Keep ten minutes, and refuse only what is no newer than an outcome really forgotten.** Built. The
   fast clock makes the group forget its recent outcomes early, so a resend of one is told "unknown".
   New transactions are above that floor, and go on. Time is only ever the stamps in the log.

The last three outcomes live in the group's head, which each write rewrites anyway. Others get a row,
keyed by stamp, so that expiry is a scan from the oldest. The head knows the range of those stamps, and
a new transaction is usually above it, which spares the get.

## What failed

It takes *two* stamps from the future, over ten minutes apart, to raise the floor into the future. We
thought only a broken clock could send those. But a cancellation takes its stamp from the id that a
client hands in: two made-up ids made a group unwritable for a year. Found by reading, and kept as a test
(`tests/entity/once.rs`). Cancellations no longer count as time passing.

## What remains

Nodes take the time from the regions' median. If most regions are fast for more than ten minutes and are
then set back, a group that was written twice in that time, ten minutes apart, refuses writes until real time catches
up. Nothing is lost or repeated. Update times, which never go back, stay ahead too.

A group that falls silent keeps its last ten minutes of outcomes until its next write.
