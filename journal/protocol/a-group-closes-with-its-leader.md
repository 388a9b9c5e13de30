# A group closes with its leader

*Why a commit that has read another group no longer waits for the slowest region, and how floors came to be pushed.*

## The problem

A commit closes its version in each group that it has only read, and a lookup of several groups closes one in each. A close waited for every region, and gave one up only after 0.5 or 3 s.
A delivery that looks up an address took 168 ms where it had taken 135, 567 beside a region that was 400 ms slower, and 1,147 beside one slow path. A dark region cost less than a slow one (bugs 6350 and 6351).
A lookup of four groups right after a write took 99 ms where it had taken 1 (bug 6251).

## Whom a close waits for

| Option | Verdict |
|---|---|
| Give up on a slow region sooner | A bar costs its region the entries in flight, and early bars have starved healthy regions (bugs 4592 and 4820) |
| Wait for the group's leader alone | The next leader may never hear of the floor |
| **Wait for a majority and the leader, and let promises carry the floor** | Chosen |

A read of one group used bars for one thing only: to tell a later candidate of the floor. A promiser's own floor is above all its bars, so one rule now does both, with a message that version 13 understands.
A reader relies on it only from version 14, since an older promiser tells of bars alone.

`sim/src/model/closing.rs` holds in 236,000 states with five regions, and in 330,000 with three regions and two lost disks. It fails without the majority, without the promise's floor, and without a recovery's.
Random runs did not need the new rule at first, because each of their closes went on to bar and to count. A quarter of the seeds now close single groups only, and the first 46 seeds then fail three times without it.

## Floors that are pushed

The majority still costs a round trip. A first trial had every replica save and tell its floor with each pong. It took the lookup from 99 to 22 ms, and cost `mail` a quarter more processor time.

| Option | Verdict |
|---|---|
| Save each replica's floor a little ahead | With 256 shards that is about 30 GB of log a day |
| Take the floor from the clock after a restart | A closed time would rest on a wall clock |
| Save a limit several seconds ahead | A restart would put floors beyond what a query takes for the present (bug 3092) |
| A field in the pong | A pong does not wait for the disk, so it could pass a proposal |
| **One message beside the pings, and one limit for a partition, only while the present is being closed** | Chosen |

That is 20 small messages a second on each link, and four records a second. `mail` closes only past times, and so pays nothing. The first close after ten quiet seconds takes its round trip.
We first pushed for 30 s, and a third of the random runs failed, since they demand that an idle cluster's disks come to rest within that time.

These are medians of single runs from us-east, on a very busy machine, in milliseconds. The two changes were not timed apart, but a majority alone cannot take a lookup below its round trip of 65.

| | Before | Now |
|---|---|---|
| A lookup of four groups right after a write | 99 | 2.5 |
| A query without an ancestor right after a write | 169 | 73 |
| A delivery's commit: all healthy; eu-east dark; eu-east 400 ms slower | 168; 141; 567 | 137; 139; 144 |
| A lookup of two groups in those three cases | 100; 74; 500 | 4; 5; 5 |
| A delivery's commit with regions 30 ms apart: healthy; one path 1.5 s slower | 108; 1,147 | 115; 109 |

## A transaction that queries and writes

It took six rounds: the query, its check, a second check that closes the reply's time (bug 4601), the Lock, the commit's check and the Decide. A check that closes a time and meets no intent shows all that a plain one does, so the first two checks are now one.
That took it from 446 to 387 ms, in single runs beside writes of 70 and 72 ms. Five rounds of 65 ms would be 325. If the closing check fails, both follow as before. At first the reply then went without its time, and a test on a starved machine met that.
Only a read-write transaction's first query is treated so. A close can last longer than a check, and a read-only transaction would be aborted by a change in that while, which a writing one would be anyway.

## What was not built

**A read-only transaction over busy groups still aborts (bug 2283).** The plan was to answer its first read from a closed time, as a lookup outside a transaction is answered. But versions order unrelated commits only as well as the clocks do (bug 4602).
Say that a fast clock has given the read its time. A commit to one group is acknowledged with a higher version, and then a commit to another is stamped by a slow clock, and gets its slot before that leader has the floor.
The read shows the second without the first. Transactions are promised to be strictly serializable whatever the clocks show, so that would trade a refusal for a wrong answer.
A second round cannot tell this case from two concurrent writes, which busy groups always have. Making the whole read in a region that has the groups' leases would be sound, and is why the same read through a gateway succeeds.

A second look found no cheap design that is right. Every write that the read shows must have begun before any write that it misses was acknowledged.

| Design | Why not |
|---|---|
| Show the slots that this replica has heard of by one instant, and then take a barrier | The barrier must prove that no later slot was acknowledged by that instant. Busy groups always have a later vote, and nothing says how old that is |
| Close a time a little ahead, and acknowledge the writes that its floor has lifted only once it is closed everywhere | It is right, but writes would wait for the slowest region again |
| Lock the groups with empty intents, read, and let go | It is right, but a reader would stop busy groups for two round trips, and a reader's token may not write a log |
| Read and check under the node's leases, and take a barrier afterwards to prove that the node has not stood still | This is what a gateway's stamp proves beforehand. It looks right, but needs a new rule for leases and a model, and helps only a lease region |

**A new group's first commit still takes two round trips (bug 6501),** and the manual now says so. To skip the Prepare, one region must own the first ballot, and all must know which. A region that follows from the group's id is usually a distant one.
A first ballot that anybody may use needs four of five votes, and a new rule for every takeover of the first slot.
