# Bug 801: a disk that returns brings back a write that a read has missed

This is what remained of [bug 774](bug-774-a-late-write-leaves-a-cache-stale.md), and the first fix of that had it too.

## How it showed

An independent review wrote two scripts. In both, a leader is cut off and votes alone for a write, which fails. Its replica then recovers on another disk, and a current read misses the write while all five regions are well.
In one script the replica is then rebuilt on its old node, which still has the shard. In the other, the node gets a copy of its old disk. The write then applied, so a cache that kept the read's result was stale.
No acknowledged write was lost, and the replicas agreed. The case has not been run with real processes.

## The cause

A read that had heard all four peers lately asked for no fence, because no replica held a vote that it did not know of. But a disk that has been replaced may hold one. If that disk recovers later, it keeps its own votes beside those that it copies.

## The fix

Each ballot has a *roster*, which is a hash of the five incarnations that its candidate knew. Hearing all four peers counts only if the head's ballot has the present roster. Nobody but those five can then have led since.
Otherwise the read needs word from the head's own leader, or a fence. [protocol.md](../docs/protocol.md#a-read-fences-an-absent-leader-groupfencers-replicapresencers) has the argument.
The rule only delays reads, and drops no vote, so it cannot lose a write. It replaces the rule that the peers must have been heard since the last claim.

| Another way | What stands against it |
|---|---|
| Hearing all four peers counts only if the head's ballot and the leader's are of present incarnations | It was built, and mends both scripts. But the write still applies if its leader came between those two, and a third script showed that |
| Each entry names the table of holders | A large entry travels beside the stream, so its voters need not have that table yet. A Prepare travels behind it |
| Hearing all four peers never counts | Every takeover that writes nothing would cost a fence, also when a region returns and takes its groups back |
| A disk drops its undecided votes if another disk has served since | It costs reads nothing. But those votes can be the last copy of an entry after damage or in a salvage. A recovery from all four may also copy them before anybody knows that another disk has served |

## The tests

The write applies late in each of these scripts without `FenceReplacedDisks`: `late/a_disk_that_returns_brings_back_no_write_that_a_read_has_missed`, `late/a_backup_brings_back_no_write_that_a_read_has_missed`
and `late/a_replaced_disk_that_led_between_two_others_is_fenced`. The test `no_disk_that_returns_brings_back_a_write_that_a_read_has_missed` generates such scripts, and shakes them.
Without the rule, 361 of its 1,000 runs failed. With it, none of 20,000 did. Nor did any of 50,000 random runs from seed 110,000,000.

`recovery/a_zombie_stops` now has another region lead. The fence kept its old leader from a stale read, so it no longer showed that `StopWhenSuperseded` is needed.

## The cost

- After a reboot, a move or a new disk, each group that the node led gets one empty entry at its first current read, unless it has been written since. In the simulator that read takes 140 ms instead of none
  (`late/a_recovery_costs_a_group_one_fence`). After a power cut in all regions, that is every group. It has not been measured at scale. A mere restart of the process costs nothing.
- So does a group that has been taken over and not written since, if any of its replicas has recovered since its last writer's campaign.
- So does a group that a transaction has read but nobody has written, once any replica of its shard has ever recovered.
- Such a read fails if the regions can answer a barrier but cannot write.
- The formats of the store and of the messages change. A ballot takes one more byte there in a shard that has had no recovery, and up to five in any other. It takes four more in memory.
