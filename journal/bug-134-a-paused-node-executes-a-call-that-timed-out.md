# Bug 134: a paused node executes a call that has timed out

2027-01-02

## How it showed

A client sent a draft to a paused node, cancelled the call at its deadline, and saved the final text elsewhere. The node woke and applied the draft.

## The cause

The call's deadline was counted from when it was read, and its work was polled before its cancellation, which lay beside it in the socket.

## The fix

A node now knows since when a request may have waited (`api/server/arrivals.rs`). Each event loop beats ten times a second, so it knows when it last looked at its sockets. A connection keeps that time until it
has found its socket empty, or has read all that the socket then held. The queue of connections that have not been accepted is treated alike. If a commit may have waited for half a second or more, its deadline counts from the start of the wait, and after 4.5 s it is refused. That needs no cancellation, and holds for HTTP/1.1 too.
After a shorter wait, the commit is held until the connection has been read up to the present, so that a cancellation is seen. If the socket has a backlog, the 4.5 s of
[bug 121](bug-121-a-failed-write-undoes-a-later-one.md) count from the start of the wait instead. Our first version always did that, which cut a commit's patience short after every hiccup of a busy machine.

A call also looks for its cancellation first. And a worker that has just been held up waits a moment before it sends a commit that it had read earlier.

**What cannot be fixed:** a request that is held up before it reaches the machine is the same bytes at the same time as a new one, since a Datastore commit has neither an id nor an absolute deadline.

## The test

`a_commit_that_waited_at_a_paused_node_does_not_undo_a_later_write`. Its client never cancels, and uses both an old connection and a new one.

## What it cost

For about 0.3 s after a long pause, new commits are refused too, with `UNAVAILABLE`. After a stall of over 0.2 s, commits may wait up to 0.3 s more. A commit on a connection that is half a second behind has less than 4.5 s. Each worker wakes ten times a second,
and each read of a client's socket takes an uncontended lock.
