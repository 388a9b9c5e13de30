# The mends on real machines

*At the peak's load for each machine, the mends of overload failed fewer operations in two pairs of runs and more in the third. The peak would still not fit, so it was not run again. A region returned to four million stale groups with few failures, and then hardly caught up.*

2027-01-10.

## The questions

[The peak](where-the-time-goes.md#the-whole) collapsed after a cold start, and a restart or a region's return tipped it over. The mends of both were designed in the rig and on one machine, which has no tunnel, no stolen time, and one node for each region. That leaves two questions.

1. With the peak's load on each machine, do fewer operations fail than before the mends?
2. What happens when a region returns after 20 minutes to three million stale groups? One machine has had too few cores and too little memory for that.

The smallest cluster that has the peak's load on each machine has three servers and two generators in each region.

## The method

All 25 machines had 8 virtual cores, and their hosts took 6 to 15% of the servers' time. There were 6 million users and 192 shards, with TLS and real disks. `history_s` was 120, so that two clusters fitted on the same disks.
*Before* is `158d1128`. *After* is `2269d8a6`, which has [the first rules for a shared queue](../network/a-queue-that-many-share.md) and [the short lists](../protocol/cursors-outlast-a-reboot.md). Both were `--release` builds. They ran in turn, the newer one first, each on its own data. No answer was wrong, and every read-back finished.

## The peak's faults

    scripts/fleet run NAME T -- --writes 25000 --threads 4 --gather-us 1000 --audit-every 100 \
        --phases steady:40,killed:15,restarted:30,dark:40,back:20,later:25

Each run began at the whole load, within half a minute of a start of all nodes, much like the run that collapsed. It offered 38 million operations.

| Failed operations | Before | After |
|---|---|---|
| Steady, just after the start | 1,182; 456,624; 266,008 | 1; 2,509; 108,947 |
| One node is killed | 47,952; 281,224; 115,181 | 21; 3,449; 259,662 |
| It restarts | 187,733; 414,869; 164,262 | 7,679; 6,142; 353,378 |
| us-west's servers are dark | 414,340; 1,430,773; 775,391 | 940; 425,822; 1,306,879 |
| They return | 305,952; 389,406; 369,120 | 68,086; 532,989; 465,533 |
| The next 25 s | 148,199; 160,485; 244,977 | 81,183; 301,076; 267,939 |
| **In all, in millions** | **1.11; 3.13; 1.93** | **0.16; 1.27; 2.76** |

The first pair looked like a sevenfold gain, and one pair would have misled us. **No gain is shown beyond the spread.** Neither version fell as far as [bug 6930](../bugs/bug-6930-a-large-cluster-stays-collapsed.md) did, so these runs cannot say whether that is mended.

The runs were not alike. Each inherited the data and the unfinished catching up of the last, and the third pair followed the reboots below. Even in the first pair's steady phase the servers were only 16 to 18% idle, so this load is close to their saturation.
**That is what stands in the way.** A region's absence adds a quarter to the others' calls, and its return adds the catching up. No rule of admission finds cores for that. By that estimate, an operation must cost at least a quarter less, or the peak needs more than 1,200 of these cores.

## Rolling reboots

This is one pair of runs at 17,000 writes a second, which is two thirds of that load. Three nodes that share their shards, with two million groups each, were rebooted 20 s apart, without waiting for the last one to be ready.

| | Before | After |
|---|---|---|
| Seconds until each was ready | 18; 71; 51 | 11; 70; 52 |
| Failed operations in that minute | 370,206 | 364,253 |
| In the next 20 s | 140,151 | 241,236 |

The second and third became ready only when the load ended. Their replicas came into good standing a few at a time, while the three other nodes carried the calls of five. We suspect that recovery gives way to clients for as long as the cores are saturated, which keeps them saturated. That was not traced, and it is the next thing to try for [bug 3066](../../docs/known-issues.md#stops-and-refusals).

## A return after twenty minutes

This is one run of `9c32794e`, which has no short lists, at 11,000 writes and 88,000 reads a second. That is a little under half of the saturation. us-west's servers were dark for 20 minutes, and came back to 4.0 million stale groups.

| | Steady, 55 s | Dark, 20 minutes | The first minute back | The second | The third |
|---|---|---|---|---|---|
| Failed operations | 0 | 6 | 0 | 8 | 5 |
| Write p99 of the other four regions, ms | 412 to 1,017 | 346 to 688 | 358 to 646 | 400 to 700 | 406 to 659 |
| us-west's read p99 in its worst second of each five, ms | | | 172 to 393 | 376 to 3,276 | 622 to 2,359 |
| Stale groups at its end, in millions | | | 3.8 | 3.7 | 3.7 |

Of 142 million operations, 19 failed. Clients retried 2,863 failed calls, where the aim is none. The others' writes were not slowed beyond the spread, but the returning region's reads missed their 200 ms, and got worse after a minute.

**The region hardly caught up,** where the aim is 60 s. That is [bug 7092](../bugs/bug-7092-a-region-hardly-catches-up.md). Narrow links were not tried.

The cluster took 222 core-hours.
