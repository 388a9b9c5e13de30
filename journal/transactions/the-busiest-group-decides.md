# The busiest group of a transaction decides it, and takes no lock

*A shared calendar takes bookings that each also write a guest's group (bug 6051).*

**The problem.** A calendar took thousands of bookings a second, until each also put the event in one guest's own group. Every booking then
locked the calendar for about three round trips, so it took five a second, although no two bookings had an entity in common.

## The options

| Design | Bookings done at 80 a second | Verdict |
|---|---|---|
| Lock every written group | 53 of 800 | The state before |
| The first mutation's group takes a Finish, and no lock | 800 of 800 with the calendar first, 47 with the guest first (a trial, on one core) | Half of the answer. Nobody would guess that the order of mutations matters |
| **The same, in the busiest group** | 800 of 800 in either order | Chosen |
| Let intents coexist, and let commits pass them | Not built | In a model, 8 of 10,000 runs were not strictly serializable, and a group's versions fell in 2,866 |
| The same, with reads that wait for every intent | 800 of 800 in the model | Versions fell as often, and all 30 listings starved |
| Locks that share one batch of intents | 800 of 800 in the model, also over two busy groups, against 108 | Sound in the model, but about 1,200 lines. It is left for whoever needs two busy groups |

A commit must not pass an intent, for two reasons. A read waits only for the intent that it finds, so it could show a later commit without an
earlier one that has been acknowledged. And the intent would be resolved below a version that devices have seen, so they would never hear of it.

## Measured

Each booking queries its room, and writes the calendar and a guest. It has three attempts, as in Go's client. Five nodes, five gateways and the
client shared three cores of a machine whose load was near 80. These are single runs, so the counts mean more than the times.

| Bookings a second | Done | Needed a retry | p50 / p99, ms |
|---|---|---|---|
| 80, guest first, before the change | 53 of 800 | 26 | 3,482 / 9,839 |
| 80, guest first | 800 of 800 | 0 | 362 / 683 |
| 200, calendar first | 2,000 of 2,000 | 1 | 755 / 1,331 |
| 200, guest first, with one shared counter | 2,000 of 2,000 | 0 | 777 / 1,256 |
| 80, guest first, **all at once on an idle calendar** | 800 of 800 | 13 | 374 / 3,500 |
| 200, the same, with the counter | 2,000 of 2,000 | 73 | 581 / 4,519 |
| `quorate bench hot --scenario bookings`, which mixes both orders and has the counter | 790 of 790 | 0 | 372 / 677 |
| The same with `--rate 200` | 2,012 of 2,012 | 0 | 477 / 845 |

## Who is busiest

The home reads each written group in its own region, with a snapshot read that may be as stale as it likes. The proposal counted open records
and waiters. That would not see a mailbox that is busy with plain commits, and at 20 bookings a second it would often find no record.
The group's version alone would not do either: a guest that was written a moment ago would win now and then, and each such mistake locks the calendar.
So `Bustle` also counts which of the three outcomes in the head began in the last second. That needed no new stored field.
Below three signs the first mutation's group decides, which saves the referral.

## The traps

| Trap | What we did |
|---|---|
| Two nodes run one commit, and choose different primaries. With one id for their Locks, the winner relies on an intent that names the loser's primary | The proposal put the primary in a Lock's id. But a Resolve, which anybody sends in format 5, must work that id out, and waiters and the order of rivals go by the transaction's id. So the **whole transaction** gets another id after a referral, and the two runs are plain rivals. Turns now compare only the half of an id that stays |
| A direct caller's fence names the group that was read first. If that referred to the first mutation's group, and that back to the calendar, the referrals would form a circle | Only one node runs such a commit, so its fence leads straight to the primary, and keeps its two hops |
| A replica merges requests by id. A cancellation can so be answered `Blocked`, for a Finish that later applies by another copy. Its sender would take that for an abort, and drop the intents | It is sent again. The trial had this flaw, and its 400 seeds passed, since the simulator did not merge. It does now |
| During an upgrade one node locks the first group as the primary, while another records a referral there. A Decide looks only at its intent, so both would commit | A referral of format 6 cancels such a Lock |
| The loser follows the referral, hears `Committed`, and resolves its own intents with that version | Only the answer of the primary that an intent names resolves it |
| A younger rival that has been cancelled runs out of patience, and cancels the older (bug 2220). It used to find out by sending its primary's Lock again | The step `Inquire` asks, and decides nothing |
| A group that was only read cannot be checked, since the serial point comes later | It gets an empty intent. That is exclusive, so one directory that all transactions read would become the bottleneck. It is therefore locked only while it is quiet and the primary is in demand |
| A backup's round could pass a Finish's version before the Finish has arrived, since no intent holds that shard back | With several regions each round closes its time, which lifts the Finish above it. A single region closes none, and so keeps the lock |
| A Finish does not name its version, so `restore --group` could miss a partner | The proposal put the version in the Clear, which may come late or never. Instead the group is rebuilt up to that time, and every Finish in a later slot counts |

Nine rules of `SpanRule` stand for these and for the Finish itself. Without any one, a script fails, and so does some seed.

The check has a new sort of bank, in which most transactions share one group. One round with only banks, seven faults and 58,645 operations
found no wrong answer. It failed all the same, since 17 ordinary requests failed while no fault was active. It had three cores of a machine whose load
was about 100, where the code from before the change failed too. So that round shows nothing about times, and is to be repeated on a quiet machine.

## What is left

- **A burst on an idle calendar** locks it in the first quarter of a second, before any copy shows a sign. Those bookings queue for three seconds,
  and most are aborted once. A gateway's commit that finds its Lock blocked could start again with a referral, as a second node would.
- **A read of the `Bustle` that fails, or takes 200 ms, counts as idle.** So an overloaded region can go back to locking the calendar.
- **A second busy group** still takes about five transactions a second. So does the busiest after a query without an ancestor.
- **An empty intent is exclusive,** so two transactions that only read a group can now hold each other up. It also raised that group's version, until bug 5955 was fixed.
