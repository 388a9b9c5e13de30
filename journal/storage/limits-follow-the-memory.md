# Limits follow the memory

*What grows in a small node under overload, and what it costs to bound that.*

## The problem

Overload [killed five nodes of 680 MiB](beyond-memory.md), presumably for their memory. Only the caches followed it. Those nodes did not even know it: the benchmark starts them before it makes their cgroups.

## What grows

We offered three regions on four cores about ten times what they can do, with no cgroup, and sampled each node's anonymous memory. So we saw the growth, and no kill.

    quorate bench mail --regions 3 --partitions 2 --seed 4711 --users 20000 --writes 2000 --audit-every 50 --warm-up 1 --set cache_mib=112 --phases calm:4:0.25,over:16:8,after:6:0.25

A calm node had 175 MiB. With `--direct` it had 410 within three seconds, while its cache grew by 9. Calls that wait may hold 1 GiB.
Through gateways it grew slowly, to between 340 and 410, of which the cache was 50. Page faults there came from checkpoints (14%), replies to gateways (10%), frames for peers (10%), admission's queues (7%) and snapshots (2%), so no one thing.
Abandoned transactions rose by about 500 a second, and their snapshots may take 192 MiB.

## The rule

The usual limits and the caches fit in 8 GiB. With less, three limits shrink in proportion, to a sixteenth at least: what connections hold, snapshots, and the default of `max_requests`, which admission's queues follow.
`memory_mib` tells a node its memory where it cannot see that, and the benchmark sets it.

The limits on large calls and background threads stay, because the largest request must fit, and this load does not fill them. So do the links' backlogs, the table of open transactions, and all of a gateway's. Hostile clients or a slow peer can still exhaust a small node.

## What it gains and costs

The machine was busy with tests. Old and new took turns, but for the rows marked *. The new runs had `--set cached_groups=131072`, as the old by default. No answer was wrong, and nothing failed while it was calm.

| | The largest node's peak, MiB | Reads a second during the overload | Reads that failed after it |
|---|---|---|---|
| Direct, old | 471, 498, 486 | 15,262, 22,612, 23,004 | 7, 0, 427 |
| Direct, `memory_mib=680` | 301, 349, 366 | 3,162, 8,456, 7,107 | 3, 50, 35 |
| * The same with `max_requests=8192` | 412 | 14,679 | 26 |
| * Old with only `max_requests=1360`, sampled less often | 426 | | |
| * Twice the limits, as if 4 GiB were ample | 359, 384, 385 | 7,668, 7,165, 7,695 | 2,997, 182, 189 |
| Gateways, old | 339, 365, 413 | 20,636, 23,188, 39,123 | 24, 3, 27 |
| Gateways, `memory_mib=680` | 327, 364, 350 | 14,405, 36,524, 27,210 | 6, 0, 0 |

Called directly, a small node grows half as much, **but does only a third as much while it is overloaded**, probably because the calls that it cannot hold come back. We chose that over being killed, and `max_requests` buys much of it back.
Twice the limits bought nothing. Through gateways the difference is within the noise. The nodes that were killed were called that way, and that run has not been repeated, so it is not shown that they would now survive.
