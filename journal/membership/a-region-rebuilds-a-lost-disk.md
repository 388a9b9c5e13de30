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
