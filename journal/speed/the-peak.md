# The peak

*250,000 writes and 2 million reads a second, for 60 million users.*

2027-01-08. [Fifteen servers](fifteen-servers.md) say that the servers' share fits. 180 nodes as processes on one machine start, link to four peers each, and survive a paused region at 200 writes a second.

## One generator's share

One question is left that could spoil the only run. Each of 75 gateways must carry 30,000 calls a second to 36 nodes, and to 144 more when those go dark. That takes several threads, which no gateway has needed on a real machine,
and each call is a packet of its own in a tunnel. The smallest cluster that shows this has one generator of 8 cores in each region, and 180 servers of 2 cores.
