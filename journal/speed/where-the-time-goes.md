# Where the time goes

*The main job on real machines, beside the least that they could need.*

2027-01-10.

## The questions

[A fifth of the peak](a-fifth-of-the-peak.md) changed everything at once, and left two questions that only real machines can answer. What do machines do with the time that our processes do not account for? And what do the beats cost and save by themselves?
The smallest cluster that answers them has the peak's load on each machine: three servers and two generators in each region, at 25,000 writes a second.

Only the whole peak can show the tail, since that is made by the slowest of 250 machines.

## A tenth of the peak, before choosing what to speed up

These are single runs of `48466a72`, built with `--release`, with TLS, 6 million users and 192 shards. All machines had 8 virtual cores. No answer was wrong.

**We set the regions' distances after the nodes had linked, which was a mistake, and found [a bug](../bugs/README.md).** Nodes and gateways kept the shortest round trip that they had ever seen, and took the new distance for a queue (6640). So the failures below say what a change of route did, and not what this load does.

| Steady, at 25,000 writes a second | Default | Gateways without beats |
|---|---|---|
| Writes done a second | 22,881; 21,016 | 23,538 |
| Write p50, ms | 189; 282 | 176 |
| Nodes and gateways, µs an operation | 270 + 56; 260 + 62 | 246 + 61 |
| Servers' whole machines | 334; 314 | 314 |
| Generators' whole machines | 123; 133 | 142 |
| Servers' cores: in programs, in the kernel, stolen, idle | 42, 21, 10, 27%; 40, 19, 16, 25% | 39, 21, 14, 26% |
| The mean commit of the first 90% of the gateways: consensus, queue, transit, ms | 114, 107, 28; 124, 76, 39 | 121, 41, 25 |

- **Machines mostly waited for each other.** Commits were held in queues while a quarter of the cores were idle. One server lost 3.5 of its 8 cores, all its calls went abroad, and so did those of two of its peers that were not starved.
- **The gateways' beats were not the cause.** They save a generator's machine about a tenth, and the servers nothing that these runs can show.
- **The surplus segments were the tunnel's.** The kernel counts its TCP connections too. On one server, our own sockets sent 106,000 segments in about ten seconds, or 0.7 for an operation, and the tunnel's sent 500,000.
- **The tunnel takes about a tenth of a server's busy time.** Of a node's own time, workers take 80%, compaction 9%, checkpoints 4% and flushes 2.5%. No function of ours has over 1%.
- **Beyond its limit it collapsed.** At 1.3, 1.6 and 1.9 times that load it did 22,343, 20,308 and 13,955 writes a second, and had not recovered 25 s later.

That took 35 core-hours.
