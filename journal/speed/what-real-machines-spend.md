# What real machines spend

*Pings were not the cost. Eight workers that each woke 1,600 times a second were, and so was a hash that nobody had seen. Keeping freed memory gained nothing.*

2027-01-10.

## The question

Loopback charges next to nothing for a packet or a wake-up. What does a whole real machine spend at the peak's load, by thread and by kind of packet, and how much of it could fewer workers or longer beats save?
The smallest cluster that answers this has the peak's load on each machine: three servers and two generators' machines in each region, at 25,000 writes a second.

All machines had 8 virtual cores. There were 6 million users, 192 shards, 16 partitions, TLS, and three gateways on each generators' machine. Each run began within half a minute of a restart. They are single runs of `--release` builds, and no answer was wrong.

## Before

This is `99eddadd`.

| Steady, for 35 s | Default | Three workers and a fixed window of 4 ms |
|---|---|---|
| Nodes, and their whole machines, µs an operation | 267, 321 | 195, 239 |
| Segments that two servers sent for an operation, to peers | 0.31; 0.22 | 0.07; 0.06 |
| The same, to gateways | 0.21; 0.14 | 0.10; 0.08 |
| One server's context switches a second | 52,600 | 29,100 |
| Write p99, and home read p99, ms | 1,196, 402 | Failed, 5,915 |
| Failed operations | 0 | 45,418 |

- **The guess that pings take 35,000 packets a second was wrong.** An idle server with 345 sockets to its peers sent about 450 segments a second on them. Placement gives a node only four peers, however large the cluster is. Under load, 32 of those sockets were busy, one for each worker and peer.
- **Batches were the largest lever,** at a quarter of the CPU. But three workers were saturated by that load.
- **A read waited for two hot threads.** On one server, the two workers that had the gateways' links took 0.83 and 1.04 cores, and the other six 0.52 to 0.71. Each also waited for a core for a quarter of the time, and for two thirds on a slower machine. A read's transit took 19 ms.
- **Checking cached blocks took 5% of a server.** The cache hashes a block at each use, and RocksDB's hash uses only SSE2.
- **Page faults took nearly 6%,** and only a fifth of a node's memory was in huge pages.

The same cluster then had the peak's faults. A killed node and its restart failed no operation, a region that was dark for 40 s failed 7, and the first 20 s of its return failed 751. We spoilt the phase after that by stopping the servers too early.

## Trials on the first changes

This is `4e42fd93` with the new checksum, on another set of such machines. Their generators took 15% more CPU for the same work, so the two tables do not compare. The runs followed each other on the same data, and compaction fell from 12% of the nodes to 3% meanwhile. Only the workers' cores are free of that.

| Steady, for 30 s | Default | A window of 8 ms, and gateways' beat of 5 | Five workers |
|---|---|---|---|
| A node's workers, cores | 3.21 | 3.01 | 2.99 |
| Whole servers, µs an operation | 325 | 294 | 282 |
| Write p50 / p99, ms | 147 / 466 | 170 / 610 | 155 / 1,655 |
| Home read p99 | 164 | 234 | 880 |

Each saves 6 or 7% of the workers' time. The window costs a write 23 ms, and with five workers the server whose host took half of its cores had a tail of seconds. So the defaults stayed.

## The checksum of cached blocks

`crc-fast` chooses its instructions at run time, and was linked already. On one Xeon core, a block of 4 KB took it 120 ns against 232 for XXH3 with SSE2, and 856 against 1,408 when the block came from memory. XXH3 with AVX2 took 153 and 1,273.
A CRC of 32 bits notices every single flipped bit, which is what the check is for.

In the profiles, that function fell from 3.9% of a server to 1.4%. Part of that is due to level 0's sieves, which spare lookups. On one machine whose caches held all the data, the change alone could not be told from the noise: nine runs took 157 to 181 µs an operation without it, and nine took 161 to 195 with it.

## Keeping freed memory: no gain

We supposed that mimalloc, which gives freed memory back after a second, splits the huge pages and causes the faults. So in the three runs above, each server ran once with each of three settings, and a region had all three at once.

| `MIMALLOC_PURGE_EXTEND_DELAY` | The workers' CPU against the mean, % | Median faults a second | Median MiB in huge pages |
|---|---|---|---|
| Not set | +0.7 ± 1.2 | 1,281 | 3,864 |
| 1,000 | −0.3 ± 1.3 | 1,548 | 3,354 |
| 10,000,000, with `MIMALLOC_ARENA_PURGE_MULT=1000` | −0.4 ± 1.1 | 906 | 3,754 |

That guess was wrong, or the other changes had already removed the churn. The faults that are left are probably those of caches that still grow. Nothing was changed.

These two clusters took 63 core-hours.
