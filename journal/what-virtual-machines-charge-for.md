# What virtual machines charge for

## The problem

Ten servers of 2 cores, in five sites, were 70% busy at only 1,500 writes and 12,000 reads a second of `mail`, with their
clients aboard. We profiled one whole machine, before [the runtime was reworked](one-thread-until-it-is-busy.md).

| | % of its cores |
|---|---|
| Our code in user space | 23 |
| The kernel on our threads, much of it waking other cores | 18 |
| The machine's network tunnel, and the kernel's workers for it | 25 |
| The kernel's workers for the disk | 5 |
| The clients | 10 |
| Idle | 18 |

An operation cost 4 packets, acknowledgements included, and 32 context switches. So most of the cost was for each packet, wake-up
and sync, whatever they carried. That is the case for working to a beat.

## Trials

One run each. Other tenants took up to 40% of some machines, so small differences mean nothing.

| | Without | With | |
|---|---|---|---|
| Huge pages, and an allocator that never gives memory back: busy cores of 20 | 13.6, 13.8 | 13.9 | Nothing, although we expected page faults to be dear here |
| Clients that gather requests for 2 ms (`--gather-us`): packets a second | 54,000 | 55,000 | Nothing at 1,350 operations a second for each client, while the servers answered one by one |
| The new runtime and storage, five servers of 4 cores at 2,000 writes: the nodes' cores | 6.8 | 5.7 | Not like for like: other machines, and the second had its clients aboard, so fewer packets |

We never had enough machines to tune `longest_beat_us` or `threads` on them, or to compare sizes of machine.

## A wrong guess

That a region whose machine is short of CPU would slow down gently. One that lost 36% of its time to other tenants failed writes at
7,500 a second, while one that lost 7% kept a write p99 of 224 ms. A node sheds its own region's load, and does not pass it
on, so the slowest machine sets the rate that a cluster can promise.
