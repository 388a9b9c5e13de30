# Results at 00a692ba, beside c64d4c4, etcd and MongoDB

*Three alternating rounds of plain release builds.*

Three rounds ran on a fresh virtual machine of 32 AMD EPYC cores. Each took `c64d4c4`, `00a692ba` with two partitions (the default there), the same with four, and then the rivals.
No run reported a wrong answer. Times are in ms, a cell lists the rounds in order, and a dash is a p99 among the failures.

**Both sides are plain `--release` builds,** each with its own `.cargo/config.toml`. The plan was `make fast` for the new side. We wrongly guessed that it takes twelve minutes, and our own limit of 1,000 s
stopped it while it was compiling. (`c64d4c4` was built beside it, at low priority.) So the build that we release has still not been timed on a quiet machine.

**The host was busy at first.** The virtual cores waited for it for 448 s during the first round's `mail`, for 454 s from then to the end of the second round's `mail`, and for 6 s in all the rest.

## The commands

    quorate demo --dir D --port 0 --gateways          # or with --partitions 4; or c64d4c4's, without --gateways
    mail="quorate bench mail --dir D --seed S --users 480000 --audit-every 20"      # with --direct for c64d4c4
    $mail --stage preload --writes 2000
    $mail --stage first-run --writes 2000 --warm-up 10 --seconds 15
    $mail --stage later-run --writes 9000 --warm-up 0 --phases ...                  # --writes 3000 for c64d4c4

The generator is always the new one. The phases follow each other without a rest, and scale the busiest mailboxes' rates too. Four partitions skipped the run at 2,000, so their phases were the `first-run`.

| | Phases, in writes a second | Seeds |
|---|---|---|
| `c64d4c4` | 2,000 for 4 s, 2,500 for 5 s, then 6 s each | 1902220982, 1673681514, 840270916 |
| 2 partitions | 4,500 and 7,000 for 4 s each, 9,000 for 20 s, then 6 s each | 1843784752, 185715116, 111918339 |
| 4 partitions | 2,000, 3,000, 4,500 and 7,000 for 4 s each, 9,000 for 8 s, then 6 s each, and 17,000 for 5 s | 1035230840, 1864229233, 1923790300 |

## At 2,000 writes a second

| | `00a692ba` | `c64d4c4` |
|---|---|---|
| Write p50 | 74.6, 74.1, 73.0 | 176, 177, 161 |
| Write p99 | 228, 227, 225 | 345, 346, 311 |
| At home, p50 over the floor, in the worst region | 5.3, 4.6, 3.6 | 154, 154, 144 |
| Home read p50 | 0.92, 0.87, 0.61 | 2.9, 2.8, 1.8 |
| Home read p99 | 4.3, 4.8, 1.9 | 22, 28, 12 |
| Any read's p99 | 67, 67, 66 | 76, 76, 73 |
| Nodes' µs an operation | 380, 391, 338 | 755, 783, 684 |
| Gateways' µs a call | 110, 112, 104 | |
| WAN bytes a write | 6,176, 6,398, 6,526 | 9,932, 9,846, 10,257 |
| Failed | 0 | 0 |

At this load the nodes cost what [they did at `68e3ba89`](results-with-gateways.md), and the gateways more. That was another machine, on which `c64d4c4` was a tenth cheaper.

## Rising load

The limits of `--saturate` are a p99 of 400 for writes and 100 for home reads.

| | Writes a second | Write p50 | Write p99 | Home read p99 | Failed | Nodes' µs an operation | Gateways' µs a call |
|---|---|---|---|---|---|---|---|
| `c64d4c4` | 2,500 | 198, 201, 167 | 402, 359, 331 | 31, 39, 12 | 0 | 672, 557, 607 | |
| | 3,000 | 228, 310, 175 | 458, 682, 349 | 52, 127, 24 | 0 | 633, 535, 562 | |
| | 3,500 | 272, 546, 201 | 598, –, 496 | 115, 1292, 105 | 0, 287, 0 | 596, 529, 575 | |
| | 4,000 | 343, 1339, 211 | 751, 9257, 424 | 152, 7479, 44 | 0, 302, 0 | 498, 447, 429 | |
| 2 partitions | 9,000 | 175, 90, 93 | 1012, 252, 266 | 152, 17, 24 | 0 | 180, 141, 155 | 28, 21, 23 |
| | 10,500 | 358, 92, 116 | 8208, 270, 312 | 4358, 23, 44 | 1520, 0, 0 | 127, 108, 122 | 26, 20, 22 |
| | 12,000 | 429, 127, 197 | –, 546, 3101 | –, 138, 2040 | 26517, 0, 583 | 124, 108, 110 | 23, 20, 21 |
| | 13,500 | 2556, 149, 347 | –, 1753, – | –, 178, 8798 | 136274, 0, 6507 | 121, 110, 112 | 18, 19, 20 |
| | 15,000 | 7643, 297, 460 | –, 7176, 8503 | –, 4317, 7012 | 82072, 0, 562 | 111, 118, 118 | 15, 19, 20 |
| 4 partitions | 9,000 | 102, 92, 92 | 279, 252, 255 | 27, 18, 21 | 0 | 178, 165, 170 | 29, 26, 27 |
| | 10,500 | 154, 93, 93 | 451, 258, 260 | 132, 20, 21 | 0 | 184, 157, 158 | 25, 26, 26 |
| | 12,000 | 250, 108, 102 | 2654, 286, 276 | 344, 45, 31 | 0 | 174, 172, 169 | 23, 24, 24 |
| | 13,500 | 330, 101, 97 | 4760, 279, 273 | 840, 37, 27 | 79, 0, 0 | 144, 143, 141 | 25, 23, 23 |
| | 15,000 | 676, 114, 105 | –, 301, 282 | 6029, 82, 37 | 3597, 0, 0 | 139, 133, 134 | 24, 22, 22 |
| | 17,000 | 3199, 168, 173 | 9601, 914, 689 | 8978, 334, 195 | 1862, 0, 0 | 123, 133, 134 | 20, 20, 21 |

So the last step within the limits was 2,000, 2,500 and 3,000 for `c64d4c4`; none, 10,500 and 10,500 for two partitions; and 9,000, 15,000 and 15,000 for four.
Six seconds do not show that a rate can be sustained. The generator was under 6 ms late at p99, except in the first round at 13,500 and 15,000 with two partitions (15 and 117) and at 17,000 with four (13).

With two partitions the nodes take 10 to 12 cores at their limit, which fits ten full workers. With four they take 18. There, 133 µs is four times the estimated roofline of 32, and 20,000 writes were not reached. No profile was taken.

## Beside etcd and MongoDB

    SERVER_CORES=0-7 taskset -c 8-31 compare measure STORE PATH read_most write_most

To save time, each store began at a higher step of the usual ladder: Quorate at 71,054 reads and 7,276 writes a second, etcd at 18,626 and 3,725, and one MongoDB at 6,104 and 1,907. The steps are a quarter apart, so the ratios are coarse.

| | | A second | p50 | p99 | µs an operation |
|---|---|---|---|---|---|
| Current reads | Quorate | 111,022, 138,778, 138,778 | 101, 106, 91 | 358, 453, 177 | 65, 54, 56 |
| | etcd | 36,380, 56,843, 45,475 | 343, 352, 219 | 724, 739, 528 | 221, 140, 158 |
| | One MongoDB | 6,104, 9,537 | 100, 102 | 399, 233 | 1107, 717 |
| Read-modify-writes | Quorate | 14,211, 11,369, 14,211 | 172, 146, 217 | 769, 410, 946 | 576, 708, 602 |
| | etcd | 4,657, 7,276 | 492, 587 | 860, 988 | 1819, 1221 |
| | One MongoDB, second round | 2,384 | 88 | 540 | 3206 |

etcd is the better rival in both. Round by round, we carried 3.1, 2.4 and 3.1 times its reads, against a target of four, and 3.1 and 1.6 times its writes, against a target of two.
In the first round, MongoDB's writes ended with an error, after the relay had run out of file descriptors. In the third, our time ended during etcd's writes.

## Not run

The failed build took the time of: MongoDB as five sets, `--direct`, `--provisional-reads`, three nodes a region, the costs of a backup, a warm run, import and export, `span`, `hot`, `dark`, `slow` and `sick`.
