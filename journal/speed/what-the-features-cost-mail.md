# What the new features cost those who do not use them

*`mail` before and after each of them.*

2027-01-08. Queries without an ancestor and transactions over several groups were to add at most 3% to `mail`'s CPU together, with its p99s unchanged. Watches, changes and queues were to add at most 2%.
Much else has changed since, so we built the commits just before and just after each, with `--release`. They ran alternately, three times, on a quiet machine of 32 cores:

    quorate bench mail --writes 4000 --users 40000 --seconds 8 --warm-up 3 --audit-every 50 --set min_batch_window_us=2000

The fixed window keeps a node from turning saved time into shorter batches. No answer was wrong. A cell lists the runs in order.

| | | Nodes' µs an operation | Write p99, ms | Any read's p99 | Home read p99 |
|---|---|---|---|---|---|
| Queries without an ancestor | Before, `75ca074b` | 216.4, 230.9, 213.0 | 284, 287, 285 | 74, 74, 74 | 61, 63, 62 |
| | After, `ddda5284` | 223.8, 235.7, 223.4 | 287, 286, 286 | 74, 75, 74 | 62, 64, 62 |
| Two-phase commit | Before, `c105ce67` | 153.0, 163.6, 154.4 | 271, 271, 270 | 59, 61, 61 | 45, 41, 41 |
| | After, `f8235014` | 148.4, 155.4, 156.4 | 269, 268, 266 | 58, 59, 60 | 39, 40, 41 |
| Watches, changes and queues | Before, `535304f5` | 144.2, 156.6, 150.8 | 265, 268, 267 | 57, 60, 58 | 39, 41, 39 |
| | After, `0432e274` | 146.7, 149.0, 147.0 | 246, 266, 266 | 58, 59, 59 | 39, 38, 38 |

**The first target is narrowly missed.** Queries without an ancestor added 3.5, 2.1 and 4.9%, or about 7 µs. Two-phase commit added −3.0, −5.0 and 1.3%, which is noise. The p99s are unchanged.
We did not find where the 7 µs go, or whether they survived the later work on the write path.

**The second is met,** as far as runs can tell that differ by up to 8% on one commit: 1.8, −4.9 and −2.5%.

## A backup

The same rounds ran `scripts/backup_costs.py usual backup -- --writes 3000 --users 60000 --seconds 20 --warm-up 3 --audit-every 50` at `30dcd6ff`.

| | Nodes' cores | Write p99 | Home read p99 | Lag at most, s |
|---|---|---|---|---|
| Without | 5.53, 6.01, 5.66 | 240, 239, 234 | 24, 23, 24 | |
| With a backup | 6.21, 5.94, 6.00 | 234, 235, 234 | 24, 24, 25 | 11.4, 11.3, 11.3 |

That is 6% by the medians, and 12, −1 and 6% run by run.
