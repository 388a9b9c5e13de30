# Bug 872: cancelled calls break a connection, and its commits apply twice

## How it showed

An independent review ran 40 writers through one Go client, which called `Put` with incomplete keys. Beside them it began 200 reads and cancelled them at once, ten times.
No process or region had failed, and every `Put` succeeded. But 40 entities were stored twice.

## The cause

The h2 library ends a connection when it reads more than 20 calls together with their cancellations. The client then sends the commits of that connection again
([bug 135](bug-135-one-put-delivers-a-message-twice.md)). [Bug 870](bug-870-a-node-breaks-a-connection-and-its-commits-apply-twice.md) had dealt only with the node's own rules.

The library also ends a connection that has caused 1,024 resets in its whole life. The body of a call that was refused at its head causes one, if it arrives when the stream is forgotten.
We showed that with frames written by hand, and not with an official client.

## The fix

Both limits are off (`api/server/http2.rs`), since the node has its own. A round reads one ration and takes all of its calls, a connection that does not take its answers is not read,
and [time without a good call](../network/hostile-connections.md) leads to a slow class. A connection remembers 1,024 of the streams that the node has reset, instead of 8,192, so that a flood of them takes little memory.

## The test

`cancelled_calls_do_not_break_the_connection_of_a_commit` and `late_bodies_do_not_break_the_connection_of_a_commit`. With the fix, Go's client stored nothing twice.

## The cost

A connection that floods with resets is slowed, as one that floods with pings is, and is no longer closed. Beside 40 such connections, another client's reads took at most 10 ms, against 11 ms before (one run of four seconds each).
