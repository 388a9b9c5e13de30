# Watching a group

*Every replica confirms every version anyway, so a watch needs no packet between regions.*

**The problem.** An IMAP server must wake an idle phone when mail comes. Polling a million mailboxes once a second is a million reads a second, and each such read also pulls a lease towards the poller.
The aim was a million idle watches at one node in 200 bytes each and no measurable CPU, a notice within 20 ms of the region's confirmation, and no miss through failovers and moves.

**The floor.** A watch needs a group's id (16 bytes), a version (8) and a way back to its client (4). Every replica applies and confirms every slot anyway, so a notice needs no packet between regions.

## The choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| The position | The group's version. A commit returns it, and a query of `__version__` takes it | The slot, which the first design had. No client knows one, and a salvage uses slots again, so it needed two more numbers. A version is a time, and is not used again |
| Finding changes | The protocol lists the groups whose rows it has written, by an apply or an install. The list exists only while the partition has a watch | A hook in `apply` misses installs. Reading each group now and then costs in proportion to the watches |
| Telling quiet from cut off | One barrier a second for each partition that has watches, and then the lagging groups that memory can list | A lease covers only the groups of which this is a lease region, and a watch must not ask to be one |
| Opening | Enter the table, pass a barrier, and read the heads past the caches in a pool, as a survey does | A current read of each group would leave it in the protocol's cache and the store's, which is several times the 200 bytes, and would push out the groups in use |
| A lagging group | `Freshness::Watching` | `Current` counts towards leases. `Survey` still campaigns to take a group back, and fences old leaders. `ForUpdate` prepares to lead |
| The table | A B-tree by group and feed, at 32 bytes an entry. A shard's watches are a range of it | A hash table stops its worker when it doubles, does not shrink, and cannot list its shards |
| Between processes | Questions that wait for news, on the connections that exist. Only the client's own answer is a stream | Pushed frames need flow control and a bound of their own. Here a slow reader asks later, and its news has merged |
| A group that fails | Its whole feed fails, and is opened at the next replica, with the first answer as the catch-up | Moving single groups needs a second kind of feed. The price: one stopped group ends a shared watch. The error names it, so that the client can go on without it |
| A gateway | It keeps the request with the versions passed on, and has one node run the watch | Feeds straight from a gateway save a hop of 0.1 ms, but a node would have to check keys for each, and the logic would be in two places |

HTTP/2 has gained open-ended answers, with one piece unsent at a time. A piece that waits for the client's window holds its watch back.

## What was found on the way

- A broken connection ends a hundred feeds at once. Taking their million entries out in one turn would have stopped a worker for about a tenth of a second, so it now yields after each feed. That was reasoned, and not measured.
- A hot group with a hundred thousand watchers would take all of its worker's time. Each thousand now put the group's next look off by 10 ms.
- A client can know a version that a group does not have yet: that of a transaction over several groups which has yet to unlock it. So a position is not judged while the group is unfinished.
- A later sighting can be below an earlier one, if a look was under way while the feed opened. Only a feed's first answer is surely current, so a lower version opens a new feed, and that decides.

## Measured

`quorate bench watch --unwritten`: a million groups on 100 streams, through a gateway, at one node. All five regions shared four cores of a busy machine, so the runs are not alternated on a quiet one.
The idle CPU is the rise at the watching node, less that at another region's node, in percent of one core. An idle node takes 2 to 3 by itself.

| | Idle CPU | Resident bytes a watch | Heard after the region confirmed: p99, ms | The slowest of 1,000 writes |
|---|---|---|---|---|
| Each heartbeat with a timer of its own | 0.70, 0.55, 0.80 | 110, 110, 108 | 1.8, 0.6, 0.9 | 4.7, 5.0, 3.9 |
| Up to 256 heartbeats share a moment | 0.20, 0.20, 0.30 | 108, 112, 109 | 0.8, 1.9, 3.6 | 4.3, 8.4, 6.4 |

About 260,000 groups are opened a second. The median notice arrives before the writer's own acknowledgment, also if the writer is on another continent. What remains of the CPU is mostly the barrier of each second: one stream of 10,000 groups took 0.15.

- **A wrong guess:** that the idle CPU was the gateway's pings, which come every 40 ms on a link with a request that waits. That did cost about half a point with small requests (0.85 through a gateway, 0.30 without), so a watch's question
  no longer counts as waiting. But large requests use a link that is not pinged, and the million took 0.95 before, and the first row after. A profile then showed little but wake-ups, which led to the second.
- **A flattering figure:** if the million groups are written first, the node grows by only 42 to 50 bytes a watch, because the watches reuse what the writes have freed. So the benchmark has `--unwritten`.
  With the writes, one run opened 155,000 groups a second, had 0.10 of idle CPU, and a slowest notice of 0.8 ms. An earlier one, before either change, had 15.9 ms.
