# A turn goes to a whole region

*With provisional reads, a region's transactions read one another's commits before those have reached the leader (bugs 6250 and 6057).*

## The problem

[Provisional reads](provisional-reads.md) let one entity take 200 updates a second from one region, but only 30 from five, because each turn crossed the WAN twice. And one query in the transaction brought back the limit of strict reads, since it waited for the writes in flight.

## The options

| Design | Of 80 updates a second from five regions | Verdict |
|---|---|---|
| Strict reads, with a line at the leader | 15.8 | The default. No strict design passes 25 |
| A lead that travels | 22.7, by arithmetic | It changes Paxos |
| Provisional reads, with a turn for each transaction | 30.5 | The state before |
| **A turn for a whole region** | All, in a trial also 400, with a p99 of 411 and 503 ms | Chosen |

A region has one place in the leader's line. While it has the turn, its replica lets one transaction read after another, each on top of the commits that it has forwarded. After 100 ms, or when none waits, the turn goes back behind those commits.
One round of the five regions takes 285 ms by distance, and the commit from the farthest 122 more. The limit is the program's own time from its read to its commit: 10 ms would allow about 60 a second.

**Why it is safe.** A turn is still only a courtesy, and the log checks each read. A commit without a slot has no version yet, so such an entity is shown with zero for it, and format 6 accepts the hash of that form. A transaction that has read the same value may as well have read it there.
But such a read can show a value that never commits without any fault, since it is enough that its predecessor is aborted. So the switch stays off.

## The traps

| Trap | What we did |
|---|---|
| A program finds "this message is here already" in a write that never commits, and rolls back | `Rollback` has the log check the reads, and gets `ABORTED` otherwise. Go's client drops that error, which no server can mend |
| That check first had the transaction's own id. The seeds then told a later commit, at a gateway without the list, that it had applied | The check has another id, and the transaction is closed before it is sent |
| The trial let the region's other writes of the entity come between a read and its commit | The replica holds them back, as the leader does |
| A read that cannot be answered ahead, such as one of a missing entity, would miss the forwarded commits, and be aborted | It asks for its turn again, and is answered once they have been applied |
| A large commit takes another connection, where the next would overtake it | Its link ends only when it has its slot |
| A query waited for the earlier links, although few of them change its results | It reads the applied state at once, and its check is tried on the writes in flight. It waits only if that fails |
| A hedge takes a waiting read abroad, where its link lasts a round trip | A gateway with the flag waits a second before it hedges such a read, and a visitor joins no chain, but takes a single turn |
| Once waits had passed that second, the hedges' single turns crowded the regions out, and the line never recovered. Script 6250 then did 2 a second in time | While regions wait, single transactions get one turn in six. The next run did 16. Strict transactions on the same entity have only that share too |
| In an overloaded line the oldest is always about to give up | A region serves its newest then, as the leader does |

## Measured

These are single runs with little optimisation, on eight shared cores of a machine whose load was between 80 and 190. A local read took 3 ms there instead of 0.6, and a link is several such steps.

| | Before | Now |
|---|---|---|
| `bench hot --scenario contended --provisional-reads`, at 80 a second | 30, on a quieter machine | All, with no abort. The p50 / p99 were 458 / 1,319 ms, and later 290 / 736 |
| The same at 400 a second | | 67 a second. The others failed, since those cores made each link too slow, or so we think. It was not traced |
| Script 6057 | It fails | 800 of 800, with a median of 100 ms. Beside other runs on the same cores it failed twice |
| Script 6250, whose client is slower: done within 3 s, each second | 5.6 | 16.2, and 0.1 at the highest load |
| The same at 40 a second with 30 ms in each transaction, both at once | 0.1 | 0.1 |

So the rule works, but those runs show neither the p99 of 600 ms, nor 400 a second, nor that an overloaded line does no worse than before. They are to be repeated on a quiet machine.

## What is left

- Each link executes all commits in flight again. A cache that is valid only while nothing is applied would hardly ever hit. One view for a whole chain would, but would show other entities 100 ms late.
- A gateway that has provisional reads only from its token hedges as usual, since it learns of them with the answer.
- A `Rollback` that is repeated, or whose transaction has expired, succeeds without a check.
