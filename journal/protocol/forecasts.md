# A vote forecasts its digest

*How the votes that choose a slot came to confirm it too, with each entry executed once.*

No answer may rest on one execution, so a commit waited for its votes, and then for two peers' testimony. A follower applies a slot only when it has heard three votes, so that cost up to a second round trip.
In the simulator, a commit at us-central took 70 ms where its votes took 40, and one at us-east took 130 instead of 70 whenever a lease region was dark. It also cost 20 of a slot's 40 messages.
[A trial](seals-and-hidden-slots.md) showed that a digest in each vote brings a transaction to 3 ms over its floor.

## What differs from the trial

| The trial | Now | Why |
|---|---|---|
| A forecast is a bare digest. A mere copy makes none, nor does a group that goes back to an operator's choice | It is a whole `Testimony`, as of when the entry was executed | The old rules then weigh it, and three guards go. It costs about 8 more bytes a vote |
| Forecasts run beside applies and installs, and are checked again when they return | A group runs one job at a time, and released entries go first | No install can come between, and a cold entry is never executed by two threads at once |
| Each entry is executed twice, and all slots in flight again for each new one | The group holds each result, and hands it to the next forecast and to the apply | One execution for each entry, also with 64 slots in flight |
| A forecast that differs means nothing | It is a contradiction, unless a later leader is known | An abstention could otherwise overtake the testimony that speaks against it |
| A replica that applies before its vote has left testifies | That vote carries the real digest | No message |

The store could have kept the results in a table of its own, with no handle in the protocol. It would then have had to guess when to drop those of entries that lost.

## What it gains by itself

These are three alternating runs of `quorate bench mail --users 6000 --writes 200 --reads 50 --seconds 10 --partitions 2`, through gateways, with one binary and a switch. They had four cores of a machine
that was three times overloaded, and their data in memory, so trust the counts more than the times.

| | Write p50 | Write p99 | Home transaction over its floor, p50 | Packets a second from the nodes | WAN bytes for a write |
|---|---|---|---|---|---|
| Without forecasts | 105, 106, 105 | 267, 273, 267 | 16, 19, 18 | 9,614, 9,462, 9,658 | 6,851, 6,905, 6,774 |
| With them, and every vote sent at once | 77, 76, 79 | 232, 231, 235 | 6.6, 5.9, 8.6 | 6,459, 6,534, 6,467 | 6,191, 6,219, 6,154 |

## What went wrong

- **A replica that was behind stayed behind.** In a bare majority, the peers' questions for testimony had been what hurried its fetch. With its forecasts they had no questions, until it ran out of room to vote,
  and writes stood for over a second. One script's bound went from 1 s to 2 s, for every timing that we tried. A replica that votes behind a gap, with none to spare, now hurries by itself.
- **Five scripts passed without testing their claims,** because the testimony that they delay or lose was no longer needed. They now run with `forecasts=none`, and print just what they did before.
  Every other script is also played that way, and so are three seeds in 19, since a real disk may decline any forecast.
- The simulator's digest did not cover the entries, so any forecast would have matched.
