# Results of version 14

*The runs behind the manual's table. Version 14 serves 1.4 times the reads of the last release, and no more writes. Most targets for faults under heavy load are still missed.*

## The comparison

`8ca22a63`, `b299f29f` and `5637b1b` were built alike, with `cargo build --release` and today's compiler flags. They ran on a fresh machine of 32 virtual AMD EPYC cores, with their data on its one disk. No answer was wrong in any run that ended.
[The table](../../compare/results/table.md) and [the runs](../../compare/results/runs.jsonl) are stored with the comparison.

**It is two rounds, and not three.** A round took 19 minutes where we had planned for 15, and the time ran out in the third. Cassandra and the reads of absent users were left out. To save time, the parts ran as follows, with the stores' order and cores changed in each round.

| Steps of `compare measure STORE PATH STEP...` | Side by side | Servers' cores | Clients' cores | Time that the host took, in each round |
|---|---|---|---|---|
| `write` to `counter` | Three stores | 8 each | 8 for all | 0.03% and 0.03% |
| `write_most`, and the `read_most` of etcd and MongoDB | Two stores | 8 each | 8 each | **4.4%** and 0.1% |
| Quorate's `read_most` | Alone | 8 | 24 | 0.6% and 0.1% |

| Round by round | `8ca22a63` | `b299f29f` | `5637b1b` | One MongoDB | etcd |
|---|---|---|---|---|---|
| The most read-modify-writes | 7,276; 9,777 | 10,510; 9,777 | 9,095; 9,095 | 2,563; 2,563 | 4,657; 5,821 |
| µs for each | 1,107; 835 | 800; 835 | 930; 992 | 3,804; 3,400 | 1,508; 1,384 |
| The most current reads | 200,469; 173,472 | 173,472; 216,840 | 138,778; 138,778 | 10,953; 9,537 | 42,041; 48,584 |
| µs for each | 34; 23 | 31; 27 | 52; 52 | 732; 812 | 186; 167 |
| The generator's lateness one step beyond, ms | 4,471; 523 | 342; 1,651 | 315; 219 | 65; 3 | 27; 67 |

- **Four times etcd's writes is missed,** at 1.6 and 1.7 times. The servers' eight cores were full, and the generator was on time. The first round's 7,276 fell in the stretch in which the host took time away.
- **That is half of the 20,131 of [`1380228e`](results-at-1380228e.md#the-comparison),** while etcd and `5637b1b` did about what they had done then. That commit ran alone, and was built with `make fast`, which saves up to a fifth. Running side by side seems to be most of the rest: alone on another machine, `b2f5a414` later did 14,211 at 598 µs, in one run. That is 2.3 times the 6,050 that etcd had done alone.
- **The reads are 4.8 and 3.6 times etcd's.** The stored 50,000 was a skipped step, as we had thought. But this search now finds the limit of its own generator: in the second round, Quorate's servers used four of their eight cores. So it cannot tell today's code from `b299f29f`, as [`most_reads.py`](twice-the-reads.md) can.
- **MongoDB now finishes every step, but its tail cannot be trusted.** Its clients sent home reads 3 to 5 s late at p99, and writes from other regions 0.7 to 0.8 s late. Those are the first steps of their kinds, so its driver may have been opening connections, on cores that other stores' clients shared. We did not check that.
- **The emulator's own error** is taken while the servers start, which is why it is up to 35 ms beside Quorate. The steps' medians show no such delay.

The third round's first part ran while the host took 12% of the time, and its limit cut off `8ca22a63` and etcd, so it is not stored. MongoDB's home writes took 133 ms at p50 and 3,140 at p99 then, and its home reads 123 and 220. `b299f29f` and `5637b1b` did 8 and 11 conflicting updates a second, and their write p99s beside a dark region were 190 and 157.

The report used to call the higher of two runs their median. It now takes their mean.

## The last series

`b2f5a414` and `b299f29f` were built with `cargo build --release`, on another machine of the same kind. The layouts and the scripts are those of [the test before](results-at-158d1128.md#the-method). Cells list the three rounds in order, and times are in ms.

**The host took much of the time for about twenty minutes in the middle.** Figures from that stretch are in *italics*, and the manual's table leaves them out. Both commits suffered.

| The host's share of the time | Faults | `mail` | Saturation and overload | The smaller trials |
|---|---|---|---|---|
| Rounds 1; 2; 3 | 0.01; *3.4*; *13*% | 0.7; 0.4; *17*% | 0.01; *11*; 0.4% | 0.01; *13*; 0.02% |

### `mail` on the whole machine

Each run had a fresh demo on the disk, and 480,000 users. After 10 s of warm-up, 2,000 writes a second were measured for 12 s. The load then rose through the other steps, which lasted 6, 6 and 8 s.

| | `b299f29f` | `b2f5a414` |
|---|---|---|
| 2,000: write p50 / p99 | 74 / 227; 73 / 225; *84 / 244* | 73 / 225; 73 / 226; *84 / 245* |
| Home read p99 | 2.8; 2.5; *12* | 3.5; 3.3; *9.9* |
| µs of nodes + gateways | 397 + 128; 413 + 122; *526 + 130* | 364 + 118; 366 + 118; *551 + 124* |
| 10,000: write p50 / p99 | 94 / 261; 92 / 255; *308 / 2,568* | 104 / 285; 104 / 288; *179 / 453* |
| Home read p99 | 26; 32; *251* | 43; 43; *117* |
| 15,000: write p99 | 353; 280; *failed* | 404; 365; *failed* |
| Home read p99 | 91; 44; *failed* | 98; 69; *5,112* |
| µs of nodes + gateways | 135 + 27; 129 + 28; *109 + 31* | 138 + 25; 138 + 25; *122 + 31* |
| 20,000: write p99 | 4,825; 1,550; *failed* | 4,686; 3,105; *failed* |
| Failed calls in all steps | 23,261; 3,009; *604,072* | 11,869; 505; *1,241,984* |

No operation failed in the first two rounds. Neither commit carries the 20,000 that `1380228e` did when it was built with `make fast`. At 10,000, version 14's writes take 11 ms longer at the median, which may be its gateways' beats.

### CPU, saturation and overload

| | `b299f29f` | `b2f5a414` |
|---|---|---|
| `thread_costs.py 2145:17160`, µs | 212; *228*; 212 | 218; *231*; 215 |
| Of that, compaction | 11; *14*; 13 | 26; *22*; 26 |
| Its failed writes | 0; *8,689*; 0 | 0; *7,769*; 0 |
| `most_reads.py --first 90000`, side by side | 119,790; *9,000*; 144,946 | 175,385; *119,790*; 192,923 |
| A core for each region: the highest step that held | 3,512; *2,867*; none | 3,067; *2,867*; 2,340 |
| The most done in any step | 4,049; *3,712*; 2,190 | 3,948; *3,484*; 2,480 |
| Two cores for all nodes: the highest step that held | 1,616; *1,616*; none | 1,616; *1,386*; none |
| Twice 1,746: writes done a second | 1,834; *188*; 1,837 | 1,660; *178*; 1,720 |
| Failed calls then | 28,047; *165,895*; 25,622 | 21,570; *135,318*; 19,728 |
| Write p99, 5 to 10 s later | 4,301; *failed*; 485 | 1,081; *failed*; 1,362 |
| Write p99, 10 to 16 s later | 481; *failed*; 251 | 290; *failed*; 285 |
| Five times: writes done a second | 763; *89*; 967 | 987; *140*; 1,017 |
| Failed operations then | 146,193; *543,497*; 145,793 | 76,233; *473,810*; 80,986 |
| Write p99, 10 to 16 s later | 4,481; *failed*; 5,300 | 5,775; *failed*; 564 |

The overloads are multiples of the earlier test's saturation, which is 8% above this machine's. In the first round, `b299f29f` missed the step after 3,067 and then held 3,512.
The third round's searches began just after the trial of full mailboxes, and were slow in all four clusters although the host took little. We do not know why, and the manual leaves them out too.

### Faults

These ran on `b2f5a414` alone. It has the short lists after a reboot, which `9c32794e` took out again. The scripts were given a saturation of 2,862. "Cannot tell" means that the load was not carried even before the fault.

| Script | Round 1 | *Round 2* | *Round 3* |
|---|---|---|---|
| 6100 | Passed | Passed | Cannot tell |
| 6101 | Passed, with a write p99 of 1,133 | 1,708 operations failed | Cannot tell |
| 6102 | Cannot tell | Write p99 of 1,595 after the return | Cannot tell |
| 6103 | Passed | 1,064 calls failed | 4,697 operations failed |
| 6104, among the smaller trials | Passed | Passed | Passed, on a quiet machine |
| 6105 | Nothing failed, but the write p99 was 3,654 | The same, with 3,281 | 4,926 operations failed |

| `bench strain --writes 2003`: failed operations / calls, during and after | In memory | *TLS, on the disk* | *In memory* |
|---|---|---|---|
| A starved gateway, afterwards | 0 / 0 | 0 / 0 | 112 / 10,714 |
| Reboots | 0 / 0 | 115,135 / 571,756 | 142,115 / 700,881 |
| A burst, which follows the reboots | 5 / 4,091 | 8,052 / 39,771 | 21,080 / 93,048 |
| A dead node | 0 / 0 | 0 / 1,213 | 31,582 / 145,258 |
| A dark region | 0 / 0 | 0 / 185 | 27,878 / 135,262 |
| A narrow link, afterwards | 0 / 0 | 0 / 1,970 | 0 / 8,260 |
| A slow region | 17 / 26 | 37 / 326 | 14,725 / 111,910 |
| Targets missed | 14 | 30 | 42 |

No answer was wrong, and every read-back passed. The quiet round is the first in which reboots failed no call. But one round does not show a mend, and reboots still tip over a cluster that has less CPU to spare. The load was not lowered for TLS and the disk, so it was a larger share of that setup's saturation.

| On `b2f5a414` | Runs |
|---|---|
| 1,000 deliveries a second, p99 | 131; *177*; 131 |
| 80 contended writes with provisional reads, p99 | 435; *436*; 438 |
| 400 of those: failed, of about 6,000 | 111; *200*; 74 |
| `bench slow --writes 150 --regions us-central,eu-east --ms 100`, as a multiple of a dark region | 1.08; *3.69*; 1.05 |
| With `--ms 3000` | 1.12; *failed*; 1.08 |
| Its failed calls, in all regions | 1,488; *5,145, and 18 operations*; 1,668 |
| With `--fault stall` | 1.13; *12.9*; 1.11 |
| Script 6351: a commit before / beside a path that is slower by 0.1 s | 102 / 106; *210 / 314*; 100 / 103 |
| By 3 s | 101 / 106; *189 / 283*; 102 / 104 |

A stalled disk hangs altogether. One that is merely slow was not tried.

### Reboots on the last code

`fbfc9eb1` no longer has the short lists. Script 6101 ran on it four times side by side, with the same load as above, on a third machine whose host took 0.02% of the time. **It failed all four times.** No answer was wrong, and every read-back passed.

| During the reboots | Runs |
|---|---|
| Failed operations | 4,800; 0; 312; 2,744 |
| Failed calls | 26,033; 16; 243; 19,969 |
| Write p99 | Failed; 2,054; 4,514; failed |
| Failed calls in the next 10 s | 20,161; 0; 5,067; 21,481 |

That does not show what the short lists were worth. The machine was another, its saturation was not searched for, and the four clusters rebooted at the same moments.

### What the features cost `mail`

The features have no switches, so we took one profile of nodes and gateways at 2,000 writes a second, during the disturbed stretch. Each of its 28,325 samples was charged to the innermost function of ours on its stack, and 27% had none.

| Modules | Share | Aim |
|---|---|---|
| Tracing, `top` and sizes | 1.6%, or 2.7% with the wrapper of traced futures, into which other work is inlined | 2% |
| Expiry, the feed, erasure, deletions and declared indexes | 0.2% | 1% |
| Floors | One sample | 2% |

These are lower bounds, since they miss inlined code, larger messages and the cache's misses.

### Full mailboxes: a trial that failed

`mail --mailboxes full --users 36000 --secure --partitions 2 --set cache_mib=96` ran for both commits side by side, on one disk, while the host took 8% of the time. **Our limit of four minutes killed both preloads,** and the runs went on regardless, at 2,000 writes a second with `--memory-mib 512`.
Every run that ended reported 14,000 to 31,000 wrong answers, on both commits. We did not keep the examples, so we tried the likely cause on `fbfc9eb1` with 4,000 users. A preload that was cut off gave 8,640 wrong answers, whose examples were missing users, and a whole one gave none. So none of the figures below is a result.

| | `b299f29f` | `b2f5a414` |
|---|---|---|
| Data over memory | 6.1; 6.4; 6.7 | Ended; 8.1; ended |
| Write p99 | 462; 408; 316 | 1,937 |
| The nodes' µs for an operation | 435; 426; 438 | 558 |
| Bytes written on each node for a byte sent | 3.8; 3.6; 3.7 | 7.6 |
| The most that a node had resident, MiB | 398; 361; 346 | 468 |

**In two runs of three, a node of version 14 ended,** probably at its cgroup's limit, and none of `b299f29f` did. Its stores were larger, and probably still owed compactions from the preload.

## Large calls

`scripts/time_large_calls.py BINARY direct` had [printed nothing in 75 s](results-at-158d1128.md#imports-and-large-calls). We had guessed at a refused commit or a hang. But the script made 2,000 lookups in turn, and since version 13 each direct one waits 67 ms for a majority. A case now ends after two seconds, and JSON is timed too.

These are the two quiet rounds of the last series, in ms. In the disturbed round, both commits took up to twice as long.

| `b299f29f`, then `b2f5a414` | Through a gateway | Directly |
|---|---|---|
| Commits of 20,000 rows | 543; 550, then 535; 510 | 513; 516, then 513; 516 |
| 16 commits of 1 MB | 1,255; 1,246, then 1,217; 1,213 | 1,195; 1,190, then 1,169; 1,070 |
| gRPC: a commit of 4 MB | 203; 212, then 207; 217 | 202; 187, then 206; 188 |
| A query of 20,000 rows | 37; 30, then 41; 30 | 167; 163, then 168; 158 |
| A query of 16 MB | 59; 53, then 59; 51 | 310; 306, then 313; 310 |
| HTTP/1.1: a commit of 4 MB | 204; 202, then 212; 216 | 235; 226, then 239; 221 |
| A query of 20,000 rows | 39; 42, then 50; 35 | 172; 171, then 167; 166 |
| JSON: a commit of 500 times 1 kB | 162; 162, then 163; 163 | 174; 165, then 164; 162 |
| A commit of 4 MB | 233; 223, then 238; 235 | 299; 291, then 286; 276 |
| A query of 20,000 rows | 264; 258, then 249; 253 | 458; 399, then 451; 392 |
| A query of 16 MB | 114; 112, then 110; 101 | 372; 340, then 384; 343 |

Only commits of 4 MB through a gateway are slower in all three encodings and both rounds, by 2 to 7%.
