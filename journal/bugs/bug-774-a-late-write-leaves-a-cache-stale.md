# Bug 774: a write that applies late leaves a client's cache stale

## How it showed

An independent check ran an ndb transaction while only the group's leader could vote. The commit and its `Rollback` failed, and ndb then released its lock on the key in the shared cache.
The leader went away and the other four regions returned. A read there found the old value, and ndb cached it. When the leader returned, the commit applied. Seventy seconds later ndb still gave the old value, and the store the new one.
By default ndb's entries never expire.

## The cause

[The rule for a write that failed](../../docs/guarantees.md#a-write-that-failed) ordered it before later writes, but not before later reads. A current read asked a majority, and changed nothing.
It cannot know of a vote that only an absent replica has, and it left that replica's ballot in force.

## The first fix, and its holes

A current read that could not hear the group's leader, or a former leader whose successor had written nothing, first had an empty entry chosen. That depended on the reader's own memory of who had led, and on health as a sign that votes had arrived.
It needed two patches ([790](bug-790-leaders-that-take-turns-never-end-a-read.md) and [792](bug-792-an-old-entry-counts-as-a-fence-after-a-recovery.md)), and the simulator's check had to leave some reads out. These holes remained:

| The hole | What closes it now |
|---|---|
| The reader had missed a takeover | Promises travel in the streams and the summaries |
| A restart had lost a ballot that was only heard of, or a former leader was forgotten too early | A promise that is heard of is saved, and the log itself says which ballots are fenced |
| The leader had lost its disk and recovered, and an absent replica had the vote | A leader speaks only for the ballots of its present incarnation |
| Only the reader's link was cut, and a peer's trust in the leader stood in for its votes | A peer must say which slots it has heard of |
| The leader answered pings while its vote waited for the disk | A pong says how far the disk lags |
| An old entry of a leader that seemed absent passed for a fence, although more of its old entries followed | Only an entry of a higher ballot is a fence |

## The fix

A current read is answered only once every proposal that is two seconds older is within its horizon, or can never be executed. [protocol.md](../../docs/protocol.md#a-read-fences-an-absent-leader-groupfencers-replicapresencers) has the argument.
The lists of former leaders and the sightings of peers are gone. Health now decides only whether a read waits for word of the proposals or asks for a fence.

Other ways were considered, and not built:

| Option | What stands against it |
|---|---|
| A leader drops its votes for writes whose deadlines have passed | It may do so only once three other replicas have promised never to vote for them. While two regions are dark they may have voted, so it must still propose them again |
| A new leader has an empty entry chosen before its first transaction, unless all five have promised | Every group's first write would wait for the furthest region, and every takeover during an outage would take another round |
| A barrier's answers carry the ballot | A barrier serves all groups at once, and a read under a lease has none |
| One fence for each shard and absent node, or a fence that is only a promise | A later campaign that hears the old vote must know that a majority had none in that very slot. That needs a record for each group, and a new rule for choosing values |

## The test

`a_failed_commit_that_a_later_read_has_missed_never_applies` makes the same reads with real processes, without ndb. The simulator checks the rule in every run, for every current read.
`late/a_write_that_a_read_has_missed_never_applies` and `late/a_takeover_without_an_entry_is_no_fence` break it without `FenceAbsentLeaders`. With only the first fix, the write applies late in
`late/a_read_fences_a_leader_whose_prepare_it_has_missed`, `late/a_summary_tells_of_a_takeover` and `late/a_vote_that_outlives_its_leaders_disk_is_fenced`. The last three holes in the table were found by reading, and no script shows a late write from them.

Random runs seldom leave a lone vote for long enough, so `no_lone_vote_applies_after_a_read_has_missed_it` generates scripts that do, and shakes them. Without `PromisesAreAnnounced`, 23 of its 1,000 runs broke the check.

## The cost

- During an outage, each group that the absent region led gets one empty entry when it is first read. In the simulator that read took 290 ms instead of 100, and later ones were as before. Other groups, and groups that are not read, pay nothing.
- Those groups are stale when the region returns, by one empty entry, as the groups that were written are. That adds to the brief's second failure, by as much as more groups are read than written. It has not been measured at scale.
- So does a group that has been taken over and not written since, or whose leader has recovered or moved since its last write, if any region is away.
- Such a read fails if the regions in reach can answer a barrier but cannot write.
- A replica that cannot hear the leader, or lacks its summary, asks its peers. A read under a lease then takes a round trip to the nearest one, unless the group was read there in the last two seconds.
- Each campaign, and so each new group, sends 16 more small messages. Nobody waits for them. A summary's scan waits for the writes that are under way.
- A read can now add an entry to a log, also with a `read` token. The entry holds nothing of the client's.
- A head holds a ballot, and a group in memory takes about 40 bytes more.

An independent review measured the first fix with five processes on a busy machine, once each. One region led 600 groups, and others read them. The times are medians in ms, for mostly first reads.

| Fault | Before | After |
|---|---|---|
| None, 5% loss, two of the leader's links cut, or shards that move | | No fence, and no failed read |
| The leader's region is dark | 98 | 329 |
| It is 400 ms or 1.5 s slower | 97 | 322 |
| Its disk hangs | 42 | 265 |
| Two regions are dark | 152 | 461 |
| Two are dark, and a third is 1 s slower | 1,127 | 3,413 |
| Two are dark, and a third is 1.5 s slower | 1,628 | **Each group's first read fails.** Later ones take 1,627 |
| Two are dark, and a third one's disk hangs | 127 | **Reads fail**, as writes do, from the time that the leader counts as absent |
| The disks of three regions hang, the leader's among them | 72 | 3,141 |
| One region is dark, and one lookup names 1,000 of its groups | 803 | 2,300 |

No read failed while three regions were healthy. That includes a leader that was paused, killed, wiped or retired, or whose links came and went. A fence did not abort an open transaction or change a version,
and reads of groups that did not exist wrote nothing.

In `quorate bench dark --regions us-west --writes 300 --users 30000 --seconds 15`, the other regions' current reads went from 99 to 102 ms at p99, and from 112 to 312 ms at p99.9. No call failed there.
In `quorate bench rejoin` at that rate, with 30 dark seconds, p99 in the first second went from 143 to 323 ms, and was as before afterwards. That benchmark reads nothing during the outage, so it does not count the further stale groups.
Under heavy overload, four runs of each version could not be told apart: 4,400 to 17,400 of 37,400 writes failed before, and 10,200 to 12,300 afterwards.

Another independent review compared the second fix with the first, in short runs on a very busy machine. No answer was wrong, and no call failed in a region that had a majority.

| Run | First fix | Second fix |
|---|---|---|
| `bench mail`, 500 writes a second: home reads that are local, and WAN bytes for each write | 98.3%, 9,896 | 98.6%, 9,765 |
| `bench dark`: reads in the other regions at p99 and p99.9 | 97 and 299 ms | 97 and 298 ms |
| `bench hot`: writes and reads at p99 | 304 and 139 ms | 304 and 138 ms |
| `bench rejoin`, 15,125 stale groups: untouched reads that are local in the first second, and in the next nine | 53% and 99.8% | 39% and 97.1% |
| The same run: the busiest second beyond live writes | 68 Mbit | 85 Mbit |
| 9,600 simulated reads with up to two faulty regions: those that failed, and the slowest | None, 0.8 s | None, 1.7 s |
| 8,000 with broken links as well: those that failed, and those that were local | 74 and 35% | 74 and 30% |

In `bench grow` no call failed either. Its times varied too much between two runs of the second fix to be compared: writes took 431 and 1,260 ms at p99 while the cluster shrank, and 506 ms with the first fix.

## What the rule does not cover

Snapshot reads, the reads of a read-write transaction, and reads that begin within three seconds of the failure do not count, as [guarantees.md](../../docs/guarantees.md#a-write-that-failed) says.
The rule rests on the replicas' disks as Paxos does, so a salvage voids it. A replaced disk that came back did so too, which was [bug 801](bug-801-a-returning-disk-brings-back-a-missed-write.md).
