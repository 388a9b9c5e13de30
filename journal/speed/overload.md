# Overload

*The first design of admission, partly replaced.*

This is the first design. Its rate limit for reads, and its pacing of refusals, have been replaced:
see [the-queue-that-nobody-saw.md](the-queue-that-nobody-saw.md). The limit for commits is still in use.

**How we knew.** A bulk load made links overflow and flap for minutes. `mail` past saturation was no better: a busy
node answers pings late, loses its leases and its groups, and then every request costs more. Our first guess, a
fixed limit on requests in progress, did nothing for reads: a warm read is never "in progress", it waits in
the runtime's queue before anybody counts it.

The trials below ran five nodes on three cores of a busy machine, one run each, so only large differences count.
They carry about 12,000 operations a second. The clients retry every refusal for ten seconds.

| Offered about twice that | Goodput, operations a second | Afterwards, at 40% load |
|---|---|---|
| Fixed limits only (at 2.6 times) | 4,200, falling to 0 | no recovery in 10 s |
| A rate limit that falls while queues stand | 2,300 | p50 4.5 s after 10 s |
| The same, with refusals paced | 8,700 | normal within 5 s |
| Proportional cuts, all calls inside their connection's task | 5,200 to 7,100 | no recovery in 5 s |
| ...without tokio's budget, sockets polled often | 8,000 | p99 4 s after 5 s |
| ...and a backlog handed to the runtime  | 13,100 (writes: 84% of their best) | p99 408 ms after 5 s |

**That last row was a lucky run.** The same binary later gave 8,600 at about 2.2 times its capacity. With the client
port's final form it gave 3,500 to 7,400 in four runs, and after a connection's turn was limited to 300 µs, the
tolerated delay doubled and held refusals sent closer to their deadline, 7,300 and 11,400, in runs where the nodes
carried about 9,500 with a p99 of a second or worse. Five to eight seconds after the overload nothing failed, but write
p99 was still 1.4 to 1.7 s. So the collapse is gone, and the targets (85% of the best goodput, normal latency within
5 s) are **not** shown. The final version has not been measured on a quiet machine. A refused call seems to cost
some 45 µs, a sixth of an average operation, and that alone would put the ceiling near 80%.

**Refusing is not free.** With the rate limit alone, the nodes spent all three cores on 140,000 refusals a second,
nine for each operation. Now an overloaded node sends no more refusals than answers, and holds the rest until their
deadline, ten seconds at most. Up to twice its capacity in *calls*, a refusal still takes half a second: the time
that a request may wait for its turn, newest first, so that a hiccup delays and does not fail. Beyond that we chose
goodput over a quick error.

That was later undone: the hold is now **one second** at most. A region that came back to a full machine showed a write
p99 of 7 s, which we put down to held refusals. In one pair of runs side by side, on eight cores each, at twice a load
that already saturated them, goodput was 23,400 operations a second with one second and 17,000 with ten (23,800 and 23,000
before the overload; the rate of writes fell by a third and by half). Neither was back to normal 5 s later, since the load
that remained left nothing over for the clients' backlog.

**Cutting until the queue shrinks cuts far too much.** Our first controller took 7 to 20% off every 50 ms. A commit
reaches the job queues a round trip after it is admitted, so it went on cutting: on 32 cores, 5,062 writes a second
offered gave 2,329. Now most of the cut is in proportion to the delay, and goes when the delay does.

**A queue must be where it can be seen.** Running calls inside their connection's task is cheapest, but the backlog
then sits in the socket, and the node sees no delay at all. It also met tokio's cooperative budget: once that was
spent, every waiting call was polled in vain, again and again, which took 8% of all CPU.

**What is watched** is the shortest wait in each 50 ms, in the runtime, the job threads, the disk and the links to a
majority, and only the smaller of two such figures counts. A burst, one slow sync or a pause therefore limits nothing.
Round trips are left out, since a slow WAN is no reason to refuse work. Reads give way first, which also stops
transactions at their start, when least has been spent on them.

**What is left.** Leases that were lost come back only after their penalty, so reads stay slower for some seconds.
Memory was bounded, at 2.7 GiB for the five nodes against 1.1 before.
