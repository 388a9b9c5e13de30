# A review by applications

*Other libraries' suites found no fault. Random orders of reads, and writers in the background, did.*

A reviewer who wrote none of the code ran the new features as an application would. That found bugs 2630 to 2639.

## Libraries that CI does not run

Each ran against `quorate serve --memory`. Only its way to connect was changed, and which tests it skips. ndb, gcloud-aio and Django ran on `bee61357`, and the others on `bea1be27`.

| Library | Passed | The others |
|---|---|---|
| ndb 2.7, system tests | 342 of 342 | Those of Redis and memcached were not run |
| gcloud-aio-datastore, which speaks JSON | 24 of 25 | The suite expects that one to fail. Export was not run |
| gstore-node 10.1, integration tests | 38 of 38 | Those of its cache were not run |
| Objectify | 330 of 334 | They expect rising ids, nanoseconds, an array that is reordered, and a cursor that works for another kind |
| django-gcloud-connectors 1.5 | 387 of 399 | Its package lacks a fixture, and its file of special indexes. Ten of those eleven pass once earlier runs have filled that file, and the last was still adding to it |

The package cache has neither Ruby's client nor PHP's.

The client tests of `c64d4c4` pass unchanged in Node and Java, as does its example. Three fail: one expects features to be missing, and two are the changelog's step for a long query of Go or Python in a busy group.
[That step must stay](../bugs/bug-415-a-stored-cursor-is-taken-for-a-continuation.md#what-lost).

## What found the bugs

- **About 1,000 random queries** without an ancestor, over up to 4,000 entities of mixed types and sizes, against an evaluator in Python. None had a wrong answer, and two were refused (2635).
- **Transactions of four random reads,** with nothing to conflict with (2638). The check counts an abort as correct, so only a test that demands success can find this sort.
- **The same beside writers** of entities that the transaction had not read (2630, 2631).

## What is still slow

These are single runs on three busy cores. None was changed.

| | |
|---|---|
| The first query of a shape, among 100,000 groups of any project | 0.7 to 1.8 s |
| `__kind__`, there | 0.6 to 1.1 s |
| A projection of an array, in 500 groups of 200 entities | 4,500 results a second before bug 2635's fix, against 27,000 from root entities, since each batch scans every group |
| A transaction that reads 100 groups one by one, in three regions | 7.2 s, against 0.6 s for 500 in one lookup |

One entity that is written twice still aborts every transaction that has queried its kind without an ancestor, as [the limits](../../docs/limits.md#what-one-transaction-may-cost) say.

## Tokens, watches and gateways

A second reviewer used `quorate demo --secure`, with three regions of two nodes, at `4340f702` and a little later. That found [bug 2640](../bugs/bug-2640-watches-fill-a-gateways-link.md), and no leak or wrong answer. Each trial ran once.

| Tried | Result |
|---|---|
| 23 sorts of call with read, write and root tokens, also provisional, over gRPC and JSON, at nodes and gateways. Another project's keys, partitions, cursors, transaction ids, index ids and receivers. The commands, and the data browser's requests | Each token could do what it should, and no more. A gateway lets a transaction that neither reads nor writes succeed in any project, since it asks no node |
| Eight watches, by gRPC, HTTP and `quorate watch`, while a gateway and a node were stopped and killed, a region was dark, and the token was revoked. 14 odd requests | None missed a change. Those through a gateway heard within 0.4 s. The revocation ended its six at once |
| Python's client counting through gateways that were stopped and killed; idle transactions; 150 calls with short deadlines, sent again; a transaction taken to another gateway | As the manual says, and every count was right |
| 32,000 watches at one gateway | Bug 2640. The gateway grew from 21 to 404 MB, and was at 87 within a minute of their end |
| Three clients that each asked for 117 MB and read nothing | Their project's other large reads were refused for some seconds, until those connections were closed |
| 31,500 calls that began a transaction and left it, and 3,600 that left a cursor | Other calls went on. The gateway grew by 12 MB, and a node by 52 at most |
| About 5,200 random transactions and calls against a model, at any node, some beside writers of another kind | The only aborts that were looked at had queried `__entity_group__` or `__deleted__` of a group that was being written. No client without such a writer had any |
| About 3,100 more, while every region grew by a node | No wrong answer, but the two sorts of failure below |

These were not changed, and have no test:

- **A shard that moves aborts the transactions that have queried without an ancestor:** 98 in the 28 s of the growth. The error blames another transaction, since a guard that cannot be checked counts as changed.
- **Earlier states do not move with a shard.** Once it has moved in every region, a `read_time` from before gets `FAILED_PRECONDITION`, as 145 did.
- If one of a transaction's parallel reads is aborted, the others can be told that it has expired.
- Python code that is generated from `quorate.proto` defines Datastore's messages a second time, so it cannot be imported beside Google's client.
