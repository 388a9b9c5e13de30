# Bug 522: requests age unnoticed behind a socket that is read steadily

## How it showed

An independent review of [bug 134](bug-134-a-paused-node-executes-a-call-that-timed-out.md) found it by reading, and a test of the dating confirmed it. We did not see a write come late by it.

## The cause

A connection asked for a ping only after half a second without progress. Before that it noted how much its socket held, and took whatever followed for newer. But behind a full socket, up to
4 MiB wait at the client. A connection that emptied its socket's worth in under half a second never pinged, however old those bytes were. Nor did one that had such a note when its node was paused.

## The fix

Whenever a connection measures its socket and finds 16 KiB or more, it pings, and nothing counts as newer until the answer has been read.

## The test

`requests_age_behind_a_socket_that_is_read_steadily`.

## The cost

A connection with a lasting backlog is pinged up to three times a second, and its commits have less time by as much as it is really behind.
