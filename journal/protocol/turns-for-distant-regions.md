# Turns for distant regions

*Far regions lost every conflict, and now get a turn.*

## The problem

`quorate bench hot --scenario contended` offers 80 read-modify-writes a second of one entity, from all
five regions, and retries each at once. The baseline committed 17.8 a second: 15.5 from us-central,
where the leader sits, and none from Europe. A transaction wins only if nobody else commits between
the state that it read and its slot. That takes about 45 ms beside the leader and 200 ms from eu-east,
and somebody commits every 55 ms. One busy local loop would starve a distant client for ever.

## Options

- **A queue of locks at the leader.** Fair, but every commit then pays its client's round trip, which
  comes to about 10 a second by arithmetic. Not built.
- **Turns.** A seat whose transactions keep aborting asks for a turn with its next read. The leader
  holds other seats' transactions back for one round trip and 60 ms, for at most an eighth of the time.
  It needs no knowledge of keys, and the log still decides, so it cannot give a wrong answer.

## What happened

Commits a second on a quiet 8-core machine, one run each unless two figures are given.

| | all | us-central | eu-west | eu-east |
|---|---|---|---|---|
| no turns (the baseline, on a 32-core machine) | 17.8 | 15.5 | 0 | 0 |
| turns | 11.3 | 7.8 | 0.73 | 0.53 |
| and no "the user has moved" in a hot group | 13.2, 15.2 | 10.1, 10.9 | 0.15 | 0.2 |
| and aborts answered after 0 to 40 ms | 16.4 | 14.0 | 0.08 | 0 |
| and turns go round the regions | **18.6, 18.4** | 16.4, 16.1 | 0.17 | 0.17 |

A probe with jittered backoff (`compare/`) gave 15.4 and 16.1 on the last of these.

The first guess for the loss was that the leader was moving about. The counters said no: one move,
but 128 changes of readers in nine seconds. A turn releases a region's retries in a burst, and a long
run of reads for update from one place was our sign of a user who has moved. Every such reader then
made each commit wait for Europe.

The second cause was lockstep. Clients that were held together lose together and retry together. Their
reads then all wait for the doomed transactions in flight, so only every other round has a winner.
A random delay on `ABORTED` breaks the step. It costs any aborted transaction 20 ms on average.

Last, turns went to whoever asked first, which is whoever is nearest.

## In calm groups too

The slowest write of `mail`, beside a dark region or not, was always of one kind: a delivery from afar to a busy mailbox,
aborted twice or more. Its calls took, say, 95, 175 (aborted), 99, 189 (aborted), 163 and 161 ms. None of them was a stall.
A seat asked for a turn only after two losses, and only if those were half of its recent tries. In a group that is not
hot, commit `708ceff` had it ask after one. Pairs of runs with the same seed, before → after:

| Writes | p99 | p99.9 | Slowest |
|---|---|---|---|
| 10,000 users, 4 s | 257 → 256 | 489 → 555 | 843 → 594 |
| the same with us-central dark, 23 s | 286 → 286 | 538 → 557 | 974 → 822 |
| 240,000 users, 40 s | 228 → 230 | 346 → 376 | 806 → **1,188** |

Every second attempt then reads by way of the leader, and few need a third. **We took it out again.** It helps only with few
users. On a quiet machine with 120,000 users or more, p99.9 was 343 to 383 in six runs without it and 402 to 492 in eight with it,
and the slowest write was no better. Those runs differ in other commits and in their numbers of users too.

## What it does not do

It bounds starvation and is not fair: Europe gets a commit every three seconds, and us-central nearly
all the rest. An application that needs more should use an increment, which does not conflict.
