# Workers that share nothing, and how long they rest

*One thread for each core, and why a worker rests between turns.*

2 January 2027.

## The problem

At `ccf67b4` one thread ran all of a node's protocol, and every request crossed to it and back. `bench reads` showed the limit:
eight cores gave 168,000 reads a second and sixteen gave 186,000. On virtual machines a cluster failed its clients with half of its cores idle.

A prototype on our own `protocol` and `entity` crates, with one thread for each core, cost 83 µs for an operation of `mail` where that node cost 219.
On five virtual machines it carried 32,000 writes a second in a short run, where the node began to fail at 8,000. Those trials had
no admission control, metrics or digests, and the prototype's checkpoints were unsafe. So its figures were a bound, and we did not reach it.

## The design

A node's shards are divided among partitions. A worker is a thread with a single-threaded runtime, which owns some partitions and some
client connections. [The architecture](../../docs/architecture.md) follows a write and a read through it.

- **One store and one vote log for the node, not one for each partition.** One sync then serves all workers, and a change in the number of workers moves
  nothing. The price is one queue to the thread that syncs. We did not build the alternative.
- **Each partition has its own links to its four peers.** So connections grow in proportion to the partitions, and not with their square. This turned out to be dear
  at moderate load, because packets are no longer shared: eight partitions sent 87,000 segments a second where the old node sent 58,000.
- **The `h2` crate stays.** It is 19% of a node that only reads, and under 15% of the mix, so replacing it could not save 15%.
- **The number of workers is fixed between restarts.** Parking workers at low load would move partitions between threads while they run, and we did not want that mechanism.

## The batch window

Our wrong guess was that removing the hand-overs would make the node cheaper at any load. It made it dearer at first. A wake-up, a packet and a sync cost about the same
for one request as for twenty, and several lightly loaded workers each pay for their own. So a worker rests between turns.

These are single runs of `bench mail --users 40000 --seconds 6` on an idle machine with 32 cores, with two partitions unless noted. CPU is in µs for an operation.
Latencies are medians in ms: a read-modify-write over its floor, and a read at home.

| Design | CPU at 2,000 writes a second | Write | Read | CPU at 3,500 | CPU at 6,000 |
|---|---|---|---|---|---|
| `ccf67b4` | 354 to 377 | 4.9 to 5.6 | 0.45 to 0.49 | 288 | 235 |
| Old store: no window | 455 | 5.7 | 0.58 | | |
| Old store: a fixed window of 0.3 ms | 401 | | | | |
| Old store: one window that follows the load (`4a8480c`) | 310 | 10.2 | 1.42 | 276 | 219 |
| The same with one partition | 299 | | | 228, with failed calls | 170, with failed calls |
| New store: no light part | 357 | 3.9 | 0.74 | | |
| New store: a light part, and a deep part only when a worker is nearly full | 342 | 5.0 | 0.70 | 223 | 173 |
| The same with a light part of 2 ms | 272 | 6.1 | 0.61 | | |
| New store: a longer deep part | | | | 177 | 139 |

One plain window saves CPU, but every hop of a write and every read waits for it. The window therefore has two parts. In the *light* part clients' calls
wake the worker at once, and only votes, syncs and jobs wait. In the *deep* part everything waits. The deep part opens at 5,000 to 7,500 requests a second on a node, or when the
worker or the machine is nearly full. **This is a trade:** at 3,500 writes a second a read at home takes 2.3 ms where it took 1.0. An operator who prefers latency
sets `max_batch_window_us` lower, and zero turns the window off.

## What it gave

[The results](results-up-to-c64d4c4.md#the-node-with-workers) have the alternating runs. Reads now grow with the cores. CPU fell far less than those small trials promised: with 840,000 users
in place of 40,000 an operation costs 262 µs and not 177, because groups have to be loaded and rows compacted. We tuned on the small case because it was quick, and that misled us.

Still to try: links that a node's partitions share, one read in place of two for a cold group, and link-time optimisation (7% fewer instructions in the `entity` benchmark).
A longer delay before the allocator returns memory gave 303 µs against 315 in one pair of runs, which is within the noise.
