# Bug 1760: a rollback is noticed in only one shard

**How it showed.** An independent review varied the script for [bug 262](bug-262-three-disks-rolled-back-with-a-reboot-lose-a-write-silently.md). After the snapshots it wrote to one group, and during the cut to a group of another shard. The two survivors were rebooted too.
The first shard waited for a salvage. The second served without its acknowledged write, on the very disks that the first had proved old.

**The cause.** The proof is a peer's cursor, and each replica has its own. In memory a pong moves all cursors of a partition, but only those of shards with votes are saved. And a quiet partition has no batches to see.
The earlier tests asked only whether the node said that something was lost.

**The fix.** All partitions share one disk. So the node looks for a proof every 50 ms while it recovers, and then counts the disk as lost in every replica that has yet to recover.
An attempt that has counted on such a disk begins again, at that node and at its peers. The proof has a second to arrive, since a recovery waits that long for old leases if a peer is not in good standing.

| Option | Why not |
|---|---|
| Save every shard's cursors regularly | It costs idle writes, and does nothing for a quiet partition |
| Let no shard recover until all of its node's shards have heard their peers | One dark node would keep every rebooted node out |

**What remains.** A shard can recover before the proof arrives: if the only peer that has it is away and holds no replica of that shard, or if its partition links over a second before the others. Known issue 262 says so.
And there is no proof if the survivors lose power before they have saved a later cursor. A second after the only later write, that happened in two runs of six, with the fix and without.
The simulator's hosts pass no proof on, so only the real nodes are tested.

**The test.** `a_rollback_that_shows_in_one_shard_stops_them_all`. Without the fix it finds one of four shards lost.
`known_issue_1760_no_shard_recovers_before_the_proof_of_a_rollback_arrives` shows what remains, with the only peer that has the proof away. It is expected to fail.

**Why that has no fix.** While that peer is away, every disk and every message is as it would be had the three machines merely lost power before the write. That cluster must recover by itself. To wait for every peer would let one dark node keep all rebooted nodes out, and only a record outside the three disks, which is `durable_counter_dir`, tells the two cases apart.
