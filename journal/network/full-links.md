# Full links

*Pings measure each link's queue, and commits are refused at their origin to keep it short.*

## The problem

With three quarters of the bandwidth that `mail` needs, no write and no read succeeded after ten seconds, and none did after the links had widened to twice the need.
Admission could not see the link, pings queued behind votes, every lease lapsed, and hedges multiplied the reads eightfold.

## The choice

A lane of their own would keep pings prompt, but a pong that passes a vote gives a stale read. So they stay in the stream, and their delay is the signal: a window on commits holds the queue to the best majority near 100 ms (`admission/links.rs`).
Hedges and further rounds have a budget, and catching up takes what is spare. A delay that rises in one step and stays level is taken for a longer path.

## The result

Each is one run on four cores of a very busy machine, with 25 s at 75% of the need, and then twice the need.

| | The demo's emulator, through gateways | Real TCP, directly |
|---|---|---|
| Writes offered a second, and a region's need | 600, 7.9 Mbit/s | 500, 9.7 Mbit/s with headers |
| Writes carried | 76% | 77% |
| Reads that failed | None | None |
| Write p99 before, and from 5 s after the widening | 292, 355 ms | 443 to 637, 580 to 677 ms, by region |

The first is `quorate bench links --shares 0.75 --widened 2`. For the second, each node had a network namespace and a TUN device, and a small program delayed the packets and dropped them from queues of 200 ms.
BBR kept the links 92% full, and 26 packets were dropped while they were narrow.

## A flood as the links narrow

Later runs of the first command showed that its result had been luck. In the first seconds the queue passes 1.4 s, so nodes say that they are cut off. Their gateways then send every call abroad, and the answers need five times the links.
A gateway now keeps its calls at a home that is cut off, if that has just said that its links are full, and does not lag itself. A region that goes dark while its links are full is therefore left some seconds later, by reasoning.

| `--writes 600`, one run each on a very busy machine | Writes carried, % | Home reads served, % |
|---|---|---|
| `5d7bdb52` | 42, 67 | 85, 100 |
| `1128a265` | 11, 13, 62, 66 | 88, 86, 100, 100 |
| With that rule, and `--users 20000` | 65, 68, 76 | 100, 100, 100 |
| The same users and `--seconds 12`: `5d7bdb52`; without the rule; with it | 22; 15, 30; 46 | 91; 99, 100; 100 |

These did not alternate. What fills the links in the very first second was not found.

## What is open

- **Real TCP was slower on wide links too.** The median write took 225 ms, and the emulator's direct calls take about 167. BBR's pacing and the machine's load are both suspects, and they have not been told apart.
- **A long turn looks like a queue.** With starved cores, pings wait 40 to 60 ms at their two ends, and some commits are refused with `commit/links`.
- [Bug 892](../bugs/bug-892-a-region-behind-a-narrow-link-holds-up-its-group.md) is only partly ended. One large write now crosses a narrow link once, but its test of a backlog still fails.

## Details of the design, as of 2027-01-08

A worker's links are *full* once its pings queue for 60 ms on the way to every majority. A longer path does not count, and nor do the narrow links of regions that it can do without.
It then admits only as many commits as keep the queue at 100 ms, and refuses the others with `commit/links`. Large commits and catching up give way first.
Nothing is hedged to other regions, and leases last twice as long, so reads stay local. A node that is catching up bears the same queue, and takes its region's calls back behind it.
