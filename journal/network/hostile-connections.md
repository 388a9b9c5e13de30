# Connections pay for their time with good calls

*Connections pay for their time with good calls.*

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

What we built knows no attack. It measures how long a connection has run since its last good call (now `api/server/credit.rs`). One that
has never made one, has made a bad one, or owes 4 ms, takes its turns on a thread that works for only a part of the time (since replaced by [three admission classes](../../docs/limits.md)).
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

## Endless bodies: the attackers' own CPU

On 32 quiet cores they gave 17 ms against a bystander's 4. We suspected the memory that they take and give back. **That was wrong:** with `MIMALLOC_PURGE_DELAY=-1`
p99 was 22 against 20, and in a trace the node's socket thread never slept on a lock of the kernel's.

A trace of the scheduler on eight cores found it. Of the 26 times in 13 s that this thread waited over 2 ms for a core, 24 were in the attack's first second.
For a quarter of it the attackers used 4.4 cores to fill their 400 sockets, and the node's lanes 1.4. That is 4% of a phase, so it is the p99. Home read p99, one figure for each run:

| The attackers run | Attacked node | Bystander |
|---|---|---|
| On the same eight cores as all else | 16.5, 9.2, 20.0, 7.4 | 14.2, 7.6, 16.5, 12.3 |
| On two of them, and all else on six (`--attacker-cores`) | 2.2, 1.2, 1.1, 3.1 | 1.7, 1.0, 1.0, 3.0 |
| On the attacked node's three, and all else on five (more load) | 8.1, 5.1 | 2.1, 1.4 |
| Anywhere but on the attacked node's three (other loads) | 1.6, 3.0, 2.0 | 1.8, 1.6, 7.7 |

With no attack it was mostly 0.7 to 1.7, so a millisecond or so may be the node's. The machine's other cores were busy. At 500 writes a second instead of 200, the second row
was 8.2, 4.3, 19.6 and 3.2, with up to 7 before the attack, and a bystander within 2 of it each time. That the same happened on 32 cores is inference: we have not run it again there.

## Floods of valid calls: the length of their turns

A connection with a backlog reads up to 64 KiB in a turn, which takes milliseconds. Others waited for that twice: at the turnstile, where no batch starts until a backlog is read,
and for a thread. The attacked node had six cores of its own here. `mail` is `--writes 2000 --overload 3 --seconds 6` on five cores, alternating with the first row.

| | p99, answers read | never read | `mail`: µs an operation, before the overload | Thousands of reads a second during it |
|---|---|---|---|---|
| As it was | 19.5, 22, 23 | 12, 12 | 206, 196, 210; 205, 201, 190 | 36, 30, 30; 21, 36, 34 |
| Turns never grow past 8 KiB | 3.3 | | | |
| **Light connections pass the turnstile meanwhile** | 10, 13, 10 | 5.3, 7.8 | second series: 210, 193, 198 | 30, 29, 29 |
| That, and long turns on threads of their own (`c6a8b52`) | 6.0 | 1.6 | first series: 215, 210, 217 | 33, 27, 27 |

Short turns prove the cause, but would leave an overload's backlog [in the socket](../speed/the-queue-that-nobody-saw.md). The last row is the fairest, but `mail` cost about 5% more and its
reads' median was higher in all three pairs. We do not know why, and the series differ by nearly as much. The last column is too noisy to show a loss of a tenth.

## What is left

A flood of valid calls still delays others by a turn.
A flood of valid *commits* is overload like any other: there are no quotas. During a flood of handshakes, a new honest connection waits in the same queue.

## 2027-01-02: the port on the workers

The port now runs on the workers, where its old threads no longer hide a long round. On a quiet machine,
`bench hostile --partitions 2 --writes 500 --users 10000 --seconds 4`, with the attackers on cores of their own, gave these p99s of home reads, in ms:

| Attack | `ccf67b4` | Workers, at first | Cause |
|---|---|---|---|
| Bodies that never end | 1.4 | 9.5 | 1 |
| Calls whose answers are never read | 1.4 | 34 | 1 |
| Pings; settings | 1.3; 1.6 | 8.1; 8.8 | 1 |
| Nonsense after a good call | 2.3 | 60 | 1 |
| Good calls, never read; without a pause | 7.5; 14.6 | 130; 124 | 2 and 3 |

1. The slow classes had quotas, but no limit for a turn. Their rounds ran back to back, up to 31 of them before the worker looked at its sockets.
   Now each has 0.1 ms in a turn, and a connection's ration is halved until its rounds are that short.
2. Light and heavy connections alternated in one class, and one heavy round used up the turn. So each light connection waited for a heavy round for
   every light one ahead of it. Heavy connections now have a class of their own.
3. A flood of good calls is read faster than it is served, so up to 65,536 calls pile up on its connection. When that closed, all were
   dropped in one round, which took 66 to 171 ms on a crowded machine. Now 256 end in each round.

The first two were found by reading the code, and the third by logging long rounds. Our guess that the first two explained everything was wrong: the log was
taken with both fixed. The tests had checked each class's share of a second, and none how long the worker could go without looking at its sockets.

The p99s after these changes are not in this table, because the machine was then too crowded to tell: both builds had over 100 ms with no attack. The log
still showed rounds of 25 to 40 ms where h2 resets 50,000 streams or more, and of 12 to 21 ms where its tables double at 32,768. A lower limit on streams
would shorten both, but it would move an honest overload's backlog into the clients, so it was not tried.
