# Bug 6930: a large cluster stays collapsed

**This bug is open, and has no test.**

**Found by** [the peak on 250 machines](../speed/where-the-time-goes.md#the-fixed-workload-missed).

**What happened.** All 150 nodes had just been restarted, and got half of the peak for 20 s and then all of it. They carried the half. Within 30 s of the whole they were collapsed, and stayed so until the load was stopped 100 s later. The same nodes then did 226,000 writes a second when the load rose over two minutes.

**What one node showed,** over five seconds of the collapse:

| | |
|---|---|
| Replicas with a lease | None |
| Reads a second with a lease, and with a barrier | 7 and 10,576 |
| Takeovers, empty entries and proposals a second | 757, 243 and 297 |
| Calls a second that ran out of time, or were cancelled | 4,371 |
| Its workers | 36 to 42% busy |
| The one thread of the machine's tunnel | 93% busy |

**The likely cause,** which no ablation has confirmed. The machine's packets are the limit, and admission does not see that. Late pongs end the leases, so every read needs a barrier. Peers look unwell, so groups are taken over, and gateways send calls abroad. Each of those makes more packets.

**What might mend it.** A node should keep its leases and its groups while all its peers are equally late, and gateways should send less, and not elsewhere, when every way is slow. A test needs a cap on each machine's packets, which the demo lacks.
