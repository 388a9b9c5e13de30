# Catching up without hurting clients

## The problem

A region returns with millions of stale groups. Megastore catches each up at its first read, so
nothing ever finishes; fetching everything at once floods the link. We fetch in the background under a
budget in bytes, and at once for a group that a client asks about. We thought that the WAN would be
the scarce thing. It was not: the busiest second used 140 Mbit/s of a budget of 600. CPU was.

## Three ways, side by side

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
for it. The window starts wide, so the first seconds still hurt on a full machine: write p99 was 1.6 s
until the tenth.

Catching up only at first use is the gentlest, and stays a setting. It is not the default because a stale
replica does not count for snapshot reads, its log entries expire at the peers, and every cold read there
pays a WAN round trip for weeks.

## Larger runs

`docs/results.md` has 500,000 stale groups on one machine, and 20 minutes dark on real ones. The second
shows that this is not finished: the region shed a third of its writes for 30 s. Catch-up began with the first page
of a summary and then crowded out the later pages, and until those arrive every read goes to another region. The next
things to try are to fetch nothing in the background until two summaries are whole, and to start the window narrow.

## At the customer's peak

By extrapolation. Twenty minutes are 300 million writes, to perhaps 40 million groups, or 200,000 on each
of a region's 200 nodes. Summaries are then 4 MB from each peer, and marks 11 MB of memory. The missed data is
about 450 GB, or 2.3 GB a node. A node applies some 10,000 fetched slots a second beside its clients, so it
would need about two and a half minutes; a region's 10 Gbit/s would need six. There the WAN does bind, and
`catch_up_mbit`, which is for each node, should be the region's spare bandwidth divided by its nodes.
