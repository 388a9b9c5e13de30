# Large commits, long queries and HTTP/1.1, beside c64d4c4

*Whether rebuilding the ordinary calls had slowed the others.*

**The question.** The paths of ordinary calls were rebuilt, and a gateway stores and forwards every message. Had the other calls become slower?

**Measured** with `scripts/time_large_calls.py QUORATE direct|gateway --partitions 2`. The three ran side by side, on five cores each of a busy machine, three times. Times are in ms.
Commits have no transaction, and their floor is a round trip or two of about 65 ms.

| | `c64d4c4` | Now, directly | Through a gateway |
|---|---|---|---|
| 20,000 small rows, from 8 threads | 636, 506, 525 | 599, 594, 563 | 632, 499, 545 |
| 16 entities of 1 MB, from 8 threads | 1143, 1108, 1104 | 1110, 1107, 1094 | 1235, 1158, 1189 |
| gRPC: a commit of 500 times 1 kB | 168, 156, 150 | 146, 153, 150 | 157, 155, 155 |
| A commit of 4 MB | 335, 240, 262 | 245, 227, 246 | 288, 241, 235 |
| A query for the 20,000 rows | 118, 89, 59 | 67, 78, 70 | 66, 66, 45 |
| A query for the 16 MB | 109, 65, 64 | 58, 66, 52 | 99, 76, 66 |
| HTTP/1.1: a commit of 500 times 1 kB | 160, 161, 165 | 152, 152, 150 | 157, 157, 154 |
| A commit of 4 MB | 705, 225, 234 | 264, 236, 232 | 228, 794, 231 |
| A query for the 20,000 rows | 53, 45, 49 | 45, 36, 38 | 66, 31, 47 |
| A query for the 16 MB | 48, 43, 36 | 48, 34, 34 | 53, 43, 54 |
| A small lookup | 1.2, 0.35, 0.35 | 0.89, 0.61, 0.72 | 0.36, 0.43, 0.35 |
| The same with one worker, so that no call crosses to another | 0.27, 0.22, 0.17 | 0.43, 0.21, 0.17 | |

So direct calls are no slower, as far as this noise can tell. Through a gateway, megabytes take about 7% longer to store, and up to a quarter longer to fetch.

**The worst gap** was that query for 16 MB over HTTP/1.1, with 78 ms through a gateway against 50, in one earlier run. A quarter of the node's time was copying.
A batch grew to fit a large result exactly, and the cursor after it then doubled the batch. A gateway's inbox doubled several times for each long frame. Both now make room once. They were not timed apart.

**What is left.** A gateway checks a frame's checksum before it sends any of it, and copies a reply twice. Blake3 for each result takes a fifth of a query for many small rows.

## Fewer copies

A reply of 3 MB was copied four times more than it had to be. These were not timed apart, and a copy of 16 MB takes about 1 to 2 ms.

| Where | Copies saved |
|---|---|
| A batch doubled as it took each large result, in both evaluations | Two |
| The node's frame doubled for the few bytes behind the reply. So did a frame with a large commit | One |
| The gateway copied the reply out of its frame, and again to put gRPC's header before it | One |

For the 16 MB, a gateway still adds about 8 ms of CPU that nothing overlaps: 4 in the sockets, 2.6 in two copies and 1.3 in the frame's checksums.

Afterwards the three ran side by side as above, three times, on a busy machine. The new side is `make fast` of `5d864e83`, so its build helps it too.

| | `c64d4c4` | Now, directly | Through a gateway |
|---|---|---|---|
| 20,000 small rows | 555, 525, 785 | 471, 493, 567 | 510, 506, 612 |
| 16 entities of 1 MB | 1105, 1110, 1136 | 1101, 1102, 1120 | **1156, 1168, 1171** |
| gRPC: 500 times 1 kB | 150, 158, 161 | 145, 148, 161 | 151, 155, 169 |
| A commit of 4 MB | 238, 230, 381 | 183, 189, 216 | 194, 204, 221 |
| A query for the rows | 53, 62, 75 | 27, 31, 33 | 34, 35, 46 |
| A query for the 16 MB | 55, 55, 63 | 42, 41, 48 | 51, 47, 75 |
| HTTP/1.1: 500 times 1 kB | 159, 163, 165 | 148, 147, 154 | 152, 154, 154 |
| A commit of 4 MB | 761, 235, 771 | 196, 189, 755 | 191, 205, 752 |
| A query for the rows | 61, 52, 42 | 39, 33, 45 | 32, 34, 48 |
| A query for the 16 MB | 43, 36, 51 | 31, 35, 47 | **39, 45, 56** |

Two medians are still 5% slower through a gateway. Storing the 16 MB is paced by the quota for uploads, and we did not find where its further 50 ms go.
