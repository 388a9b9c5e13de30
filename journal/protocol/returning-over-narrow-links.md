# Returning over narrow links

*A node that comes back takes its region's calls although its pings are late, and catches up in small pieces.*

## The problem

On links of four times the ordinary need, a region's return failed hundreds or thousands of operations, and some runs never recovered.
While the region is dark, its gateway's calls go abroad. Their answers alone take those four times. So the returning node's pings queue behind them, it calls itself cut off, and the calls stay abroad.

Catching up added to that. Each of a node's windows doubled in every round trip, also just after a cut, and was asked for in one reply. But a queue shows only after 150 ms, or three round trips to the nearest peer.

## The trials

All are `quorate bench rejoin --users 40000 --writes 600 --links 4 --partitions 2`, whose links have 26 Mbit/s. Each figure is one run, on 16 cores of a busy machine.
With four demos at once those cores were full, and workers saturated.

| Failed operations | Four demos at once | One or two |
|---|---|---|
| Before | 2,635 | 636, 5,517 (on four cores) |
| A window on the gateway's calls abroad | 374 | |
| Fetches in pieces, with gentler growth | 0, 0, 3,304 | |
| Both of those | 32, 78, 852 | |
| Pieces, and the gateway believes its home that the links are full | 2,682 | |
| Pieces, and a node that comes back expects a queue | 6,018 | |
| **Pieces, and both of the last two** | 51, 113 | 0, 0, 0, 0 |

Neither of the last two rules is of use alone, which is why an earlier trial of the second had shown nothing. A node that is well still sits out its probation, and a gateway sends nothing to one that is cut off.

**The window lost,** although it had looked like the root of the matter. We had taken the link for one queue. The emulator queues each connection apart, as many routers do, so the gateway's pings can be prompt
while the node's busiest streams wait for a second. And calls that found no room waited for seconds at the gateway. It was driven first by the delay that all other regions had in common, and then by that of the nodes with calls. [The patch](returning-over-narrow-links-window-abroad.patch) has the second.

Two more changes made no difference that two runs could show, and were left out. The last cell's four runs had both, both, and one each. They had their summaries after 12, 10, 11 and 10 s.

- [Every window heeds the second longest delay](returning-over-narrow-links-shared-delay.patch) of all the node's links.
- The backlog is shared among all peers on busy links too.

## What is left

The calls that are abroad in the first two seconds wait there until their 4.5 s are over. So the slowest writes took 7 to 9 s, of the 10 that a client has.
