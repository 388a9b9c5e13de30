# The tail of reads

*What the slowest 1% of `mail`'s reads wait for, and why most of that stays.*

Home reads took 4.3 ms at p99, where the limit is 3, and all current reads 67. A probe in the generator wrote down every operation, and we sorted the reads by what had gone before them.

## By cause

These are percentages of all reads, from the run with the least noise: 1,200 writes a second for 240,000 users, on 16 cores, with the data in memory and no batch window, from 3 to 15 s.

| The read | Share | Over 3 ms | Over 10 ms | Over 41 ms |
|---|---|---|---|---|
| A second device's first | 1.76 | 1.76 | 1.76 | 1.64 |
| Its later ones | 1.58 | 0.02 | 0.01 | 0.01 |
| At home, beside a write to that mailbox | 1.40 | 0.69 | 0.62 | 0.32 |
| At home, the group's first request | 35.9 | 0.15 | 0.01 | 0 |
| At home, all others | 59.3 | 0.31 | 0.04 | 0 |

The default run, on a machine of 32 cores, had 1.46 in the first row, and 0.75, 0.63 and 0.33 in the third.

**We had suspected cold loads, batch windows and pauses, and all three were innocent.**

- A group's first read is no slower than its later ones: 2.1 against 2.3 ms at p99.
- A node serves 3,900 requests a second at this load, and its window opens at 5,000. It does open when the machine is full: on 16 cores a home read took 2.3 / 8.2 ms with no write in flight.
- A profile of two workers for 10 s had 22 stretches of over 1.5 ms without a rest, and three of over 3. The allocator, collecting what other threads had freed, took most of two of those. That delays about 0.03% of reads by 3 ms.

The other slow reads are scattered over all users and kinds, and follow the machine. In one run the virtual cores waited 129 s for their host, and 7% of all reads took over 3 ms.

## Writes in flight

A read finds its mailbox written 0.17 times a second on average, a write is in flight for 70 ms, and two in three change what is read. That gives 0.8%, as measured. Such a read must wait, since another region may already have shown the write.
So **the p99 of home reads is the p99.7 of those that wait for nothing,** and lies on a cliff: 2 ms on a still machine, and 4 to 12 with a little noise, or with fewer users for the same rate.

Only skipping the slot would remove that, which is what [hidden slots](../protocol/seals-and-hidden-slots.md) do. We designed a variant without timers. Peers release a slot only on the leader's word, or by waiting its lease out, and the leader skips it while the grants last that it held when it proposed.
It would spare about two thirds of these waits, for four more messages a write and longer waits in other regions. It is still a hidden slot, which we have decided against, so it was not built.

## First reads

A region already becomes a lease region on its first read, and under 1% of its later reads take over 10 ms. Learning cannot be faster than that. The first read itself takes a barrier, and such reads are 1.4% of all in the default run, and 0.46% after three minutes by arithmetic.
So the cold p99 is a round trip, and the warm one lies among the waits for writes.

The only way out is to guess. A new group could begin with all five lease regions, and drop them at its first write or after *k* reads at home. A model of the default run's arrivals gives:

| *k* | Reads that take a barrier | Writes that wait for the farthest region |
|---|---|---|
| 0, as today | 1.44% | 0 |
| 1 | 0.52% | 29% |
| 2 | 0.27% | 40% |

That would bring the cold p99 near the warm one, but lift the median write far over its limit, and cost each group a slot. It was not built. `readers = "all"` is there for those who want that trade.

## The figures at d9c92fb3

`quorate bench mail` at its 2,000 writes a second, on a quiet machine of 32 cores, with `--release`. No answer was wrong, and no operation failed. The runs did not alternate with older code, and nothing above changed this path.

| In ms | Three runs, from 5 s on | Warm, from 180 s | Target |
|---|---|---|---|
| Write p50 | **75.5**, 73.1, 73.2 | 73.0 | 75 |
| Write p99 | 233, **249**, 225 | 225 | 240 |
| At home, p50 over the floor, in the worst region | **6.0**, 3.5, 3.7 | 3.2 | 5 |
| Home read p99 | **6.2**, 1.8, 2.7 | 2.2 | 3 |
| Any read's p99 | 68, 67, 67 | 24 | 40 when warm, and 10 as the aim |
| Write p50, `--direct` | 136.7, 136.7, 137.0 | | 140 |
| Write p99, `--provisional-reads` | 159, 159, 160 | | 175 |

The first run lasted 15 s, had the probe on, and went on to the warm one, with other benchmarks beside its warm-up. The next two lasted 10 s. The last two rows have 120,000 users, and 5 s after 2.
An earlier run of 30 s on a busy host gave 75.4, 234, 4.7 and 12.1 for the first four rows. With 120,000 users, home reads take 4 to 10 at p99.

The p99 of writes lies on a cliff too. About 0.8% take over 240 ms, mostly deliveries from eu-east to us-west, whose least is 250.

Three warm runs at 250 writes a second, on four cores of a busy machine, gave 14, 15 and 41 for any read's p99. In the third, writes took 510 at p99, and we did not find why.

With provisional reads, one entity took all of 200 read-modify-writes a second from its home, in each of four runs. One run each, of earlier code that day: six conflicting updates a second and bursts of twenty all succeeded, and 80 inserts a second had a p99 of 126.
