# Rules for room

*Each node records in the map how full its disk is. A shard refuses commits that add data once its replicas with room are no majority.*

**The problem.** Nothing refused a write as disks filled. A full node stops voting, and all five regions have the same data, so they stopped together, and nobody could delete. The manual's answer was to keep disks half empty.

## Who refuses

| Option | What came of it |
|---|---|
| `apply` | Never. Replicas differ in their room, so they would decide differently |
| Each node for itself, and the router tries another region | The first design. With three full nodes and two that have room, the two go on proposing, the three fill, and no majority is left to delete. A dark region makes two full ones enough |
| Any full replica stops its shard | One small disk would stop writes that four regions can take |
| Acceptors withhold their votes | It changes the protocol, and cannot tell a delete from the lock of a transaction that must finish |
| **The node that takes the call, by the map** | Built. The map reaches every node already, outlasts restarts, and is what claims of shards go by. Version 13 carries the section along, so no upgrade is needed |

The price is a delay of a commit and a round of gossip, which the reserve must outlast. While the map's own shard has no majority, nothing new is recorded.
The check is where a client's mutations arrive, so the later steps of a transaction, queued messages, tokens and the map itself all pass.

## What passes

Our first rule was "only deletes". But a mail program deletes a message and updates its folder's counter in one commit, so it could have deleted nothing. A commit that deletes may therefore write 4 KB too.
That can still add data, so at 95% only pure deletes pass.

## What counts as full

A share of the whole file system would make `quorate serve` refuse on a laptop with 80 GB free. So the disk is the store's files and the free space, and nothing else.
The log fills a disk to three quarters by design, so it counts as free for the first limit. Each limit is left only when a fifth more is free, since every change is a write of the map.

## Getting room back

A delete frees nothing while a snapshot for `history_s` still shows the row, and a full cluster writes too little for its log to push those snapshots out. So a node that is short of room keeps 10 s of history.

It also takes a checkpoint every 5 s, and sweeps without a pause while any table has deletions.

## What the test found

`clients_fill_every_disk_*` gives five nodes 839 MB each. Clients write until they are refused, delete half, and write 80 MB more. No node may run out of space.

| Run | Stored when refused | What came of it |
|---|---|---|
| A small disk keeps a quarter free | 307 MB | Too early. The log fills a disk until a quarter is free, which was the reserve itself. Its spare part now counts as free |
| With that, and packed tables | 492 MB, and 476 beside a dark region | Writes resumed within 19 s, and nothing was lost. But nodes ran out of space and restarted: a compaction took up to 200 MB, and two ran at once |

| A third is kept free, and a compaction takes a thirty-second of the disk | 383 MB, and 327 beside a dark region | Writes resumed within 21 s. One node of five still ran out, where all five had. The run with the dark region ended at the refusal, since the test asks for 350 MB |

These are single runs on four cores of a busy machine. Both tests failed until [bug 5880](../bugs/bug-5880-a-compaction-uses-up-a-small-disk.md) was traced.
