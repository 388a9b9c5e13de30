# Bug 871: a stopping node leaves a commit unanswered

## How it showed

An independent review sent a commit without a transaction id to a node in a dark region, and then stopped the node with `SIGTERM`. The caller got a broken connection.
Go, Java and ndb send the commit again after that, and the first copy may still apply ([bug 135](bug-135-one-put-delivers-a-message-twice.md)).

## The cause

A stopping node waits 4.5 s for its calls, and then closes their connections. That was once as long as a commit could take in one group. Since the fix of bug 135, one without an id waits up to ten seconds.
One over many groups can take a minute with no fault at all, so by reading, a planned restart could write a part of it twice.

## The fix

When that wait ends, every commit without an id that is still in progress gets `DEADLINE_EXCEEDED`, with a message that it may have been written. Go and ndb leave that to the program.
Java sends the commit again even so, which is part of known issue 135. A transaction's commit still gets the broken connection, because its copy is safe, and learns the outcome at another node.

The answer has at least three seconds to reach its client ([bug 873](bug-873-a-stopping-node-ends-before-its-answers-have-left.md)). A client that does not take it in that time sees a broken connection, as before.

## The test

`a_node_that_stops_answers_the_commits_without_an_id_that_it_cannot_finish`.

## The cost

Each commit without an id that has to wait registers with one list of its node. Such a commit that had done nothing yet is reported as in doubt too, so Go and ndb do not send it again by themselves.
