# Fifteen servers

*A twelfth of the peak, with its faults.*

2027-01-08. The peak puts 6,944 writes a second and 1.67 million users on each set of five servers, which [five can carry](five-servers-through-gateways.md). One machine cannot offer three such sets their load.
So two questions need fifteen real servers. Does an operation cost more once a gateway's calls spread over several nodes? And at that load, does anybody fail when a machine dies, or a region goes dark and returns?

## At `5d7bdb52`

This was one run of the desk's build, with TLS, six partitions, 5 million users and ten generators of 4 cores. The faults began 3 s into their phases.

    scripts/fleet run faults T -- --writes 20833 --gather-us 1000 --audit-every 50 \
        --phases ramp:20:0.5,steady:60,killed:30,restarted:40,dark:60,back:20,later:60,x27:40:1.3

| | Write p50 / p99, ms | Home read p50 / p99 | Nodes, µs an operation |
|---|---|---|---|
| Steady | 118 / 328 | 10 / 93 | 232 |
| One machine has lost its power | 132 / 452 | 10 / 298 | 223 |
| It is back | 123 / 408 | 9 / 187 | 239 |
| us-west's servers are dark | 137 / 1,497 | 11 / 631 | 224 |
| Their first 20 s back | 150 / 1,868 | 14 / 916 | 316 |
| The next minute | 123 / 450 | 10 / 167 | 251 |
| 27,000 writes a second | 132 / 1,143 | 14 / 473 | 216 |

No operation failed, no answer was wrong, and 171,014 entities were read back. An operation costs what it does on five servers, and a gateway takes 31 µs.
But the tails have no room. The dark region's users had a write p99 of 2.3 s, and its return slowed everybody. Each of its nodes had 399,000 stale groups, and took up to 45 s over them.

## At `44a16361`

At the peak a node has fifteen gateways in its region, and each link carries too little to share packets. Fifteen generators a region, on two machines, load the servers in the same way. Does that still fit, and have the tails gained room?

This was one run of the binary that [five servers had just run](five-servers-through-gateways.md#at-44a16361), with default settings and `--threads 1`. Its last phases were `x36:40:1.73,x44:30:2.11`. The faults began within a second of their phases.

| | Write p50 / p99, ms | Home read p50 / p99 | Nodes, µs an operation | Gateways |
|---|---|---|---|---|
| Steady | 108 / 287 | 5 / 45 | 160 | 67 |
| One machine has lost its power | 124 / 463 | 6 / 321 | 172 | 69 |
| It is back | 116 / 388 | 6 / 155 | 196 | 68 |
| us-west's servers are dark | 133 / 539 | 8 / 332 | 190 | 69 |
| Their first 20 s back | 125 / 592 | 7 / 262 | 239 | 68 |
| The next minute | 108 / 284 | 5 / 43 | 178 | 65 |
| 36,000 writes a second | 116 / 308 | 7 / 57 | 142 | 52 |
| 44,000 | 138 / 569 | 10 / 196 | 150 | 46 |

No operation failed, no answer was wrong, and 211,731 entities were read back. The returning nodes took up to 34 s over 448,000 stale groups each.

**Fifteen carry at least 2.75 times what five do:** 36,000 against 13,000 at the same write p99, and 44,000 against 16,000 with no failure. Those steps are coarse and last 30 to 40 s, and the five had larger stores by then.

**The rehearsal says that the peak fits.** The servers' machines were 41% busy in the steady phase, so 180 of them would use 600 of their 1,440 cores. The generators' machines would use 345 cores, of which gateways take 150.
It cannot show what a gateway pays for 36 nodes in its region, nor how slow the slowest of 180 machines is.
