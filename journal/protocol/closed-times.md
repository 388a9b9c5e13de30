# Closed times

*A design for versions that follow the serial order, and for times that are read only once they are closed.*

This is the first design. [Its review](the-review-of-closed-times.md) found sixteen faults in it, and has a smaller rule and a plan. [A third entry](closed-times-as-built.md) has what was built.
The problem and the options that lost still hold.

## The problem

Reads at a `read_time`, backups and restores cut every group at one version. A version is `max(stamp, previous + 1)`, and the stamp is read from the
wall clock of the commit's home, before the commit is sent. That fails in five separate ways.

| | The fault | Bugs |
|---|---|---|
| 1 | A stamp is up to 10 s older than its slot, so a commit appears below a time that has been read | 3052, 2533, 3095 |
| 2 | The stamp is of a slow clock, with the same effect | 3607 |
| 3 | A proposal that only an absent region has is chosen minutes later, with its old stamp | 3092 |
| 4 | Nothing keeps a later write to what a transaction has only read above that transaction, or the transaction above what its query has read | 3650, 3654 |
| 5 | A read of several groups outside a transaction makes no cut at all | 3053, 3091 |

## The rule

**A time is *closed* in a shard once no entry with a stamp at or below it can still be chosen there.** Stamps are only numbers. No step below rests on what a clock shows, or on how fast it runs.

1. **The leader stamps.** It gives each entry a stamp as it assigns the slot: the greater of its clock and its *floor* + 1. No commit of the entry gets a lower version.
   The stamp is a small transaction of format 6 at the start of the entry, so `Entry`, its digests and the vote log keep their formats.
2. **A replica's floor is durable, and only rises.** It casts no vote for an entry under that entry's first ballot, if the stamp is at or below its floor. Declining to vote never harms Paxos.
   A recovery takes the highest floor of the peers that it copies from, as it takes their promises. So the floor survives a restart, a lost disk and a move.
3. **To close a time,** a replica has a majority raise their floors to it. They answer in their streams, behind their votes, so this is a barrier. The replica then applies every slot that it has heard of.
   An entry with a lower stamp that is chosen under its first ballot has a vote from one of that majority, cast before the answer. So it is among those slots.
4. **A campaign prefers a majority without the vote.** Paxos lets a new leader use any majority of promises. If a vote's stamp is at or below a promiser's floor, the campaign waits for all peers in reach.
   If a majority has no vote in that slot, it proposes a no-op, and living senders send their transactions again.
5. **A read of one group also fences,** as a current read does today, but without the two seconds of grace. That covers the campaigns of rule 4 which find no such majority.

Raising floors to the present would refuse the proposals that are on their way. So a closer first tells all healthy replicas to stamp above the time, and raises the floors once they have answered. That is no part of the argument.
Replicas also raise their floors by themselves, to 5 s behind their clocks, and tell their peers. So older times are closed without a message.

## What uses it

- **A read at a time** closes it in the shards that it reads, and waits for intents whose least version is at or below it. A time that is ahead of the node's clock is waited for first, so that no client moves the floors.
- **A commit over several groups** locks, and then takes a version above its Locks, its reads and its clock. It closes that version in each group that it has only read, and in all shards if it has a query without an ancestor. Only then does it check those reads.
  A write that the check misses then has a higher stamp. If a check finds a version above the commit's in what it has read, the commit takes a new version, and closes again.
  A query's parts report the highest version that they rest on, deletions included.
- **A round of a backup** closes its time in its shard. `backup wait` first asks every shard for its highest version behind a barrier, and waits for a round at or above the highest of those.
- **A current read of several groups** reads each as today. Let *v* be the highest version among them. If *v* was closed in all their shards before the call began, the reply stands. Otherwise it closes *v*, and reads the groups at *v*.
  That covers every acknowledged write, and takes two rounds at most, so busy groups cannot starve it. A query without an ancestor does the same for each reply. A read-only transaction that keeps failing its check falls back to the same (2283).
- **A snapshot read of several groups** stands if *v* is at or below a time that its replicas have closed and applied, and none has an intent below *v*. Otherwise it becomes a current read. One of a single group stays local.
- **A reply's `read_time`** is its group's version, or the shard's closed time if that is later. No margin is left.
- **An export** reads all groups at one closed time, and is refused once the history no longer has that.

All of it needs version 13. The upgrade sets the first floors, and an entry without a stamp counts as stamped 0 from then on.

## What it does not give

- **A strict order of unrelated groups.** Two shards can have majorities on different nodes, and each must take writes while it cannot reach the other. If a client commits in one and then in the other, no message passes between them.
  Only clocks can order the two, and clocks that differ in rate by 5% drift apart without a bound. Nodes that are in touch should follow the highest stamp that they hear of, and never step back, in place of today's 0.5 s of tolerated skew.
  Then two such commits are reversed only if the client outruns the nodes' own messages by more than a whole commit takes. That is no proof, and must be listed.
- **A shard-wide cut in one case.** A region goes dark with a proposal that no majority has, a time is closed, and that region returns while so many others are dark that rule 4 finds no majority without the vote.
  The campaign cannot tell that from a chosen entry, and finishes it. The write was never acknowledged, and no read of its own group has missed it. A query without an ancestor at that time can differ from an earlier one.
- **A way back from a majority of fast clocks** (923). Floors only rise, so they would keep all stamps ahead. Lowering them must give up the times in between.

## The options that lost

None of these was built. Their costs are estimates, for five regions whose nearest majority is 70 ms away.

| Option | Why not |
|---|---|
| Wait out a margin of 20 s | It rests on what clocks show, and a commit cannot hold its locks for that long |
| A slot in each group's log that raises its versions | It is simple and safe for one group. But a query without an ancestor and a backup cannot name their groups, a reader would create groups that stay for good (46), and two rules would do one job |
| Lock the groups that were only read | It mends 3650 for lookups alone |
| Ask a majority of five timekeepers for each stamp | It gives the strict order, for a second round trip in every write. All shards stop when three particular nodes do |
| Intervals and a commit wait, as in Spanner, around the median of five timekeepers' clocks | It gives the strict order for about 10 ms a write, since the interval is one round trip wide, and the wait overlaps the commit's own. But all shards again depend on five nodes, a keeper's reboot or move needs a recovery of its own, and a clock that stands still gives wrong answers |
| Drop any vote that a promiser knows to lie below a closed time | It would close the one case above. But it needs a second durable stage and a time in each vote, and a mistake in it loses acknowledged writes. Rule 4 is plain Paxos |
| Check a read of several groups as a transaction's | Busy groups starve it (2283) |
