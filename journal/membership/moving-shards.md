# The shard map, and moving shards under load

*The shard map, with no master, and moves under load.*

## One entity, and no master

The whole map is one entity in a system group, changed by ordinary transactions. An order (`add`, `drain`,
`replace`) only says who *should* hold each shard. Each node claims what it should get, recovers into the seat,
and records that it has. So the command can be interrupted, and "one seat of a shard at a time" is
serializability and nothing more. The protocol's own check, that the other four seats are in good standing, is
no lock: the simulator showed that three moves can pass it together.

Nodes ask a handful of neighbours for news once a second, and at once after a change. Aligned ranges make the
links a set of islands of five, so gossip on the links alone, our first idea, would never leave an island; a
ring and a tree within each region join them. Each change sends the whole map: 15 to 30 bytes a shard and
some 40 a node. A log of changes would be smaller, and is not built.

## Which shards move

Contiguous ranges keep regions aligned, but adding one node to many then shifts every boundary. Hashing moves
the least, but lets regions differ for good after a failure. We move only each node's surplus, and choose it by
the same rule everywhere: first the shards that alone need some peer. In `placement.rs`'s tests, 2 → 8 → 4 nodes
moves exactly the least number of seats, every node keeps four peers up to 40 nodes a region added one at a time,
and the node that follows a dead one takes back just what was scattered.

In bytes, with 60,000 mailboxes and no load, rebuilding one whole copy took 103 MB of WAN. Growing took 483 MB
where 3.75 copies are 387 (1.25 times), and shrinking 242 where 2.5 are 258 (0.94): 1.12 together. Shards are
unequal, since one mailbox has 100,000 messages. With no data at all, the two took 34 and 23 MB.

That count was not repeatable, and a quarter of its data was one mailbox. `quorate bench grow --bytes --at-once 32` now makes
it, with nothing changed in how shards move. The figures are bytes over the least possible:

| Users | Growing: data fetched / all WAN bytes | Shrinking |
|---|---|---|
| 60,000 | 1.1 / 1.3 | 1.3 / 1.5 |
| 240,000 | **1.04 / 1.12** | **1.12 / 1.18** |

The least number of *seats* moves in both. What is over depends on whether the largest mailbox is among them, and on
the map's gossip, and both fade as the data grows. Placing shards by their size is not built.

## Why the first version tripled the p99

It was correct at its first run, and slow. Growing from 2 to 8 nodes under `mail`, 300 writes a second, on a
busy machine, so only large differences count:

| | write p99 before → during, ms | home reads local | took |
|---|---|---|---|
| First version | 254 → 792 | 63% | 42 s |
| No wait for a seat that is changing hands | 228 → 313 | 95% | 32 s |

1. **Grants belong to a link, not a shard.** The incoming node held live grants for its other shards, so every
   write to a group read there waited a whole lease for a vote that could not come, and then the node was punished
   with no lease for *any* shard. A vote now leaves out grants to a process that says it is not in good standing.
2. **Recovery ends leadership.** Afterwards write p50 stayed at 103 ms instead of 73, as each group's first write
   paid for a Prepare. A read now takes the leadership back, and users read before they write.
3. **A seat is out of use for over a second**, and its region's requests go abroad. With a tenth of the shards
   moving, read p99 doubled (66 → 138 ms). Now one shard in 64 moves at a time; `--at-once` trades that for speed.
   A dead node's shards are all rebuilt at once.

With all three, on a quiet machine (`quorate bench grow --writes 500 --users 60000`, one run, 2c55f8a):

| | 2 nodes | growing | 8 nodes | shrinking | 4 nodes |
|---|---|---|---|---|---|
| Write p50 / p99, ms | 74 / 227 | 79 / 267 | 74 / 229 | 76 / 261 | 75 / 231 |
| Read p99, ms | 69 | 80 | 50 | 72 | 42 |
| Home reads local | 99.3% | 98.3% | 99.3% | 98.5% | 99.3% |

No call failed and no answer was wrong. That is 18% more write p99, against a target of 20%, with two caveats.
The moves took 125 and 74 s of phases of 150 and 100 s, so the p99 during the moves alone is somewhat higher. And
with over 1% of home reads going abroad, *their* p99 is a WAN round trip for as long as shards move.

## A regression that was not one

At `59039a2` one run of the same command gave a write p99 of 322 while growing, 43% more. We suspected three changes that might keep a
moving seat out of use for longer: paced summaries, a narrow start to catch-up, and one more sync. **All were innocent.** By the nodes' logs
a seat was out of use for 1.18 s, of which 1.1 was a fixed wait, and growing took 123 to 125 s, as before. The same code then gave 18% with its data in memory, 15% on a quiet
machine, and 24% on a disk that others were using. So we suspect the disk in that one run, and cannot show it.

Looking found two things all the same:

- **The fixed wait** was for the longest lease that any node might grant. The peers know better, and now say with their record when their grants
  end ([step 5](../../docs/protocol.md#7-recovery-replicarecoveryrs)). A seat is out of use for 0.61 s.
- **Each shard that left was compacted away at once,** which flushes and rewrites all that is recent, 96 times on each founder. Now those of a minute go together.

| One run each, on 32 quiet cores | Write p99: calm, growing, shrinking | Read p99 | Home reads local | Written / discarded, GiB |
|---|---|---|---|---|
| Before (`4c6ab16`) | 226, 258, 257 | 68, 72, 71 | 98.6% | 35 / 23 |
| With both | 226, 256, 256 | 67, 67, 67 | 98.9% | 25 / 13 |
| Again, at `856e2a7` | 225, 256, 256 | 67, 68, 66 | 98.9% | |

Write p99 hardly shows it, because it moves in steps: 225 and 255 are two sums of round trips, and a cluster at rest gives either.
We did not try fewer moves at a time, which would only make growing longer.

## Who declares a node dead

Each node watches the next in its region's ring. After `rebuild_after_s` it asks a node of another region, which
tries the suspect itself before it gives the order. Three silent nodes in a row count as an outage, and nothing
moves. No order may write off a third copy of any shard.

## Details of the design, as of 2027-01-08

A node claims a replica in the map before it moves in. Three replicas that were moving in would wait for each other, so a move or
a rebuild is claimed only while no other is under way in the shard. A replacement does not move in and waits for nothing,
and it can never turn into a move, because retirement is permanent. The claim of a node that becomes absent passes to the next.
