# Five servers through gateways

*What limits five real machines, now that one machine carries 7,000 writes a second?*

2027-01-08. On loopback a packet and a wake-up are nearly free, and on small virtual machines [they are not](what-virtual-machines-charge-for.md). So one machine cannot say
whether five servers of 8 cores carry 10,000 writes a second with TLS, nor what stops them first: workers, the store, packets or the gateways. The smallest cluster that can has one server and one generator in each region.

The machines were virtual, with the demo's round trips between their sites. Their traffic went through tunnels that use their own cores, and other tenants took up to 2.5 cores of one.
The load was `scripts/fleet run steps T -- --writes 10000 --gather-us 1000 --phases ...` for 1.5 million users, with TLS, default settings and steps of 20 to 45 s. Each row is one run. No answer was wrong.

## At `1b74fad2`

| Partitions | Writes offered | Done | Failed operations | Write p50 / p99, ms | Nodes, µs an operation | Busy cores of 40 |
|---|---|---|---|---|---|---|
| 8 | 5,000 | all | 0 | 109 / 449 | 394 | 22 |
| 8 | 8,000 | all | 0 | 121 / 389 | 308 | 28 |
| 8 | 10,000 | 9,470 | 22,571 | 658 / failed | 322 | 33 |
| 8 | 13,000 | 10,007 | 126,397 | 1,241 / failed | 297 | 36 |
| 8 | 16,000 | 5,240 | 495,806 | failed | 282 | 35 |
| 4 | 5,000 | all | 0 | 115 / 290 | 321 | 19 |
| 4 | 8,000 | all | 0 | 120 / 345 | 272 | 24 |
| 4 | 10,000 | 9,902 | 6 | 264 / 2,257 | 295 | 31 |
| 4 | 13,000 | 10,952 | 72,754 | 729 / failed | 267 | 33 |

So they carried 8,000, and the limit was the servers' CPU. A gateway took 40 to 50 µs an operation, and under one core. We had expected packets to dominate, but the tunnel took 6% of a server, and the workers' kernel time 6%.
At 10,000 the workers took 46% in all, the pools that load cold groups 22%, and checkpoints and compaction 12%. Three findings went into the work that followed:

- A node used 1.6 of its machine's 32 GiB, because its caches had fixed sizes. So the cost of an operation did not fall with the load.
- Each node wrote 12 KB to its disk for a write of 1.4 KB.
- Beyond saturation the writes that were done fell by half, and peers' health changed every second.

## At `a76d22cc`

Since then the caches follow the memory, most applies keep no undo rows, and commits give way first under overload. One machine cannot say whether that is enough for 10,000 writes a second over ten minutes,
with compaction running on real disks, nor whether overload still halves what is done. The same five servers can.
