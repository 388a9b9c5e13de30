# What virtual machines charge for

*Why the same load costs more on them.*

## The problem

A home read's p99 was 2 to 4 ms on one machine, and 23 to 78 on virtual machines in five sites, where an operation also cost about twice the CPU.
Each figure here is one run of `mail`, with clients on other machines. Other tenants took 2 to 40% of a machine's time, so small differences mean nothing.

## Where the CPU goes

At `4c6ab16`, in µs for each operation:

| Servers; writes a second on each | The node | The tunnel | Kernel workers and the rest | Packets | Context switches |
|---|---|---|---|---|---|
| 5 of 8 cores; 200 | 580 | 288 | 203 | 4.7 | 30 |
| the same; 600 | 356 | 125 | 79 | 2.6 | 13 |
| the same; 1,200 | 258 | 64 | 40 | 1.3 | 6.6 |
| 100 of 2 cores; 100 | 561 | 437 | 323 | 9.2 | 39 |
| the same; 200 | 342 | 224 | 194 | 5.5 | 20 |

Whatever the machine, a packet costs about 80 µs outside the node, and cost follows the number of packets, wake-ups and syncs, not what they carry. That is the case for
[working to a beat](one-thread-until-it-is-busy.md). It also favours few large machines: with 20 nodes in a region, nearly every request is passed on, and to so many
peers that few share a packet. The small machines began to fail at 100 writes a second for each core, while the large ones carried 150 and were half idle.

## What makes the tail

**The network, first.** A bare TCP echo between two idle machines of one site took 1.9 to 3.8 ms at the median, and **5 to 10.5 ms at p99**. Under load it was the same.
A read crosses that once, and twice if it is passed on. So a p99 of 15 ms leaves us next to nothing.

**Then the slowest machine.** Five servers of 8 cores, at 6,000 writes a second:

| | us-east | us-central | us-west | eu-east | eu-west |
|---|---|---|---|---|---|
| Home read p99, ms | 17 | 11 | 16 | 40 | 80 |
| Cores lost to other tenants | 0.1 | 0.2 | 0.2 | 1.1 | 0.8 |
| Cores that the node used for the same work | 2.4 | 2.7 | 2.3 | 2.6 | 3.3 |

A node sheds its own region's load and [did not pass it on](the-slowest-of-sixty.md), so the slowest machine sets the rate that a cluster can promise. We had guessed that such a
region would slow down gently. One that lost 36% of its time failed writes at 7,500 a second, while one that lost 7% kept a write p99 of 224 ms.

**Then lost leases.** In three of four such runs, the slowest machine's writes once waited a reader out. That reader then had no lease for 2 to 4 s, in which
its reads took a round trip to a majority. That alone is more than 1% of a short run's reads. We suspected megabyte writes, but it also happened
with `--no-large-bodies`. We did not find what held up the one link. (Changing that flag on the same data spoilt the check of bodies, in that run and in the table's.)

## Trials

We had no machines left to try `threads`, or `shortest_beat_us`, which keeps the beat on while a machine is not busy. It is meant for these networks. Two lengths of it
were [compared later](the-slowest-of-sixty.md#a-longer-beat-no), but a beat against none only [on one machine](one-thread-until-it-is-busy.md#the-design).

| | Without | With | |
|---|---|---|---|
| Huge pages, and an allocator that never gives memory back: busy cores of 20 | 13.6, 13.8 | 13.9 | Nothing, although we expected page faults to be dear here |
| Clients that gather requests for 2 ms (`--gather-us`): packets a second | 54,000 | 55,000 | Nothing at 1,350 operations a second for each client |
| Cubic instead of BBR as the kernel's default, so for clients too: home read p50 / p99 | 7.4 / 81 | 6.3 / 51 | Within what two runs differ by |
| [One write for a connection's answers](what-is-left-of-the-cpu.md): packets for each operation | 1.3 to 1.4 | 1.0 to 1.2 | Not like for like: the clients also had four threads, not eight |
