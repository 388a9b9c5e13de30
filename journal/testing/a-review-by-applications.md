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
