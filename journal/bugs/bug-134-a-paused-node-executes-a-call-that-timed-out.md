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

An independent review found four gaps in that:

- **Behind a full socket.** A paused node's socket takes about 128 KiB, and up to 4 MiB more wait in the client's kernel. Those looked new: 660 of 1,200 expired commits undid later writes. Now a connection that finds 16 KiB
  or more after such a wait sends an HTTP/2 ping, and everything before the answer counts as old. If none comes, an empty socket stands in for it after five seconds.
- **A commit that had been begun before the pause** was sent again after it, while its cancellation lay behind such a backlog. It now ends with `DEADLINE_EXCEEDED` once that backlog may be 4.5 s old.
- **A body that ends later than its head.** The wait was looked at only when the body had arrived and the token had been checked, and by then the connection could have caught up. The head's wait now counts too.
- **A connection whose client takes no answers** is not read, and yet its socket counted as empty. A write that blocks now looks whether requests are waiting.

**What cannot be fixed:** a request that is held up before it reaches the machine is the same bytes at the same time as a new one, since a Datastore commit has neither an id nor an absolute deadline.

## The test

`a_commit_that_waited_at_a_paused_node_does_not_undo_a_later_write`. Its client never cancels, and uses both an old connection and a new one. `commits_that_waited_behind_the_full_socket_of_a_paused_node_do_not_undo_a_later_write`
shows the first two gaps, and `a_request_ages_while_its_connection_is_clogged_with_answers` the last.

## What it cost

For about 0.3 s after a long pause, new commits are refused too, with `UNAVAILABLE`, and on a connection with a backlog until its client has answered the ping. After a stall of over 0.2 s, commits may wait up to 0.3 s more. A commit on a connection that is half a second behind has less than 4.5 s. Each worker wakes ten times a second,
and each read of a client's socket takes an uncontended lock.
