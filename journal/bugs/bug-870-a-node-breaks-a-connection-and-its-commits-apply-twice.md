# Bug 870: a node breaks a connection, and its commits apply twice

## How it showed

An independent review made 40 calls of `Put` with incomplete keys through Go's client, in a region that was dark for 6.5 s. Meanwhile nine unfinished uploads of another
project held 81 MB at the node. All 40 calls succeeded, and in one run of three, 80 entities were stored.

It also sent 20,000 such calls at once on a new connection, in a region whose round trips were 1.2 s slower. In one run 566 entities were stored twice, and 1,670 calls
whose entity was stored ended with a refusal. No process and no client's connection had failed.

## The cause

Go, Java and ndb send a commit again when its connection breaks ([bug 135](bug-135-one-put-delivers-a-message-twice.md)). The node broke connections itself while it was working on their commits,
by three rules that are meant for hostile clients.

- While memory is short, a connection that holds more than its reserve is closed after five seconds without a success. But a commit without an id may wait ten seconds for its outcome,
  and 26 small calls exceed the reserve. The limit of 120 s did the same to a busy connection in a dark region.
- A connection that floods is closed after 100 failures, unless it has had a success. In a burst, the refusals come before the first commit is answered.
- When the table of connections is full, one whose first call is still in progress is among the first to go.

The first rule explains the first run. Either of the first two can explain the second, and we did not find out which.

## The fix

The time for which the node works on a commit does not count against its connection, and such a connection is the last to make room. A connection that has sent a whole commit with a good token
counts as one that has had a success (`begin_commit` in `api/server/connections.rs`). That gives a hostile client nothing new, since any good read did the same.

Connections still break for other reasons, and then known issue 135 applies. The node itself breaks all of them when the cluster refuses it,
or when it finds that its machine was suspended. It also breaks the oldest if its table is full and every connection waits for a commit. Bugs [872](bug-872-cancelled-calls-break-a-connection.md)
and [874](bug-874-bad-calls-break-the-connection-of-a-commit.md) were two more such cases.

## The test

`a_connection_is_not_closed_for_the_time_that_its_commits_take` uses real processes. `a_first_commit_keeps_its_connection_open_until_it_is_answered` and
`a_burst_of_commits_that_may_have_applied_is_not_taken_for_a_flood_of_failures` cover the other rules. With the fix, Go's client stored nothing twice in three runs of the first case and four of the second.

## The cost

A commit changes a counter of its connection twice. While memory is short, a connection whose commit waits keeps its memory until that is answered, which can take 60 s instead of five.
The limits on each connection and each project still bound that memory.
