# Bug 879: a retirement fails Python's commits

## How it showed

An independent review had the connections of Google's Go and Python clients retired under load, with 50 ms between the clients and the node. Of 1,675 puts from Python, 16 failed with
`503 Stream removed`. None of those had applied. Go sent its refused calls again, and each of its 1,350 commits applied once.

## The cause

The fixes of bugs [875](bug-875-cancelled-replies-fill-a-nodes-memory.md) and [876](bug-876-idle-connections-keep-the-memory-of-their-bursts.md) refused every call from the moment of the `GOAWAY`,
also those that the client had sent before it could know. Python's gRPC library does not send a call again after `REFUSED_STREAM`, and its Datastore client does not retry commits.

## The fix

A retired connection still serves 4,096 calls, for two seconds (`Grace` in `api/server/http2.rs`). An honest client has moved to a new connection after one round trip.
With repeated retirements, all of Python's 1,691 puts and Go's 1,391 commits then succeeded, and each applied once.

## The test

`abandoned_replies_retire_their_connection_without_breaking_its_commit` now also checks that no call is refused sooner.

## The cost

A client that ignores the `GOAWAY` gets 4,096 more calls, and keeps its connection two seconds longer. An honest call that reaches the node later than that is still refused, and has done nothing.
