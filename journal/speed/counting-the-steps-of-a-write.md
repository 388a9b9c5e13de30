# Counting the steps of a write

*Which steps could still be dropped, and what each gave.*

2027-01-08. The nodes took 133 µs for an operation of `mail`, four times the estimated least, and [their profile was flat](the-write-path-near-its-limit.md). So we counted steps, to find whole ones that the protocol does not need.
**We found few.** Together they are about 2% of the workers' time on one machine, and perhaps 5% on servers with large heaps.

## The counts

They are of all five nodes, from `perf stat` with probes on the functions, during 600 writes at 120 a second. A read is the difference that eight of them make. The number of writes varies by 5%.

| | `c64d4c4` | A write at `5d7bdb52` | Least | A read |
|---|---|---|---|---|
| Peer messages | 78 | 28, with pings | 20 votes, since every replica learns by itself | 0.1 |
| Executions | 10 | 5, all of them forecasts | 5 | Two evaluations |
| Applies | 10 | 5 | 5 | |
| Allocations in Rust | 1,336 | 447 | About 100 | 22 |
| Reallocations | | 33 | 0 | 1 |
| Checksums of over 240 bytes | | 137 | About 40 | 12 |
| Blake3 | | 12 | 5 | 1.3 |

System calls follow the turns and not the writes: 121 for a write at that rate, and 29 at 600 a second. The machine has no counters of instructions.

So messages, executions and applies are at their least. What is left over costs little: all checksums take 3.5% of the workers, the allocator 5% and Blake3 0.8%.

## Where the workers' time goes

This is one profile at 4,000 writes a second, with one worker a node, on sixteen cores of a busy machine (8,343 samples, 112 µs an operation).
Of all that the run used, the workers had 54%, the gateways 19%, the generator 10%, the WAN emulator 7% and the nodes' other threads 9%. Three quarters of the emulator's time are system calls.

| | Share |
|---|---|
| Warm reads | 21%, of which patching listings 3, and parsing 3 |
| A transaction's calls at its home, and reads that wait | 18% |
| Forecasts | 18%, of which packing twice 3, and checking the packed rows 2 |
| The protocol and its encoding | About 15% |
| Sockets | 10% |
| Applies, with their prefetching | 6% |
| Logging votes | 3% |

## What each change gives by itself

| Change | Before | After |
|---|---|---|
| A patch of a listing matches only the changed rows, and merges them with the old results by their cursors | 3.35 and 3.42% of the workers | 1.80 and 1.67% |
| A long value is measured before it is encoded | 33 reallocations a write; 0.2% | 25 |
| Sockets' buffers no longer count towards [taking back freed blocks](../bugs/bug-840-threads-keep-large-blocks-that-were-freed.md), which walks a thread's whole heap | About 2.5% of the workers, on five servers after ten minutes | Not measured there. With small heaps it shows in no profile |
| A group whose reads only wait for a barrier is not polled every 20 ms | Ticks took 10.3% of the servers in `read_absent_most` | 0.7%, in one run on two cores, which also carried 23,000 reads where the other failed at 15,000. Other commits lay between the two |
| A gateway keeps freed memory for some seconds | 11,339 page faults for sixteen commits of 1 MB and three queries for them | 4,687. Later queries had none either way |
| A gateway's calls at a node run as those of HTTP/2 do | Two mechanisms, and two more allocations a call | Not timed |

[Large replies](large-calls-and-http-1.md) are also copied less.

## What we did not build

| Idea | Why not |
|---|---|
| Keep answers by the request's bytes until the group changes | About 55% of reads would hit, but those are the cheap ones. We estimate 3%, for a third cache |
| Check packed rows by comparing, and not by packing again | At most 1.5%, for a second definition of where each row belongs |
| Let an apply skip the old record, which its forecast has checked | Under 1% |
| Let the gateway find a read's group without parsing all of it | A tenth of the gateway, so 2% of the whole, for a second parser |
| Prefetch for a batch of warm reads | Their first touches are 5%, and prefetching won two fifths of that elsewhere. Not tried |
| Execute at three replicas, and send rows to the others | It would save about 5%, and send each write over the WAN twice |

**A wrong guess:** that a gateway's page faults were why long replies are slower through it. They were a fifth of its profile, but only because that run was short.

## The whole

**20,000 writes a second on 32 quiet cores were not tried.** Two pairs of runs on sixteen busy cores show only noise. They had 120,000 users, two partitions and 4 s at each rate.
At 9,000, the write p99 of `5d7bdb52` was 8,962 and 299 ms. That of `make fast` of `5d864e83` was 271 ms, and then 2,219 writes failed, while we ran MongoDB on four of the same cores. No answer was wrong.
In a third pair the old side had 340 ms, and the new one found a port in use and did not start.
