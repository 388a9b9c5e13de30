# Connections pay for their time with good calls

## The problem

[The client port](client-port.md) had a rule for each attack that we had thought of. Endless bodies and floods still raised other clients'
read p99 from 1 ms to 20 or 100. So we thought of twelve more (`bench/scenario/attacks.rs`), and three were far worse. Home read p99 at the attacked node, on eight busy cores, one run each:

| | Before | After |
|---|---|---|
| TLS handshakes, from 100 callers that send the same first message again and again | 97 | 6.8 |
| The same on the peer port, which the thread of the links served | 243 | 2.3 |
| Four connections of *valid* lookups that never read an answer | 4,776, and 2,095 calls refused | 12.7 |
| Floods of pings, settings, headers or scrapes | 7 to 16 | 2 to 4 |

## The options

A rule for each attack never ends. A low priority for suspects would let one be preempted while it holds a lock that all need.
Fair queueing by time used stops no attack of many fresh connections, and does not bound the CPU. Those three are reasoning only.

What we built knows no attack. It measures how long a connection has run since its last good call (`api/port/credit.rs`). One that
has never made one, has made a bad one, or owes 4 ms, takes its turns on a thread that works for only a part of the time (`node/sideline.rs`).
An honest connection pays with every call, so a busy one is never slowed. There are three such threads, lest
old attackers starve newcomers, and one for peers' handshakes. Accepting waits for them, so a flood stays in the kernel's queue.

## Valid calls

Those pay, so the lanes did nothing: the 4,776 above was measured with them. The flood filled the line of reads, which refuses its oldest; the refused
came back, and were held as retries. We did not let light connections skip the line, since a thousand of them are an overload too. They have
a line of their own, with half of each batch. And a connection with 4,096 answers that it has not taken goes to a slow lane.

Ordinary overload is no worse. With `quorate bench mail --writes 1400 --overload 3 --seconds 8` on four cores, one run each, 18% of writes and 16% of
reads failed before all this, and 10% and 3% after.

## Wrong guesses

- That 4 ms of credit was harmless. Forty connections that made one good call and then only bad ones filled the line of reads within it, and 45
  honest calls were refused. Now the first bad call ends the credit.
- That the delay beside endless bodies was all the node's. In one run it was 29 ms in all five regions: the attackers share a process with the
  load. The benchmark now prints a bystander's p99 too.

## What is left

On 32 quiet cores, endless bodies still give 17 ms against a bystander's 4, and we do not know why; we suspect the memory that they take and give back. Floods of valid calls give 8 to 11, probably the length of their turns.
A flood of valid *commits* is overload like any other: there are no quotas. During a flood of handshakes, a new honest connection waits in the same queue.
