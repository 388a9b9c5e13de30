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
- An acceptor state has one byte more.

## What remains

A reader fences only the leaders that it knows of, and only while nobody hears them.

- It has missed a takeover, because it was cut off or down, and the new leader has had nothing chosen since. `known_issue_774_a_read_cannot_fence_a_leader_that_it_has_not_heard_of` shows this, and is expected to fail.
  The simulator's check leaves out such reads. A leader could have an empty entry chosen before its first transaction unless all five have promised. That costs every takeover during an outage another round, and has not been tried.
- By reading: the leader has lost its disk and recovered, and one other replica has the vote and is away. Or a former leader is back, and only the reader's own link to it is cut.

A program that must be safe from these can give ndb's shared cache a time limit (`global_cache_timeout_policy`), or write the entity again after a commit has failed.
