# Deletions are remembered by time, and a group can be erased

**The problem.** A group kept its last 2,048 deletions, however old or new. An independent trial as a user met both ends of that.
Emptying a trash of 1,100 messages, each of two entities, made a device that had been in step a second earlier begin again (bug 6053).
And after a user was deleted, the next owner of the address was shown the keys of all 30 of the old owner's contacts (bug 6052).

## The choice

The ring of pages became a list. The newest page says which pages are kept, and up to which version deletions have been forgotten.
Full pages keep their encoding, and those in the ring stay where they are, so nothing is converted. A group leaves the ring at its first deletion after any transaction of format 6.
From then on the page decides, and not the transaction, because steps of format 5 still arrive.

An erasure is a mutation of format 6: a delete of `__entity_group__/1`. It is refused while the group has an entity. It drops all pages and the record of recent changes, and notes its version, by which a backup can name it.
Every question about what was forgotten has an answer that existed already: `OUT_OF_RANGE`, a base version that is too old, or a query that can no longer be checked.

## The options

| Option | Why not, or why |
|---|---|
| A step `Tidy`, which a list of due groups sends | It would also empty the records of idle groups. But it needs a new index in every store, a sender, and a sweep for the groups that have deletions today. Expiry needs that list too, so it waits for that. It [came with that](expiry-and-the-due-lists.md) |
| The deleting commit drops old pages itself | Chosen. It reads an old page only once that is due, since the newest page notes the oldest one's version. A commit that deletes nothing reads and writes what it did before |
| A million deletions, as first designed | Each batch of `__deleted__` makes rows for all deletions since its version, so the work is quadratic. A search by bisection would mend that only for the plain order of versions. The limit is 65,536, and such a query's batches hold 2 MiB in place of 1,000 results. An erasure then also fits in one slot |
| An erasure as a step of its own, with a method of its own | Google's clients could not order it. As a mutation it needs no new message, token or retry rule |
| Dropping the outcomes too | Every transaction that had begun would count as forgotten, which refuses new writes, as in bug 5460 |
| Dropping the whole group (bug 46) | An old disk would bring the first life back with a higher slot |

A transaction over several groups stores only entities in its intents, so it would lose the order. A node refuses that, and also an order before the upgrade, which format 5 would take for the delete of a missing entity.

**What is not done.** The bytes in tables and in the log have no time limit yet (bug 5232), and the command says so. A store's record of a group also keeps the highest keys that were ever written, as bounds for its scans. A restored cluster begins without deletions.

**The tests** are in `entity/tests/entity/erasure.rs`, which compares random histories with a model, and `cluster/backups/erasures.rs`.
