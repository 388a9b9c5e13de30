# Bug 873: a stopping node ends before its answers have left

## How it showed

An independent review ran 15,000 writers through one Go client, on three busy cores, and stopped their node with `SIGTERM`. In one run of three, 8,514 commits that had been stored
ended with a broken connection. A client that sends those again applies them twice ([bug 135](bug-135-one-put-delivers-a-message-twice.md)).

## The cause

The node waited until its calls had ended, and then gave all answers 0.1 s to leave, including those of [bug 871](bug-871-a-stopping-node-leaves-a-commit-unanswered.md).
A busy connection or a slow client needs longer.

## The fix

The node now ends each connection as its protocol provides. Over HTTP/2 it sends `GOAWAY`, so that the client begins no more calls, and closes after the last answer. Over HTTP/1.1 it closes after the request
in progress. It waits up to three more seconds for that (`MAX_LINGER` in `api/server/mod.rs`), but not for connections that have neither had a call succeed nor sent a commit.
A client that needs longer still sees a broken connection, and then known issue 135 applies.

## The test

`a_node_that_stops_waits_for_a_slow_client_to_take_the_answer_to_its_commit`. With the fix, no commit ended with a broken connection in four runs of the first case.

## The cost

A stop can take three seconds longer, also for an idle client that does not answer a ping. Its waits now add up to 10.6 s at most, and `deploy/quorate.service` allows 15 s. In the case above it took
1.4 to 3.0 s, against 1.5 to 1.7 s before. Each round of a connection makes a few more atomic operations.
