# A gateway decides how a transaction ends

*A list beside the application replaces a second log, and makes every commit apply at most once.*

## The problem

Whoever settles a transaction must know which group's log decides it, and the id cannot say, because it is issued before the first read. So a node's home
first records that group in a hidden log ([bug 123](../bugs/bug-123-a-committed-transaction-is-rolled-back.md)), which doubles a transaction's slots and its latency.
And a commit outside a transaction has no id at all: an independent review stored 102 of 13,400 puts twice while it killed nodes.

Both need something that outlives a node and shares the client's fate. The gateway is that.

## The choice

`txn/coordinator.rs` takes every decision, without I/O. The gateway notes the deciding group in its commit list, and only then sends the commit. Three facts carry the promises.
Only this gateway sends the mutations of its ids, and only while they are open in its memory. It lists the group first. That group's first record of the id is final.

A node gets the client's own bytes and a `Step`, and checks them as it does a client's call. So a request is parsed twice. Sending parsed mutations would save
that, but a node would then have to trust group ids and footprints from a process that has only a client's rights.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Two first reads at once | Both go. The later answer is dropped, its home is released, and it is read again at the first one's home | Making the second wait needs a queue, and a hand-over when the first caller hangs up. The latency is the same |
| The ids of a commit's parts | One id for all groups. An incomplete key's id follows from it and from the mutation's place in the whole commit | An id for each part adds nothing, since every group has its own table of outcomes |
| An id of a node or of another gateway | Pass the call to a node unchanged | The same rules a second time, in the gateway |
| A home that says that it lacks the ticket | `ABORTED` at once, since only one copy was sent | Settling costs a slot, and needs a majority |
| A transaction that writes nothing | It is only listed | A slot, as at a node |
| Beginning with a read in Go or Node | Still refused | The library loses the second id before the gateway could see it ([bug 302](../bugs/bug-302-two-first-reads-begin-two-transactions.md)) |

For transactions over several groups, `Step::Commit` already names the primary, and `Table::aim` and `relay::examine` are where a second group is refused.

## A library's copy after a crash

`txn/echoes.rs` refuses a commit without an id whose mutations equal those of one from just before a crash or a long pause.

- **A hash of the request would not do.** Go encodes an entity's properties in another order each time. The log's fingerprint would not either, since it covers the ids that
  incomplete keys were given. `Mutation::hash_as_given` has neither fault.
- **Refusing only as many copies as were in flight** would let a program's own retry through at once. But a rival's equal insert could use up the refusal, and the true copy would then
  be told `ALREADY_EXISTS`. So all are refused for two minutes. A program that increments one counter outside transactions pays for that after each crash.

## What it gains

Python's client against a demo, alternately through a node and its region's gateway. These are medians in ms, from a single run on four shared cores, before the changes of the next section.

| | Calls | Node | Gateway |
|---|---|---|---|
| A transaction that reads and writes | 21 | 144 | 74 |
| One that only writes | 21 | 142 | 73 |
| One that only reads | 21 | 148 | 6 |
| A put | 21 | 77 | 76 |
| 500 entities in one group | 5 | 137 | 155 |
| 500 groups | 5 | 374 | 387 |
| 10,000 groups | 3 | 7,480 | 6,767 |
| A transaction of 9 MB | 3 | 739 | 939 |
| Nine groups of 1 MB | 3 | 360 | 926 |

Ten transactions took 20 slots at the node, and 10 through the gateway. The last row fits the rate of 9 MB/s at which an idle node takes uploads in: one request may overdraw that, and nine cannot.

## What failed: large commits that wait

A copy from a gateway lives for 4.5 s, and the first version let every wait at the node count against that. A direct commit waits for its project's quota until its client's deadline.
These are 24 commits of 2 MB at once, half of them in transactions, beside a second project:

| | Succeeded | Seconds |
|---|---|---|
| Directly | 24 | 37 |
| The first version | 10 | 10 |
| A node reports `Deferred`, and the gateway sends again. A project has 12 MiB of large commits on their way at most | 21 | 36 |
| A node also waits for only a third of a copy's life, and a part that is in doubt goes on after `Deferred` too | 24, three times | 35 |

The changes within a row were not measured apart. The same run showed that a commit of one group was said to span several.

## The simulator

`sim/src/transactions` runs the coordinator, the homes' table and `entity::apply`, with 120 transactions or commits for each seed. 30,000 seeds passed before `Deferred` was added, and 2,000 after.
It found no fault in the coordinator. Its one failure was the oracle's, which took one "did nothing" for a promise although another copy had been acknowledged.

| Rule switched off | Seeds that fail, of 300 |
|---|---|
| `RecordBeforeSending` | 300 |
| `OnlyOpenTransactionsWrite` | 295 |
| `OnlyAWholeListAcquits` | 299 |
| `EveryCopyCounts` | 277 |

It models the gateway's routing, a node's dispatch of steps, and the log's deadline, and does not run their code. So its check for late writes shows only that the coordinator
sends no mutations for a call that has ended. Every doubled commit is one that the router has counted, as `Nodes` requires.
