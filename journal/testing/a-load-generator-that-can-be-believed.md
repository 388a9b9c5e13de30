# A load generator that can be believed

*Pacing, checking every answer, and how it misled us.*

Three things were asked of it at once: latencies good to well under a millisecond, every answer checked, and 2.25
million operations a second from machines in five regions. Figures are from a shared 32-core machine, one run each.

## Pacing

A local read takes about 0.4 ms, and latency runs from when it was due, so the generator's lateness is in every figure.
At 1,800 operations a second:

| Timer | Lateness p50 / p99 | Home read p50 / p99 |
|---|---|---|
| Tokio's `sleep_until` | 0.77 / 1.94 ms | 1.35 / 3.51 ms |
| A `timerfd` on the worker's own runtime (chosen) | 0.07 / 0.27 ms | 0.43 / 0.92 ms |

With the first, the generator alone would have missed the 3 ms target. Spinning was not tried: it takes a core from the
servers. Lateness is a line of every report, so that a starved client is not mistaken for a slow server.

## Cost

Decoding a page of 20 messages with prost, and freeing it, took 57 µs, more than the server spends on the query.
Picking the four checked properties out of the bytes where they lie took 11 µs. Calls go straight to `h2`, on one
runtime per thread; a tonic client was not measured. Flat out, a thread spent 22 µs a read. At the default rate it
spends about 120 µs, presumably on waking up, which on this virtual machine is dear.

## Checking without talking

The obvious design has one table of acknowledged writes. Across regions that needs either messages between the clients,
which take as long as the writes do, or clocks that agree, and the machines' agree only to tens of milliseconds. So the
evidence went into the data instead: a counter for each region of origin, on each entity that is written. Only one
process ever raises a given counter, so it alone can bound that counter from both sides, during the run and after it.
It costs about 15 bytes for each region that has written.

That leaves one blind spot: a home region's client does not know of a delivery acknowledged elsewhere. The deliverer
therefore reads one in fifty back *at the home*. This needs no clock, but cannot see staleness shorter than the one-way
trip. In a single process nothing is blind, and that is how all the results on one machine were checked.

A check must be able to fail. The rules have unit tests, and a real-process test tells the generator that used data is
fresh and demands that it complain.

## Two ways in which it misled us

**It blamed the store for its own second write.** After a dark region healed it reported "applied twice", and a message
"back after its deletion". A one-call delivery had been told that it might still commit, and might apply twice if sent again.
We thought its insert made that safe. But the first copy had committed, the user had listed the message and deleted it, and so
the second copy committed too. With 1,000 users it came in both of two runs, each time for exactly the one delivery that was
answered after its message's deletion. No check was changed: a message is now not deleted while its delivery may be sent again.
That also hid [bug 121](../bugs/bug-121-a-failed-write-undoes-a-later-one.md). A message is now spared only while its client is still sending the delivery.

**It was the bottleneck of its own overload.** With a sixth of the cores, its threads fell behind, and seconds of answers stood
unread in *its* sockets. With `--overload` it now takes three times the threads, and the CPU before the nodes if it may.

## Wrong guesses

- That a fixed window would do for the preload: see `baseline.md`.
- That the seconds after a fault could be reported like the fault itself. They hold the returning region's own
  backlog, and the floor is the usual one again, so they have their own phase and their own figure.
