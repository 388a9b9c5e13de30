# One fence for a shard

*After a reboot or a move, a shard makes the old incarnation's ballots void once, and its groups pay nothing.*

## The problem

A reboot cannot be told from another disk, and a disk that has been replaced may hold a lone vote and come back ([bug 801](../bugs/bug-801-a-returning-disk-brings-back-a-missed-write.md)).
So each group that the node had led paid a campaign and an empty entry at its first current read. After a power cut, 45 s at 1,200 writes a second needed 121,000 empty entries beside 54,000 writes.

## The options

| Way | What stands against it |
|---|---|
| A returning disk drops its undecided votes | They can be the last copy of a chosen entry, and a recovery may copy them before anybody knows that another disk has served |
| A majority has applied all that the *new incarnation* holds, and a campaign drops a vote that the old one had *first* proposed | It works beside a dark region, and could use the saved cursors. But a vote that the old incarnation had proposed *again* must be kept, since it may be chosen under a present incarnation's lower ballot whose only early voter was not asked. So a group that was taken over during the reboot, and handed back, would still need a fence. With a read every 30 s, that is most active groups |
| **All replicas have applied all that any of them had voted on before it knew the table** | It needs all five regions once. Until then groups are fenced as before |

The third makes the simplest rule: any vote under a void ballot is dropped. [protocol.md](../../docs/protocol.md#old-incarnations-become-void-replicavoidrs-groupheirrs) has the argument.
It costs three claims to each peer, and three syncs, for each shard.

The heir also skips the Prepare. Ballots are ordered by round, region and incarnation, so only the region's own void ballots lie between the head's and the heir's. In the simulator the first read after a reboot takes no time instead of 140 ms,
and the first write takes one round trip.

## Traps that the argument turned up

- **A claim overtakes votes.** It is sent at once, and votes wait for the disk. So "I know the table" is a stage of its own, claimed after a sync. The lag that pongs report would also do, but agreement must not rest on clocks.
- **Knowing is not enough for a reader.** Another replica may finish the vote before it knows. A reader waits until all five have claimed it, behind their earlier votes.
- **A read that is in doubt ignores later ballots** (bug 790). A campaign may have finished the old vote just before it became void, on a disk that is then replaced too. So such a read uses the void only while its ballot is still the leader's.
- **An heir's ballot is never announced.** A read in doubt would take the heir's first entry for a fence against its second. So it notes the ballot with the present incarnation.
- **The heir's ballot keeps the old roster.** A roster says what a majority had heard before it promised, and nobody has promised.

The last four rest on reasoning. No script fails without them.

## The tests

`late/a_chosen_write_is_not_made_void` loses an acknowledged write without `VoidOnlyWhenLevel`, and bug 801's first script applies a missed one without `VoidVotesAreDropped`. `late/a_disk_that_is_not_void_yet_is_fenced` keeps the old rule honest.
`sim/src/model/void.rs` has 1.4 million states with three regions, and fails without either rule. With five it did not end in three minutes.
None of 10,000 random runs dropped a void vote, so `making_old_incarnations_void_loses_no_write_and_brings_none_back` generates scripts that do.

The simulator demanded that a majority has promised every leader's ballot. For an heir it now goes on demanding that of the ballot which was inherited.
