# Waits, and not busy time

*How gateways and workers tell that a node has room, and where a starved node's calls go.*

## The problem

[Shares](a-share-of-the-groups.md) had raised the p99 beside a stalled or paused node to 395 to 438 ms for writes, and 170 for reads. And [five real servers](../speed/five-servers-through-gateways.md) failed 44,036 operations when other tenants took some of their cores.

To see the second on one machine, each node got a cgroup with a quota of one core, of which it used 0.7. One then had 0.4 or 0.25 for 25 s:

    scripts/starve_nodes.py --cores 1 --starve us-west-1=0.4 --seconds 4,25,20 --trace -- --writes 3000 --users 100000 --gather-us 1000 --threads 5

The milder starvation was the worse one. Both faults had one cause: a worker had "no room" once it was 70% busy. But batches grow with the load. A node that used 0.33 cores at 800 writes a second served them just as well on 0.2.

- Gateways cut the nearest stand-in to a quarter, although nothing waited there. From us-central, a read with a barrier takes 100 ms at us-east, and 165 at either of the next two.
- A starved node stood aside only for three peers with room, and returned as soon as its own calls had made them busy. It kept a quarter of its calls, and its leases.

Reading the code showed a third fault. A home was compared with the best of three arbitrary nodes of each region, which in a large cluster do not hold its shards.

## What was chosen

**A worker's *lag* is the delay that all its links have in common, while it is saturated.** It has room below 25 ms, and stands aside after two seconds at 50. It then stays aside for as long as it lags, whatever has become of the others' room.
A thread that neither works nor sleeps counts as waiting, because the kernel books the time that a hypervisor takes to nobody.

**A gateway measures one *wait* for each worker:** the longer of its ping's delay and its lag, and 100 ms more if it holds calls back. Each set of nodes that hold the same shards has its own shares.

| | |
|---|---|
| The home's share | It is cut while calls wait over 45 ms, and three times as long as at every peer. It grows back in six times as long as the trouble has lasted |
| The stand-ins' weights | The nearest has all. One that waits over 15 ms, and longer than the mean, passes weight evenly to all four. That is forgotten only once the home is whole |

That replaced the grade *slow*, the flag *stretched*, the fair quarter, the count of calm pings, and the rule for a home without a stand-in.

## Trials

Single runs, two at a time on sixteen cores of a busy machine. Others' load was worst during the last pair, whose write p99 was 450 ms before the fault. No answer was wrong. The changes were not measured apart.

| | Failed at 0.4 / 0.25 cores | Write p99 while starved, ms | Read p99 | Other regions' calls |
|---|---|---|---|---|
| Before (`bee61357`) | 521 / 0 | 9,552 / 1,532 | 1,747 / 559 | At home, but for bursts |
| [A cascade](waits-and-not-busy-time-cascade.patch) | 0 / 0 | 3,457 / 2,228 | 894 / 1,520 | Half abroad, still 20 s after the fault |
| Weights | 0 / 0 | 1,837 / 1,956 | 481 / 655 | At home, but for bursts |

**The cascade was the one rule that we had hoped for:** each node in the order of distance passes groups on while it waits longer than one behind it. But each stand-in filled up to the brink, and at its next checkpoint gave its *own* users away too.
Calls abroad cost more, so the churn never ended. The patch is that rule, rewritten for `e237ebd1`.

Three more guesses were wrong, and were mended after that table:

- **That a share should grow by a fifth a second.** A node with room for a third of its calls then swung with a period of four seconds. Hence the slower return after longer trouble.
- **That a queue before the nearest region shows a full link.** It also shows a busy machine, and a starved node got all its calls back at once.
- **That a node which was never called is idle.** With 36 nodes on four cores, all overloaded, a gateway sent 38% of its calls to such nodes, and 12,093 operations failed. They now count as waiting for the median of all. Then it sent 8 of 27,804, and none failed.
  The old rules had sent 6 and 14%, with a read p99 of 645 and 428 ms, against 158.

## Among saturated peers

For the sake of reboots, no node begins to stand aside while two regions are saturated. But a starved node and its stand-in are two, so it never did. It now does once it has been failing for nine seconds.
These are single runs with `--cores 0.5` at 1,500 writes a second, on four busy cores. A node used 0.45, so there was less slack than a real cluster should have.

| The starved node's cores | | Failed | Write p99 in the first 5 s, and afterwards |
|---|---|---|---|
| 0.21, 0.17, 0.12 | It never stands aside | 0, 0, 0 | 872 and 2,343; 585 and 1,303; 5,333 and 756 |
| 0.21, 0.17 | After nine seconds | 0, **8** | 795 and 1,972; 6,521 and 4,653 |

So no gain in latency was shown. At 0.17 its health changed every second for 11 s, and then not at all until it had its CPU back. At 0.21 it lagged too seldom to stand aside, and only its calls left.

**With less slack, operations fail.** On a machine of 32 slower cores, three clusters of `c0dad31b` ran the first command side by side, with `--seconds 3,20,10`. Their nodes used 0.87 to 1.0 of their one core before the fault,
and in the two runs on a quiet host, write p99 was 293 to 414 ms. So they were close to saturation. The host was busy during the first.

| The starved node's cores | Failed up to its fifth second | In the next 15 s | Afterwards |
|---|---|---|---|
| 0.6 | 2,935, 1,934, 1,460 | 2,211, 259, 318 | 0 |
| 0.4 | 19,859, 4,477, 3,571 | 12,486, 10,949, 1,460 | 0 |
| 0.25 | 5,199, 3,872, 43 | 12,815, 0, 0 | 503, 0, 0 |

We kept no trace. We suspect those 11 s, in which saturated peers hold their own commits back for the starved node. Standing aside at once, if all four peers have room, had not been tried.
[Bug 2550](../bugs/bug-2550-a-starved-node-never-stands-aside.md) has the causes, and the fix.

## When every machine is robbed

We stopped all five nodes with signals, in random slices of 20 ms on average, at 1,200 writes a second. With 35% of the time taken, nothing failed, and write p99 was 424 ms. That is one run: another, on cores that other programs also used, collapsed.
With 60%, pings are late in fits, and the [window of commits](../speed/commits-give-way-first.md) shrinks although that drains nothing. Now that stolen time counts, its target is 30 ms there, and not 100.

| 60% taken, side by side | The worst write p99 of each run | Failed |
|---|---|---|
| `5d7bdb52` | 638, 684, 1,190 | 0 |
| Now | 1,037, 1,047, failed; later 2,879, 4,465 | 1,079 in one |
| With a target of 60 ms | 570, 1,130, 1,243 | 0 |
| With each path's least delay of half a second | 560, 712, 998 | 0 |
| [With the majority's least delay](waits-and-not-busy-time-fits.patch), beside the later two | 3,699, failed | 370 in one |

None was kept. The last gained nothing, the one before it let retries delay new calls, and a higher target was not tried under overload. So this is [open](../bugs/bug-2552-machines-that-are-all-robbed-refuse-commits.md).

## What grows with the cluster

With 36 nodes of 6 workers in a region, a gateway's thread has 216 links, and each gets a call every 5 to 20 ms.

| | |
|---|---|
| Batches | There are none. Each call is a packet each way, and nothing short of holding calls for several milliseconds would change that |
| Pings | They were packets of their own, and now go with a call. Only a link that is awaited and silent gets others |
| Pings of a node that is out | 25 a second on each link would be 6,750 for a starved machine, from 45 threads. Its links now take turns |
| A stand-in's address | It was asked of the gateway's own region, which may be going dark. Now it is asked of the stand-in's. The first call still waits four round trips for its link |
| Connections, handshakes, the chart | About 270 connections a node, and a chart of under 10 KB that is fetched when the map changes. A gateway with 178 sockets took 72 MB |

With TLS, 36 links and 55 calls a second on each, a gateway sent 1.74 packets a call before, with those to its client, and 1.38 after. It took 99 and 82 µs a call (one run each).
It is not a test of 216 links: 216 workers were already too many for four cores.

On fifteen real servers, a dark region's users had a read p99 of 958 ms. The nodes had answered nearly all within 250, and one of the region's two generators saw 370, which is the distance, a barrier and a takeover.
The other's machine lost over a core to other tenants. We suspected BBR on links that had been idle, but over a TUN device with 40 or 125 ms, neither it nor cubic added more than 9 ms at p90.
