# Every millisecond of a transaction

*Nothing waits for a window at a node that has time.*

2027-01-08. At 2,000 writes a second a home transaction was 12 ms over its floor, where the target is 5, and the machine was two thirds idle.
Its least is three local calls and two syncs in a row, which is about 2.5 ms here.

The cause was the [batch window](workers.md#the-batch-window). Its light part held votes, syncs and cold reads back from a load of 5% on, and a commit paid for it at several places.
`2781729d` removed that part. What is left opens at 5,000 requests a second on a node, or when the worker or the machine is short of time. `7fa4f7fc` did the same for the gateway's window.

## What it gave

`quorate bench mail --writes 2000` through gateways, on a quiet machine of 32 cores, in ms. The first column is the median of three runs with 480,000 users. The second is **one run** of 12 s with 240,000, on another such machine.

| | `68e3ba89` | `63eb606e` | Target |
|---|---|---|---|
| Write, p50 / p99 | 81 / 237 | 73.2 / 226 | 75 / 240 |
| At home, p50 over the floor, in the worst region | 11.8 | 3.9 | 5 |
| Home read with no write in flight, p50 / p99 | 2.4 / 5.8 | 0.7 / 2.4 | p99 3 |
| Any home read, p99 | | 9.5 | |
| Any read, p99, not warm | 70 | 67 | 40 when warm |
| Write p50, `--direct`, 120,000 users | 143 | 141.3 | 140 |
| Nodes' CPU for an operation, µs | 378 | 378 | |
| A gateway's for a call | 92 | 109 | |

Other commits lie between the columns, and most of those save CPU. So the change has spent what they saved. The figures of the trial that switched the light part alone were lost.
The only such pair that remains is [an older one](workers.md#the-batch-window): without a light part of 2 ms, a write was 2.2 ms quicker and an operation cost 357 µs for 272.

**The price is large, and is paid from idle cores.** At 5,000 writes a second for 40,000 users the window is fully open. A transaction is then 16 ms over its floor, an operation costs 142 µs, and the nodes use 6.4 cores, where they use 6.8 at 2,000 above.
An operator who pays for cores sets `min_batch_window_us`.

**The margin is thin.** In two more runs the host was busy (the virtual cores waited for 68 and 188 s in a minute). Seconds after the preload, they gave 78.5 and 76.8, were 8.9 and 7.4 over the floor, and had a home read p99 of 5.1 and 5.4.

A direct caller takes two round trips, which is 130 ms in the regions that hold the median, and its local work adds 9.

## Beside a region that is dark or slow

The target is a p99 within 20 ms of the new floor, from 1 s after the onset. On that busy host, `bench dark` and `bench slow` with `--seconds 4 --rest 3` missed it. With no fault the p99 was 17 and 18.

| The other regions' p99 over the floor, while this one is | us-east | us-central | us-west | eu-west | eu-east |
|---|---|---|---|---|---|
| dark | 21 | 86 | 39 | 41 | 112 |
| 500 ms slower | 42 | 93 | 100 | 121 | 101 |

No answer was wrong, and the medians were 6 to 11. We first suspected lost leases, because barriers multiply at the onset. But reads under a lease went on at their usual rate.
The p99 fails whenever 1% of the transactions find their group led from elsewhere, which has two causes.

- The worst region was nearly always one that had had its own fault seconds before. It takes each group back at that group's next request. So measure one region's fault for each cluster.
- On a fresh cluster, a history showed the slow ones to be first writes after the preload, and exactly as slow as if the nearest other region led their groups: 22 of 770 in eu-west.
  [A stand-in kept the groups that it had created](../protocol/a-stand-in-keeps-nothing.md).
