# Finding the cause of slow calls

*A trace that follows each call, and a ledger of fixed size, in place of labels on metrics.*

**The problem.** In an independent test, one user's searches took the read p99 to 604 ms. That user's key was not in the status, the metrics, the logs or the console (6054), because hot groups count only writes.
Nothing said why one call was slow, no error could be found in a log, and a `traceparent` header was dropped. The budget was 2% of `mail`'s CPU, and no metric that grows with the users.

## Who makes the load

These options were weighed by reasoning, and only the last was built.

| Option | Why not |
|---|---|
| Labels for the project, the kind and the shard | It cannot name a user, and kinds and projects are the clients' to invent |
| Record one call in a hundred | Two searches a second would show once a minute, and those are the calls that matter |
| Count at the port | It has the key at hand. But it does not know the work, and a hedge that is cancelled never reports any |
| A table that drops its lighter half when it is full | Its survivors keep their sums, so a latecomer with many cheap reads is dropped before it has caught up |
| **Misra and Gries's summary with weights, where the work is done** | Taking the median off every score cures that. A unit test finds such a latecomer among a million keys, in 448 entries |

The table holds only ids. A group's root key is read from the store when somebody asks, and a shape's text is made only when its hash enters the table.
Reading the thread's clock is a system call, so a short read is estimated from its meter. A long one is measured by its own thread, which also counts it, because the dearest reads are those whose callers have left.

## Where a call's time went

Spans of the `tracing` crate would have needed a subscriber on every call. Handing an account down would have changed most signatures from the port to the driver.
So the account is current on a thread while its call is polled, and a mailbox carries it to another worker. A wait is marked by a guard, at the few places that can block: the admission queue, the driver's ticket, the pools, the intents, and calls to other nodes.

Three things cannot be seen from inside a call.

- **A gateway that does not run** sees only a node that seems slow. So a node's answer says how long it took, and a timer of 20 ms on each event loop measures how late the loop was. The scheduler's own figure would have missed a pause.
- **A slow sync** looks like slow consensus. The writer keeps a sum of the time by which its syncs were over 10 ms, and a wait for consensus gives the disk as much as that sum has grown meanwhile. That overstates the disk if a majority did without it.
- **Gateways are not members,** so nobody can ask them. Each adds its figures to one call a second, at the end of the frame, where version 13 does not look. A new request would have been one that version 13 cannot read. At first a node dropped the figures that came with a warm read, which is most of them. The test of a paused gateway passed only while the pause made its next read cold.

The log takes the first few slow calls of each five seconds, and then only one that is twice as slow. With a plain limit on the rate, a flood of calls of 250 ms would hide the one of 4 s.
The first version wrote those lines on the event loop, which would have stood still whenever the log shared the slow disk. They now have a thread, and are dropped if that falls behind.

## What it finds

These are single runs of a demo of three regions, on two cores of a busy machine.

| What was done | What `quorate top` said |
|---|---|
| Nothing, under `mail` | Nothing stands out |
| Every sync of one node was delayed by 120 ms | That node's disk is slow, at 121 ms. Its gateway's mean commit had 179 of 201 ms under `disk` |
| A gateway was stopped for 70 ms of every 100 | That gateway is starved, and late for 58% of the time. Its mean commit had 60 of 106 ms under `gateway` |
| 22 groups of one shard were written, and nothing else | That shard is hot, and no single group explains it |

## What it costs

`c604fd7e` and `9f4c8e27` ran `quorate bench mail --gateways --writes 2000 --users 100000 --warm-up 6 --seconds 20` in turn, on 32 virtual AMD EPYC cores that ran nothing else. No call failed, and no answer was wrong.

| CPU for an operation, µs | Before | After | The medians differ by |
|---|---|---|---|
| Nodes | 368, 329, 341, 341 | 343, 358, 344, 353 | 2.2% |
| Gateways | 124, 124, 126, 119 | 132, 132, 129, 132 | 6.4% |
| Together | 492, 453, 467, 460 | 475, 490, 473, 485 | **3.5%** |

That misses the budget of 2%. The nodes' part is within their noise, and the gateways' is not.
The guess had been well under a microsecond a call, by counting instructions. But at this rate a gateway sleeps between calls, and so every new function and every new line of data is a miss of the cache.
A gateway's profile at 400 calls a second had about 3% in the new code, and no function above 0.3%.

| Change | Its part of that profile |
|---|---|
| Ids count on from a random start, in place of the thread's generator | 0.3% |
| The ledger takes its period from the last pulse, in place of the clock | About 0.3% |
| A node does not name the same project again in one period | Not measured |

The comparison was not repeated after those three. What is left to try is a smaller account, and following in detail only the calls that are still waiting at the next pulse.

## What is not covered

A call that a node passes to another is one wait, `peer`, and its id does not go along. The time in a node's socket counts as `transit`. Watches have no ids.
