# The review of folding and floors

*What an independent review of the changes since `5d7bdb52` found, and every run that it made.*

2027-01-08

## Changed tests

| Change | Verdict |
|---|---|
| `a_full_batch_that_has_the_last_result_is_finished` and `the_batches_of_an_export_grow` were deleted with bug 415, for no stated reason | Restored |
| The long queries of Go, Python, the API and the check were moved into transactions or snapshot reads, or allowed to abort | Restored beside the new forms. Those that need a second batch now have over 4 MiB |
| The load beside the clients' kills audited one user in ten | Restored |
| Bug 2282's seed became a script | It fails without that fix |
| All others | As strict, or they follow a new policy of admission, routing or taking groups back |

Python read a mailbox with the limit of a billion that `c64d4c4` recommends, while two threads marked its messages as read. These are the queries that got `ABORTED`, of eight. [Bug 415](../bugs/bug-415-a-stored-cursor-is-taken-for-a-continuation.md) says why the last row stays.

| Messages | `c64d4c4` | `ea96afe4` | With full replies |
|---|---|---|---|
| 2,500 of 200 bytes | 0 | 7 | 0 |
| 8,000 of 200 bytes | 0 | 8 | 0 |
| 2,500 of 4,000 bytes | 0 | 7 | 7 |

## Findings

Bugs 2480 to 2484 are in [journal/bugs](../bugs/). The store gave no wrong answer in any of the first four, and the last is the check's own.

The check's nodes now move their partitions about once a second, and it fails if none has moved. It also keeps all its findings, and not only the first of each kind.
The simulator now judges what replicas say of their lag, and saturates them at random. Neither found anything. A first form of that judge also counted slots without writes, which no read can see.

**Wrong guesses.** We took the table of partitions' owners for a race, because a partition is posted before its heir is noted. But a worker's letters leave only at the end of its turn.
Syncs that overtake each other, snapshots' numbers on another worker, and a stream that boards before its session exists are harmless too.
We only read the sieves, the pacing, the vacancy's barrier, the waiter and the gateways' shares, and ran them under the check or the simulator.

## Runs of the check

The rate is 400 unless stated. Up to `f43f5547`, other work shared the cores. "Calm" counts requests that failed in a calm spell. Moves are those of partitions, and are undercounted.

| Code | Cores | Flags | Seed | Operations | Faults | Moves | Result |
|---|---|---|---|---|---|---|---|
| `ea96afe4` | 4 | | 37917661 | 50,436 | 10 | | **Calm, 1:** a query without an ancestor, not traced |
| With 2481 | 4 | | 845413859 | 187,758 | 66 | 1,612 | **Calm, 3:** such queries with a `read_time` |
| With traces | 4 | `--calm 95s` | 123965302 | 110,259 | 5 | 758 | **Calm, 18:** bugs 2480 and 2482 |
| | 4 | `--calm 95s --rate 500` | 983147972 | 128,926 | 4 | 498 | **Calm, 13:** five of 2482, six refusals for overload, and two for a project's limit that we did not diagnose |
| With 2480 | 4 | the same | the same | 119,940 | 5 | 424 | **Calm, 5:** 2482 |
| With 2482 | 4 | the same | the same | 230,791 | 16 | 966 | Passed |
| | 4 | `--secure --direct` | 35099134 | 162,739 | 48 | 1,324 | Passed |
| | 4 | `--provisional-reads --partitions 8 --restless 200ms` | 45857824 | 159,144 | 62 | 16,983 | Passed |
| `f43f5547` | 8 | `--nodes-per-region 3 --secure` | 183911416 | 230,838 | 90 | 2,568 | **A commit applied twice:** bug 2484 |
| | 4 | The first of `make test-check` | 871722801 | 41,577 | 12 | 160 | **Calm, 11:** see below |
| | 4 | the same | 981227348 | 60,589 | 5 | 396 | Passed |
| | 4 | the same | 142357736 | 52,994 | 11 | 299 | Passed |
| | 4 | Its second | 151502102 | 12,395 | 8 | 172 | Passed |
| | 4 | the same | 725508600 | 10,149 | 22 | 129 | Passed |
| | 4 | the same | 636784459 | 9,744 | 21 | 155 | Passed |
| `1de8609b` | 8 | `--nodes-per-region 3 --secure` | 920889150 | 225,483 | 37 | 2,936 | Passed |
| | 8 | `--provisional-reads --rate 800` | 870724909 | 318,998 | 39 | 3,220 | Passed |
| | 4 | `--direct` | 484567014 | 198,395 | 52 | 2,061 | Passed |
| | 8 | `--rate 1000` | 183042422 | 270,214 | 35 | 1,358 | Passed |
| | 8 | `--nodes-per-region 3 --secure --direct --rate 800` | 219729551 | 198,626 | 36 | 2,055 | Passed |
| | 8 | The first of `make test-check` | 682459505 | 48,864 | 18 | 551 | Passed |
| | 8 | the same | 814168119 | 59,338 | 34 | 227 | Passed |
| | 8 | the same | 799510146 | 67,865 | 7 | 361 | Passed |
| `f9eb5f5b` | 8 | `--secure --rate 600` | 85627527 | 158,070 | 56 | 1,150 | Passed |
| | 8 | `--provisional-reads --nodes-per-region 3` | 593021762 | 80,718 | 27 | 1,265 | Passed |

**The calm spell still needs cores of its own.** The run with eleven failures shared four with other work, at a load average of over 60. Workers were saturated, with turns of up to 170 ms. The seven cases that we read were refusals with `commit/turn`, and deadlines.

## Runs of the simulator

| Code | First seed | Five regions | Three | Seven | Shaken scripts | Failed |
|---|---|---|---|---|---|---|
| `c6a097f1` | 1799437768000 | 20,000 | | | | **1:** bug 2483 |
| `f43f5547` | 1799437974000 | 60,000 | 20,000 | 8,000 | 20,000 | 0 |
| `1de8609b` | 1799438967000 | 100,000 | 20,000 | 10,000 | 20,000 | 0 |
