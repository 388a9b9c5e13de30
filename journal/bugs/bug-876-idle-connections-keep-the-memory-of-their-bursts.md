# Bug 876: idle connections keep the memory of their bursts

## How it showed

An independent review opened 60 gRPC connections. On each in turn it made 4,000 lookups at once, took all the answers, and then left the connection idle. The node grew from 49 to 309 MiB,
and none of that was counted against any limit. At that rate the 8,192 connections that a node allows would take over 30 GiB. It takes a token that may read, and is older than the fix of
[bug 872](bug-872-cancelled-calls-break-a-connection.md).

## The cause

The h2 library keeps a connection's streams and frames in tables that never shrink. The node charges for a call only while it is in progress.

## The fix

Each connection notes the most streams that it has had at once, with those of [bug 875](bug-875-cancelled-replies-fill-a-nodes-memory.md). Every second the node adds up what lies beyond 128 for each,
and retires the largest connections until the others have at most 524,288 (`retire_largest` in `api/server/connections.rs`). A retired connection gets `GOAWAY` and soon takes no more calls
([bug 879](bug-879-a-retirement-fails-pythons-commits.md)). Strangers give way first ([bug 878](bug-878-strangers-get-honest-connections-retired.md)).
If its client does not let it end, it is closed five seconds after that or after its last success or commit, and never while a commit is in progress.

With 600 such connections, the node had 945 MiB after the last burst, and 661 MiB eight seconds later. The earlier rate would have given 2.6 GiB.

Streams that never become calls, such as those with a malformed head, were not counted at first. They took about 0.7 MiB for each of 300
connections without a token, both before and after the fix of bug 872. That was [bug 877](bug-877-streams-that-never-become-calls-take-uncounted-memory.md).

## The test

`the_connections_with_the_largest_tables_are_retired_and_then_closed` tests the rule, and `the_malformed_streams_of_clients_get_their_connections_retired` tests it with real processes. The case above was run by hand.

## The cost

Each round of a connection makes a few more atomic operations. After great bursts on many connections, some honest clients have to open new ones. One that takes more than five seconds to
read the answer to a commit then sees a broken connection ([bug 135](bug-135-one-put-delivers-a-message-twice.md)).
