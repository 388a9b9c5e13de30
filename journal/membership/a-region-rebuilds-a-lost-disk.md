# A region rebuilds a lost disk

*An empty node copies from all its peers, with zstd. If it is still slow, it counts as absent, and its neighbours share the work.*

**The problem.** A node of 5 TB refills at about 200 MB/s, so its shards have four copies for seven hours. In a trial with three regions, the nearest peer sent nine tenths.

## All four peers

Our first guess was that the peer which lists the groups also sends them. It does not: each group goes to the peer with the shortest queue. But a queue counts in steps of 32 groups, in each partition, and ties went to the nearest peer.
So a few large groups never spread. During a first copy, ties now go by the shard's number.

These runs are `quorate bench refill --mailboxes 40`, with 262 MB of mail, five regions on four cores of a busy machine, and tables that are not packed. The bytes are firm, and the times are not.

| | Before | After |
|---|---|---|
| The busiest peer's share of the bytes read | 53%, 54% | 34%, 35% |
| The least busy one's | 8%, 0% | 20%, 15% |
| Fetched, MB | 163, 163 | 132, 131 |
| The peers' CPU, ms for each MB | 23, 21 | 29, 32 |
| Ready after, s | 7.9, 6.4 | 7.7, 7.1 |

The shares come from the ties, and the bytes and the CPU from zstd. The benchmark's text is half random, so real mail should gain more. Pages of under 16 KB keep LZ4.
**The refill is no quicker here,** since all five nodes share the cores. The aim of half the time has not been shown. One run with packed tables took 7.1 s, and its peers' reads could not be told from those of their compactions.

## Where a refill's time goes

`quorate bench refill --mailboxes 100 --set cache_mib=256 --direct` copies 656 MB of mail. All five nodes shared eight busy cores, and this release was built with little optimization. So the counts are firm, and the times are rough. Each column is one run.

| | `b299f29f` | Packed |
|---|---|---|
| Ready after, s | 8.3 (8.0 in another run) | 8.7 |
| Until a sixth of the bytes had come, s | 2.1 | 2.9 |
| Fetched, MB | 409 | 327 |
| The peers' calls of `read` and `pread` | 400,000 | 48,000 |
| The peers' CPU for making pages, s | 7.5 | 8.8 |
| The node's CPU for checking and installing, s | 3.6 | 3.6 |
| Its CPU for checkpoints and flushes, s | 4.4 | 4.4 |
| Its CPU for compaction, s | 1.0 | 3.5 |

**The reads fell to an eighth, and the time did not fall.** Packing saves the peers' disks, which were not the limit here, since all their data was cached. Both releases spend 2 s on starting and on opening their windows, and then fetch 50 to 80 MB a second.
The node's share is no smaller than before: each byte is logged, copied into a checkpoint, flushed and read back, by one thread for each of these steps, and now it is compacted too. At the end 257 MB still waited in level 0. A large refill must wait for that, so it is likely to be *slower* than it was.

Half the time therefore needs either several nodes, as below, or a shorter way in. That would be to write pages straight into packed tables and to ingest those in the last level, with no log and no compaction. It was not built: a page is durable by the log today, and the replay, the marks of damage and the generations all rely on that.

## The whole region

| When to hand the shards over | What came of it |
|---|---|
| At once, whenever a node starts empty | On paper. The data crosses the WAN twice, which is a waste for a node that refills in a minute |
| If the peers' stores are large | On paper. It needs a new message, and a guess at the speed |
| **If the node still lacks shards after `rebuild_after_s`** | Built. It is the rule for a silent node, and needs no new setting. At worst it moves a node's data that would have been complete a moment later |

The node gives the order `Rebuild` for itself, so moves and their model are unchanged. It goes on recovering meanwhile, because a shard that loses further disks may need it.
It asks for five neighbours with room, since each then grows by a fifth at most. A test shows the hand-over and the return with 18 nodes. No gain in time has been measured, which takes machines of their own.

## A move from the node's own region

This is not built. A replica has links only to other regions, and its claims, leases and queues are indexed by region, so the old node cannot simply be one more source.
Copying its pages beside the protocol would skip the rules that keep a wrong or unconfirmed copy from spreading. The way to try is a link that carries only fetches, to the node that the mandate displaces.
