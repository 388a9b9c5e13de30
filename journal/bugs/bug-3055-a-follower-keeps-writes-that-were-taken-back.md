# Bug 3055: a follower keeps writes that were taken back

**Who found it.** An independent audit of the documents, at `729cc945`. An independent test of watches reproduced it.

**How it showed.** A client kept a copy of a group by queries of changes. The cluster was restored to an earlier time, or salvaged from earlier folders, and the group was written once. The client's next query succeeded, and its copy stayed wrong, in three runs of three. An operator's choice of a copy can do the same.

**The cause.** A query of changes and a watch notice a version that was given up only while it is above the group's. The next write ends that.

**The fix.** A query of `__deleted__` gets `OUT_OF_RANGE` for a version that may have been given up. A watch needs no change, since it only says when to ask.

- **A restored group** notes the versions between its restored one and its next commit (`Head::given_up`). So a follower at the restored version goes on, and the gap also covers what the original wrote while the restore ran. A `base_version` in the gap now conflicts for a missing entity too.
- **A salvage** cannot visit every group, so the map notes its time for each shard (`Breaks`). An earlier version is refused unless the group still has it. A replica knows of a salvage before it serves, and doubts all other versions until the map has the time. That also covers `restore-store` on a single node.
- **A choice of a copy** notes its time for its group. Copies can differ at one version, so that one is refused as well.

| Option | Why it lost |
|---|---|
| One range for a restored cluster, up to its founding | The original usually serves until the restore has ended, which is later |
| The time in a salvage's name | Replicas must arrive at the same name without talking |
| The command that salvages writes the time | The shard serves before the map can be written, and the command may be interrupted |
| Each group's first commit after a salvage notes the gap | Applying would have to know of the salvage, so every transaction or entry would need a new field |

**The tests** are in `followers.rs`, with `a_version_that_a_salvage_has_lost_is_out_of_range` and `only_versions_from_before_a_break_are_doubted`.

**The cost.** A restored group's head has up to 18 more bytes. After a salvage, each follower in those shards begins anew once or twice, even if it has lost nothing. A salvage under an earlier release counts as made at the upgrade.
After a choice, followers read the whole group until it is written. `quorate diverged keep` needs a majority for the map.

**Two clusters that both take writes.** Versions were times, and named no cluster. So a version that the original made after the restored group's first write was not noticed.
The request has only a number, and the promise is to answer for any version within the group's life. A follower of the restored cluster may thus send the same bytes, and must be served. So no rule that keeps that promise can refuse it. Only the last of these options was built:

| Option | Why it is no fix |
|---|---|
| Accept only versions that the group has had | It must keep all of them for ever, or refuse sound followers. Two clusters can also make the same one |
| Give each cluster its own remainder of versions | An original of `729cc945` uses all remainders, and a client may ask from any time |
| Have the client name its cluster | Datastore's query has no such field, and programs that follow today's manual would send none |
| Show the cluster's name in `__entity_group__` | It is cheap, but helps only the followers that are changed to compare it |
| Keep each restored group's last 2,048 versions, and refuse all others | It is exact but for equal microseconds. But it needs a new format, costs every write of a restored cluster for ever, and must also cover the groups that both clusters create later |
| Give a restored cluster an offset of a year | It works while the original runs for less than that. See [the offset](../protocol/an-offset-for-versions.md) |

Its test is `clusters_that_take_writes_side_by_side_refuse_each_others_versions`.

**Versions in the future.** A salvage's time says nothing of a group whose versions lie ahead of the clocks. In a shard that has ever been salvaged, a version that is over two minutes ahead is now doubted unless the group still has it. Its follower then reads the whole group after each change, until that date.
Noting the highest stamp as the salvage's time would have done that to every group of the shard.

**What remains.** A lost version that was ahead of the clocks at the salvage is accepted once they are within two minutes of it. Nothing then tells it from a later, sound one, short of a note in each group, which the first table rules out.
So is an original's version once that has outlived the offset, or in a cluster that an earlier release has restored. The second table has why.
`known_issue_3055_a_restored_cluster_refuses_its_originals_versions_for_good` shows an original that has outlived the offset.

**The mail server** kept its UIDVALIDITY in such a cluster, so new mail got used UIDs, and mbsync never fetched it. Each folder now has [a ledger](../transactions/a-mailbox-that-is-put-back.md), which can tell that it has been restored or salvaged, and then gets a new UIDVALIDITY.
The test is `TestAClusterThatGoesBackRepeatsNoUID`.
