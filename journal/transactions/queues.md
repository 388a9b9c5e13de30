# Queues

*A message waits in its sender's outbox, anybody may deliver it, and the receiver's mark makes that happen once.*

An invitation to 500 calendars can be one transaction, but that locks all 500 for three round trips, and fails if one is out of reach. Megastore had queues for this.

## Where a message is kept

| Option | Verdict |
|---|---|
| As an ordinary entity of a reserved kind | Intents and backups would need no change. But queries without a kind, exports, "changed since" and the record of deletions would all show it, and an import or the restore of one group would send it again |
| **In rows of its own, by receiver and then by position** | Intents and restored clusters must carry them. A receiver that is stuck hides no other |
| The same, by position alone | A scan could skip deleted rows, but would have to read a stuck receiver's letters to reach the others' |

The request and the log have no new type: a letter is a mutation whose row has the kind `__outbox__`. So gateways, fingerprints and repeated commits are untouched. When no queue is used, a commit pays
one comparison of a byte for each mutation at its node and at each replica, and stores the same bytes. That cost has not been measured by itself.

A position is the commit's version and a place in it. A counter would need a row that is read for every send, and would repeat itself after a salvage.
The table of outcomes cannot stand in for the mark, because it forgets after half an hour.

## Who delivers

The node that ran the commit begins at once. If it is lost, the sender is on the store's list of unfinished groups, as a locked group is, and each region tries in turn after 4 to 6 s without progress.
Letting the leader begin would have needed a hook in every apply. The outbox is read as a snapshot: a current read would cost a barrier, and make the delivering region ask for a lease on the sender.

## Backups

A restore cuts each group at one time, so the commit, the delivery and the removal need rising versions. The removal therefore raises the sender's version, although no entity changes, and must wait for an intent as any write does.

**A wrong first plan** had the read of the outbox return sealed parcels, which would have got the read's double evaluation for free. But a parcel's stamp must be taken *after* the read.
Otherwise a backup's round can fall between the stamp and the commit, and have the delivery without it.

A sender with no entities would be left out of a restored cluster, lose its version, and could then send below a receiver's mark. So it keeps one small row.

## Figures

`quorate bench invite`, five regions with gateways, on a machine that others were loading. The time is from the beginning of the commit until snapshot reads in every region, 50 ms apart, have seen all 500.
The floor is two rounds of consensus and the way to the farthest region.

| Run | From each of the five regions, ms | The sender's region goes dark, ms |
|---|---|---|
| Four cores | 253 to 308 | 5,248 |
| Sixteen cores, first | 255 to 334 | 5,212 |
| Second | 272 to 322 | 5,134 |
| Third | 252 to 304 | 5,184 |

The feared cost of deleted rows did not show. One sender at `quorate serve` sent 150 commits of 4,500 messages. A single message then took 7 to 36 ms, with no trend.

## Tests

`sim/tests/queues.rs` has a script for each of six rules, and its oracle looks at the groups as a backup would restore them at every time. At first it missed a delivery that passes an intent: the transaction's rows still get their version,
but appear only at a later one of their group. `cluster/queues.rs` kills all nodes, darkens a region, wipes a disk and moves shards under load. The independent check sends no messages yet.

## Left out

- A round waits for its slowest receiver, so one that is stopped delays its sender's next messages by up to 4.5 s.
- A delivery counts as a write of its region, so a flood of them can move a hot receiver's leader, as the same writes would.
- Transforms in messages, which would make counters possible, can be refused at their delivery, and nobody would hear of that.
