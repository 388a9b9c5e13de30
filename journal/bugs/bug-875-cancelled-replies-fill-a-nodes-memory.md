# Bug 875: cancelled replies fill a node's memory

## How it showed

An independent review never widened the window of its one gRPC connection, sent lookups, and cancelled each when the head of its answer had come. The node grew from 84 to 219 MiB in six seconds,
and to 400 MiB in twelve on the next connection. No limit applied. Builds from before and after the fix of [bug 872](bug-872-cancelled-calls-break-a-connection.md) both grew.
The review used a cluster without tokens. By reading, health checks would do the same without a token, more slowly.

## The cause

The h2 library queues a stream whose reply waits for the connection's window. If the stream is reset there, its reply is dropped, and with it the call's charge. But the stream itself,
about 350 bytes, stays until the connection ends, and no longer counts against the limit on streams.

## The fix

A connection counts the replies that are dropped unsent (`Reply` in `api/server/http2.rs`). After 4,096 it sends `GOAWAY`, finishes the calls that it has, and resets new ones with `REFUSED_STREAM`,
which tells a client that they did nothing. So no commit is left unanswered. The same attack now grows the node from 49 to 54 MiB.

## The test

`abandoned_replies_retire_their_connection_without_breaking_its_commit`.

## The cost

An honest client opens a new connection after 4,096 such cancellations. Calls that cross the `GOAWAY` are served since [bug 879](bug-879-a-retirement-fails-pythons-commits.md).
