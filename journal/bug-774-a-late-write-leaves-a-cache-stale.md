# Bug 774: a write that applies late leaves a client's cache stale

The case that showed this bug is fixed. It stays open for [cases that need a second fault](#what-remains).

## How it showed

An independent check ran an ndb transaction while only the group's leader could vote. The commit and its `Rollback` failed, and ndb then released its lock on the key in the shared cache.
The leader went away and the other four regions returned. A read there found the old value, and ndb cached it. When the leader returned, the commit applied. Seventy seconds later ndb still gave the old value, and the store the new one.
By default ndb's entries never expire.

## The cause

[The rule for a write that failed](../docs/guarantees.md#a-write-that-failed) ordered it before later writes, but not before later reads. A current read asked a majority, and changed nothing.
It cannot know of a vote that only an absent replica has, and it left that replica's ballot in force.

## The fix

A current read that cannot hear the group's leader first has an empty entry chosen. [Bug 133's rule](bug-133-an-old-vote-undoes-a-later-write.md) then keeps the old votes from being executed.
The same goes for a former leader whose successor has written nothing. [protocol.md](../docs/protocol.md#a-read-fences-an-absent-leader-groupfencers-replicapresencers) has the details. No rule of Paxos has changed, and there is no new message.

At first a fence counted only under the leader's latest ballot. In seed 13370 a leader campaigned again during every slot, so no read ever ended. A fence now counts as long as the same region leads.
[Bug 790](bug-790-leaders-that-take-turns-never-end-a-read.md) was the like with two leaders.

Two other ways were considered, and not built:

| Option | What stands against it |
|---|---|
| A leader drops its votes for writes whose deadlines have passed | It may do so only once three other replicas have promised never to vote for them. While two regions are dark they may have voted, so it must still propose them again |
| One fence for each shard and absent node, or a fence that is only a promise | A later campaign that hears the old vote must know that a majority had none in that very slot. That needs a record for each group, and a new rule for choosing values |

## The test

`a_failed_commit_that_a_later_read_has_missed_never_applies` makes the same reads with real processes, without ndb. The simulator checks the rule in every run.
`late/a_write_that_a_read_has_missed_never_applies` and `late/a_takeover_without_an_entry_is_no_fence` break that check without `FenceAbsentLeaders`. 10,000 random runs did not, so they say little about how complete the rule is.

## The cost

- During an outage, each group that the absent region led gets one empty entry when it is first read. In the simulator that read took 290 ms instead of 100, and later ones were as before. Other groups, and groups that are not read, pay nothing.
- Those groups are stale when the region returns, by one empty entry, as the groups that were written are. That adds to the brief's second failure, by as much as more groups are read than written. It has not been measured at scale.
- Such a read fails if the regions in reach can answer a barrier but cannot write. When a leader returns, reads of its groups in other regions wait for its summary, for two seconds at most.
- A read can now add an entry to a log, also with a `read` token. The entry holds nothing of the client's.
- An acceptor state has one byte more.

An independent review measured this with five processes on a busy machine, once each. One region led 600 groups, and others read them. The times are medians in ms, for mostly first reads.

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

## What remains

A reader fences only the leaders that it knows of, and only while nobody hears them.

- It has missed a takeover, because it was cut off or down, and the new leader has had nothing chosen since. `known_issue_774_a_read_cannot_fence_a_leader_that_it_has_not_heard_of` shows this, and is expected to fail.
  The simulator's check leaves out such reads, unless the reader has promised a still higher ballot by the time that it answers. One shaken run of a generated script was reported for that reason:
  two regions were down during a takeover, and answered reads just as a third one campaigned, and found the vote. The tests' seeds are fixed, so they cannot meet this by chance, but a change to the protocol or the scripts can make one of them do so.
  A leader could have an empty entry chosen before its first transaction unless all five have promised. That costs every takeover during an outage another round, and has not been tried.
- By reading: the leader has lost its disk and recovered, and one other replica has the vote and is away. Or a former leader is back, and only the reader's own link to it is cut.
  Or the leader's disk hangs while it still answers pings, and the reader is not well either.
- A replica can forget a former leader too early, probably because a restart has lost ballots that were heard of and not promised ([bug 792](bug-792-an-old-entry-counts-as-a-fence-after-a-recovery.md)).

A program that must be safe from these can give ndb's shared cache a time limit (`global_cache_timeout_policy`), or write the entity again after a commit has failed.
