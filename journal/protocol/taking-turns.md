# Taking turns

*Conflicting transactions wait in a line at the leader, and no region starves.*

*2027-01-08. This replaces [turns for distant regions](turns-for-distant-regions.md).*

## The problem, and how we knew

Of ten simultaneous deliveries to one mailbox, seven failed with Go's three attempts. Six read-modify-writes a second of one entity already failed 3% of the time. Of 80, the leader's
region got 8.9 of the 10.9 successes, and eu-east 0.27. A loser learnt of its loss only from the log, and then raced everybody again.

## The limit

A strict read shows only what is chosen. So one turn lasts from the proposal of the write before it, through that write's choice as the reader's region sees it, to the arrival of the reader's commit. With the
leader in us-central that is 40 ms at home, 67 from us-east and us-west, 97 from eu-west and 122 from eu-east.

| Who goes next | At most | eu-east's share |
|---|---|---|
| The nearest | 25 a second | none |
| First come, first served, or each region in turn | 12.6 | 20% |
| **The region that has had the least time** | 14.6 | 11% |

Only the last leaves room for a sync and a client between the targets of twelve a second and a tenth each. The first two were not built.

## The design

- **The unit is the entity.** The 80 writers of a calendar all read its root and write different events. A line for the group would have cut them to a dozen a second after one conflict.
- **Only lookups wait.** A query's footprint is its kind, so all that query one kind would wait, and their own writes would keep the line alive. Their conflicts are left to the log, and they have lost the old turns.
- **Contention must be renewed,** by an abort or by a turn that wrote the entity while others waited. A line of transactions that only read the entity dissolves after two seconds.
- **A turn ends when its commit gets a slot,** not when that is chosen. The next holder hears of its turn while the votes travel, and its barrier has run beside its wait.
- **The leader holds back other writes of the entity during a turn.** Otherwise one region that had not heard of the contention, or one increment, would cost the holder an attempt.
- **A place belongs to a transaction's id,** because gateways and routers hedge a read that waits, and each copy would have taken a turn of its own.
- **The leader ends a wait after 3 s, and the client's replica after 3.6.** With one limit, the head of an overloaded line would always be about to give up when its turn came.
- **Whoever has waited too long reads without a turn.** Refusing the read would have been cheaper, but programs expect a conflict at the commit. Such a commit is held back, and shares the holder's slot.
- **The home refuses a commit whose entities it already sees changed.** Only the home can: the router may have sent a copy to another replica, so no replica's refusal would be final.
- **A contended group counts as hot at a fifth of the usual rate,** or a dozen commits a second would never move the leader to the middle.

## What it gave

`quorate bench hot --scenario contended` and `bursts`, through gateways, on three cores of a busy machine. Each figure is one run.

| | Of 80 a second, done | From eu-east | Of 6 a second, failed | Of 20 at once, failed | Their p50 |
|---|---|---|---|---|---|
| Before, from an earlier review | 10.9 | 0.27 | 3% | 7 of 10 | |
| Turns alone | 8.4 | 1.15 | 0 of 118 | 0 of 200 | 1,290 ms |
| Turns and forecasts | 12.9, 12.9, 13.1 | 1.5, 1.55, 1.55 | 0 of 113 | 0 of 140 | 888 ms |

Turns alone *lowered* the total. Fairness costs that much, and every turn also waited for the confirmation of the write before it. A burst has about 19 aborts, which is its first round.

Writes of different entities are untouched: 80 inserts a second from five regions have a p99 of 134, 133 and 132 ms (`--scenario inserts`), where eu-east's floor is 122.

## What it does not do

- A burst that takes over 3 s to serve sends its last transactions back to the race. From eu-east, twenty take 2.8 s.
- A transaction waits only for its first read, and for one entity of it.
- Before forecasts, at six a second from a leader in eu-east, the line was seconds long until the leader had moved, which took ten seconds.

**Clients with a short deadline.** The comparison with other stores gives each try 3 s, and one counter then took only 6 updates a second: turns went to clients that were about to give up.
A client with less time than a request's now counts as having waited already, which gave 10.4 and 10.6. So it also goes before those that have more time.

## The quickest region first

Equal time still gave only 11.3 a second beside the other stores, so `426777ff` replaced it, and the rule that only lookups wait. It has five changes, whose figures one by one were lost.

| Change | Why |
|---|---|
| The region with the quickest turns goes next, but each of *n* that wait gets one turn in 2*n* − 1 | A ninth for each of four, and the rest at home, allows 16.3 a second by the times above, where equal time allows 14.6 |
| For half a second after a place has run out, a region's newest place goes first | The oldest is then about to give up, and wastes its turn |
| A request for a turn counts as a write in placing the leader | Those who get turns are mostly near the leader already |
| In a hot group, a read that must wait for a write earns no lease | The lease saved it little, and made every turn wait for its region |
| A query takes the turn of a contended entity among its first 32 results | It raced all the others. It is evaluated once more for that, only in a contended group |

One run each of `quorate bench hot` at `63eb606e`, on a quiet machine of 32 cores, with three of these at once:

| | Result |
|---|---|
| Of 80 a second, done | 14.9: 6.9 from us-central, 3.0 from us-east, and 1.7 (11%) from each other region |
| 6 a second | none failed; p50 197 ms, p99 565 |
| 20 at once | none failed; p50 989 ms, p99 2,335 |
| 80 inserts a second | p50 70 ms, p99 126 |

The comparison with other stores, whose clients give up after 3 s, was not run again. Calm groups run none of this but one test of whether they are hot.

## How near the limit

In that run us-east got 3.0 turns a second, where it should have had a ninth. One client that dawdles lifts the average of the leader's region above us-east's, and with one turn in nine it takes seconds to fall again.
The estimate now falls at once, and rises by an eighth. One run then gave 15.4, with 8.6 from us-central and 1.7 from each other region. That is 95% of the 16.2 that these shares allow, and leaves 3 ms a turn for two syncs and a client.

Only a lead that travels with the turn could do much better, since no commit would have to go back to the leader. us-east and us-west could then alternate every 35 ms, and a tenth for each other region would allow 22.7 a second.
That needs a ballot to be handed on without a Prepare, while the fence of reads rests on every proposal being its leader's vote. It was not built, since it would still be short of MongoDB's 23.8, which [provisional reads](../transactions/provisional-reads.md) already pass.

## Details of the design, as of 2027-01-08

After a conflict over an entity, transactions that read it first wait in a **line** at the leader (`turns.rs`). The one with the **turn** reads after the entity's last write, and other writes
of it wait until its commit has a slot. The quickest region goes first, but each gets half of an equal share. No outcome rests on a turn, so a line is dropped with its leader.

Three pairs then ran side by side, on a machine that other benchmarks kept full. The old estimate gave 12.8, 12.7 and 13.2, and the new one 13.4, 13.6 and 13.7, with 11% for each region but the leader's.
