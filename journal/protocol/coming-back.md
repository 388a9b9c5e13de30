# Catching up without hurting clients

*Catching up millions of groups without hurting clients.*

## The problem

A region returns with millions of stale groups. Megastore catches each up at its first read, so
nothing ever finishes; fetching everything at once floods the link. We fetch in the background under a
budget in bytes, and at once for a group that a client asks about. We thought that the WAN would be
the scarce thing. It was not: the busiest second used 140 Mbit/s of a budget of 600. CPU was.

## Pacing: a first comparison

`quorate bench rejoin --users 440000 --dark-seconds 80 --after-seconds 40`: 200,000 stale groups, one run
each, on an 8-core machine that the five nodes and the load nearly fill before the region returns.

| | Failed writes / reads | Worst read p99 of any 5 s, ms | Read p99 from 10 s, ms | Caught up after |
|---|---|---|---|---|
| Only at first use (`catch_up_window = 0`) | 0 / 0 | 172 | 129 | never |
| In bulk, 4,096 groups at a time, at low priority | 14,207 / 4,364 | failed | failed | 36 s |
| In bulk, giving way to clients | 0 / 0 | 279 | 185 | 33 s |

The budget never bound, so the second row is bulk catch-up without pacing. On real machines the same
code failed 4,033 writes in the minute after a region came back.

It failed for two reasons. Catch-up kept the queues standing, and admission control answered by shedding
*clients*, which cured nothing. And we believe, without having measured it apart, that a thread of low
priority was often preempted while it led RocksDB's writers, and so held up the threads that clients
waited for.

Now the window shrinks by a quarter whenever a queue stands at an eighth of the delay at which clients
are held back, and grows by 128 otherwise, and all job threads have one priority. Catching up is no slower
for it. The window then started wide, so the first seconds still hurt on a full machine: write p99 was 1.6 s
until the tenth.

Catching up only at first use is the gentlest, and stays a setting. It is not the default because a stale
replica does not count for snapshot reads, its log entries expire at the peers, and every cold read there
pays a WAN round trip for weeks.

## The full case, twice

On real machines a region shed a third of its writes for 30 s: catch-up began with the first page of a
summary, and seemed to crowd out the later ones. So the window now starts at 128, and stays there while a shard still waits
for two summaries. Marks became sorted runs, at under 30 bytes each where a `BTreeMap` took about 55. With 200,000 stale
groups reads then met their target, and we ran the full case. It showed two faults that no smaller run had.

| Three million stale groups | First run, `3106e9e` | Second run |
|---|---|---|
| Worst read p99 of any 5 s, ms | 3,146 | 147 |
| Failed writes | 1,164 | 0 |
| Serves its own reads after | 6 s | 6 s |
| Caught up after | 227 s | 127 s |
| Memory for each stale group, bytes; beyond the store's caches | 101; 71 | 97; 66 |

The runtime and the store changed between the two as well, so not all of the gain is from what follows.

**Summaries held the node up.** Four peers list three million groups each, and each item was searched for among the marks, twice,
under the host's lock. From the second second to the seventh the node hardly voted or answered. That cause is from arithmetic, and
from the cure; we had no profile of those seconds. Now a page is merged in one walk, only six are asked for in each 10 ms,
and the two nearest peers go first, since two summaries are all that reads need.

**Four threads took turns at RocksDB's writer.** We expected the cost of a group to be in its load and its trips through the host's
lock, and first made jobs share those trips. The rate stayed near 10,000 a second. In the full run the threads were
40% busy, and 55% of their context switches were waits for the writer. Now sixteen groups share a write, and their fronts do not
enter the cache. A small run then did 30,000 groups a second, limited by the window, which we doubled.

What is left is the pacer's own choice: it kept the window under half of that, because clients' queues began to stand. It could give
way less, and meet the 120 s at the cost of the clients' latency; we did not try. Nor did we try keeping catch-up's reads out of the block cache.

To make the run fit a disk we tried zstd, which was no smaller than LZ4 on these rows (62 against 63 MB, in 16 KB blocks). Blocks
of 16 KB instead of 4 saved a fifth (63 against 80), and stayed. The log's share of a large store went up too: by estimate, it had only just held 20 minutes.

We then tried the opposite, [giving way sooner](returning-to-a-full-load.md#giving-way-before-queues-stand), and ran the full case a third time. us-central's write p99 during
catch-up fell from 102 to 82, and memory grew by 48 bytes a group until it ended. But it took 134 s, and all five nodes stalled together several times ([results](../speed/results-up-to-c64d4c4.md#coming-back)).
Fetching 25,000 groups a second takes most of an 8-core node, with its compactions, so the 120 s and the other regions' latency pull against each other.

## Twice more, with the disk watched

A fourth run of the same code, on a machine that did nothing else, met the time (103 s) and the reads' target (139 ms). We sampled the disk's counters, and what every blocked thread waited for.

**The stalls are the disk that all five share.** In one second of that run it completed nothing at all, with 64 requests out. In the fifth run, whose worst read p99 was 885 ms,
its reads took up to 20 ms on average, while it wrote and discarded some hundreds of MB a second, and in the slow seconds threads of several nodes were waiting for it.

**The memory that grew after catch-up was the allocator's.** It grew by about the size of the block cache, at about the rate at which that turns over, and also at the peer that had supplied the data.
The background threads had filled that cache, and then gone idle. mimalloc keeps what another thread frees for the thread that allocated it, so each evicted block stayed where no one could use it.
We had guessed at compaction, and then at the cache of groups. Keeping catch-up out of the block cache would also cure it, but catch-up goes in the order of the keys, and neighbours share blocks.
So a job thread that has been idle for a second now hands over to a new one.

| The returned node's resident memory, MiB | At the return | Peak while catching up | 25 s after that |
|---|---|---|---|
| Before | 1,214 | 1,355 | 1,438 |
| With threads that retire | 941 | 1,198 | 1,002 |

Its peers hold 1,000 to 1,170. The figure for each stale group did not improve (97 bytes against 93), because the node now also gives memory back while it is dark, and starts from less.
Those two figures are the benchmark's own, from the highest of its samples up to the end of the run. The table is from ours.

**The other regions' writes are slower mainly where they need the returned one's vote.** We had blamed the shared disk for that too. So we ran `--users 700000 --dark-seconds 150` at `e7c772b`
four times, with us-west's folder on that disk and in memory by turns. Each cell is the median second's write p99 during catch-up, against that after it:

| us-west's folder | us-central | us-east | eu-west | eu-east |
|---|---|---|---|---|
| On the disk | +38%, +36% | +10%, +12% | 0%, +2% | +2%, +4% |
| In memory | +52%, +36% | +8%, +10% | −1%, 0% | +1%, 0% |

The disk made no difference at this size. us-central's nearest majority includes us-west, so 50 ms become 64 to 78 while that node is busy, against the 95 of its next choice.
In the full case Europe rose too, by 17 to 40%, and we did not separate that from the disk.

## Three ways, side by side

`quorate bench rejoin --users 600000 --dark-seconds 120 --after-seconds 40`: 300,000 stale groups, **a tenth of the full case**,
one run each, on seven cores that the load alone nearly fills, and a disk shared with other work.

| | Failed writes / reads | Worst read p99 of any 5 s, ms | Caught up after | Memory growth, MB |
|---|---|---|---|---|
| Only at first use (`catch_up_window = 0`) | 0 / 0 | 98 | never | 185 |
| Unpaced: 16,384 at a time, no budget (`4e98703`) | 5,155 / 366 | failed | 19 s | 592 |
| Paced | 0 / 0 | 393 | 32 s | 212 |

The paced run was unlucky: all regions' writes had stalled for seconds just before the return. On nine cores, with 200,000 stale groups,
it had 164 ms and took 10 s. Memory grows almost as much when nothing is fetched in bulk, so most of that growth comes with the clients.

## At the design peak

By extrapolation. Twenty minutes are 300 million writes, to perhaps 40 million groups, or 200,000 on each
of a region's 200 nodes. Summaries are then 4 MB from each peer, and marks 6 MB of memory. The missed data is
about 450 GB, or 2.3 GB a node. A node that applies 24,000 fetched slots a second beside its clients, as the full run's did on about six cores,
would need a minute; a region's 10 Gbit/s would need six. There the WAN does bind, and
`catch_up_mbit`, which is for each node, should be the region's spare bandwidth divided by its nodes.

Unpaced, 200 nodes would each ask for all that the link has, and starve the votes that share it. At first use only, the tens of
millions of groups would stay stale until their logs had expired at the peers, after an hour at most, and each would then cost its whole state.

## Under a full load

That case gives the region a third of its usual reads. With all of them it failed its clients, for [five other reasons](returning-to-a-full-load.md).

## Details of the design, as of 2027-01-08

Stale groups are fetched from the least busy peers, with what the links have to spare, or at once if a client asks. Beyond 512 of those at a time,
or if a group needs several replies, its clients go to another region. A peer sends entries if its log still has them, and otherwise the group's state in pages, which become visible together.
For a large group the replica first sends hashes of its own rows, and the peer leaves those rows out (`group/compare.rs`). The peer's checksum covers the whole page.

A replica goes on voting in a group that it is fetching, and keeps those entries in memory: at most 16 MiB or 1,024 slots
in one group, and about 256 MiB in all. Beyond that it declines to vote, and fetches those slots too, urgently if the group needs its vote.
Released entries may take 128 MiB more. A node with some 25,000 groups under way turns its peers' votes into marks, as if it had been away.
