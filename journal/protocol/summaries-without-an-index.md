# Summaries come from a scan, marks live in memory, and recovery ignores cursors

*How a seat learns which groups it has missed.*

## The problem

After a gap a seat must learn which groups it has missed. The design that we started from numbered a
stream for each shard, kept marks durably, let cursors pass marked groups, put promises in streams and
summaries, and had recovery copy "what is beyond the cursors, and what is marked". Each of those is a
write on the hot path or a rule that a failing schedule had forced.

## Options, by reasoning

**How a peer lists what it has voted on since a cursor.**

- An index ordered by stream number: two more writes for every vote, on all five replicas, for ever,
  to serve a rare event.
- A ring in memory, with a scan behind it: two mechanisms, and the rare one is the untested one.
- Only a scan of the small per-group records, each of which notes its last vote's write number. It
  costs nothing per vote. It costs a pass over a node's groups whenever a link comes back, unless the
  shard has had no vote since. Chosen.

**Where marks are kept.** On disk they need a read-modify-write that races with the group's own
state. In memory they are a group id and a slot, and the saved cursor simply stays behind until they
are applied. A crash then costs the summary again, about 20 bytes a group, and none of the data.
Chosen.

**What recovery copies.** A recovered seat has to send its peers a summary of everything anyway. So
comparing whole inventories costs the same order, and recovery no longer depends on what a cursor on
an old disk has passed. With that, promises need not be in streams or summaries at all, and the
schedule "the cursor has passed a vote" cannot be written. Chosen.

## What else fell away

- Entry ids. A leader's vote is durable before it is sent, so a ballot and a slot name one entry.
- Stream numbers per shard and per vote. A node numbers its batches, and only pongs carry the number.
- A freshness counter per shard. One stamp per node does, with a random "life" that changes in the
  same write as the seats' standing.
- Remembering the longest lease ever granted. No lease may exceed one second, and a node that has
  forgotten assumes that much.
- Dropping a reader that was waited out. Once it gets no grants, waiting it out takes no time, so
  there is nothing to gain from a write to each of its groups, and when it returns it is still a reader.
