# A share of the groups

*Why a rolling reboot failed users at 70% of saturation, although it had passed at 600 writes a second.*

## The problem

On a quiet machine of 32 cores, `quorate bench comeback --writes 6000 --users 150000 --seconds 10 --reboot-every 7 --rest 12` failed 1,412 operations while a region was slow, and 15,917 in the rolling reboot.
The host was busy during that run: the virtual cores waited 244 s in all. The earlier runs had put all nodes on the same few cores, so a node that stood in for another could use its core too.

To see this on a small machine, each worker was made to sleep 1.5 times as long as it had worked. Traces of the workers and the gateways then showed six causes.

1. **A gateway sent all its calls to one region.** That region had twice its usual clients, and said that it was overloaded. The whole herd then moved to whichever node had been calm for its last eight pings.
   It never stayed long enough to earn leases, and a read without a lease costs several times as much.
2. **An overloaded home gave its calls to regions that were nearly full themselves,** and so passed its overload on.
3. **A rebooted node got all its calls back at once,** before it had a lease, since the others were overloaded.
4. **Under pressure, catch-up fell to 16 groups at a time.** Groups went stale faster than that, and one node's recovery took over 13 s, where it usually takes two.
5. **A node was punished for the shards that were still recovering.** It held a lease for the others, so writes waited it out, and its penalty doubled to 8 s. Nodes had no lease for 10 to 20 s,
   and so did some that were only late. Gateways took it for well as soon as one shard was.
6. **A returning worker stood still for 0.4 to 0.9 s,** even at 600 writes a second. Its peers resend 15 s of digests, and it compared them all with rows from the kernel's cache, in one turn.
   That was 66% of its time in the first seconds. It seemed unhealthy, which began its penalty and its probation anew.

## What was chosen

A gateway gives each node a *share* of the groups, and load moves only shares. Each group has a fixed lot at each node, so it stays where it has earned a lease.

| A node | Its share tends to |
|---|---|
| Abroad, with room | All. So at a light load the nearest region still takes everything |
| Abroad, and over 70% busy | A quarter |
| Abroad and overloaded, or back from a fault | None |
| At home and healthy | All, within five seconds. At once, if no other region is healthy or the way there is full |

A group beyond every share goes where it is least far beyond, which spreads such groups evenly. A stretched region counts as 100 ms further away when the gateway asks whether its home is slow.
Catch-up keeps at least 512 groups under way. A healthy node without room keeps its lease when it is waited out, as one behind full links does.
A node is unwell for gateways while over a quarter of its replicas recover, and more than 32 digests are compared in a pool.

## Trials with slowed workers

These ran on four to eight cores of a very busy machine, whose speed changed by a third from one minute to the next. So they are single runs at 70 to 90% of saturation, and do not tell each change's gain apart.

| | Failed around a slow region | Failed in the reboots |
|---|---|---|
| Shares beside the old rule | 7, and 1 | 12,087 and 9,536, a reboot every 7 s |
| Shares alone (1 and 2) | | 4,383, every 7 s |
| With 3 and 4 | 0 | 66,031, every 10 s at a higher load |
| With 5 | | 0, every 10 s |

## Results

One run each, with all six changes. No answer was wrong.

| Operations failed | A quiet machine of 32 cores, `comeback --writes 6300 --users 150000 --seconds 8 --reboot-every 12 --rest 11` | A busy one, with each node on one core, at 2,700 of its 3,900 writes a second |
|---|---|---|
| While a region is slow / as it recovers | 0 / 0 | 3 / 0 |
| A stalled disk | 0 | 0 |
| A rolling reboot | 0 | **25,045**, and 3,105 at 2,300 |
| From 10 s after the nodes are ready from a power cut | **265**; before the changes, 0 at 6,000 | **675**, and 0 at 2,300 |

So a node whose recovery must share one core with its worker still fails its users. After a power cut, the clients' backlog meets cold nodes, and the last failures come in the first seconds that count.

On the quiet machine, `sick --nodes-per-region 3 --writes 3500 --users 150000 --seconds 7 --rest 5` failed nothing, but its tails were longer than [before](a-sick-node-and-an-overloaded-cluster.md), at 3,000.
Write and read p99 from 1 s on were 281 and 78 ms when throttled, **395 and 170** when stalled, and **438 and 170** when paused. With eu-east dark, nothing failed, and its users' slowest operation took 1,176 ms.
That is probably the price of shares. A worker can be over 70% busy at half of its saturation, since its batches are small then, and much of its visitors' traffic then goes on to Europe: 170 ms is that trip and a barrier.
In a small run, a third of the sick node's calls passed the nearest region. Shares have since come to [follow waits](waits-and-not-busy-time.md).

[The patch](a-share-of-the-groups-trials.patch) has the slowed workers (`K_SLOW`), the traces (`K_TRACE`) and a switch for most of the changes, which brings the old rule back.

## What failed

Shares beside the old rule, that an overloaded node ranks as slow: that rule still moved the herd. And weights in proportion to the shares, since among shares near zero one that is a little larger gets nearly everything.
