# Where the time goes

*The main job on real machines, beside the least that they could need.*

2027-01-10.

## The questions

[A fifth of the peak](a-fifth-of-the-peak.md) changed everything at once, and left two questions that only real machines can answer. What do machines do with the time that our processes do not account for? And what do the beats cost and save by themselves?
The smallest cluster that answers them has the peak's load on each machine: three servers and two generators in each region, at 25,000 writes a second.

Only the whole peak can show the tail, since that is made by the slowest of 250 machines.
