# A fifth of the peak

*With the peak's rate on each link, packets halved but whole machines saved little. Faults failed fewer operations, and starved machines more.*

2027-01-10.

## The question

[Calls and votes share packets](calls-and-votes-share-packets.md) now, but on loopback a packet costs next to nothing. What do whole machines save on a real network, what does a write pay for it, and do calls still fail through the peak's faults?

The smallest cluster that answers this has the peak's rate on each link, and gateways that are busy enough to open their beats. That takes seven servers and fifteen gateways in each region, at 48,611 writes a second for 11.7 million users.

## The runs

`4ca20a54` and `b299f29f` were both built with `--release`, and ran in turn on the same 35 servers and 25 generators' machines, all of 8 virtual cores. They had TLS, 448 shards and 16 partitions. Each version had its own data and its own gateways, three to a machine.

    scripts/fleet run faults T -- --writes 48611 --threads 1 --gather-us 1000 --audit-every 20 \
        --phases ramp:20:0.5,steady:50,killed:30,restarted:30,dark:60,back:20,later:30

The second and third run of each had only `ramp:20:0.5,steady:40`, and began within a minute of a restart. No answer was wrong, and every read-back finished.

**The hosts were very busy.** Other tenants took up to 4.6 of a server's 8 cores, and 5.1 from the worst generators' machine. At 20,833 writes a second, [fifteen servers](fifteen-servers.md#at-44a16361) once had a write p99 of 287 ms with the same load on each. So these runs say more about starved machines than about the peak.

### Without faults, the new code was worse

| Steady, in the order of the runs | `4ca20a54` | `b299f29f` |
|---|---|---|
| Failed operations, of 17 to 22 million | 37,516; 7,671; 15,666 | 0; 95; 1 |
| Write p50, ms | 197; 219; 256 | 155; 205; 177 |
| Write p99 | 4,571; 1,962; 2,888 | 650; 1,292; 797 |
| Home read p50 | 29; 32; 41 | 16; 26; 20 |
| Nodes, µs an operation | 283; 344; 355 | 281; 323; 315 |
| Servers' whole machines | 354; 428; 429 | 388; 418; 417 |
| Of that, outside the nodes | 71; 84; 74 | 107; 95; 102 |
| Gateways | 72; 74; 75 | 77; 78; 78 |
| TCP segments that servers received for an operation | 2.01; 2.27; 2.19 | 4.29; 4.05; 4.21 |
| Those that they sent | 3.97; 4.25; 4.16 | 6.37; 6.06; 6.24 |

- **Whole machines took 0.91 to 1.03 of the CPU, where the target is 0.7.** The beats save two segments each way, but only about 25 µs. We had priced one segment at 72.
- **Far more segments are left than the 0.84 of loopback.** The counts are the kernel's, for all connections and with acknowledgements. We do not know why servers send two more than they receive, in both versions.
- **A write's median rose by 14 to 79 ms,** where 15 are allowed.
- **All but 1,700 of the new code's failures were at the one machine that had lost 5.1 cores.** The old code lost as much there in its first run, and failed nothing. One of that machine's slow calls had spent 2.4 s in transit and 0.8 s in its gateway. This is [bug 6600](../bugs/bug-6600-starved-machines-fail-more-calls.md).

### With faults, it was better for all but that machine

These are single runs. The faults began 6 s into their phases in the new code's run, and 14 s into them in the old one's, so only the sums compare well. The killed node kept its unsynced writes.

| Failed operations | `4ca20a54`, all | Without the starved machine | `b299f29f`, all | Without it |
|---|---|---|---|---|
| A node is killed, 30 s | 20,484 | 357 | 95,697 | 91,666 |
| It restarts, 30 s | 82,298 | 2,344 | 106,029 | 101,207 |
| us-west's servers are dark, 60 s | 376,349 | 14,070 | 687,680 | 640,879 |
| They return, 20 s | 186,399 | 44,124 | 109,002 | 101,259 |
| The next 30 s | 116,479 | 267 | 84,960 | 71,664 |
| Sum | 782,009 | 61,162 | 1,083,368 | 1,006,675 |

That is one operation in 1,200 at best, where the target is one in 100,000. In the dark minute the new code did 47,351 writes a second with a median of 272 ms, and the old one 36,863 with 683 ms.

## What follows

**This rehearsal says that the peak would not fit.** It changed everything at once, so it cannot say what the beats, the credit, admission by deadline and packed tables each did. Our mistake was to give the machines back without a run that turns the beats off, which needs no new build: `--beat-ms 0` and `max_batch_window_us = 0`.
The next rehearsal should do that first, and should replace any machine that loses over a quarter of its cores in one of its runs, so that it has a quiet case too. This one took 217 core-hours.
