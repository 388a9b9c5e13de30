# Who should be a reader

*Which regions read locally, given that every write waits for them.*

A reader answers current reads with no WAN message, and every write waits for it. Megastore makes all five regions
readers; Cassandra has none. An ideal simulation said that `adaptive` would halve the median write of `all` but have
the worse p99 (220 against 170 ms), because a read-modify-write from a region that is no reader pays for a barrier
before its commit. `--optimistic-reads` skips that barrier and relies on validation at commit. All four are settings.

## Measured

400 writes and 3,200 reads a second, 96,000 users, at 57b0ce1, one run each, on a busy shared machine: medians are up to
10 ms high, and a p99 can be 100 ms high. Milliseconds. No answer was wrong, and nothing failed outside a dark region.

`quorate bench mail --writes 400 --warm-up 10 --seconds 20`, with `--readers` or `--optimistic-reads`. The last column is
the calm phase of the `slow` runs below, which was the least disturbed:

| | Write p50 / mean / p99 | Read p50 / mean / p99 | Home reads local | Write p50 / p99, calmest |
|---|---|---|---|---|
| `adaptive` | 85 / 102 / 257 | 0.8 / 2.9 / 71 | 99.3% | 74 / 231 |
| `adaptive`, optimistic | 82 / 93 / 208 | 0.9 / 2.9 / 71 | 99.3% | 74 / 160 |
| `all` | 153 / 149 / 336 | 1.2 / 3.1 / 47 | 98.4% | 148 / 201 |
| `none` | 145 / 150 / 314 | 70 / 72 / 110 | 0 | 140 / 243 |

With `--no-locality`, where each request comes from any region:

| | Write p50 / mean / p99 | Read p50 / mean / p99 |
|---|---|---|
| `adaptive` | 161 / 160 / 305 | 43 / 40 / 99 |
| `adaptive`, optimistic | 124 / 125 / 268 | 66 / 44 / 100 |
| `all` | 161 / 157 / 256 | 1.9 / 3.0 / 15 |
| `none` | 167 / 167 / 278 | 72 / 73 / 108 |

Writes in the other regions when us-east fails (`quorate bench dark` and `slow`, `--regions us-east --seconds 8`), as
p50 / p99 / max:

| | Dark, first 2 s | Dark, then | 500 ms slower, first 2 s | Slower, then |
|---|---|---|---|---|
| `adaptive` | 128 / 359 / 530 | 127 / 285 / 317 | 124 / 544 / 848 | 128 / 287 / 565 |
| `adaptive`, optimistic | 128 / 270 / 523 | 126 / 255 / 396 | 128 / 645 / 907 | 127 / 257 / 691 |
| `all` | 158 / 558 / 699 | 158 / 293 / 379 | 271 / 710 / 808 | 157 / 299 / 342 |
| `none` | 226 / 346 / 497 | 229 / 323 / 596 | 243 / 446 / 486 | 227 / 313 / 728 |

## The choice

**`adaptive` is the default.** On the main job it halves the median write for about 30 ms of p99, and the mean read
costs the same as under `all`. Its home reads are in fact local *more* often, since a read waits for a write in flight
to the same entity, and `all` keeps writes in flight twice as long. When a region fails, only the groups that it reads
wait for its lease; under `all` every group does, which shows in the first two seconds.

**Optimistic reads give both halves**, a median of 74 and a p99 of 160, and are the best mode for this workload. They
stay off unless asked for, because a transaction that does not commit may then have seen old data.

**Without locality `all` wins outright**: the same writes as `adaptive`, and reads thirteen times as fast on average.
We had expected `adaptive` to drift to `all` there. In 30 s it does not, presumably because most groups get too few
requests to learn from. A database whose clients roam should say `--readers all`.

**`none` has the slowest reads, and writes as slow as `all`**, but has no lease to wait out, so its worst write at the onset of a
fault is the lowest. It is for those who will not trust a clock's rate.

## What a fault costs afterwards

For some seconds after a slow region recovers it still has no lease: in the five seconds after, 89% of all home reads
were local instead of 99%, under every policy with readers.

The first runs with each region in turn found two faults of `adaptive`, at acaa5cb and 2,000 writes a second. The p99 of
a home write over the floor, from 2 s into a slow region, was 9 ms in the first turn and up to 81 ms in later ones: groups
taken over during one fault were still away from home in the next. And with the link between us-east and us-central cut,
us-central had no lease for as long as the cut lasted (home reads: 98 ms). Now a returning reader takes its groups back,
and a cut link costs a reader only the few groups that had to wait it out. `docs/results.md` has the figures since.

## Details of the design, as of 2027-01-08

The region whose client creates a group becomes its leader and its only lease region. Another becomes a lease region with its first plain read, unless it is scanning many groups or the group is hot.
It is dropped when it falls silent, or when it has cost writes 300 ms more than it has saved reads. A calm group is led by the lease region that writes most, and a
hot one from where its writers reach a majority soonest.

A peer that answers late gets no grants. One that had to be waited out must first be healthy for 2 s, which doubles up to 32 s, unless it is healthy and short of time.
