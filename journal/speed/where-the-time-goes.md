# Where the time goes

*At full size, the peak was carried for five minutes only when each user kept to one gateway. It took eight times the least CPU, and a dark region still failed millions of operations.*

2027-01-10.

## The questions

[A fifth of the peak](a-fifth-of-the-peak.md) changed everything at once, and left two questions that only real machines can answer. What do machines do with the time that our processes do not account for? And what do the beats cost and save by themselves?
The smallest cluster that answers them has the peak's load on each machine: three servers and two generators in each region, at 25,000 writes a second.

Only the whole peak can show the tail, since that is made by the slowest of 250 machines.

## A tenth of the peak, before choosing what to speed up

These are single runs of `48466a72`, built with `--release`, with TLS, 6 million users and 192 shards. All machines had 8 virtual cores. No answer was wrong.

**We set the regions' distances after the nodes had linked, which was a mistake, and found [a bug](../bugs/bug-6640-a-longer-path-passes-for-a-queue.md).** Nodes and gateways kept the shortest round trip that they had ever seen, and took the new distance for a queue (6640). So the failures below say what a change of route did, and not what this load does.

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


## The same machines after the changes

`e8fcf7f8` has the fix of 6640, and new rules for holding commits. The distances were set first this time, so the two series differ in that too. These are single runs, and the hosts took 12 to 19% of the servers' time.

| At 25,000 writes a second | Steady, 50 s | A node is killed, 20 s | It restarts, 30 s | us-west is dark, 40 s | It returns, 20 s | The next 30 s |
|---|---|---|---|---|---|---|
| Failed operations | 64 | 18 | 32 | 363 | 26,977 | 79,055 |
| Write p50 / p99, ms | 257 / 1,745 | 274 / 1,999 | 291 / 2,359 | 389 / 3,699 | 624 / failed | 555 / failed |

The median node had 3.5 threads waiting for a core, so we tried four workers in place of eight. That failed 108,823 operations in 30 s, against none, and saved 5% of the CPU.
**This rehearsal said that the peak's faults would not fit.** We ran the whole anyway, because only that shows the tail.

## The whole

These are single runs of `c4c34f17`, built with `make fast`, with TLS, 60 million users, 1,920 shards and 16 partitions. There were 150 servers and 100 generators' machines, each with 8 virtual cores, and one gateway beside each generator.
The users were preloaded without the regions' distances. Those were then set, and every node and gateway was killed and started again. Three runs followed on the same data, and no answer was wrong in the two that have a report.

### The fixed workload missed

**The first run collapsed, and was stopped after 150 s.** It began under a minute after that restart, with 20 s at half load. At the whole load, nodes did 33,000 writes a second in the one reading that we took, and it did not recover. That is [bug 6930](../bugs/bug-6930-a-large-cluster-stays-collapsed.md).

**The second run raised the load every 30 s.**

| Share of the peak | 40% | 55% | 70% | 85% | 100% |
|---|---|---|---|---|---|
| Writes done a second | 100,094 | 137,061 | 173,551 | 208,661 | 226,463 |
| Failed operations | 0 | 0 | 131,656 | 624,977 | 1,857,201 |
| Those at the median generator; at the 90th | 0; 0 | 0; 0 | 0; 0 | 0; 0 | 10,054; 12,010 |
| Write p50, ms | 146 | 158 | 172 | 189 | 270 |
| Nodes + gateways, µs an operation | 355 + 64 | 292 + 54 | 274 + 53 | 269 + 56 | 281 + 88 |
| Servers' whole machines | 560 | 433 | 387 | 374 | 385 |

Up to 85%, nearly all failures were at a few generators' machines that had lost over half of their time to other tenants. At 100% the servers refused calls everywhere. Its read-back, of one user in 2,000, did not finish, because a transaction of it was aborted.
[The first peak](the-peak.md) did better than this with 180 servers. No run compares the two versions on the same machines.

### With the published map

The third run sent each user to the gateway that [the map](packets-at-400-machines.md) assigns. **That asks something of the application, so it is not the fixed workload.** It read back one user in ten, which was 14.4 million entities.

    scripts/fleet run map T -- --writes 250000 --threads 5 --gather-us 1000 --follow-map --audit-every 10 \
        --phases l50:20:0.5,l75:20:0.75,steady:300,killed:30,restarted:30,dark:60,back:20,later:40

| | Steady, 300 s | A machine is killed, 30 s | It restarts, 30 s | us-west's servers are dark, 60 s | They return, 20 s | The next 40 s |
|---|---|---|---|---|---|---|
| Writes done a second | 249,908 | 250,194 | 248,771 | 239,143 | 215,453 | 232,531 |
| Reads done a second | 1,999,781 | 2,000,720 | 1,996,560 | 1,979,709 | 1,926,173 | 1,996,263 |
| Failed operations | 415 | 11 | 17,386 | 1,597,706 | 969,954 | 1,243,491 |
| Those at half of the generators; at 90%; at the last | 0; 1; 308 | 0; 0; 11 | 0; 1; 4,175 | 0; 22,533; 935,284 | 4,173; 13,168; 347,145 | 7,255; 17,424; 468,172 |
| Write p50 / p99, ms | 166 / 910 | 172 / 945 | 175 / 1,786 | 258 / failed | 600 / failed | 385 / failed |
| Home read p50 / p99 | 16 / 366 | 18 / 334 | 18 / 597 | 33 / 7,733 | 148 / failed | 94 / 8,176 |
| Cores of nodes; of their machines | 565; 707 | 587; 728 | 598; 739 | 570; 695 | 717; 877 | 718; 893 |
| Cores of gateways; of the generators' machines | 83; 273 | 86; 276 | 88; 280 | 107; 298 | 158; 354 | 167; 370 |

One steady operation in 1.6 million failed, where none may. Through the faults it was one in 106, where one in 100,000 may. The killed machine kept its unsynced writes.

![The timeline of that run](the-peak-with-the-map.svg)

The plot counts an operation in the second in which it was due, and a failed one as 10 s. It shows what the table hides: the kill cost nothing, and failures began to grow about eight seconds after the machine's restart, before the region went dark.

### The table

This is the third run's steady phase, unless a row says otherwise.

| | Measured | The limit, and how it is counted |
|---|---|---|
| The job: 675 million operations | 300 s, with 648 cores of nodes and gateways | 21 s on the 1,200 cores, or 83 cores for 300 s. That is an estimate of 240 µs for a write and 12 for a read, from the work that this design must do in large batches |
| CPU for an operation | 288 µs, or **7.8 times the limit** | 37 µs |
| A write, typical and slowest 1% | 166 and 910 ms, or 2.6 and 4.1 times the limit | 65 ms is the median region's round trip to a majority. About 220 is what the workload's reads and remote commits need in round trips |
| A read at home | 16 and 366 ms, or 8 times the limit for the typical one | 2 ms, the shortest round trip through these tunnels |
| Starting 150 nodes: half, 90%, the last | 3.9, 4.8, 5.3 s | |
| The preload, by generators | 144, 151, 161 s | |
| The run with its read-back, by generators | 561, 565, 584 s | 525 s of load, and up to 25 s until it began |
| The generators' write p99: half, 90%, the last | 674, 1,319, 3,060 ms | |
| Their home read p99 | 240, 588, 2,171 ms | |
| A server's busy cores, of 8 | 4.7, 5.4, 6.2 | |
| Its stolen cores | 0.7, 1.9, 3.5 | |
| What all servers' cores did | Computing 39%, in the kernel 20%, stolen 11%, waiting for a disk 1%, idle 28%. The kernel's part is sending, files and page faults, which the meter does not tell apart | |
| The share of time for which a server's disk was at work | 23%, 34%, 47% | |
| The nodes' threads | Workers 68%, compaction 19%, control 4%, flushes 3%, checkpoints 3%, the vote log 2% | |
| What a commit waited for, at the first 90% of the gateways | Consensus 125 ms, transit 21, the gateway 3, the worker 2, the disk 0.7, admission 0.1 | |
| What a read waited for there | Transit 22 ms, consensus 8, the worker 1.4, the gateway 1.4, admission 0.2 | |
| Why the last were last | **Slower machines.** The two generators with 397 of the 415 failures had lost 24% and 48% of their time. In the dark minute, the two with two thirds of the failures had lost 70% and 64% | |
| The same, after the restart and the return | **More work.** Generators that had lost under 4% failed too, and their calls waited in transit and for admission at servers with 6 to 7 busy cores | |

### What stands in the way

- **Calls wait for threads that have no core.** Transit is the wait in the tunnel and in a node's socket, and it is 22 ms where the wire takes 2. The median node has 1.8 threads waiting for a core while 28% of the cores are idle, and the hosts take a tenth in fits. No queue of ours holds these calls.
- **Packets decide whether the peak fits.** At 70 to 75% of it, the map took a server's whole machine from 387 to 295 µs an operation, and its segments from 8.0 to 5.1. Those count the tunnel's own.
- **Compaction grows with the run.** It had 9% of the nodes' CPU in a rehearsal's first minute, and 19% here.
- **A write's path is flat,** so [a fifth fewer copied bytes bought 1%](what-a-write-copies.md).
- **A gateway without CPU has nowhere to send its calls.** Only the application can use another.
- **A returning region tips full servers over.** Saturated nodes then pass calls on to each other: in the rehearsal, such a node's mean commit spent up to 240 ms at a peer. That is the next thing to mend, with bug 6930.

The two rehearsals took 86 core-hours, and the whole 868.
