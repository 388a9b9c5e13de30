# Moving a group whole, and proving that copies agree

*Copying a group whole, and proving that copies agree.*

## State transfer

Readers must see the old group or the new one, also when it is gigabytes. Rows lie under one of two generations: pages
fill the spare one, and the last page swaps them and deletes the old with one range tombstone. But a recovery installs
millions of groups of one page, and every range tombstone slows all reads until it is compacted. So a single page is
written in place, with point deletions for the rows that it lacks. (Reasoning; the tombstone-for-each version was not built.)

Measured on a demo, on a busy machine, from `quorate fault wipe` until the node is ready:

| | |
|---|---|
| 1,000,000 groups of one message (425 MB) | 32 s |
| 700 groups of 1.8 MB, three pages each (1.3 GB) | 29 to 33 s |

One group moves at a page, about 1 MB, for each round trip. Pages are compressed, because entries are.

We feared that more transfers at once than the source kept snapshots for (256) would evict each other for ever, and
changed the protocol to serve begun transfers first. The 700 groups above, in 256 shards and in 2, fetched exactly 2,100
pages with and without the change, so it was dropped. The limit was raised to four catch-up windows anyway.

## Verify

Checksums compare only at equal slots, and the replicas of a busy group are never at one slot at one time. We considered
a checksum entry in the log, which would make every group, idle or not, pay a round of Paxos; and a checksum kept up by
each write, which would not notice rows that changed underneath it. Instead each replica reads its rows. A group whose
replicas are at different slots is watched for a moment: each keeps snapshots of the roundest-numbered slots that it passes
through, so the few that they keep coincide. Nothing is added to the write path but one hash of the entry.

A million idle groups take 11 s, and 50,000 under `mail` 4 s. A replica that stays behind, or cannot be asked, fails
the command too: it never passes on what it did not compare.

With `catch_up_window = 0` it used to fail for ever, since nothing fetched an idle stale group. It could have said so and stopped,
but then such a cluster could never be checked. So being compared counts as being used: before its survey, such a node fetches the
shard's stale groups, in the background and within its budget. It takes entries where it can, so a difference in its rows is still
there to be found. It stops waiting after 5 s without progress, or after two minutes, and what is left is reported as behind.
With 23,891 of 100,000 groups stale in one region, it took 8 s and passed.

## What counts as damage

Only a bad checksum or a missing file. Then the node sets its folder aside and recovers. A record that has a good checksum
and does not decode is *not* damage, though it was in the first draft: that would be a bug, the same on all five replicas,
and all five would set their disks aside. For the same reason a transaction in the log that does not decode is decided,
as invalid. At first it was an error, lest replicas of two releases should differ; but that stopped five whole nodes at
every start. Each replica now decodes the entities too, since one that could not be indexed would have done the same.

Rows that came in a state transfer were at first not looked into, so garbage there stopped the node that took it until its disk was
wiped. The install is too late to refuse them: the group has taken the page's head by then. So a node decodes every row as the page
arrives (now `worker/validate.rs`), and hands a bad page to the protocol as "nothing to send", which makes it ask another peer. A checksum
would have been cheaper, but would pass what is already garbage on the sender's disk (reasoning only).

| A wipe, with 100,000 `mail` users; five nodes on 4 cores, data in memory, 4 runs each | Until ready | The node's CPU |
|---|---|---|
| Rows not looked into (as in the first table) | 7.9 to 8.4 s | 8.5 to 8.8 s |
| Every row decoded | 9.0 to 9.9 s | 9.3 to 10.6 s |

Each row is judged alone. Rows that decode but contradict each other, such as an index row without its entity, stopped the node that
read them, until [bug 535](../bugs/bug-535-rows-that-make-no-sense-stop-the-node.md) was fixed. And if every peer's copy is garbage, the group stays stale, or its shard in recovery, with a warning in the log.

`crates/quorate/tests/cluster/recovery.rs` has wiped, old, flipped and full disks under load. Once, by hand, under
`quorate bench mail --writes 400 --users 50000 --seconds 150`: two regions wiped, then two others, an older folder with its
witnesses cut off, a flipped byte in a WAL, and `fdatasync` failing with EIO (injected by `strace`). No answer of about 540,000
was wrong, 67,887 entities were read back, and `verify` agreed during the load and after it.
