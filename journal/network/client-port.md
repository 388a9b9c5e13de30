# gRPC straight on h2, with calls run in their connection's task

*gRPC straight on `h2`, and hostile connections.*

**The problem.** A whole read may cost 70 µs. An earlier trial of tonic alone, with 500-byte entities and no
store behind it, had already spent much of that:

| µs a call | 32 calls in flight on a connection | 1 |
|---|---|---|
| tonic, multi-threaded runtime | 23 | 42 to 48 |
| tonic, a runtime for each core | 19 | 37 to 48 |
| the same, with stored bytes spliced in | 16 | 31 to 40 |
| 20 entities, decoded / spliced | 82 / 35 | 103 / 57 |

So replies are never decoded: storage holds encoded entities, and this crate joins bytes. What remained to choose
was the layer that carries them. Every Datastore call is one message each way, so gRPC is only a five-byte header
and a trailer. We built six versions (`QUORATE_TRIAL` chooses among them at commit `5e8bfe3`).

**Measured** on an idle 32-core virtual machine: all the CPU of one node with four runtime threads, its idle work
included, for each of `mail`'s current reads. Each figure is the range of three alternating runs of 2 s.

| µs a read | 4,100/s on 4 connections | 30,700/s on 4 | 50,000/s offered on 1 | done there |
|---|---|---|---|---|
| tonic, passing bytes through | 165 to 183 | 95 to 97 | 37 to 43 | 49 to 60 k/s |
| hyper, our framing | 167 to 182 | 96 to 97 | 48 to 52 | 33 to 37 |
| h2, a task for each call | 165 to 175 | 94 to 96 | 56 to 65 | 33 to 48 |
| h2, calls in the connection's task | 178 to 196 | 86 to 90 | 22 to 33 | 31 to 47 |
| the same, polled again in place | 156 to 164 | 76 to 77 | 20 to 22 | 46 to 51 |
| **that, with a task each while there is a backlog** | 141 to 161 | 77 | 54 to 64 | 41 to 48 |

In the first two columns p99 was 0.9 to 1.4 ms for all. In the third none kept up, and the one thread of the load
generator was near its own limit, so trust its CPU figures more than its rates.

**Wrong guesses.** That tonic's layers were the cost: removing them, and then hyper's, gained nothing. The cost is
waking threads. And that running calls in the connection's task would end the waking: at a low rate it was the
worst of all. Queuing an answer wakes the connection's own task, which tokio takes for a yield, and so it rouses
another thread. A wrapper absorbed those wake-ups, until [a queue of our own](../speed/one-thread-until-it-is-busy.md) ended them. The same read costs 160 µs or 20, depending only on how many
arrive together, so a figure for CPU means nothing without its rate.

**The choice** was the last row (it is now the one before: [why](../speed/the-queue-that-nobody-saw.md)), although the one above it is 2.7 times cheaper under a backlog, and by this table
alone had won. It leaves the backlog in the socket, where admission cannot see it. With five nodes on three cores
at twice their capacity and clients that retry, that gave 8,000 operations a second and no recovery, against 13,000
with the backlog in tasks (both without polling in place). A slow call still delays the others on its connection.
A runtime for each thread (commit `5b96ace`) saved another 5%, and was dropped for its uneven threads.

## TLS and tokens

`quorate bench mail --writes 2000 --users 40000 --seconds 15`, without and with `--secure` (TLS between nodes too),
on the last version in the table: 528, 532 and 529 µs of server CPU an operation against 560, 557 and 579. That is
**5 to 9%**. Much of that CPU is waking threads, so the share will be larger on a saturated machine.

## Hostile connections

One node with two threads served 2,000 reads a second while it was attacked for 10 s. The machine was shared and
busy; with no attack, p99 was 0.9 to 4.4 ms and the node's peak memory about 160 MB. One or two runs each,
on the last version but one.

| Attack | Reads' p99 | Failed calls | Peak memory |
|---|---|---|---|
| 20,000 connections of random bytes | 1.5 ms | 0 | |
| 12,000 idle or half-open connections | 538 ms at first; 2.2 and 4.8 ms on the next two versions | 258; 0 | 455 MB |
| 400 bodies of 9 MB that never end | 7.6 ms | 0 | under 780 MB |
| 40 connections that send 200,000 requests each, and never read | over 6 s | 49,421 | 777 MB |
| the same, hanging up after 100 senseless calls, and pausing after each 8 KiB | 1,384 ms | 1,689 | 563 MB |
| the same, with that pause lasting until the task's next turn | **4.4 ms** | 0 | 166 MB |

On the final version, with the attacks in turn on one node, p99 was 3.1 ms with none, 4.1 with the connections that never
read, 2.6 with idle ones and 6.7 with endless bodies. No call failed, and memory peaked at 491 MB.

We did not find the cause of the 538 ms, and did not see it again. The first fix for the last attack failed because
h2 reads the socket again for every request that it hands over, so a pause that ended at the next read was none.

Those attacks were made by a script. `quorate bench hostile` now makes them, more harshly: attackers come back two seconds
after they are closed, and the calls that are never read are well-formed lookups. Those stalled every read of the node for
**8 s**, since none counted as senseless. So a connection that floods, and whose first 100 calls all fail, is now closed too,
and until one has succeeded it gets only the smallest turns. HTTP/1.1 is also read in turns, which took the reads' p99 beside
endless bodies from 131 to 88 ms, in one run each. What was left is in [hostile-connections.md](hostile-connections.md).

The test of slow connections found another gap: hyper has no time limit for HTTP/2's opening, so nine bytes of it held a
connection for ever. With h2 the handshake is a future of its own, and has one.

At the limit on connections the oldest one that has never made a good call is closed. Refusing the newcomer would let
idle sockets lock everybody out.
