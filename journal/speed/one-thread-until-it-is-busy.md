# One thread until it is busy, and a beat while CPU is short

*Waking fewer threads.*

## The problem

[The profile](where-the-cpu-goes.md) was flat, and a third of it was the kernel waking threads. The same request cost
twice as much on a node with little to do, since each found a sleeping thread, often on another core, and cold caches. On
real machines there were 19 to 30 context switches and 4 packets for each operation, and our own code was a third of a server's CPU.

## What is possible at all

Switches that were never committed, on seven cores of a busy machine: `quorate bench mail --writes 1300 --users 15000`,
µs of server CPU an operation, one run each.

| | |
|---|---|
| As it was: four runtime threads | 369 |
| One | 342 |
| and applies on that thread too | 337 |
| and it sleeps out each 0.5 ms | 338 |
| each 1 ms, with syncs 2 ms apart | 305 |
| each 3 ms, with syncs 5 ms apart | 253 |

An earlier trial of naps had gained nothing, and we had concluded that naps do not help. It had rested only the writer and the
job threads, while the runtime's threads, which wake most, went on as before.

## The design

One thread is cheapest, and is too little for a large machine. Tokio cannot use fewer threads than it has: an idle one
takes the next event at once. A runtime for each thread had the same fault. So:

- The runtime has one thread. Clients' tasks are in a queue of ours (on `async-task`, and since replaced by [workers](../../docs/architecture.md#a-node)), which that thread
  also serves. A helper is called only when a task is 0.4 ms late. While one is awake the runtime's thread keeps to the links,
  so pings and votes no longer queue behind clients. A task that wakes itself wakes no thread, so the code that prevented that is gone.
- The job threads work the same way (`pool.rs`). Four of five applies are at replicas where nobody waits; those wake no
  thread, and may wait 4 ms. We did not move applies to the runtime's thread: it gained 1%, and they may block.
- When the machine is over 55% busy, every thread works to a beat (now the batch window, `worker/batch_window.rs`), which grows to `longest_beat_us` at 85%.

On the same seven cores, two alternating runs each: 344 and 327 before; 275 and 269 with no beat; 198 and 223 with a
fixed beat of 2 ms, at which a read's median rose from 0.6 to 1.8 ms.

On a quiet 32-core machine, `quorate bench mail --users 200000 --seconds 14`, three alternating runs. The second column
also has the [storage changes](../storage/storage-engine.md) up to then:

| | `c1515e7` | `1a12daf` |
|---|---|---|
| Server CPU, µs an operation | 577, 586, 559 | 360, 355, 365 |
| Home read with no write in flight, p50 / p99 | 0.70 / 1.9 to 2.2 | 0.50 / 1.5 to 1.7 |
| Commit at home over the floor, p50 | 4.8 to 5.0 | 4.0 to 4.3 |

**The beat is a real trade-off.** On the quiet machine at 8,000 writes a second, one run each, it saved 9% of the CPU (197 against 217)
and cost a home read 0.5 ms and a write 0.6 at the median. At saturation it gains little (216 against 223), since queues batch by
themselves. It should pay most where packets are dear. It began at 40% at first; now it starts late, and `longest_beat_us = 0` turns it off.

## The next bottleneck: one write for each apply

At 10,000 writes a second, reads were fine and commits took seconds, with a quarter of the machine idle. Four job threads
queued for RocksDB's one writer. Now up to eight applies share a write, if they can wait or are late anyway.
`quorate bench mail --users 100000 --seconds 7 --writes 10000`, three alternating runs on the quiet machine:

| | One write each (`b78f11e`) | Shared |
|---|---|---|
| Failed calls | 12,295; 36,430; 21,778 | 0, 0, 0 |
| Home read-modify-write over the floor, p99, ms | 8,126; failed; 9,798 | 59, 107, 101 |
| The same at 2,000 writes a second, p50 | 4.7, 5.1, 5.1 | 4.9, 5.1, 5.7 |
| Preload, s | 8.7 to 10.8 | 6.4 to 7.2 |

## What did not help

| | with | without |
|---|---|---|
| jemalloc, whose caches reuse the warmest block | 311, 302, 302 | 312, 299, 294 |
| Huge pages, on seven busy cores; on the quiet machine at 6,000 writes a second | 345, 334; 253 | 333, 335; 250 |
| Keeping freed pages for a second, at 10,000 | 203 | 199 |
| At most three threads, or two, at 10,000 | five and 25 times the failed calls | |

The first three [were tried again](what-is-left-of-the-cpu.md#not-kept), and two of these trials had been flawed.
