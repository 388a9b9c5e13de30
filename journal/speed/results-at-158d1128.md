# Results at `158d1128`

*An independent test compared version 14's code with `b299f29f` on a quiet machine. Hot groups, cuts, declared indexes and the feed meet most of their targets. Heavy overload, reboots at high load and a slow region do not.*

## In short

No answer was wrong in any run that ended, and every read-back passed.

| Target | Verdict |
|---|---|
| Unused features cost `mail` at most 1% | Met as a net figure: 3 to 5% less CPU than `48466a72`. Other changes may hide their cost |
| A saturation no lower than that of `b299f29f` | Equal with a core for each region, and 7% lower on shared cores, within a wide spread. The most writes done are 18% and 9% fewer |
| 90% done at twice the saturation | **Missed:** 77, 90 and 96% |
| 90% done at five times | **Missed:** 42, 54 and 59% |
| Normal latency 5 s after either | **Missed** in all six runs |
| 1,000 deliveries a second with a p99 of 140 ms | Met: 130 to 131 |
| `mail` with numbered deliveries has a write p99 of 165 | **Missed once:** 172, 159 and 159 |
| 80 contended writes a second with a p99 under 600 | Met: 430 to 445 |
| 400 of those | **Missed:** 1.2 to 1.9% failed, and us-central starves |
| A lookup of four in 25 ms, a query in 80, a query and a write in 370 | Met: 15, 73 and 369 at worst |
| Commits beside a slow region take 1.2 times those beside a dark one | Met for a delay of 500 ms: 1.02 to 1.09 |
| Scripts 6100 to 6105 pass three times of three | **Missed.** 6103 and 6104 passed both of their runs, 6100 and 6102 one of three, and 6101 and 6105 none |
| No call fails at 70% of saturation | Met for a starved gateway (after it), a dead node and a dark region. **Missed** for reboots, a burst and a slow region |
| Imports are no slower | **Missed** for single entities, by 16%. The other shapes overlap |
| Large commits and long queries are no slower | No difference beyond the spread, through gateways |
| Script 6050 | Met three times of three |
| The feed lags by under 5 s, for at most 15% more CPU | Met in two runs: 1.3 s at most, for 6% and 1% |

**Not measured:** a declared index at twenty million entities, full mailboxes of eight times the memory, JSON calls, direct calls, real disks and TLS.

## The method

All commits were built with `cargo build --release`, and ran in turn without a warm-up. The machine had 32 virtual AMD EPYC cores and nothing else to do. Four clusters ran side by side on eight cores each, with their data in memory and without TLS.
The newest generator made the load for all of them, except in imports and preloads, where each commit ran its own. Figures are in the order of the runs, and times are in ms.

There were two series, each on a fresh machine. The first measured `c4c34f17`. The second measured `158d1128`, which adds zstd's level 1, a wider window for the preload and some fixes.
The second ran out of time in its last run, so four of its trials have two runs. The host took under 0.2% of the cores' time, except where a table says otherwise.

[The earlier test](overload-at-a621a51b.md) describes the scripts and their layouts. Loads near saturation had 60,000 users, which is fewer than 240 for each write a second. A failed *call* is an error other than `ABORTED`, and a failed *operation* was retried for 10 s in vain.

## CPU for an operation

This is `scripts/thread_costs.py 2145:17160`, in µs for nodes and gateways together. `48466a72` ran beside each run of the other two, and the table has its runs beside `c4c34f17`. Beside `b299f29f` it took 227, 237 and 223.

| | `b299f29f` | `48466a72` | `c4c34f17` |
|---|---|---|---|
| In all | 211; 214; 210 | 224; 233; 234 | 215; 221; 227 |
| Workers | 126; 130; 128 | 124; 133; 129 | 121; 125; 125 |
| Gateways | 48; 49; 48 | 48; 52; 50 | 43; 44; 45 |
| Compaction | 15; 11; 12 | 29; 24; 30 | 27; 28; 32 |
| Write p99 | 265; 269; 265 | 270; 283; 295 | 266; 268; 272 |

So `c4c34f17` costs 5% more than `b299f29f`. Compaction takes 16 µs more, and workers and gateways give half of that back.

The second series repeated this. **Its comparison is not clean:** the runs of `b299f29f` had busier neighbours, and the host took 0.6% and 0.9% of the time in their first and third.

| | `b299f29f` | `158d1128` |
|---|---|---|
| In all | 227; 220; 245 | 216; 206; 209 |
| Workers | 136; 133; 145 | 123; 120; 120 |
| Gateways | 51; 50; 56 | 43; 42; 42 |
| Compaction | 14; 12; 17 | 25; 22; 24 |

The fair reading is that `158d1128` costs about what `b299f29f` did in the first series.

## Saturation

The load rose every 4 s, by 7% from 2,500 writes a second with a core for each region, and by 8% from 1,100 with five nodes on two cores. A step holds if nothing fails, the write p99 is under 400 ms, and the home read p99 is under 100.
A step can hold after an earlier one has missed, so the table has both readings.

| Writes a second | `b299f29f` | `c4c34f17` |
|---|---|---|
| **A core for each region:** the highest step that held | 4,014; 2,675; 2,862 | 4,014; 2,862; 2,675 |
| The last step before the first miss | 3,063; 2,675; 2,862 | 3,063; 2,862; 2,675 |
| The most done in any step | 4,652; 4,214; 4,795 | 4,405; 3,593; 3,800 |
| **Two cores for all nodes:** the highest step that held | 1,885; 1,616; 1,746 | 1,746; 1,283; 1,616 |
| The last step before the first miss | 1,616; 1,616; 1,100 | 1,746; 1,283; 1,283 |
| The most done in any step | 2,287; 1,902; 2,242 | 2,147; 1,852; 2,038 |

## Twice and five times the saturation

The nodes shared two cores. Both commits were offered multiples of 1,746 writes a second, the median of `b299f29f`, for 10 s, and 65% of it before and after. Shares are of that figure, and would be 8% higher of the new code's own 1,616.

| | `b299f29f` | `c4c34f17` |
|---|---|---|
| **Twice:** writes done | 98%; 77%; 92% | 77%; 90%; 96% |
| Failed calls then | 31,450; 41,597; 33,182 | 26,889; 23,985; 19,521 |
| Write p99, 5 to 10 s later | 555; 858; 400 | 2,314; 925; 846 |
| Failed calls then | 4,209; 9,052; 5,118 | 9,351; 6,394; 8,189 |
| Write p99, 10 to 16 s later, when no call failed | 289; 265; 271 | 295; 267; 263 |
| **Five times:** writes done | 44%; 39%; 45% | 42%; 54%; 59% |
| Reads done a second | 48,419; 45,470; 40,879 | 42,606; 42,588; 48,780 |
| Failed calls then | 198,474; 162,134; 189,657 | 294,088; 242,904; 266,005 |
| Failed calls, 5 to 10 s later | 133,594; 156,983; 187,842 | 210,350; 153,627; 74,280 |
| Write p99, 10 to 16 s later | 6,554; 3,854; 5,751 | 7,561; 6,291; 436 |
| Failed calls then | 11,056; 10,245; 15,423 | 38,886; 25,269; 2,742 |

At five times, both commits did about three times the saturation's reads, so the writes' share understates the work done. The generator retries for 10 s, so its load is not normal until 10 s after the burst.
All three runs of `b299f29f` at five times, and the first two of `c4c34f17`, had one or two failed operations before the burst.

## Hot groups, cuts and a slow region

These ran on `c4c34f17`, and `bench slow` on `158d1128`. `mail` had 250 writes a second and 60,000 users.

| | Aim | Runs |
|---|---|---|
| `bench hot --scenario deliveries`, p99 | 140 | 130.4; 130.8; 130.3 |
| `bench mail --numbered-deliveries`, write p99 | 165 | **172.3;** 158.7; 159.0 |
| `bench mail`, write p99 | | 224.5; 225.3; 226.3 |
| `bench hot --scenario contended --provisional-reads`, p99 | 600 | 430; 439; 445 |
| With `--rate 400`: failed, of about 6,000 | 0 | **75; 115; 71** |
| The median from us-central | | **3,244; 3,351; 3,146** |
| The highest median of the other regions | | 410; 427; 426 |
| `scripts/time_cuts.py`: a lookup of four groups | 25 | 13.4; 14.0; 14.6 |
| A query without an ancestor | 80 | 72.3; 72.3; 72.5 |
| A transaction that queries and writes | 370 | 368.3; 368.9; 367.6 |
| `bench slow --rest 5`: the worst delivery, as a multiple of that beside a dark region | 1.2 | 1.08; 1.02; 1.09 |

The deliveries' medians were 45 ms from us-central and 128 from eu-east, so us-central led. Nothing failed in any row but the one that says so.
At 400 a second the region that is quickest at 80 waits eight times as long as the others. The cause has not been traced.

## Faults at high load

All of this ran on `158d1128` alone. The scripts were unchanged, and were given a saturation of 2,862. Script 6100 searched for its own, and found 50,176, 62,941 and 50,176 reads a second.
The host took 0.6% and 0.9% of the time in the first and third runs of 6101, 6105, and the first three cases of `bench strain`.

| Script | Passed | | Aim | Runs |
|---|---|---|---|---|
| **6100** | 1 of 3 | Share done of what the CPU allows | 80% | 72%; 61%; 126% |
| | | Read p99 afterwards, when nothing failed | 100 | 386; 2,351; 10 |
| **6101** | 0 of 3 | Failed operations | 0 | 0; 0; **40,067** |
| | | Failed calls | 0 | 1; 1; **82,446** |
| | | Write p99 | 2,000 | 1,169; 1,053; failed |
| | | Failed calls in the next 10 s | 0 | 0; 0; **103,001** |
| **6102** | 1 of 3 | Write p99 while the node is dead | 800 | 598; 584; 465 |
| | | Write p99 after its return. Nothing failed | 800 | 1,602; 571; 1,266 |
| **6103** | 2 of 2 | Share done. Nothing failed | 85% | 126%; 127% |
| **6104** | 2 of 2 | Share done of what the link allows | 85% | 95%; 97% |
| | | Read p50 | 200 | 121; 115 |
| **6105** | 0 of 3 | Failed operations | 0 | 1; 4; 4 |
| | | Failed calls, during it and after | 0 | 1; 6; 6 |
| | | Write p99 | 2,000 | 3,211; 3,506; 3,658 |

`quorate bench strain --writes 2003`, which is 70% of that saturation, ran on a core for each region. One cluster took the first three cases in turn, and another the last four.

| Case | | Aim | Runs |
|---|---|---|---|
| **A starved gateway** | Share done of what is possible | 80% | 127%; 125%; 127% |
| | Read p99 afterwards, when nothing failed | 100 | 38; 42; 335 |
| **Reboots** | Failed operations | 0 | 20,945; 5; 48,531 |
| | Failed calls | 0 | 114,138; 1,500; 237,273 |
| | Write p99 | 2,000 | failed; 3,764; failed |
| | Read p99 | 500 | 3,379; 910; failed |
| | Failed calls in the next 16 s | 0 | 36,413; 0; 122,250 |
| **A burst** | Failed calls, during it and while it drains | 0 | 608; 5; 449 |
| | Share done of what is possible | 85% | 82%; 136%; 133% |
| **A dead node.** Nothing failed | Write p99, during it | 800 | 873; 689 |
| | Read p99, during it | 300 | 313; 256 |
| | Write p99, after it | 800 | 760; 628 |
| **A dark region.** Nothing failed | Write p99, during it | 800 | 741; 834 |
| | Read p99, during it | 300 | 265; 354 |
| | Write p99, after it | 800 | 690; 529 |
| **A narrow link** | Its read p50 | 200 | 800; 570 |
| | Share done of what is possible | 85% | 92%; 97% |
| | Read p99 afterwards, when nothing failed | 200 | 210; 312 |
| **A slow region** | Failed operations | 0 | 3; 3 |
| | Failed calls | 0 | 4; 6 |
| | Write p99 | 2,000 | 2,662; 2,707 |

**Reboots still either pass almost unharmed or tip the cluster over,** and it stays down after the last one. The three collapses came in the runs in which the host took time away, so under 1% of stolen time may be enough.
The starved gateway did more than the case thinks possible, so it was hardly starved.

## Imports and large calls

This is `scripts/time_transfer.py BINARY 100000`, a preload of 100,000 users, and `scripts/time_large_calls.py BINARY gateway`.
The host took 5% of the time in the second run of `b299f29f`, and 0.5% in its third. Three runs of the transfer met the test's limit of 75 s before their last comparison of contents.

| | `b299f29f` | `c4c34f17` |
|---|---|---|
| Import of mailboxes, entities a second | 11,427; 6,821; 9,303 | 10,188; 9,544; 15,735 |
| Of one group | 18,827; 15,000; 16,333 | 16,109; 14,321; 19,109 |
| Of single entities | 7,294; 7,067; 7,102 | **6,413; 5,992; 5,245** |
| Export of mailboxes | 28,151; 23,183; 27,350 | 33,998; 36,638; 24,859 |
| Of one group | 23,247; 19,611; 20,102 | 21,824; 18,933; 23,996 |
| Of single entities | 9,796; cut off; 9,506 | 13,268; 13,409; 15,202 |
| The preload, in seconds | 12.8; 20.3; 14.5 | 14.6; 14.3; 14.5 |
| Commits of 20,000 rows | 522; 792; 560 | 547; 540; 545 |
| 16 commits of 1 MB | 1,256; 1,342; 1,292 | 1,264; 1,226; 1,235 |
| gRPC: a commit of 500 times 1 kB | 153; 210; 157 | 152; 154; 155 |
| A commit of 4 MB | 223; 387; 226 | 219; 217; 244 |
| A query of 20,000 rows | 34; 76; 44 | 43; 42; 44 |
| A query of 16 MB | 58; 130; 89 | 67; 60; 79 |
| HTTP/1.1: a commit of 500 times 1 kB | 160; 195; 163 | 161; 156; 158 |
| A commit of 4 MB | 215; 292; 269 | 249; 227; 252 |
| A query of 20,000 rows | 38; 88; 63 | 53; 37; 54 |
| A query of 16 MB | 37; 72; 64 | 52; 40; 62 |

The one undisturbed run of `b299f29f` was quicker at most queries than the new code, so a loss there is not ruled out.
With `direct`, the script printed nothing within 75 s in all three runs of both commits, where it takes 10 s through a gateway. The cause has not been traced.

## A declared index, and the feed

Both ran on `158d1128`. In script 6050, a page of 500 keys took 70, 64 and 58 ms among 200,000 messages, and 71, 63 and 60 among two million.

`scripts/follow_mail.py --rounds 1 --seconds 20 -- --writes 1000 --users 3000 --mailboxes full` ran twice, and the copy equalled the export both times. The saturation with those mailboxes was not searched for.
An operation took 296 and 285 µs without the feed, and 314 and 288 with it. In both runs, lines were late by 0.7 s at the median, 1.19 s at p99 and 1.26 s at most.
