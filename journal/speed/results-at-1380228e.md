# Results at 1380228e, beside older versions, MongoDB and etcd

*The runs behind the manual's one table.*

2027-01-08, on fresh virtual machines of 32 AMD EPYC cores. `1380228e` is built as `make fast` does, with a profile trained at `31f0078e`, an hour earlier. `c64d4c4` and `5637b1b` are `--release` builds with the same RocksDB.
So part of our lead over them is [the build's](the-build-for-releases.md). No run reported a wrong answer. Times are in ms, and a cell lists alternating rounds in order.

## `mail`

    quorate demo --dir D --gateways          # or an older binary's, without --gateways
    mail="quorate bench mail --dir D --seed S --users 480000 --audit-every 20"
    $mail --stage preload --writes 2000
    $mail --stage first-run --writes 2000 --warm-up 10 --seconds 15
    $mail --stage later-run --writes 9000 --warm-up 0 --phases a:2:0.5,b:2:0.7778,9000:20:1
    $mail --stage later-run --writes 15000 --warm-up 0 --phases a:2:0.4,b:2:0.6,12000:8:0.8,15000:8:1,17500:8:1.1667,20000:8:1.3333

The older versions' later run had `--writes 3000` and phases of 6 s. The seeds were 235746836, 914894485 and 1058725284; 1548204990, 977403166 and 951047631; 1996323055, 1057874085 and 792605942. Nothing failed.

| At 2,000 writes a second | `1380228e` | `c64d4c4` | `5637b1b` |
|---|---|---|---|
| Write p50 | 73.0, 72.6, 72.4 | 160, 160, 161 | 75.5, 76.0, 74.9 |
| Write p99 | 226, 224, 224 | 308, 317, 315 | 230, 231, 228 |
| At home, p50 over the floor, in the worst region | 3.3, 3.0, 2.8 | 144, 143, 143 | 6.0, 6.4, 5.5 |
| Home read p50 | 0.54, 0.49, 0.46 | 1.8, 1.7, 1.7 | 0.62, 0.65, 0.59 |
| Home read p99 | 2.5, 1.9, 1.7 | 11, 11, 10 | 2.6, 3.1, 2.5 |
| Any read's p99 | 66, 66, 66 | 73, 73, 73 | 69, 71, 69 |
| Nodes' µs an operation | 302, 315, 284 | 660, 643, 670 | 618, 693, 607 |
| Gateways' µs a call | 86, 76, 75 | | |
| WAN bytes a write | 6548, 6479, 6549 | 9412, 9948, 9599 | 8719, 8955, 8245 |

| | Writes a second | Write p50 | Write p99 | Home read p99 | Nodes' µs an operation |
|---|---|---|---|---|---|
| `1380228e` | 9,000 | 91, 89, 90 | 259, 250, 261 | 25, 16, 20 | 136, 87, 86 |
| | 12,000 | 92, 89, 90 | 265, 266, 256 | 32, 28, 31 | 106, 86, 94 |
| | 15,000 | 94, 92, 92 | 263, 257, 258 | 27, 29, 25 | 112, 95, 99 |
| | 17,500 | 98, 93, 95 | 275, 256, 263 | 36, 28, 32 | 108, 99, 104 |
| | 20,000 | 119, 98, 112 | 329, 272, 290 | 76, 34, 57 | 103, 94, 100 |
| `c64d4c4` | 2,500 | 167, 166, 170 | 318, 333, 338 | 14, 14, 26 | 602, 587, 638 |
| | 3,000 | 182, 172, 174 | 357, 333, 350 | 40, 20, 20 | 575, 484, 540 |
| | 3,500 | 188, 205, 192 | 380, 551, 398 | 46, 139, 55 | 520, 513, 482 |
| | 4,000 | 208, 219, 226 | 597, 447, 462 | 130, 66, 56 | 467, 494, 478 |
| `5637b1b` | 3,000 | 77, 77, 76 | 232, 233, 231 | 3.8, 3.5, 3.1 | 619, 621, 586 |
| | 4,000 | 80, 82, 83 | 237, 245, 242 | 5.9, 8.4, 7.8 | 551, 554, 562 |
| | 5,000 | 91, 95, 95 | 259, 267, 267 | 15, 17, 16 | 505, 503, 507 |
| | 6,000 | 109, 135, 111 | 289, 357, 292 | 29, 55, 30 | 445, 457, 449 |

Gateways took 15 to 19 µs a call. We had not expected to pass the last step, so a second machine ran `--writes 20000` for 20 s after a ramp of 10, and then two steps of 8 s.
**Its host was busy in the first round:** the cores waited for 386 s. `5637b1b` ran only then, and failed 119 writes at 6,000, 19,077 at 7,000 and 31,841 at 8,000.

| Writes a second | Write p99 | Home read p99 | Failed | Nodes' µs |
|---|---|---|---|---|
| 20,000 | **2306**, 279, 287 | **331**, 42, 51 | 0 | 101, 96, 97 |
| 22,500 | failed, 361, 686 | 1188, 90, 237 | 8440, 0, 0 | 95, 95, 93 |
| 25,000 | 9142, 1962, 3879 | 2912, 488, 653 | 550, 0, 0 | 88, 90, 90 |

### Three times the roofline

The estimate is 32 µs an operation: 220 for a write, and 8 for a read. In one run at 15,000, writes without any reads cost 845 µs each, so most of the gap is theirs.
In a profile of the mix at that rate, workers had 76% of the nodes' samples, RocksDB's flushes and compactions 15%, checkpoints 4% and the log's writer 2%.
The workers' time is flat: kernel 17%, protocol 14%, store 13%, our other crates 12%, entities 11%, copying 9%, libraries 9%, checksums 6%, RocksDB 4%, allocator 4%. A profile of `write_most` was as flat, so we changed nothing.

### The smaller runs

| `bench mail` with | | |
|---|---|---|
| `--users 120000 --warm-up 2 --seconds 5 --direct` | Write p50 | 136, 136, 136 |
| The same with `--provisional-reads` instead | Write p99 | 159, 158, 159 |
| `--writes 5000 --users 40000 --warm-up 4 --seconds 5 --partitions 2` | Nodes' µs | 75, 78, 98, at a write p50 of 87 |
| The same with `--nodes-per-region 3 --partitions 8` | Nodes' µs; gateways' | **221, 236, 239**, at 79; 28, 29, 31 |
| `--warm-up 180 --seconds 15`, once | Any read's p99 | 15.7 |

## Large calls

`scripts/time_large_calls.py BINARY direct|gateway --partitions 2`, side by side on ten cores each. Through a gateway, two medians are slower by 2 and 23%, and one is level. `c64d4c4` has no import to compare with.

| | `c64d4c4` | Directly | Through a gateway |
|---|---|---|---|
| 20,000 small rows | 544, 550, 561 | 512, 496, 503 | 522, 515, 524 |
| 16 entities of 1 MB | 1106, 1108, 1116 | 1103, 1105, 1098 | **1127, 1149, 1129** |
| gRPC: 500 times 1 kB | 151.3, 153.6, 154.3 | 150, 150, 150 | **154.7, 152.4, 153.8** |
| A commit of 4 MB | 255, 242, 257 | 210, 193, 205 | 204, 209, 207 |
| A query for the rows | 64, 57, 64 | 36, 34, 39 | 40, 36, 37 |
| A query for the 16 MB | 64, 61.1, 59 | 54, 50, 56 | 62, 58, 60.9 |
| A lookup | 0.62, 0.51, 0.59 | 0.42, 0.35, 0.41 | 0.47, 0.45, 0.40 |
| HTTP/1.1: 500 times 1 kB | 159, 162, 162 | 152, 148, 149 | 152, 153, 153 |
| A commit of 4 MB | 250, 227, 241 | 212, 195, 256 | 233, 222, 277 |
| A query for the rows | 53, 44, 60 | 47, 35, 49 | 43, 40, 50 |
| A query for the 16 MB | 39, 40, 47 | 37, 32, 39 | **50, 40, 49** |
| A lookup | 0.35, 0.35, 0.36 | 0.34, 0.32, 0.33 | 0.33, 0.32, 0.35 |

## The comparison

There was no time for a whole `make compare`, so `compare/results/runs.jsonl` is put together from the logs of `compare measure STORE PATH STEP...`. Cassandra was not run.

- **The most** ran alone, with `SERVER_CORES=0-7 taskset -c 8-31`. The hints for `read_most=` and `write_most=` were 180000 and 12500 for us, 60000 and 2500 for `c64d4c4`, 50000 and 3500 for `5637b1b`, 40000 and 5500 for etcd, and 7500 and 1800 for one MongoDB.
  Our time limits ended the older versions' reads, and the writes of `5637b1b` and MongoDB, before their second miss and their audit. Those are lower bounds.
- **The other steps** ran side by side, on one disk. Our three versions had four cores each, and MongoDB eight. Most of etcd's ran earlier, on eight cores of another machine. The emulator's error is taken while all these servers start.

| median (least to most) | Quorate | c64d4c4 | 5637b1b | MongoDB | One MongoDB | etcd |
|---|---|---|---|---|---|---|
| Read-modify-write at home, p50, ms | **69** (69 to 70) | **178** (176 to 193) | **70** (70 to 72) | **90** (89 to 103) | not run | **214** (214 to 216) |
| Read-modify-write at home, p99, ms | **100** (100 to 106) | **254** (253 to 269) | **102** (101 to 104) | **669** (658 to 1706) | not run | **484** (483 to 489) |
| Read-modify-write away from home, p50, ms | **171** (171 to 173) | **260** (255 to 276) | **172** (172 to 173) | not run | not run | **214** (211 to 217) |
| Read-modify-write away from home, p99, ms | **256** (255 to 257) | **327** (318 to 344) | **257** (257 to 260) | not run | not run | **483** (481 to 484) |
| Current read at home, p50, ms | **0.6** (0.6 to 0.8) | **0.7** (0.7 to 0.9) | **0.7** (0.6 to 0.8) | **104** (104 to 104) | not run | **136** (136 to 136) |
| Current read at home, p99, ms | **1.8** (1.7 to 2.1) | **2.5** (1.9 to 3.4) | **1.7** (1.6 to 2.0) | **882** (882 to 882) | not run | **319** (318 to 319) |
| Current read away from home, p50, ms | **66** (66 to 66) | **67** (67 to 67) | **67** (66 to 67) | not run | not run | **136** (134 to 136) |
| Current read away from home, p99, ms | **97** (97 to 98) | **98** (98 to 99) | **99** (99 to 101) | not run | not run | **318** (317 to 319) |
| A region goes dark: longest stall elsewhere, ms | **21** (21 to 22) | **26** (23 to 28) | **23** (19.6 to 24) | **63** (63 to 63) | not run | **2240** (2125 to 2428) |
| A region goes dark: p99 of writes elsewhere, ms | **130** (130 to 141) | **281** (281 to 301) | **133** (132 to 144) | **250** (250 to 250) | not run | **2824** (2590 to 2981) |
| A region is slow: longest stall elsewhere, ms | **22** (18.7 to 24) | **38** (38 to 40) | **20** (17.9 to 23) | not run | not run | **472** (456 to 510) |
| A region is slow: p99 of writes elsewhere, ms | **131** (131 to 135) | **331** (322 to 352) | **133** (132 to 139) | not run | not run | **2775** (2642 to 8617) |
| One group, 80 inserts offered: done, a second | **80** (79 to 80) | **79** (79 to 79) | **79** (79 to 79) | **79** (79 to 79) | not run | **79** (79 to 79) |
| One group, 80 inserts offered: p99, ms | **159** (129 to 195) | **192** (188 to 220) | **166** (160 to 184) | **197** (197 to 197) | not run | **167** (165 to 169) |
| One counter, 80 updates offered: done, a second | **14.0** (13.2 to 15.1) | **9.0** (8.1 to 9.2) | **16.4** (16.1 to 16.8) | **23** (23 to 23) | not run | **13.4** (13.2 to 13.5) |
| CPU of a read-modify-write, at 300 a second, µs | **2812** (2742 to 3171) | **9108** (8812 to 9279) | **3896** (3708 to 4846) | **14446** (14058 to 16104) | not run | **5029** (4938 to 5633) |
| The most read-modify-writes, a second | **20131** (13750 to 20131) | **4429** (4429 to 4429) | **9078** (9078 to 9078) | not run | **2635** (2396 to 2635) | **6050** (6050 to 6655) |
| CPU of each, at that rate, µs | **439** (424 to 584) | **1836** (1836 to 1836) | **866** (866 to 866) | not run | **3117** (3057 to 3117) | **1288** (1240 to 1338) |
| CPU of a read, at 1,000 a second, µs | **375** (352 to 442) | **785** (681 to 850) | **305** (260 to 330) | **4695** (4695 to 4695) | not run | **696** (678 to 750) |
| The most current reads, a second | **50000** (50000 to 50000) | **171187** (171187 to 171187) | **156921** (156921 to 156921) | not run | **10981** (9982 to 10981) | **53240** (44000 to 58564) |
| CPU of each, at that rate, µs | **56** (53 to 64) | **39** (39 to 39) | **47** (47 to 47) | not run | **798** (730 to 798) | **152** (139 to 176) |
| The most current reads of users that do not exist, a second | not run | not run | not run | not run | not run | not run |
| The emulator's own error, on its worst link, ms | **54** (3.8 to 71) | **52** (0.7 to 536) | **1.5** (0.7 to 3.7) | **0.5** (0.5 to 0.5) | not run | **0.3** (0.3 to 0.4) |

Round by round, we carried 2.3, 3.3 and 3.0 times etcd's writes.

**Four times its reads is not shown, and our hint was a mistake.** It took the search from 50,000 straight to 180,000, which failed in all three rounds, with the generator itself 0.6 to 7 s late. So 50,000 is only the last step that passed.
The older versions climbed by tenths, and passed 157,000 and 171,000 without gateways. We cannot tell from this whether the generator or our servers fail at such a jump. On four busy cores, [gradual steps](what-the-comparison-measured.md) had reached 111,000 to 173,000.
Four times etcd would be 213,000. The next run should take `read_most=50000`.

**MongoDB's five sets were unsteady, which may be our setup's fault.** With 2 s of warm-up their primaries changed under the first step, whose p99 was 9.0, 4.6 and over 10 s. The runs above have 30 s.
Two of them still ended before the second step, because not every user could be written. Its medians are fairer than its p99s.
