# Bug 874: bad calls break the connection of a commit

## How it showed

An independent review sent a commit without an id in a dark region, and then 150 calls of an unknown method on the same connection. The node closed the connection, and never answered the commit.
Calls with a token that has just been revoked count in the same way. The review wrote its frames by hand, and did not try an official client.

## The cause

A connection was closed after 100 such calls in a row, whatever else it had in progress. A client then sends its commit again ([bug 135](bug-135-one-put-delivers-a-message-twice.md)).

## The fix

The connection stays open until its commits are answered (`is_hopeless` in `api/server/connections.rs`), and the answers are given to its socket before it is closed.
That gives a hostile client nothing new, since a commit needs a good token, and any successful call begins the count again.

## The test

`bad_calls_do_not_break_the_connection_of_a_commit`.

## The cost

Such a connection stays open for as long as its commits take, which is 60 s at most for each.
