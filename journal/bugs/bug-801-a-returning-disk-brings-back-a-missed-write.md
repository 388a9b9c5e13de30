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
Otherwise the read needs word from the head's own leader, or a fence. [protocol.md](../../docs/protocol.md#a-read-fences-an-absent-leader-groupfencers-replicapresencers) has the argument.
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

The first three items now hold only until the shard has [made the old incarnation void](../protocol/one-fence-for-a-shard.md).

- After a reboot, a move or a new disk, each group that the node led gets one empty entry at its first current read, unless it has been written since. In the simulator that read takes 140 ms instead of none
  (`late/a_recovery_costs_a_group_one_fence`). After a power cut in all regions, that is every group. [The review](#the-review) has measured it with 50,000 groups. A mere restart of the process costs nothing.
- So does a group that has been taken over and not written since, if any of its replicas has recovered since its last writer's campaign.
- So does a group that a transaction has read but nobody has written, once any replica of its shard has ever recovered.
- Such a read fails if the regions can answer a barrier but cannot write.
- The formats of the store and of the messages change. A ballot takes one more byte there in a shard that has had no recovery, and up to five in any other. It takes four more in memory.

## The review

An independent review found no fault in the rule. It generated 18,000 shaken scripts in which the old node stays alive, campaigns and writes while it is replaced, and none broke a promise. Without the rule, 8 of 600 did.
Nor did 3,000 that aim at two ballots which differ only in their rosters, though only a few runs in a hundred get such a pair. Nor did 53,000 random runs from seed 140,000,000.
It added `late/an_old_roster_costs_no_fence_after_a_partition` and `late/one_fence_serves_all_readers_after_a_power_cut`, which hold the cost to what is said above.

It also killed five real nodes with 50,000 groups, removed their freshness counters as a reboot does, and began to read a few seconds after they had recovered.
The nodes and the client shared five cores of a very busy machine, so the figures are rough. The client tries each read again for ten seconds.

| Current reads a second | Before the fix (`cd3fcfb`) | With it |
|---|---|---|
| 6,000, mostly at home | None failed. From the tenth to the twentieth second, p99 was 120 ms | None failed. That p99 was 311 ms |
| 16,000, from any region | In one run of 20 s, 26,000 calls were refused for overload, and no read failed. The longest call took 7.4 s | The cores were saturated. In three runs, 0.6%, 7% and 43% of the reads failed. In the first two that had all but ended after 10 and 20 s, and in the third it had not when the run ended after 20 s |

So **a cluster that gets a heavy load back right after a power cut in all regions can be overloaded by its fences, and fail reads for a while.** No answer was wrong.
In the run with 7%, there were 46,275 empty entries, and a second client that sent 20 reads a second had each answered within 2.6 s.
No node was seen with more than 4,000 busy groups, of the 24,576 allowed. A node took up to 580 MiB, against 370 before.
