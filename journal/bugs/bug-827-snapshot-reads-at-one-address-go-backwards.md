# Bug 827: snapshot reads at one address go backwards

**How it showed.** An independent review ran five real nodes, with six busy groups that were read by lookups and by queries on a composite index. In 59 rounds, one or two regions were cut off, and in half of those a node was killed and restarted.
Of 288,540 snapshot reads, 55,475 were at a node that was cut off. None of those was refused, and no read showed part of a transaction. But five reads were older than the one that the same client had made
before at the same running node, by up to 185 commits. None was at a node that was cut off at the time.

**The cause.** A node passes a read on if it cannot answer it soon, as while it takes a peer's state. Each replica's own answers never went backwards, but nothing compared the answers of two replicas.

**What was promised.** The brief says only that a snapshot read may lag, and shows a committed prefix. It promises it no order, and no answer without a majority. The guarantees add both: snapshot reads go
backwards only between nodes or across a restart, and they go on at a node that is cut off.

**The fix** is in `route/floors.rs`. Each reply names its slot, and the client's node keeps a *floor* for each group: the newest slot that a snapshot read has shown through it. An answer below the floor is dropped,
whether it is the node's own or a peer's. The same replica is then asked for a current read that skips no write in flight. That makes it catch up, and it shows every slot that has been released, and so
every slot that has been shown. If even that is below the floor, an operator has given up a part of the log, and the floor is forgotten. A node without a majority asks the other replicas in reach instead.

| Option | Why not |
|---|---|
| Never pass a snapshot read on to another region | It would fail whenever one node is down, overloaded or repairing, although four regions could answer. A shard that moves would still change who answers |
| Keep floors only for reads that were passed on | A peer that is asked later can be behind what the node's own copy has shown |
| Serve the older state when no copy in reach is new enough | A client could not tell that it had gone backwards. See [987](bug-987-a-cut-off-node-refuses-what-it-has-shown-from-elsewhere.md) |

**The tests** are `snapshot_reads_at_one_address_do_not_go_backwards` with real nodes, and those in `floors.rs`.
A trial with real nodes has also salvaged a shard at slot 3 of a group, beside a running node that had shown slot 8. That node forgot its floor at its first read, and served slot 3, also once it was cut off.

**The cost.** A reply has one more number, and a node has up to 13 MiB of floors, behind one lock. A read that meets a copy below its floor is evaluated again, and takes as long as a current read. If no copy in reach
is new enough, it is refused, which is known issue 987.

**Forgotten floors** stayed a known issue for long, since a node keeps only those of its last 100,000 to 200,000 groups. It now also remembers, for each shard, when each replica last set a floor that it has forgotten.
What was shown had been chosen by then. A replica knows up to what time it has heard a majority's votes, and which groups it lacks slots of. So a read of a group without a floor carries a `max_lag`:

| Forgotten floors of the shard came from | The replica must |
|---|---|
| Nobody, or only this very process | Show anything. This is a gateway's usual read, and costs nothing more |
| Only the replica that is asked, which is another process | Have been level with a majority at some time since its start |
| Another replica | Have been so since that one's answer |

Otherwise it makes the read a current one, or refuses it without a majority. That widens known issue 987, for nodes that have shown over 200,000 groups.

| Option | Why not |
|---|---|
| Every group without a floor takes a current read | A node that is cut off could serve almost no snapshot reads |
| Keep all floors, in memory or on the disk | That is over a gigabyte for 60 million groups, or a disk read for each snapshot read |
| Let several groups share one floor, the highest | Slots of different groups cannot be compared, so soon every read would be a current one |

`snapshot_reads_do_not_go_backwards_when_their_floor_has_been_forgotten` shows it with real nodes, and the script `basics/a_replica_knows_how_far_it_may_lag` has the replica's side.

**Two more holes** turned up in reading the code. A snapshot read that had become a current one, and had then waited for an intent in vain, was tried again without its floor. All attempts now take one path.
And an `EVENTUAL` query without an ancestor has never had floors, since it shows all groups at once. That is [bug 2321](bug-2321-a-snapshot-query-without-an-ancestor-has-no-floors.md).

The later batches of a query belong to the read that began it, so they show its state, whatever has been read since.
