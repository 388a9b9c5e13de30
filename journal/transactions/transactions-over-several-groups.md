# Transactions over several groups

*Two-phase commit over the groups' own logs. A Lock stores its results, the primary's log decides, and anybody may settle.*

Sign-up could not claim an address and create a user together, and many of the clients' own tests use two roots in one transaction. `docs/protocol.md` has the steps and the argument.

## The choices

No alternative in this table was built. They were decided by argument.

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| What an intent holds | The resulting rows | The mutations, executed again at the Resolve | Nothing can refuse the transaction after its Lock, not even a budget. A query's check can look at the rows |
| The primary | The group of the first mutation | The first that was read | Every copy of a commit finds the same, so a gateway can list it, and two nodes may run one commit |
| A write that meets an intent | It gets `Blocked`, which is not recorded, and its router sends it again | The leader's queue holds it | Paxos knows nothing of locks. The price is in the last row of the figures |
| Groups that are only read | A current read checks them | They are locked | No entry, and no round trip where the region has the lease |
| A query without an ancestor | Each node watches its kind from the query on | Running it again | An entity that moves between groups can be missed by both runs |
| Rivals | The older cancels the younger when it meets it a second time | At the first meeting | Unless they need each other's groups, the younger has committed by then. See also [bug 2220](../bugs/bug-2220-two-rivals-abort-each-other.md) |
| Backups | A shard's time stops below every open intent | Extending a restore point until it is closed | Each shard is still restored by itself. See also [bug 2222](../bugs/bug-2222-a-backup-ends-within-a-gap.md) |

## Figures

`quorate bench span`, through gateways, on a machine that others were loading. The floor is two round trips to a majority, and the figure is the worst region's median commit above that, in ms.

| Run | 2 groups | 25 | 500 |
|---|---|---|---|
| Four cores, 15 s each | 5.9 | 8.3 | 45 |
| Sixteen shared cores, 8 s each, first | 11.8 | 16.3 | 68 |
| Second | 14.3 | 15.0 | 62 |
| Third | 7.6 | 10.5 | 49 |

With all regions on 20 shared accounts, about 5 transactions a second commit, an eighth of the attempts abort, and an ordinary write to the busiest group takes 102 to 130 ms at the median, and up to a second. A busy group wants [a queue](queues.md).

## The traps

`sim/tests/spanning.rs` runs the real state machines over the real `apply`. Each of 18 rules has a script that fails without it, and the random seeds must notice too. Another test kills the home before each sort of step.
That simulator has no Paxos, workers or deletions, so some traps of the design are not scripts there:

| Trap | Covered by |
|---|---|
| A cached listing, a kept snapshot or a skipped slot misses an intent | `every_sort_of_read_shows_a_commit_whose_home_has_died_before_it_could_resolve` |
| An entity comes and goes between a read and its check | `a_check_notices_an_entity_that_has_come_and_gone_and_no_other_change` |
| The first snapshot is used again | `what_was_only_read_is_checked` |
| `Blocked` or `Forgotten` is told as `ABORTED` | The seeds reach both answers, and the oracle judges every denial. No switch breaks this |
| An unfinished group goes unnoticed after an install or a replay | `storage/tests/store/unfinished.rs` |
| Waiting commits fill the leader's queue and keep the Resolve out | They do not wait there |

## The independent check

All runs had four shared cores. But for the first and the last, they were `quorate-check --only-banks --hostile "" --rate 800 --seed 880150245`, with every kind of fault. None found a wrong total or a group that stayed locked.

| Run | Operations, faults | What failed |
|---|---|---|
| The whole load, one round | 62,651, 13 | 19 refusals in a calm spell. The one that was printed fits [bug 2221](../bugs/bug-2221-a-gateway-misreports-a-deadline.md) |
| One round | 6,885, 9 | 6 such refusals |
| Eight minutes | 83,809, 118 | 23, with that bug's second half. And a replica diverged: [bug 2223](../bugs/bug-2223-a-forecast-misses-rows-that-an-apply-has-left-in-the-record.md) |
| Eight minutes | 88,151, 128 | 3, of commits that starved |
| Eight minutes, after all fixes | 85,253, 116 | Nothing, also in the clusters restored to the end and to the middle |
| Four minutes with another seed, two nodes a region, and `--faults coordinator,dark,moves` | 46,609, 71, of which 29 struck a coordinator | Nothing, also after both restores |

**Starving.** The busy bank gets ten writes a second for three groups, which is twice what they take. Age does not help a distant home there: each of its Locks meets another rival, which is gone before it can be cancelled.
Such a commit kept its other locks for 4.3 s, and then got `UNAVAILABLE`. It is now aborted after 3 s, which is what a conflict should get. That does not make it fair.
For that, a group would have to keep its next turn for the oldest Lock that it has refused.
