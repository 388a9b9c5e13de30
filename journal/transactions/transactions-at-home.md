# A transaction lives at one node, and the log has the last word

*Answers that are safe for clients which resend and retry.*

*Corrected by [aborted-means-in-every-group](../network/aborted-means-in-every-group.md).*

**The problem.** A trial with the official clients, before any of this was built, answered a commit with an error
after applying it. Go, Java and ndb each incremented a counter twice and reported success. They resend a commit
after `UNAVAILABLE`, and run the whole transaction again after `ABORTED` or a successful `Rollback`. Behind a load
balancer, or after a failover, those calls reach a node that has never seen the transaction.

Datastore's id is fixed when the transaction begins, so what it reads later has to be kept somewhere.

| Where (reasoning only) | Cost |
|---|---|
| In the group's log | a WAN round trip for every read |
| At the group's seat | `BeginTransaction` names no group, and a seat can change between two reads |
| **At the node that began it, named in the id** | one hop for a call that arrives elsewhere; the transaction dies with that node |

Two rules make every answer true. Only the home sends a transaction's mutations to a log, and only once. Any node
that is asked about a transaction which is not open there puts a cancellation in the log, and reports what the
log says: the earlier outcome, or "never". So a resend, a dead home, a cut-off home, an expired transaction and a
`Rollback` that races a commit are one case, and it is safe to give up on the home at any moment.

**Rejected: keeping the mutations, to send them again.** A resend would then commit where it now gets `ABORTED`
and runs again. But a hot group that sheds 15,000 commits a second would leave 900,000 of them waiting a minute
for resends that Python and Node never make, and fill the table that its neighbours need. What is kept instead is
a small *fate* for the last 100,000 or more transactions, which can never block anybody.

**What is left.** `Rollback` names no group, so without its home or its fate it cannot ask a log. It then fails
with `FAILED_PRECONDITION`, which no client retries.

**Codes.** Shed load is `UNAVAILABLE`, not `RESOURCE_EXHAUSTED`. In Go's retry policy only the first makes a
commit be sent again.

**A wrong guess.** The first test of a dropped answer replaced the reply in a gRPC interceptor, and expected Go to
resend. It did not: version 1.29 resends inside gRPC, below interceptors. The test now breaks the real connection,
and the client comes back through another region. The interceptor stayed as a second test, in which `Rollback` must
refuse.

**Ids.** They began as 52 random bits everywhere. In a commit that is sound, because the mutation acts as an insert.
But `AllocateIds` followed by an upsert has no such check, and among 60 million root keys the chance of a collision
is about a third (n²/2N = 0.4). 63 bits would fix that, and silently break JavaScript programs that hold ids as
numbers. So `AllocateIds` counts: a node takes a million ids at a time with one increment in a hidden group.
