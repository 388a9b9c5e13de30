# `ABORTED` must hold in every group

*A transaction that committed after `ABORTED`, and fair shares of open transactions.*

2027-01-01. This corrects [transactions-at-home](../transactions/transactions-at-home.md).

## The problem

A node that could not reach a transaction's home put a cancellation in the log of the group that the call named, and
answered `ABORTED`. The home could still commit the transaction to another group (the audit's fault 9). We had assumed that
a transaction has one group. That is true of official clients, but only the home enforces it. Our check's clients behaved
like the official ones, so they never showed it.

## Options (by reasoning)

| | Against it |
|---|---|
| Record no fate from a read | the same happens with a commit to one group and then a commit to another |
| Never answer `ABORTED` without the home | Go and Java would resend a commit until their deadline after every failover, instead of running the transaction again |
| Register every commit in a group that its id determines | doubles the latency and the cost of every transaction |
| **Register only commits of transactions older than 1.5 s, and make the canceller wait that long** | chosen: slow transactions pay one more round, and `ABORTED` after a failover takes 1.6 s |

A node whose link to the home is broken first asks the other regions to end the transaction there and report its fate, which
makes every answer exact. If nobody reaches the home, a commit is cancelled in its own group's log as before, and also in a
hidden group. The ledger of that group lets either the cancellation or the home's registration win, so no new state is needed.

A read in such a transaction now gets `UNAVAILABLE` and touches no log. Our first version gave it `ABORTED` behind the same
fence. The independent check's new clients showed why that is wrong: a read may follow a commit that has already succeeded.
The price is that official clients retry such a read until their deadline, where they used to start again at once.
Our second version said `UNAVAILABLE` also at a home that had restarted. An existing test objected, rightly: that answer would never change.
Such a home asks the log of the group that is read, says `ABORTED`, and records no fate.

## What remains

A client that sends a commit for one group, and then names another under the same id, may hear `ABORTED` although the commit applied, if
the home is gone or has restarted. Only registering every commit would close that, so [the guarantees](../../docs/guarantees.md) state it.

## One project's transactions

The table of open transactions, its recorded reads and the pinned snapshots were first come, first served, so one project could
fail another's transactions. Fixed quotas would waste the table when there is one project. Now, when one is full, the project that holds most gives way.

## Rollback after a second, different commit (2027-01-01)

The hostile clients found, once in about 7,000 trials, that the exception reaches further than we had written. A client commits to group A.
With the home out of reach, it commits to group B under the same id, hears `ABORTED`, and then gets a successful `Rollback` at that node.

An independent review looked for a cheap remedy, and found none. The node sees exactly what it sees when an honest client's only commit,
for B, was lost with the home: B's log and the fence's log have never heard of the transaction. Three things could tell the cases apart.

- Every commit could pass the fence and record its group there. That is a second round of consensus for every transaction.
- `Rollback` could fail after such an `ABORTED`. Go and Java would then not run a transaction again after a failover.
- The node could ask every shard whether any of its groups has the id. Outcomes are kept by group, so that needs an index by id, and a
  way to stop a commit that is still in flight to a group that nobody can name.

So the guarantees now state the case, and `check/hostile/exception.go` excuses it and nothing else. The same review found that the judge had not
looked at all at a `Rollback` that succeeded when the commit to the *other* group had applied, and it does now.

## Replaced

Every read-write transaction now records its group, and the exception is gone. See [bug 123](../bugs/bug-123-a-committed-transaction-is-rolled-back.md).
