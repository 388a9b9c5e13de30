# The figures of earlier releases

*The manual's tables of figures and verdicts up to version 13, as they stood when today's took their place.*

The manual had grown a table for each release, and a reader could not tell which figure was current. It now has [one table](../../docs/performance.md), and the earlier ones are kept here.
The 50,000 reads a second below are not that version's most, because [the search skipped steps](a-comparison-that-skips-nothing.md).

## On real machines

These are single runs of [`scripts/fleet`](../../docs/performance.md#on-your-own-machines) at `44a16361`, built with `make fast`, with TLS and default settings. The servers are virtual, with 8 cores and 32 GiB, on shared hosts and behind tunnels. No operation failed, and no answer was wrong.

| | Writes a second, with eight reads each | Write p50 / p99 | Home read p99 | Nodes' CPU for an operation |
|---|---|---|---|---|
| [Five servers](five-servers-through-gateways.md#at-44a16361), in the last three of ten minutes | 10,000 | 110 / 301 ms | 89 ms | 164 µs |
| The next 40 s | 13,000 | 122 / 306 ms | 87 ms | 151 µs |
| [Fifteen servers](fifteen-servers.md#at-44a16361), for 40 s | 36,000 | 116 / 308 ms | 57 ms | 142 µs |
| Fifteen, with a region dark for a minute | 20,800 | 133 / 539 ms | 332 ms | 190 µs |

Compaction's cost was still rising after ten minutes.

## On one machine

Five regions on [the demo's WAN](../../docs/demo.md#the-network) share 32 virtual AMD EPYC cores. The first column is `1380228e`, built as a release, through gateways. Older versions are `--release` builds, called directly.
Figures are medians of [three runs](results-at-1380228e.md) of 3 to 20 s. Times are in ms.

|| `1380228e` | `c64d4c4` | `5637b1b` | MongoDB | etcd | Target |
|---|---|---|---|---|---|---|
| `quorate bench mail --users 480000 --writes 2000` |||||||
| Write transaction, p50 / p99 | 73 / 224 | 160 / 315 | 76 / 230 ||| 75 / 240 |
| At home, p50 over the floor, worst region | 3.0 | 143 | 6.0 ||| 5 |
| Current read at home, p50 / p99 | 0.5 / 1.9 | 1.7 / 11 | 0.6 / 2.6 ||| p99 3 |
| Any current read, p99 | 66; warm 16 ¹ | 73 | 69 ||| Warm 40 |
| Write p50, `--direct` / p99, `--provisional-reads` (120,000 users) | 136 / 159 ||||| 140 / 175 |
| Nodes' CPU for an operation, µs | 302 | 660 | 618 ||||
| WAN bytes for a write | 6,548 | 9,599 | 8,719 ||||
| `--writes 9000`: write p99 / home read p99 / µs | 259 / 20 / 87 ||||| 400 / 100 / 190 |
| Most `--writes` within those p99s | 20,000, at 100 µs | 3,500 | 6,000 ||| 20,000 (**missed once** in six) |
| The same with TLS and [four times the memory](../storage/the-cache-gives-way.md#against-c64d4c4) ² | 6,000 | 1,000 at best |||| Twice |
| µs at 5,000: three nodes a region / one | 236 / 78 ||||| 25% more (**missed**) |
| A gateway's µs for a call, with three | 29 ||||| 30 (**missed once**) |
| [`compare measure`](../../compare/README.md) |||||||
| Read-modify-write at home, p50 / p99 | 69 / 100 | 178 / 254 | 70 / 102 | 90 / 669 | 214 / 484 ||
| Current read at home, p50 / p99 | 0.6 / 1.8 | 0.7 / 2.5 | 0.7 / 1.7 | 104 / 883 ¹ | 136 / 319 ||
| Write p99 while another region is dark | 131 | 281 | 133 | 250 ¹ | 2,824 ||
| 80 inserts a second into one group, p99 | 159 | 192 | 166 | 197 ¹ | 167 | The least (**missed once**: 195) |
| Of 80 conflicting updates a second, done | 14 | 9 | 16 | 23 ¹ | 13 | 12 |
| Most read-modify-writes a second on 8 cores | 20,100 | 4,400 ¹ | ≥ 9,100 ¹ | ≥ 2,600 ¹ | 6,050 | Twice etcd's |
| Most current reads there | Not found: the search skipped from 50,000 to 180,000 | ≥ 171,000 ¹ | ≥ 157,000 ¹ | 11,000 ¹ | 53,000 | Four times etcd's (**not shown**) |
| `scripts/time_large_calls.py`: storing 16 MB / fetching it over HTTP/1.1 | 1,129 / 49 | 1,108 / 40 |||| No slower (**missed**; met in ten other cases, and directly) |
| `quorate bench`, with faults ² |||||||
| Home write p99 over the floor, another region `dark` / `slow` ¹ | 15 / 93 ||||| 20 (**missed** after being slow) |
| [Links with 75% of the need](a-backlog-gets-what-is-left.md#at-twice-saturation): writes done | 61 to 67% ||||| 60% |
| Twice saturation: writes done; p99 5 s later | 53 to 73%; 402 to 478 ||||| 85%; normal (both **missed**) |
| [Most failures at 70% of saturation](../protocol/when-the-cores-are-short.md#at-70-of-saturation): rolling reboot / after a power cut | 38,732 / 586 ||||| None (**missed**) |
| [Return with three million stale groups](../protocol/three-million-stale-groups.md#at-full-size): its read p99 / others' write p99 / catching up, extrapolated ¹ | 508 to 1,049 / +12 to 18% / 85 to 100 s ||||| 200 / +15% / 60 s (**missed**) |
| Failures in a [return over narrow links](../protocol/returning-over-narrow-links.md#on-starved-cores) | 0 ¹; up to 149 on starved cores ||||| None (**missed** there) |
| `refill` of an empty node, in memory ¹ | 201 to 233 MB/s ||||||

¹ One or two runs. MongoDB was unsteady, and its most is of one replica set. ² Earlier commits.

The current reads went through gateways. One that calls a node directly takes a round trip to the nearest majority, which is 67 ms in the demo's us-east.

Also at earlier commits:

- A query without an ancestor for 20 of a million entities takes a round trip to a majority and 8 ms (`scripts/time_global_queries.py`), or 12 to 23 [while shards move](../membership/queries-while-shards-move.md).
- [Such queries added 3.5%](what-the-features-cost-mail.md) to `mail`'s CPU (**missed**: 3), and watches and queues nothing. A backup adds 6%, and lags by up to 12 s.
- [A `sick` node](../network/what-a-gateway-has-shown.md) leaves write p99 at up to 350 ms, and a `dark` region's users wait up to 1.3 s.
  Near saturation, [a starved node](../bugs/bug-2550-a-starved-node-never-stands-aside.md) raises write p99 to 3.8 s, and fails operations if the other four lack room for its calls.

## What the fixes of version 13 cost

Both commits are built with `make build`, and run in turn on 32 virtual AMD EPYC cores with five regions on the demo's WAN. Figures are medians of three runs, and times are in ms. No operation failed, and no answer was wrong.

|| `729cc945`, gateways | `73561866`, gateways | `729cc945`, `--direct` | `73561866`, `--direct` |
|---|---|---|---|---|
| `quorate bench mail --writes 2000 --seconds 10` |||||
| Write transaction, p50 / p99 | 73 / 225 | 73 / 225 | 137 / 257 | 140 / 255 |
| Current read, p50 / p99 | 0.6 / 67 | 0.7 / 67 | 0.6 / 67 | **69 / 101** |
| Nodes' / gateways' CPU for an operation, µs | 393 / 118 | 389 / 125 | 644 | **754** |
| `quorate bench hot --scenario events,counter --seconds 5` |||||
| An event's transaction, p50 / p99 | 166 / 225 | 165 / 225 | 164 / 225 | 169 / 225 |
| Current read, p50 / p99 | 74 / 114 | 79 / 105 | 74 / 105 | 84 / 104 |
| Increment, p50 / p99 | 74 / 129 | 74 / 130 | 73 / 129 | 73 / 129 |
| `scripts/time_cuts.py`: an idle demo, from us-east, p50 of 11 |||||
| A write in one group | 68 | 68 | 68 | 68 |
| A transaction that writes two groups | 136 | 136 | 137 | 136 |
| One that reads a group and writes another | 136 | **167** | 137 | **269** |
| One that queries without an ancestor and writes | 347 | **615** | 347 | **615** |
| Current lookup of one group ¹ | 1.0 | 0.9 | 0.8 | **67** |
| Current lookup of four groups ¹ | 1.3 | **100** | 1.0 | **168** |
| Snapshot lookup of four groups ¹ | 1.1 | **100** | 1.0 | **99** |
| A query without an ancestor ¹ | 72 | **171** | 71 | **171** |
| Lookup of four groups with the present as `read_time` ¹ | 1.6 | **100** | 1.3 | **100** |
| The same with a time at least 25 s ago | 2.0 | 1.6 | 1.8 | 1.7 |

¹ Right after a write of each group that it reads.

The transaction that queries and writes includes about 170 ms to close the query's time, so that its reply repeats at its `read_time`. The query pays that only after a write in the last 15 s.

`729cc945` lacks `scripts/time_cuts.py`, so the newer commit's script ran both, with the binary named in `QUORATE`.

Through gateways, the nodes' CPU was 355 to 408 µs before and 389 to 401 after. Directly, it was 590 to 662 before and 754 to 779 after.
