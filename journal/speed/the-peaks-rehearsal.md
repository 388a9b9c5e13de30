# The peak's rehearsal

2027-01-10.

## The questions

What do whole machines take for an operation now, beside `8ca22a63`? And would the peak fit, with its faults?
The smallest cluster that has the peak's rate on each link, and a node's links, is [a fifth of it](a-fifth-of-the-peak.md): seven servers and fifteen gateways in each region.
