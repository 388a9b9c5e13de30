# Where the CPU goes, and what did not help

*A flat profile, and what did not help.*

## The problem

The target is 600 µs of server CPU for a write over five replicas, and 70 µs for a read. On `mail`,
which has eight reads for each write, that is 129 µs an operation. The baseline took 700 at 2,000 writes
a second. Profiles were flat: no function above 5% but the kernel's task switch, at 10 to 18%.

On an 8-core virtual machine at 600 writes a second, the runtime's threads slept and woke about eight
times for each operation, and the writer six times for each sync. Half of all CPU time was in the
kernel. The cost falls as the load rises and work comes in batches: 660 µs an operation at 600 writes a
second, about 450 at 1,000, and 242 at 2,000 (on two machines, and the last with two threads instead of four). What is left then is mostly cache misses in RocksDB
(`storage-engine.md`). The protocol crate is about 3% and the entity crate under 2%.

## Trials

Unless it says otherwise: a quiet 8-core machine, `quorate bench mail --users 20000`, µs of server CPU
for each operation, one figure for each run.

| | with | without | |
|---|---|---|---|
| One runtime thread instead of four, 600 writes/s | 463, 486 | 588, 591 | Not a default: one core is then a node's limit. `threads = 1` sets it. |
| A single-threaded runtime for each client thread, 600 and 1,000 writes/s | 561, 386 | 591, 450 | |
| The same at 800, once connections no longer woke themselves (`client-port.md`) | 498, 473 | 513, 510 | Removed: 5%, and two busy connections can share a thread while others idle. It is in the commit "Try a single-threaded runtime for each client thread". |
| Whole-program optimisation, 1,000 writes/s | 447, 440 | 453, 456 | Not kept: 2%, for minutes more in every build. |
| Syncs at least 1.5 ms apart, and job threads that nap 0.7 ms before they sleep | 454, 444 | 453, 456 | Not kept: nothing gained, and commits took 1.5 to 4.7 ms longer. |

The guess behind the last was that batching by time would save the wake-ups. It only moved them: a nap
is a wake-up too.

## More threads, less work

On real machines, queues of apply jobs stood at 50 to 80 ms while half the cores were idle. A backlog
woke all twelve job threads, and they queued for RocksDB's one writer, each waking the next. A loop of
60 µs of work and two small writes shows it (writes a second, and µs of CPU for each):

| Threads | RocksDB's default | The group's leader inserts for all | A mutex of ours around it |
|---|---|---|---|
| 1 | 11,900; 80 | 12,600; 79 | 11,900; 83 |
| 3 | 24,500; 88 | **26,800; 84** | 24,800; 87 |
| 12 | 14,800; 127 | 17,600; 107 | 20,000; 102 |

So a node now has at most four threads for each kind of job, and the leader inserts. The cost is that
only four applies can wait for a cold disk at once.

## What came next

[Fewer threads and a beat](one-thread-until-it-is-busy.md), and [fewer keys for each write](../storage/fewer-keys.md).
