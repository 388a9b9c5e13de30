# A large group that is behind

*Promises that blocked links, and a bound on what a lagging replica holds.*

2027-01-01

## The problem

The outside audit found two faults in a replica that fetches a large group while clients go on writing it.

- **Fault 45.** The replica voted on up to 1,024 newer slots, of any size, and could release none of them. Every promise then carried all those entries in the
  stream, ahead of the pings. With two regions dark, another project's writes stopped for 43 to 48 of 60 s, and the node grew to 1,600 MiB.
- **Fault 48.** Beyond 1,024 slots the replica needs its peer's log, and the peer trimmed that while the transfer ran. So the transfer began again, for ever.

**Why our checks missed them.** Bandwidth is unlimited in the simulator, and no limit of 1,024 is reached there. The tests of real processes
wrote large groups, and caught up on large groups, but never both at once. We had even listed the unbounded votes as "seen, and left".

## Promises

| Option | Why not |
|---|---|
| Hold only a few MiB of votes, as the audit tried | A healthy replica has 8 MiB in flight, and up to 32 MiB waiting for its disk. Its promise would still block the link. |
| Send a large promise on the bulk lane | It could overtake a change of the table, and `TableFirst` is a safety rule. |
| Push the entries on the bulk lane, beside a small promise | A Prepare is repeated every second, and each would bring all the entries again. |
| **Name the votes, and let the candidate ask for the entries that it lacks** | Chosen. A ballot and a slot name one entry, so that may arrive in any order. |

A promise still carries its first 64 KiB of entries, so an ordinary takeover costs no further round trip. The simulator now fails any message about a group
that puts more in the stream.

## Memory

A replica holds 16 MiB of unreleased entries in one group, and about 256 MiB in all the groups that are behind. Beyond that it declines to vote, except on the
very next slot. That had three consequences, and we foresaw two.

- With two regions dark, the group cannot be written until this replica votes again. It then fetches without regard to the budget.
- What it declines must be fetched later. If that were charged to the budget, a group that is written faster than the budget would never catch up, so it is not.
  For the same reason a replica that is far behind gets 8 MiB of entries in a round trip, where it got one.
- We left the leader's own limit at a constant 8 MiB, and gave random runs a tiny limit for followers. 20 of the first 4,113 seeds then made no progress: the
  leader filled its pipeline, the followers declined, and each repeat a second later got one more slot through. A leader now keeps half of the followers' limit in flight.

Fault 48's cure is in the store, which keeps its log while a peer is fetching a state.

| The audit's script 45, one run on three shared cores | As the audit reported it | Now |
|---|---|---|
| Another project's writes stopped, of 60 s | 43 to 48 s | 0 s |
| Memory of the lagging node | 1,600 MiB | 211 MiB |
| The large group's own writes stopped | not reported | 10 s, while the replica fetched it |

## What is left

The limit for all groups is checked once a second, so it can be passed by a second's writes. A group that is written faster than one link carries cannot catch up until
its writers slow down. The replica that lags is then one of the two that the group can do without.
