# Bug 520: a commit that waited for its node to start undoes a later write

## How it showed

A commit was sent to a node that was listening but still starting. Its client gave up, and deleted the draft elsewhere. The node then began to serve, and the draft came back.
An independent check found the same with a node that was paused as it started.

## The cause

The fix for [bug 134](bug-134-a-paused-node-executes-a-call-that-timed-out.md) dates a connection from when the queue of connections was last seen empty. That time was first set when the node
began to serve, although it listens before it opens its store.

## The fix

The date belongs to the listener, and is first set when that is opened (`api/server/listener.rs`).

## The test

`a_commit_that_waited_for_a_node_to_start_does_not_undo_a_later_write`.

## The cost

A commit that arrives during a start has less time, by as long as the node has been listening.
