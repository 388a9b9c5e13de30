# What the first fixes of version 14 cost

*Mail shows no cost, `verify` takes 1.8 times as long, and some queries take 65 ms more during an outage.*

## The question

The fixes between `b299f29f` (old) and `60a41d86` (new) may add at most 1% to the CPU of `mail` for features that it does not use.
Two of them have a known price, which had not been timed: [a check reads no cache](../storage/a-check-reads-no-cache.md), and [a query asks for a reserve](../protocol/a-reserve-for-early-times.md) while a region is absent.

## The method

The machine had 32 virtual AMD EPYC cores, 128 GiB of memory and ext4. It ran nothing else, but its host had other tenants.
Both commits were built with `make build`. They ran alternately, old first, three times each, with no warm-up run. No run was discarded.
Each run had a new demo of five regions and a fresh seed, and used its own commit's load generator:

    taskset -c 0-23  quorate demo --gateways --dir d1 --port 8081 &
    taskset -c 24-31 quorate bench mail --dir d1 --gateways --threads 5 --users 240000 --writes 4000 --seconds 30 --json
    taskset -c 24-31 quorate verify --dir d1

That is a quarter of the default number of users, to keep the runs short. The 30 s follow 5 s of the same load. `verify` began as soon as `mail` had read its writes back.

The query is that of `scripts/time_cuts.py`: it has no ancestor, finds four groups, and goes through the gateway of us-east. It ran on a second new demo, which was idle and not pinned.
We wrote the groups, queried once, ran `quorate fault dark eu-east`, waited 5 s and queried once more. Then we timed queries back to back for 6 s, and then 11 queries that each came right after a write of the four groups.

## Mail

Each run measured about 120,000 writes and 960,000 reads, and read about 183,000 entities back. No operation failed, and no answer was wrong. Each cell lists the three runs in their order.

| | Old | New | Ratio of the medians |
|---|---|---|---|
| Nodes' CPU for an operation, µs | 200.9, 206.7, 192.3 | 191.1, 200.1, 193.4 | 0.96 |
| Gateways' CPU for an operation, µs | 46.2, 47.4, 44.8 | 43.9, 45.4, 44.5 | 0.96 |
| The generator's CPU for an operation, µs | 35.6, 37.0, 35.5 | 34.2, 35.0, 34.5 | 0.97 |
| Write p50, ms | 85.5, 85.5, 85.5 | 85.6, 85.6, 85.4 | 1.00 |
| Write p99, ms | 246.5, 246.5, 247.0 | 247.6, 247.0, 245.5 | 1.00 |
| Read p50, ms | 2.93, 2.95, 2.89 | 2.88, 2.92, 2.88 | 0.98 |
| Read p99, ms | 63.9, 63.4, 63.4 | 63.2, 65.4, 62.2 | 1.00 |
| Home read p99, ms | 14.7, 14.4, 14.3 | 16.0, 14.6, 12.7 | 1.02 |
| WAN bytes for a write | 6,671, 6,702, 6,585 | 6,518, 6,538, 6,703 | 0.98 |
| All nodes' memory, MiB | 8,609, 8,637, 8,629 | 8,671, 8,635, 8,634 | 1.00 |
| The preload, s | 12.3, 12.5, 13.1 | 11.4, 12.0, 12.8 | 0.96 |
| Seed | 1935625941, 663761058, 1802285986 | 758061446, 1264987931, 3277237173 | |

**No cost shows, but these runs cannot prove the limit of 1%.** The old commit's own runs differ by 7% in the nodes' CPU, and by 6% in the gateways'. From each old run to the new one after it, the nodes' CPU changed by −4.9, −3.2 and +0.6%.
A rise of a tenth would have shown, and one of 1% or 2% could hide in that spread.

Nor is the lower median a gain. The ranges overlap, and the generator, whose code for `mail` hardly changed, got cheaper by nearly as much. That points to the machine.
The second old run, which is the costliest, waited 8 s in all for the host's cores. The other five waited 0.7 to 1.5 s.

## Verify

Every run found all 240,000 groups the same.

| | Old | New | Ratio of the medians |
|---|---|---|---|
| Time, s | 4.75, 4.73, 4.63 | 8.46, 9.13, 8.39 | **1.79** |
| All nodes' CPU meanwhile, s | 54.9, 53.5, 55.3 | 105.5, 110.9, 104.5 | **1.92** |
| The demo's folder, MiB | 3,255, 3,599, 2,967 | 3,270, 3,333, 3,240 | |

This cost is far beyond the spread. The ratio holds only for this case: the data fits in memory and had just been written, so the old commit could take it from caches, and five nodes shared one virtual disk.
Changes that no checkpoint has taken still come from memory in both commits. A store that is larger than memory was not measured, and neither was the effect of `verify` on clients.

## A query while a region is dark

Times are in ms, and every answer was right.

| | Old | New |
|---|---|---|
| Queries done back to back in 6 s | 78, 78, 78 | 74, 75, 75 |
| Their p50 | 72, 71, 72 | 72, 71, 71 |
| Their mean | 79.2, 79.0, 79.4 | 82.8, 82.0, 82.0 |
| The slowest three (no other took over 74) | 271 to 274, 273 to 274, 273 to 274 | **338 to 347, 338 to 343, 338 to 344** |
| Right after a write, p50 of 11 | 280, 278, 278 | 275, 279, 272 |
| The slowest of those | 285, 287, 282 | **346, 337, 341** |

The medians have not changed. One query in two seconds was slow already, and it now takes about 65 ms more, which is the round trip from us-east to a majority. Right after a write, one query of the 11 paid that in each run.
This agrees with the design. By that design, a client that is alone and queries less often than every two seconds pays it each time; we did not time that case.

## What was not measured

These runs say nothing about direct calls, saturation, long runs, backups, erasure, a node with a fast clock, or a build with `make fast`.
