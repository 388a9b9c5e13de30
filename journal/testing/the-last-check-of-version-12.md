# The last check of version 12

*Every run of the independent review from `bea1be27` to `52453a03`, and what it found. The last code did not pass.*

2027-01-08

## Findings

| [Bug](../bugs/README.md) | Found by | State |
|---|---|---|
| 2530: two regions take a group back for ever | A seed | Fixed |
| 2531: a write that is long gone keeps its turn | The check | Fixed |
| 2532: two malformed values make a node panic | The fuzzers | Fixed after `52453a03` |
| 2533: a transaction at a recent time reads two states | The check | **Open, a wrong answer** |
| 1400: stale reads for longer than was stated | The check, twice | **Open, a wrong answer.** The check's limit is unchanged |
| 2534: a recovery stands still | Up to four seeds | **Open** |
| Queries without an ancestor are refused for their project's share | The check, three times | **Not diagnosed, and it has no test.** It showed after five minutes or more, in calm spells, and twice for 20 s in an audit |
| A failure of the fuzzer `formats` | Its last run | **Open, with no test** |

The promises were compared with `check/coverage.tsv`, which gained seven rows. The check now also announces reboots, and changes indexes, so an earlier seed draws other faults. `make fuzz` had left out `http2`.

Others' changes to tests up to `1380228e` are as strict, with two exceptions. A shared helper took a malformed metric for zero, which was mended. And `one_slow_peer_*` follows a policy that was reversed on purpose.
Bug 2630 narrowed what conflicts with a query, so 4,800 transactions ran random ones. None committed over a changed answer. The fix of bug 2640 was neither reviewed nor run.

## The check

"Calm" counts groups with a request that failed in a calm spell. Up to `bea1be27`, compilers shared the cores at a load average of over 100: idle priority holds only within one login session.

| Code | Cores | Flags | Seed | Seconds | Result |
|---|---|---|---|---|---|
| `bea1be27` | 4 | The first of `make test-check`, three times | 670934128 | 93, 98, 91 | **Calm, 3;** passed; **calm, 1.** Turns took up to 130 ms, which fits known issue 972 |
| | 4 | `--secure` | 328426099 | 373 | Passed |
| | 4 | `--regions 3 --provisional-reads` | | 354 | Passed |
| | 4 | `--regions 7` | 401355048 | 441 | **Calm, 16** |
| | 8 | `--nodes-per-region 2 --secure --provisional-reads` | 38732722 | 668 | **Calm, 47,** nearly all `commit/turn` |
| | 4 | Ten kinds of fault with the new ones, no calm | 22822845 | 336 | Passed |
| | 4 | Mostly announced reboots, no calm | 135979804 | 350 | **Bug 2531** |
| `0ed1c220` | 8 | The first of `make test-check` with the old faults, three times | 670934128 | 127, 123, 83 | Passed |
| `1380228e` | 8 | `--secure --rate 800`, interrupted | 777135728 | 140 | **1400** |
| | 8 | `--direct --faults standstill` | 149103230 | 106 | Passed |
| `52453a03` | 8 | `--secure --rate 800` | 777135728 | 534 | **1400, 2533; the share: calm, 10, and an audit** |
| | 8 | `--rate 800` | 94871803 | 739 | **Calm, 9, and an audit,** by queries without an ancestor |
| | 6 | `--secure --direct --rate 500` | 505115616 | 649 | **Calm, 6,** the first `commit/turn` |
| | 6 | `--regions 3 --secure --provisional-reads --rate 500` | 78431100 | 545 | Passed |
| | 6 | `--provisional-reads --nodes-per-region 2 --rate 400` | 30062845 | 652 | **Calm, 1:** the share |
| | 6 | `--regions 7 --rate 400` | 145686221 | 478 | Passed |

The last six judged 3.4 million operations under 753 faults. None reported a lost write. A run that fails restores no backup.

## The simulator

| Code | Five regions | Three | Seven | One | Shaken scripts |
|---|---|---|---|---|---|
| `bea1be27` | **1** of 250,000: bug 2530 | 0 of 20,000 | | | |
| With 2530 | 0 of 200,000 | | 0 of 20,000 | | **1** of 30,000: bug 2554 |
| `0ed1c220` | 0 of 100,000, and 0 of 50,000 in a trial with visitors' reads | | | | |
| `1380228e` | | | | | 0 of 100,000 in `divergence` |
| `52453a03` | **2** of 500,000 from 1799448261000000 | **1** of 60,000 | **1** of 30,000 | 0 of 20,000 | 0 of 100,000 |

A seed takes about 14 ms of one core.

## The fuzzers

All seven ran side by side at idle priority, so each had only part of a core.

| Code | Minutes | Result |
|---|---|---|
| `bea1be27` | 20 | Passed |
| `1380228e` | 20 | **`peers` and `stored`:** bug 2532. **`encodings`:** a key quoted the error that its check looks for |
| `52453a03` with 2532 | 18 | **`formats` failed** |

[Its input](../../fuzz/regressions/formats/a_record_with_empty_steps) is a record that decodes, but no longer does once it has been revised and encoded. By reading, its malformed rows begin with the mark of recent steps, and the target does not ask whether the rows are sound.
The result is an error, and no wrong row. It is not fixed.

## The outside audit's scripts

At `52453a03`, 160 of 164 pass. 46 and 261 are known issues. 257 and 270 [need another set-up](earlier-faults-tried-again.md), which was not run again.

At `bea1be27`, on shared cores, 236 failed too: a call took 2.7 s, where 2 are allowed. Alone, in turn with `c64d4c4`, both took 0.1 to 0.2 s in three runs. Nine scripts could not start their demo, and passed in a network namespace of their own.
