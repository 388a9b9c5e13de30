# The peak

*250,000 writes and 2 million reads a second, for 60 million users.*

2027-01-08. [Fifteen servers](fifteen-servers.md) say that the servers' share fits. 180 nodes as processes on one machine start, link to four peers each, and survive a paused region at 200 writes a second.

## One generator's share

One question is left that could spoil the only run. Each of 75 gateways must carry 30,000 calls a second to 36 nodes, and to 144 more when those go dark. That takes several threads, which no gateway has needed on a real machine,
and each call is a packet of its own in a tunnel. The smallest cluster that shows this has one generator of 8 cores in each region, and 180 servers of 2 cores.

This was one run of `44a16361`, at 16,667 writes a second for 4 million users, with 2,304 shards. No operation failed, and no answer was wrong.

| | Write p50 / p99, ms | Home read p50 / p99 | Gateways, µs an operation | Busy cores of a generator's 8 |
|---|---|---|---|---|
| Steady, 35 s | 102 / 287 | 9 / 58 | 30 | 3.0 |
| us-west's servers are dark, 30 s | 120 / 696 | 8 / 416 | 34 | 3.3, and 4.6 in us-west |
| Their first 20 s back | 107 / 541 | 8 / 244 | 33 | 3.3 |

We had expected 67 µs, as fifteen light gateways took. One busy gateway shares its wake-ups, even when it cannot share packets. The narrowest place is the tunnel's one thread, which was 65 to 73% busy.
us-west's generator lost 28% of its time to other tenants, and its gateway went to three threads.

## The very binary

The rules for a starved node have changed since the fifteen ran, and only shared hosts starve nodes as the peak will. Also, the peak is to read back everything, and not one user in fifty. So fifteen servers rehearse once more.
At `1380228e`, eight of the ten generators saw no failure, and a steady p99 of 292 ms for writes and 54 for home reads. The other two had started 10 s late. All 5.6 million entities were read back rightly.

## The whole

Only the whole can say whether 36 sets of five servers add up, when the slowest of 255 shared machines is part of every percentile.

This was the one run: `1380228e`, with TLS, 2,304 shards, 16 partitions, 180 servers and 75 generators, all of 8 cores. The nodes had rested for four minutes since the preload. The killed machine kept its unsynced writes.

    scripts/fleet run peak T -- --writes 250000 --threads 6 --gather-us 1000 \
        --phases ramp:20:0.5,steady:300,killed:30,restarted:40,dark:60,back:20,later:60

| | Writes / reads done a second | Failed | Write / home read p50, ms | Cores: nodes / their machines | Gateways / generators' machines |
|---|---|---|---|---|---|
| Half load | 125,084 / 1,000,386 | 0 | 112 / 9 | 325 / 576 | 56 / 204 |
| Steady | 246,738 / 1,991,792 | 2,894,990 | 133 / 17 | 442 / 744 | 102 / 275 |
| A machine is killed | 243,285 / 1,980,840 | 750,831 | 136 / 17 | 425 / 733 | 112 / 290 |
| It is back | 242,920 / 1,977,990 | 1,147,154 | 138 / 17 | 436 / 742 | 113 / 292 |
| us-west is dark | 238,964 / 1,951,317 | 3,420,869 | 178 / 24 | 487 / 745 | 127 / 314 |
| Its first 20 s back | 235,672 / 1,943,700 | 1,316,263 | 196 / 29 | 625 / 941 | 142 / 330 |
| The next minute | 232,758 / 1,940,306 | 4,053,614 | 154 / 20 | 499 / 811 | 133 / 319 |

![The timeline](the-peak.svg)

**It missed.** No answer was wrong, but 0.43% of the steady operations failed, and 2.3% of the later ones. Over 1% of steady writes failed, and home read p99 was 3,924 ms.

**All steady failures were at 9 of the 75 generators,** nearly all among the slowest machines. Their gateways fell into [bug 2700](../bugs/bug-2700-a-gateway-blames-the-nodes.md), and more followed later.
The other 66 failed nothing while steady, but most of them missed the p99 targets too: nearly all had 280 to 580 ms for writes, and 60 to 230 for home reads. Servers lost up to 3 of their 8 cores to other tenants.
In the dark minute, the generators that kept up failed at most 44 operations each.

**The read-back is incomplete.** 121 million entities were right, but 50 generators stopped early. They took `deferred` keys, which a busy node may return, for lost data.

**Our wrong guess** was that a tunnel thread at 73% left enough room. The slowest of 75 machines took half as long again as the median for the same work. Twice as many generators would have had that room.
