# Bug 774: a write that applies late leaves a client's cache stale

This bug is open. Every answer of the store itself is right, but a program that uses ndb's shared cache gets a stale one.

**How it showed.** An independent check ran an ndb transaction while only the group's leader could vote. The commit and its `Rollback` failed, and ndb then released its lock on the key in the shared cache.
The leader went away and the other four regions returned. A read there found the old value, and ndb cached it. When the leader returned, the commit applied. Seventy seconds later ndb still gave the old value, and the store the new one.
By default ndb's entries never expire. Outside a transaction ndb keeps the lock for 64 s after a failure, so there the leader must be away for longer.

**The cause.** [The rule for a write that failed](../docs/guarantees.md#a-write-that-failed) orders it before later writes, but not before later reads. A current read asks a majority, and changes nothing.
It cannot know of a vote that only an absent replica has, and leaves that replica's ballot in force.

**What could be tried.** Nothing has been tried.

| Option | What stands against it |
|---|---|
| While a group's leader is out of reach, the first current read has an empty entry chosen. [Bug 133's rule](bug-133-an-old-vote-undoes-a-later-write.md) then keeps the old votes from being executed | Every group that is read during an outage gets a write, and is then stale in the region that returns. That is the flood of the brief's second failure |
| A leader drops its votes for writes whose deadlines have passed | It may do so only once three other replicas have promised never to vote for them. While two regions are dark they may have voted, so it must still propose them again |

**What a program can do.** Give ndb's shared cache a time limit (`global_cache_timeout_policy`), or write the entity again after a commit has failed.

**The test.** `known_issue_774_a_failed_commit_that_a_later_read_has_missed_never_applies` is expected to fail. It makes the same reads without ndb.
