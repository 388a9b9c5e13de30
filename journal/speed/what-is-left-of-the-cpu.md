# Two packets for each answer, a thread for each cold read, and what is left

*Fewer packets, cheaper cold reads, and why there is no vote log.*

## The problem

A write cost 1,221 µs and a read 117, against targets of 600 and 70. We had a list of designs that should avoid work, headed by a
vote log of our own, and had measured none of them.

A profile of `mail` on eight cores, as shares of the five nodes' CPU. No line of it is large, and most of each is cache misses.

| | % |
|---|---|
| Sockets: system calls for clients and links | 9 |
| The sync, and the write before it | 8 |
| Inserting into memtables: votes and pledges / fronts and rows | 4 / 5 |
| Deciding transactions, with their gets | 9 |
| Evaluating reads, with their gets and scans | 8 |
| h2 in user space | 9 |
| The allocator, with its page faults (also counted in the other lines) | 11 |

## Kept

**One write for a connection's answers** (now `api/server/gather.rs`). We believed that answers which were ready together left together,
and said so in a comment. Counting system calls showed otherwise: h2 writes and flushes after every data frame of 256 bytes or more,
so an answer was one packet and its trailer another. Now h2's writes are kept, up to 64 KiB, until it has no more. One run each:

| | Before | After |
|---|---|---|
| `writev` calls a second, at 19,800 operations | 18,543 | 8,172 |
| Packets between clients and nodes, both ways with acknowledgements, for each operation (9,000 a second, 15 nodes) | 3.2 | 2.4 |
| Server CPU, µs an operation: two clusters side by side; reads only | 241; 93.5 | 232; 92.7 |

On loopback that hardly shows, since the second packet found its receiver awake. It is meant for
[machines where a packet is dear](what-virtual-machines-charge-for.md), and we have no pair of runs from those.

**One thread for short cold reads** (now `worker/pool.rs`). With more data than cache, which is the real case and not the benchmark's,
handing reads to tokio's blocking threads took 8% of all CPU, more than the 7% that the reads themselves took. Most find their blocks in the
kernel's cache. Now one thread does them in a row, and calls others when it is 0.4 ms behind. The price is that a cold read can wait for
the one before it, and sixteen more idle threads. `--writes 6000 --users 80000 --set cache_mib=64` on a quiet 32-core machine, two runs each:

| | µs an operation | Home read p50 / p99, ms |
|---|---|---|
| Blocking threads | 270, 259 | 2.5 / 8.6, 2.0 / 7.7 |
| **One thread** | 258, 252 | 2.3 / 9.0, 1.8 / 7.3 |
| the same, woken only after all ready requests | 251, 258 | 2.0 / 7.7, 2.2 / 9.1 |

With the tables dropped from the kernel's cache every 50 ms, so that reads really waited for a disk, home read p50 / p99 was 1.05 / 3.7
against 1.37 / 4.8 before. A second pair was spoilt by other work.

## Not kept

`quorate bench mail --writes 8000 --users 80000 --seconds 7` on a quiet 32-core machine, two rounds. The control ran first and last in
each, and drifted by more than most of the differences. A saving also shortens [the beat](one-thread-until-it-is-busy.md), so part of it
shows as latency. The code is in `1f18694`.

| | µs an operation | Home read p50, ms | Memory, GiB | |
|---|---|---|---|---|
| Control | 203 to 197, 198 to 188 | 4.2 to 2.9, 2.6 to 2.1 | 2.7 to 3.0 | |
| Votes not written at all | 196, 191 | 2.9, 2.4 | 2.6 | **No vote log can gain more than this** |
| Votes in an unsorted memtable | 199, 189 | 3.0, 2.2 | 2.8 | Nothing, and each load of a vote would sort it |
| One codegen unit | 192, 186 | 2.4, 1.8 | 2.7 | About 3%, for slower builds of every test |
| Thin whole-program optimisation | 195, 189 | 2.5, 2.1 | 2.6 | |
| Full, with one unit | 195, 188 | 2.2, 1.9 | 2.9 | Five minutes more to build |
| `MIMALLOC_PURGE_DELAY=1000` | 192, 193 | 4.0, 2.4 | 3.3 | 4%. [A setting](../../docs/operations.md) for those with memory to spare |
| and a stack of each thread's freed blocks, our own | 197, 185 | 2.9, 2.0 | 3.5 | An allocator is no place for our own unsafe code |
| and jemalloc with huge pages, for Rust only | 186, 180 | 2.3, 1.8 | 3.4 | 8%, for a fifth more memory and two allocators. The best of what is left |

**The vote log was our largest wrong guess.** An earlier trial of storage alone had it at 12 to 27% of a write. In a whole node, we put
votes' keys and bytes at about 4% of the profile, and leaving them out could not be told from the drift. That does not pay for a second way to the
disk, with its own recovery. Leaving out the *sync* gained nothing either (198 against 196 and 194, and 1,215 µs a write against 1,101 and 1,081):
the writer just goes round more often, with smaller batches. A trial without pledges says nothing: it gave wrong answers, as a seat that forgets its promises will.

**The second** was that we had ruled out huge pages and jemalloc. mimalloc asks for huge pages by default, so that trial compared like with like.
jemalloc does not, so its trial probably set a better allocator against worse pages. What breaks mimalloc's huge pages is giving memory back after 10 ms:
with the delay, page faults fell from 9,100 a second to 3,300.

## The hop

With three nodes a region, the answering side of a hop and its sockets showed nothing to remove: a question and its answer are one packet each, or less,
and acknowledgements add 12%. By reasoning only: among 48 nodes at the design peak, two of them exchange a call every 6 ms, so no beat of 2 ms can
batch those. Fewer and larger nodes would.

## In all

`4c6ab16` against `db85f48`, which also has other changes, alternately on a 32-core machine whose host took up to 4% of its time. µs of
server CPU, one figure for each run of `quorate bench mail --users 100000`; the last two rows are phases of 3 s in a rising load.

| | Before | After |
|---|---|---|
| `--writes 8000 --seconds 7 --costs`: an operation | 210, 204, 204 | 205, 210, 215 |
| a write | 1,322, 1,316, 1,176 | 1,235, 1,304, 1,300 |
| a read | 117, 114, 116 | **105, 109, 110** |
| `--writes 6000 --users 80000 --set cache_mib=64`: an operation | 268, 271, 269 | **257, 259, 265** |
| Only writes, 15,000 a second, of the 18,000 that got done at most | 1,074, 1,105, 1,045 | 1,088, 1,092, 1,117 |
| Only reads, 250,000 a second, with `--threads 10` | 56, 57, 57 | 56, 52, 54 |

So a read gained 6%, a small cache 4%, and **a write and the mix nothing**. `--costs` offers reads at a fifth of the rate that the machine can
serve; near that rate, a read was within its target all along.

Both commits are at their limit in the last two rows. At 15,000 writes, 4,464 calls failed in the third run after, when the host took most. At 300,000
reads, 630 failed in one run before and **203,050 in one run after** (218 already at 250,000), and none in the other four. We did not find out why.
