# Bug 521: a commit is sent again while its cancellation lies unread

## How it showed

In a dark region, a client sent two commits on one HTTP/1.1 connection without waiting, and closed it. Another asked for 18 MB over gRPC, read none of it, and cancelled its commit.
More than five seconds later, each draft was deleted elsewhere. When the region returned, it came back.

## The cause

A node sends a commit [again for ten seconds](bug-135-one-put-delivers-a-message-twice.md), and stops when it sees its caller leave. But it does not read a connection on which it has a further
request in hand, or whose client takes no answers. Each copy got a new 4.5 s all the same.

## The fix

A copy's 4.5 s count from the moment up to which its connection has been read (`Caller::deadline_of_write`). Bytes in the buffers of TLS and HTTP count as unread too. So does
whatever may have arrived while the connection waits for its turn, or while its worker is held up and the commit goes on at another.

HTTP/1.1 has no pings, so nothing can date the requests that wait behind a full socket. A client gives up there by closing its connection, so a commit begins only
once the node has found nothing behind it, not even that end. This also covers a long body of which the rest was held up at its client.

## The tests

`a_commit_whose_end_lies_behind_a_pipelined_request_does_not_undo_a_later_write` and `a_commit_that_was_cancelled_on_a_clogged_connection_does_not_undo_a_later_write`.
The waits of a connection and its worker have only a test of the dating, `a_cancellation_may_lie_unread_while_its_connection_or_its_worker_does_not_run`.

## The cost

Pipelined commits are refused with `UNAVAILABLE`. So is one that is followed by a stray empty line, which HTTP forbids. No official client sends either. A commit over HTTP/1.1 waits for one more turn of its worker.
