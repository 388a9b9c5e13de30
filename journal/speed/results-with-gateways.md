# Results with gateways, beside c64d4c4

*Latency under rising load, and part of a comparison with other stores.*

Each section ran on a fresh virtual machine of 32 AMD EPYC cores, with `--release` builds. No `mail` run had a wrong answer. Times are in ms, and a cell lists the runs in order.

## Latency, and rising load

`68e3ba89` through gateways alternated with `c64d4c4`, which the new generator called with `--server FILE --direct`.
The flags were `mail --users 480000 --writes 2000 --warm-up 10 --audit-every 20`, with `--phases` of 15 s at 2,000 and 6 or 7 s at each higher rate.
A phase multiplies the busiest mailboxes' rates too. "Purge" is four partitions with `MIMALLOC_PURGE_DELAY=1000`, which ran twice. A dash is a p99 among the failures.

| | Writes a second | Write p50 | Write p99 | Home read p99 | Failed | Nodes' µs an operation |
|---|---|---|---|---|---|---|
| `c64d4c4` | 2,000 | 167, 162, 159 | 324, 314, 310 | 26, 11, 11 | 0 | 718, 675, 609 |
| | 3,000 | 195, 175, 179 | 404, 351, 351 | 84, 29, 31 | 0 | 568, 530, 598 |
| | 4,000 | 236, 230, 231 | 575, 482, 472 | 94, 62, 76 | 0 | 513, 499, 467 |
| 2 partitions | 2,000 | 81, 81, 80 | 237, 238, 237 | 6.1, 5.7, 5.8 | 0 | 381, 378, 364 |
| | 5,000 | 90, 89, 89 | 261, 254, 261 | 21, 18, 22 | 0 | 346, 327, 328 |
| | 7,000 | 103, 101, 122 | 289, 281, 508 | 76, 51, 253 | 0 | 235, 246, 247 |
| | 9,000 | 834, 628, 1333 | –, 6193, – | 6398, 2314, 7184 | 2149, 383, 5060 | 210, 224, 216 |
| | 11,000 | 3777, 3244, 3998 | 9404, 8978, – | 7078, 6357, 7488 | 254, 102, 1344 | 156, 147, 152 |
| 4 partitions | 2,000 | 81, 81, 81 | 237, 239, 237 | 5.8, 5.7, 5.9 | 0 | 448, 453, 483 |
| | 5,000 | 91, 93, 92 | 256, 258, 256 | 13, 15, 15 | 0 | 337, 342, 346 |
| | 7,000 | 98, 109, 102 | 276, 301, 278 | 32, 77, 37 | 0 | 273, 288, 281 |
| | 9,000 | 163, 207, 181 | 2372, 1440, 3359 | 1098, 536, 627 | 0 | 238, 248, 244 |
| | 11,000 | 1569, 1546, 1454 | 6103, 5325, 5669 | 2794, 1571, 2069 | 0 | 207, 196, 197 |
| Purge | 2,000 | 81, 81 | 238, 239 | 5.6, 5.7 | 0 | 436, 447 |
| | 5,000 | 91, 91 | 251, 253 | 12, 13 | 0 | 329, 318 |
| | 7,000 | 99, 99 | 269, 272 | 30, 32 | 0 | 273, 275 |
| | 9,000 | 157, 145 | 2232, 658 | 1092, 185 | 55, 0 | 240, 238 |
| | 11,000 | 3539, 1092 | 8167, 4366 | 5816, 1706 | 17, 0 | 205, 198 |

With two partitions the nodes stop at 15 to 18 cores, and the generator is on time. With four, it is 14 to 45 ms late at p99 at 9,000, so the machine itself is full. The purge delay gains about 3% of the CPU, and nothing clear at the limit.

At 2,000, any read's p99 was 70 in all runs (before: 74, 73, 73). The worst region's home transactions were 11.8, 11.8 and 11.7 over their floor (146, 145, 143).
A write took 6,694, 6,444 and 6,560 bytes of WAN (10,036, 9,598, 9,745), and a call 92, 93 and 90 µs in its gateway.

## Other ways to call, and 9,000 again

`943d88f7`. The host was busy in the second and third rounds: the virtual cores waited for 7, 147 and 237 s in all. The first two rows have 120,000 users, and 10 s at 2,000.
The others are `--users 480000 --writes 9000 --partitions 4`, reached in steps within 9 s.

| | Write p50 | Write p99 | Home read p50 | Home read p99 | Failed |
|---|---|---|---|---|---|
| `--direct` | 142, 143, 144 | 281, 265, 294 | 0.9, 1.0, 1.0 | 9.9, 9.4, 11 | 0 |
| `--provisional-reads` | 79, 79, 79 | 166, 167, 167 | 2.2 | 10, 8.6, 15 | 0 |
| 5,000 | 93, 120, 167 | 269, 294, 676 | 5.0, 9.1, 19 | 19, 52, 251 | 0 |
| 9,000 | 834, 2540, 5251 | 3772, 9306, – | 295, 901, 2355 | 1319, 7381, 9503 | 0, 339, 8905 |

A home read is 1.2 ms slower through a gateway. That, paid for each call, probably explains part of the missed medians.

`quorate serve --memory` answered its first commit 45, 45 and 46 ms after its start. Of 1,000 commits in turn over HTTP, the p50 was 1.0, 1.2 and 1.0, and the p99 22. That tail is unexplained.

## The release build

`make dist` failed twice, so there is no figure for the optimized build. The training ran to its end, after a build of 8 min 39 s.

1. Zig names headers below the working folder by relative paths, so bindgen found no `stdbool.h`. Zig now lives outside the checkout.
2. With that fix on `22a77c44`, and without training, the last link lacked `gettid`, which glibc has only since 2.30.

## Beside etcd and MongoDB

One round of `compare measure` at `22a77c44`, with the servers on eight cores. We wrongly guessed that a store takes under four minutes: that limit stopped Quorate and MongoDB, and one of 150 s stopped etcd.
Only the ends of their logs were kept. One MongoDB, Cassandra and the older commits were not run, so `compare/results` was not replaced.

| | Quorate | etcd | MongoDB |
|---|---|---|---|
| 80 inserts a second into one group, p50 / p99 | 72 / 129 | 84 / 165 | 142 / 196 |
| Of 80 updates a second of one counter, done | 11.3 | 12.6 | 23.8 |
| A dark region: p99 of writes / longest stall | not kept | 3295 / 2466 | 2194 / 531 |
| The most current reads a second | 88,818, at p99 171 and 90 µs | not finished | not finished |
| The most read-modify-writes | not finished | not reached | not reached |
