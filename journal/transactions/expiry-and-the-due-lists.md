# Expiry, and the lists of groups that are due

**The problem.** An independent trial as a user found no way to have mail deleted after its time. The user's own nightly sweep was a query without an ancestor, which read every mailbox for each page (bug 6050).
And a group that stopped deleting kept the keys of its last deletions for good (known issue 46). Both need work in a group that nobody writes, among 600,000 groups of a node.

## The choice

An expiry is an ordinary delete with a base version, which a node sends. Applying knows nothing of policies or clocks, so replicas cannot differ, and no other part had to change.
Forgetting old deletions is a new step, `Tidy`, which changes no entity and no version. Each store finds both kinds of work through sorted lists on its disk.

## Finding what is due

| Option | Why not, or why |
|---|---|
| One entry for each entity, with its key | It needs no index in the group. But the entry of a rewritten or erased entity would stay until its time, with the key in it. Removing it needs the old value, which a rollback and an install do not have |
| One entry for each group, which writers lower | That was the first design. A writer would have to read the entry, or the head would have to keep it |
| A write enters its group at the row's time, rounded up to a step | Chosen. It reads nothing, and equal entries collapse. A mailbox with 30 days of mail and `--within 24h` has 40 entries of 28 bytes |
| Scanning the kind of a due mailbox, without an index | Every mailbox is due every day, so that reads all data daily |

The store sees only the keys of the rows that a write changes. So an index row for expiry has its step in its key, and every path that writes rows makes entries without knowing of policies: applying, a rollback, a replay and an index's build.
An install names no rows, so its group is entered as due at once. The policy's index is an ordinary one with a depth that no key has, so no stored type changed, and no query can choose it.

The lists are not logged, since a replay makes their entries again, and a lost removal only costs a look. They lie behind the last key that a start reads, so the last release opens such a store.
A bound in memory for each shard says when its first entry is due, so an idle node reads nothing.

## Time

Three fast clocks of five set the cluster's date. The first design let expiry's time follow the date at twice the running time. That still deletes a day early after a day of wrong clocks, and the aim was that nothing is deleted early.
Following only the running time is safe, but never makes up for an outage, and a laptop's `quorate serve` is down every night. Following the slowest clock lets one slow clock stop expiry.

So expiry's time is the later of two: the running time since an anchor, and the slowest clock if every region is heard, bounded by twice that running time. The date bounds both. The anchor never goes back, or a slow majority would put it a year behind.
It lies in the map and moves every five minutes, because an old anchor would leave as much room for a leap as it is old.

## Who sends

The leader's region was meant to go first. But a store does not know the leader of an idle group without reading it, and that would leave most work to the busiest region. The regions take turns by the shard instead.
A later region waits from the latest of three times: when the entity was due, when it was written, and when the policy took effect. With only the first, all five would send the deletes of a backlog at once.

## Mistakes

A warning about `created` would be read after the kind was gone, so a sample without any time ahead is refused. Sparing entities that are written with a past time was considered, and dropped: programs do that on purpose.
`restore --group` refuses instead of warning, for the same reason.

## Measured

A million entities in 5,000 groups were due in the same second, beside 100,000 idle groups, under `--within 2m`. That was one run of an unoptimised build in three emulated regions, on an overloaded machine.
None went early, and all had gone after 67 s, at an even rate, since the step is 64 s. The regions sent 338,800, 334,400 and 338,000 deletes, so 1.1% were sent twice.
The idle groups' entities stayed, as did 5,000 that had been written again and 5,000 that were not due. What the lists cost a load without policies has not been measured.

**The tests** are `entity/tests/entity/expiry.rs`, `storage/tests/store/due.rs`, `cluster/backups/expiry.rs`, and the check's trial `expiries`.
