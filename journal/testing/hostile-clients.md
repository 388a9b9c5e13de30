# Hostile clients: how our checks missed fourteen faults

*How our checks missed fourteen faults that need only a request, and what they send now.*

2027-01-01

## The problem

An outside audit of `ccf67b4` reproduced 14 faults that need only a request. The worst loses an acknowledged write
with no machine failing. The same code had passed the [independent check](independent-check.md) for 2.4 hours, with 2,667 faults
and 17 million operations. We had varied what happens to machines, and had hardly varied what clients send.

| Faults | Why our checks missed them |
|---|---|
| 1: a truncated cursor splits the replicas | The check never sent a cursor, and the differential test of queries sent only sound ones. The check's groups had eight items, so no replica ever built an index by itself, and all five always ran the same plan. The simulator has no entities. |
| 2, 3, 4, 5, 14: requests that take hours or gigabytes | The check's largest commit was 600 kB, and its queries had one condition. Its entities had no indexed arrays. The fuzzers report only an input that takes 20 s, and never grew one. |
| 2, 4: other projects suffer | There was one project. Faults were nearly always active, and a retryable error was always an acceptable answer, so nothing could tell a cluster stopped by a request from one stopped by a partition. |
| 8, 11: wrong and unequal aggregations | The check sent no aggregation. The differential test copied the store's rule into its model, and so agreed with it. Nothing compared two replicas' answers to one query. |
| 9: a commit after `ABORTED` and `Rollback` | The check's clients stopped at a failed read, as official clients do, and never read a second group. The judge did not look at what a transaction's reads were told. |
| 13: a torn lookup | The check treated a reply with deferred keys as a failed read, and never fetched the rest. |
| 10: reads that make writes dearer | Nothing measured the cost of a write after unusual reads. |
| 6, 7, 12: tokens, strangers and clocks | The check used no TLS and no tokens, and changed no clock. Its own description said so. |

The journal of the check had already noted that its only wrong answer came from the variety of the clients. We did not act on that.

## Options

The first two were weighed by reasoning only.

1. **Widen the ordinary clients and their model.** Every judgement would then hold under concurrency. But the model knows eight numbers in each
   group, and both judges copy it at every step. It would need 300 entities, and a meaning for a damaged cursor, which has none that a client can know.
2. **Send random requests, and look only for crashes and for differences in `quorate verify`.** The audit sent 79,816 of them and
   found nothing that way. And now that replicas repair their differences, `verify` would see none.
3. **Trials.** Built, in `check/hostile/`. One client owns a new group, so a simple model says what every answer must be. Where
   a request has no known meaning, all nodes must at least give it the same one. Each commit also appends to the group's log, so the existing audit and judge
   decide whether it took effect as its client was told, and a fault in the middle of a trial needs no special handling: the trial ends, and its group is audited.

Some promises hold only while nothing else is wrong: any fault may abort a transaction, or fail another project's call. So the run now has
*calm spells*, and those two are judged only there. The spells do not count towards a run's length, so it has as many faults as before.
We chose "no call is turned away, or unanswered for seven seconds" over a bound on latency, because the check must also pass on a busy machine.

Whether a transaction overlaps a change has three answers. If its query's answer has changed, it must be aborted. If every change lies outside the range
that the query went through, it must commit. Anything between, such as a change to an entity that a keys-only query returned, is left to the store.

## Does it bite?

The stand-in has 24 more planted bugs, and the check must name the right promise for each. Against the real `ccf67b4`, at 400 actions a second, with one run for each line:

| Hostile clients | Faults injected | What the check said | The audit's fault |
|---|---|---|---|
| `cursors`, for 25 s | none | 18 answers that differ between nodes, and 8 groups whose replicas have different logs | 1 |
| `aggregations`, in the same run | none | 325 wrong results, and one sum that differs between nodes | 8, 11 |
| `call-orders`, for 20 s | 22 cuts and dark regions | 8 transactions that were told `ABORTED` and committed | 9 |
| `dear-transactions` | none | The group makes no progress | 2 |
| `masks` | none | The group makes no progress | 2b |
| `dear-queries` | none | A node does not answer for 90 s | 4 |
| All | none | 187 groups of the other project had failures, and a node does not answer for 90 s | 2 or 4 |
| `index-rows`, `wide-lookups` | none | **Passed** | 3 and 14 are **not** caught |

It also found two forms of fault 9 that the audit had not. One needs no fault: just after the cluster's start, a read at another node was told `ABORTED`,
and the commit then succeeded. In the other, a read *after* a successful commit was told that nothing was written and that the transaction should be run again.
And a commit to a second group under the same transaction id was acknowledged with the first commit's results (15 times in 30 s).

The guarantees now make one exception to promise 8, for a read of another group after the commit, if the transaction's node has restarted. The check
allows exactly that, and only if its own connection to that node has broken meanwhile.

## What it still misses

The check does not measure memory or bytes written, and keeps its requests small enough for several checks to share a machine. So faults 3, 10
and 14 are exercised, but would not be noticed. Its model has no projections and no `distinct_on`: those answers are only compared between nodes, and over time.
A cursor is forged only by damaging and splicing sound ones, since the check knows no formats.

## Wrong guesses

- That one run with all hostile clients would name every fault of `ccf67b4`. The first expensive query stopped the cluster, and hid the rest.
  The expensive clients now start four seconds late, a run that cannot recover still reports what its clients saw, and `--hostile` picks kinds.
- That a trial which a fault cuts short is harmless. If all were cut short, the run would pass without having judged one. The first calm spell now
  fails unless a trial of every kind that is not expensive has run to its end.
