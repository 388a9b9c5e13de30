# Cuts at closed times

*How reads, commits and exports use closed times, and what that costs.*

## The problem

Half of the snapshot reads of two busy groups showed part of a transaction (3053), and a reply's `read_time` was a guess (3095). A close mends both, but takes a round trip to the farthest region, which most reads should not pay.

## The choice

Each answer has a *period*: from its group's version to the time that its replica had closed when the read began, and short of any intent. Answers that share a time show whole transactions, and that time is the reply's.
Otherwise the read is made again at the highest version that it has seen. The busiest group is then usually right as it is, and a lookup reads only the others again.

Replicas close the time of 10 to 15 s ago in the background. So groups that have been quiet for that long need no second round, also at a lone node, and a reply of one group has a recent time that is exact.

| Option | Why not |
|---|---|
| Read until two rounds agree | Busy groups starve it. It serves only where a version cannot be closed (4603) |
| Read at the present time, in one round | An acknowledged write can be above any clock |
| No closes in the background, as the review advised | A reply of one group is then either old, or slow, or rests on a margin. A single node keeps the margin |
| Let any read move a floor that is far behind | It was built. Eight seconds of a wrong date then moved all later versions (4823) |
| Close a commit's version only after its Locks | It was built, and still serves after a query without an ancestor, which takes 364 ms. The close now begins beside the Locks, at their stamp |

## The cost

These are medians of three to five calls, in milliseconds, at us-west of the demo with 16 shards, on a busy machine. The calls go directly to a node. Its nearest majority is 66 ms away, and the farthest region 150.

| | Before | Now | Just after a write |
|---|---|---|---|
| A write in one group | 69 | 69 | |
| A transaction that writes two | 137 | 136 | |
| A commit that has read another group | 202 | 223 | |
| One that has queried without an ancestor | 207 | 364 | |
| A current lookup of 2 groups, and of 500 | 70, 294 | 70, 293 | 223, 474 |
| A snapshot lookup | 1, 18 | 1, 19 | 154, 189 |
| A current query without an ancestor | 72, 85 | 72, 86 | 225, 244 |
| A snapshot query | 1, 13 | 1, 13 | 156, 170 |
| A read at the present time, and at 18 s ago | 67, 68 | 155, 1 | |

A commit closes and checks twice if a group that it has only read is written meanwhile. A second round doubles the work of a query. Throughput was not measured.
