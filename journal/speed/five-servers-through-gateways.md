# Five servers through gateways

*What limits five real machines, now that one machine carries 7,000 writes a second?*

2027-01-08. On loopback a packet and a wake-up are nearly free, and on small virtual machines [they are not](what-virtual-machines-charge-for.md). So one machine cannot say
whether five servers of 8 cores carry 10,000 writes a second with TLS, nor what stops them first: workers, the store, packets or the gateways. The smallest cluster that can has one server and one generator in each region.
