# A warm read is a plain function

*A read that need not wait does without futures, whose copies topped its profile.*

**The problem.** A read through a gateway took 47 µs of its node, at 30,000 a second on four shared cores, and the roofline is 8. The largest line of the profile was `memmove`, with 17%.
A call's futures had 2.3 KB and 6.3 KB, and were moved at each boxing and wrapping. The API's layers, Tokio and the allocator took 6% each, and the protocol, the store and the rows together about a third.

**The options.**

| | Why not |
|---|---|
| Poll the usual future once on the stack, and start again in a box if it must wait | It would abandon barriers and jobs that it had begun |
| Begin as a function, and hand the protocol's ticket on to a future | The ticket would have to pass through the router, which may ask another node |
| Ask the protocol first, and then look in memory | A cold read would be counted twice, in the metrics and for the choice of lease regions |
| **Read from memory first, and then ask the protocol both of its questions in one step** | Chosen. A read that is not warm is parsed twice |

The protocol has no new rule for it. The reply leaves only if the host says that its applied state is current, that this state is the one that was read, and that it is confirmed.

**Measured, and no gain shown.** These are three alternating runs of `quorate bench mail --users 240000 --writes 9000 --warm-up 0 --phases w:3:0.3,a:5:0.55,b:6:1` on 32 virtual cores, whose host took up to a fifth of their time.
The new version also [patched listings](patching-a-listing.md).

| | Before | With warm reads |
|---|---|---|
| 4,950 writes a second: the nodes' µs an operation | 294, 308, 319 | 295, 304, 291 |
| The gateways' µs a call | 60, 63, 61 | 58, 61, 62 |
| 9,000 writes a second: the nodes' µs an operation | 185, 190, 185 | 172, 190, 178 |
| The gateways' µs a call | 40, 37, 31 | 26, 40, 33 |
| Write p99 there, s | 4.5, 6.7, failures | failures, 4.5, 7.8 |

At 9,000 both workers of every node were fully busy, each gateway used about 0.85 of a core, and a quarter of the machine was idle. Only a quarter to a third of all reads had been warm.

**A wrong guess.** That version admitted a warm read as any other call, and so only while no call was waiting. Once a worker was behind, every read took the dear way, just when the cheap one was needed.
Now a connection's round answers warm reads for up to 2 ms, which is charged to the connection, and queues the rest. That has not been measured on 32 cores.

**Reads alone, with that correction.** One binary had a switch, and ran `bench mail --users 10000 --writes 0 --reads 20000` on four cores of a very busy machine. The nodes took 51, 46 and 59 µs a read without warm reads, and 43, 41 and 50 with them.
The gateways, which did not change, took 62, 50 and 58, and then 53, 52 and 57. So the gain is about a seventh, and hardly beyond the noise. With 4,000 reads a second at each node, turns are small and caches are cold.

At 400 reads a second on those cores, a gateway added 0.27, 0.21 and 0.19 ms to the median.

**The most reads on eight cores.** Five nodes of two workers and their gateways had eight cores of a shared machine, and the generator eight others.
This is one run of `bench mail --dir DIR --threads 5 --users 500 --writes 0 --reads 100000`, with phases of 3 s, after [our own HTTP/2](../network/our-own-http2.md).

| Offered a second | Done | p50 / p99, ms | Node's µs | Gateway's µs | Failed calls |
|---|---|---|---|---|---|
| 200,000 | 199,000 | 4.4 / 14 | 12.9 | 12.8 | 0 |
| 300,000 | 299,000 | 7.1 / 25 | 9.7 | 10.2 | 0 |
| 350,000 | 333,000 | 17 / 289 | 9.4 | 10.2 | 1 |
| 400,000 | 213,000 | 1,384 / 4,432 | | | 382,732 |

An earlier run, with one worker a node, used under six of its cores, and fell behind at 300,000. So under load a warm read is near its roofline of 8 µs. Beyond the limit, refusals and retries take a third of the capacity.

**A faster checksum was not worth it.** XXH3 was the largest line of such a node's profile, with 8%, and our build has only SSE2. But that hashes 8 KB in 270 ns, and `twox-hash` with AVX2 in 180. It could gain 3% of a read at most.

**What was left after the first version.**

- A gateway's profile is flat: HTTP/2 24%, the kernel 19%, Tokio and futures 14%, clocks 8% and parsing 7%. Gateways are about a fifth of all the CPU, so an HTTP/2 of our own could not gain the tenth that it must, and was not built.
  It may have to be for another reason: one gateway's thread would be full at about 11,000 writes a second of this benchmark.
- In one profile of a worker, 22% was clearing new pages and interrupting other cores to flush their TLBs. That points to the allocator returning memory after 10 ms, but the host was at its busiest in that run.
- Cold reads still go to their pool one at a time, and a read still waits for the confirmation of a slot that does not touch it. Forecasts now confirm most slots with their votes.
