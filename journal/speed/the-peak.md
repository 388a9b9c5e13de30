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

## The whole

Only the whole can say whether 36 sets of five servers add up, when the slowest of 255 shared machines is part of every percentile.
