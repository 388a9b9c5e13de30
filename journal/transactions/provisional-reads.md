# Provisional reads

*A transaction may read what has only been proposed, and the log checks the bytes that it saw.*

*2027-01-08.*

## The problem, and how we knew

[Turns](../protocol/taking-turns.md) cannot take one entity beyond a round of consensus for each update, and MongoDB did 80 a second. And a distant transaction pays for a barrier and then for its commit, which
keeps the p99 of `mail`'s writes above 220 ms. Both limits come from reads that must be current by themselves. An earlier setting, `optimistic_reads`, skipped the barrier, and was removed because a commit without
mutations checked nothing, and a node that was cut off went on answering (bug 101).

## How to check a read of a write that may never be chosen

| Option | Why not |
|---|---|
| By version, as for other reads | A version is the greater of the stamp and the last version plus one. If the proposal is lost, another write can get the same. And the check is skipped if the group has not been written, which is just that case |
| Name the slot and the lineage that was read | A head keeps only its newest lineage, so every replica would have to store more. And any lost entry would abort the reader, related or not |
| Name the transaction that was read, and look its outcome up | It needs the origin of every row, and says nothing of a replica that has executed it wrongly |
| **By a hash of the stored entity** | Chosen. It holds whatever the read has seen, so the execution ahead of the log needs no confirmation and no care |

A read set is a stored type, and can get no field. A provisional one has no `since`, which until now only an empty one lacked. Format 5 checks such a set in full.

Queries are still checked by the changes since their state, which must therefore be a real one. They skip the barrier, and wait for the writes in flight.

## A commit without mutations

A gateway used to answer it by itself. It could have had the home check the reads against a current state, with no slot. But on a busy entity the next writer has always come by then. So it goes through the log, in its turn.
It has no effect there, so the transaction stays open at the gateway meanwhile, and nothing has to be listed or settled: any doubt is an abort.

## What it gave

Through gateways, on three cores of a busy machine. Each figure is one run, and those of `mail` alternated.

| | Strict | Provisional |
|---|---|---|
| 200 read-modify-writes a second of one entity, from eu-east: done | 8.7, before forecasts | 203, with no abort |
| 80 a second from five regions: done | 12.9 | 35.7 |
| Of those, from eu-east | 1.5 | 1.7 |
| `mail` with 12,000 users at 200 writes a second: writes' p50 in ms | 84, 80, 80 | 83, 75, 72 |
| Their p99 | 260, 237, 238 | 177, 165, 160 |
| Their p99.9 | 511, 378, 336 | 440, 454, 285 |

From five regions each turn still takes its client's round trip to the leader, and equal time gives most turns to the leader's region.

They are off by default because many programs act on a read without committing: they find a message and roll back. With provisional reads that message may never be stored.
