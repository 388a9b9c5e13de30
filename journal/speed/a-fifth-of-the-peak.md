# A fifth of the peak

2027-01-10.

## The question

[Calls and votes share packets](calls-and-votes-share-packets.md) now, but on loopback a packet costs next to nothing. What do whole machines save on a real network, what does a write pay for it, and do calls still fail through the peak's faults?

The smallest cluster that answers this has the peak's rate on each link, and gateways that are busy enough to open their beats. That takes seven servers and fifteen gateways in each region, at 48,611 writes a second for 11.7 million users.
