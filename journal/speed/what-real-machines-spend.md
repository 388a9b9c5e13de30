# What real machines spend

2027-01-10.

## The question

Loopback charges next to nothing for a packet or a wake-up. What does a whole real machine spend at the peak's load, by thread and by kind of packet, and how much of it could fewer workers or longer beats save?
The smallest cluster that answers this has the peak's load on each machine: three servers and two generators' machines in each region, at 25,000 writes a second.
