# Bug 490: a read at a node that is starting outlasts its limit

## How it showed

An independent check restarted a node that could reach no majority. A read that was sent at once got its `UNAVAILABLE` after 7.0 s, where
[compatibility.md](../../docs/compatibility.md) allows 4.5 s.

## The cause

A starting node listens first. It then opens its store, and waits up to two seconds for the other regions' clocks and for [their verdicts on it](bug-257-old-machines-of-moved-nodes-form-a-second-majority.md).
A read's time began only after that.

## The fix

The first reads of a connection that has waited for the start end 4.5 s after [it may have arrived](bug-520-a-commit-waits-for-its-node-to-start.md). The connection counts and not the request, since most
gRPC clients send nothing until they are greeted. A start can take any time, so after 3.5 s the node answers that it is not ready, as a waiting node does.

Refusing from the first moment would be simpler, but would fail calls at every ordinary restart that can as well be served a moment later.

[Bug 660](bug-660-some-answers-come-late-on-a-busy-machine.md) has since made this rule one for all connections, whatever they have waited for.

## The test

`a_read_at_a_node_that_is_starting_ends_in_its_time`.

## The cost

Calls to a node whose start takes over 3.5 s get `UNAVAILABLE` instead of waiting.
