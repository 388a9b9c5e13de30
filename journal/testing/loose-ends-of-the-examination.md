# Loose ends of the examination

*A verdict on each suspicion and small finding that seven reviews of `ebd6ebc` left without a reproduction.*

The reviews of `ebd6ebc` ended with suspicions and small findings that nobody had reproduced. This entry has those of seven reviews: of what the project had admitted,
the clients, entities, the promises, operators, repairs, and earlier suspicions. It leaves out the items on wrong executions, paced applies, far votes, unreadable manifests, forks,
a node that was killed for its memory, and tests that fail now and then. It also leaves out the suspicions of the reviews of damage, the store, the protocol and the workers.

Each item was held against `ea5301d`, and they are ordered by the worst harm that they could do. "Run" means that a test tried it. "Read" means that only the code was read.
"Fixed earlier" means that a numbered bug covers it, whose own test was not examined again.

| Harm | Item | Verdict |
|---|---|---|
| Lost write | Restoring one of three damaged stores gets the other two deleted | Fixed earlier: [332](../bugs/bug-332-restoring-one-store-gets-two-others-deleted.md) |
| Lost write | A forwarded write that waits at a paused leader undoes a later one | Fixed earlier: [321](../bugs/bug-321-a-forward-waits-at-a-paused-leader.md) |
| Lost write | An image of a founder from before the creation can be vouched for | Run. `vouch` changed nothing, but reported success. Fixed: [569](../bugs/bug-569-vouch-succeeds-for-an-image-from-before-creation.md) |
| Lost write | `vouch` cannot recognise an older copy in the same place, or a copy with the same address and machine id | Read. It now refuses a disk that the counter or a peer proves old ([258](../bugs/bug-258-snapshots-on-running-machines-lose-a-write-silently.md), [265](../bugs/bug-265-a-restart-lets-vouch-accept-a-displaced-disk.md)). Without such evidence the two cases look alike, as in known issue [262](../bugs/bug-262-three-disks-rolled-back-with-a-reboot-lose-a-write-silently.md), and the command exists to take the operator's word |
| Lost write | A wrong execution during a replay goes unnoticed | Fixed earlier: [340](../bugs/bug-340-a-restart-erases-a-wrong-copy-before-it-is-saved.md) |
| Lost write | `diverged keep` chooses a damaged copy | Read. Its guard now reads the disk, and refuses a copy that is marked or whose record is bad. Run five times, on a node whose blob files had all been spoiled just before it started. The orders were taken, nothing was lost, and `verify` passed. Whether the node had repaired those groups by then was not recorded |
| Wrong answer | A displaced original that is cut off serves a revoked token | Run, and real. Open: [568](../bugs/bug-568-a-displaced-node-serves-a-revoked-token.md) |
| Wrong answer | A commit that is passed to its home is not checked against revocations | Fixed earlier: [213](../bugs/bug-213-a-forwarded-commit-outlives-its-token.md) |
| Wrong answer | A batch that ends after half a second splits even a small query over two states | Read. Such a batch keeps its snapshot like any other unfinished one: [122](../bugs/bug-122-a-query-shows-part-of-a-transaction.md) |
| Wrong answer | Python stops following deferred keys after 128 replies | Fixed earlier: [131](../bugs/bug-131-a-large-lookup-silently-lacks-entities.md) |
| Wrong answer | A failed commit over several groups says that nothing was written | Fixed earlier: [400](../bugs/bug-400-a-commit-that-wrote-some-groups-says-it-did-nothing.md) |
| Wrong answer | A commit whose reply is too large is reported as failed although it applied | Fixed earlier: [308](../bugs/bug-308-a-commits-reply-is-too-large-for-its-client.md) |
| Wrong answer | A masked write drops out of the indexes | Fixed earlier: [410](../bugs/bug-410-a-masked-write-drops-out-of-the-indexes.md) |
| Wrong answer | A base version passes after a delete in the same commit | Fixed earlier: [411](../bugs/bug-411-a-base-version-passes-after-a-delete.md) |
| Wrong answer | A missing entity's version conflicts after another entity is deleted | Run, and real. Nothing wrong is written. Fixed since: [567](../bugs/bug-567-a-missing-entity-has-a-false-conflict.md) |
| Wrong answer | ndb runs a transaction again although `Rollback` has failed | Fixed earlier: [304](../bugs/bug-304-ndb-applies-a-transaction-twice.md) |
| Wrong answer | ndb splits an `IN` into queries that see different states | No bug of the store, which gets unrelated queries. [compatibility.md](../../docs/compatibility.md#reads-of-several-replies) says so |
| Wrong answer | A write that applies late leaves ndb's shared cache stale | Run with ndb, and real. A failed write is ordered before later writes ([121](../bugs/bug-121-a-failed-write-undoes-a-later-one.md)), but not before later reads. Partly fixed: [774](../bugs/bug-774-a-late-write-leaves-a-cache-stale.md) |
| Wrong answer | `verify` reads past the cache of records, and would pass a wrong one there | Read. It still does, but a cached record has a checksum that every use checks: [128](../bugs/bug-128-a-flipped-bit-in-a-row-spreads-to-all-replicas.md) |
| Wrong answer | RocksDB's cache hides a bad block from `verify` | See [the suspicions about the store](suspicions-about-the-store.md) |
| Crash | Rows that contradict each other stop the node that reads them | Real. Fixed: [535](../bugs/bug-535-rows-that-make-no-sense-stop-the-node.md) |
| Crash | A failure to write to `diverged/` stops the node | Run, and real. Fixed: [564](../bugs/bug-564-a-folder-that-cannot-be-written-stops-the-node.md) |
| Crash | A page that waits for half an hour stops the node | Fixed earlier: [480](../bugs/bug-480-a-page-that-waits-for-half-an-hour-stops-the-node.md) |
| Crash | A commit's allocated keys take memory that is not counted | Run, and real. Fixed: [566](../bugs/bug-566-allocated-keys-are-not-counted.md) |
| Stop | Rounds of questions pile up, and a repair never begins | Run in the simulator, and real. Fixed: [563](../bugs/bug-563-slow-histories-keep-a-repair-from-beginning.md) |
| Stop | Writing the record of recent changes takes quadratic time | Run, and real. Fixed: [565](../bugs/bug-565-a-commit-of-many-long-keys-takes-seconds.md) |
| Stop | A move's target loses its disk, and its shard waits | Fixed earlier: [324](../bugs/bug-324-a-lost-target-of-a-move-stops-its-shard.md) |
| Stop | Two reboots during a rebuild or a move make a shard wait for the absent node | Run for a rebuild, and real. It is the wait of known issue [130](../bugs/bug-130-two-reboots-beside-a-dark-region-stop-four-regions.md), with an absent node in place of a dark region: had both disks been rolled back, that node could have the only copy of a write. The script `two_reboots_during_a_rebuild_wait_for_the_absent_node` shows that the wait ends when the node returns or is replaced |
| Stop | A recovery waits for a slot that nobody can decide | Fixed earlier: [191](../bugs/bug-191-recovery-waits-for-a-slot-that-nobody-can-decide.md) |
| Stop | Wrong clocks close the counter of ids | Fixed earlier: [333](../bugs/bug-333-clocks-that-were-fast-close-the-counter-of-ids.md) |
| Stop | A node whose clock says 1970 does not start | Fixed earlier: [336](../bugs/bug-336-a-node-whose-clock-says-1970-does-not-start.md) |
| Stop | A stranger fails the liveness of a node that waits | Fixed earlier: [335](../bugs/bug-335-a-stranger-fails-a-waiting-nodes-liveness.md) |
| Stop | `cluster drain` ends early behind a balancer | Fixed earlier: [328](../bugs/bug-328-drain-ends-at-once-behind-a-balancer.md) |
| Stop | The map grows too large to change | Fixed earlier for indexes: [329](../bugs/bug-329-declared-indexes-fill-the-map.md). Members are never removed, but there is room for over 10,000 |
| Stop | A group that is written faster than a link carries never catches up | Run. The replica lags for as long as that lasts, which only slowing the writers could prevent. Its current reads were never stale, and it caught up within ten seconds of a heal. But the run showed two bugs. Fixed: [891](../bugs/bug-891-a-leader-behind-a-narrow-link-keeps-coming-back.md). Open: [892](../bugs/bug-892-a-region-behind-a-narrow-link-holds-up-its-group.md) |
| Stop | A paused `AllocateIds` holds its worker's ids | Real. Fixed: [544](../bugs/bug-544-a-paused-call-keeps-its-workers-ids.md) |
| Stop | Without a majority, waiting calls crowd out snapshot reads | Read. After one second at most, the class `stalled` limits them to about a quarter of a worker's places. Filling the rest takes thousands of calls a second at one worker, which is an overload. Not run |
| Stop | On full cores, calls get no answer for 15 s | Run, and not reproduced. Five nodes on one core got commits from 3,000 connections for 30 s, twice. In the second flood 2,748 of 17,199 answers took over 10.5 s, and none took 15 s. Calls that were still waiting when a flood ended were not timed |
| Stop | Two wiped nodes once took 36 s to recover, with syncs of 0.5 s | Run. With every sync half a second slower it took 38 s, against 1.3 s. About 33 s passed before the node served at all, which is the time of some 65 syncs in a row, and the recovery itself took 5 s. It is slow, but within the 90 s of promise G14 |
| Stop | Checking queries and building indexes are charged to nobody, and a large commit delays votes | Run for the last two, and no harm was seen. While eight indexes of 300,000 entities were built, another project's slowest write and read took 0.03 s together, and beside commits of 9 MB 0.09 s. The checking of queries was run later, and was real. Fixed: [890](../bugs/bug-890-checking-queries-is-charged-to-nobody.md) |
| Stop | An overload outlasts its cause, a flood of handshakes delays newcomers, and a token can fill the disks | The first was run. After the floods above, a light load was never refused, and took under half a second again within 1.2 s. Those clients all left at once, and the README says what happens if they keep trying. The last two were not run, and are stated in [security.md](../../docs/security.md#not-covered) |
| Stop | A kept store fills the disk during a refill, and a salvage needs a running node for every replica | Run, and both are as [operations.md](../../docs/recovery.md#a-damaged-store) says. The full node stayed up, served reads, named the kept store in its log and left it unchanged. It recovered 2 s after it was given room, but it does wait for an operator to make that room. A salvage was refused while a node was off, named it, and worked once an empty node had that name |
| Slight | A commit that is sent again after a partition of 20 minutes gets `UNKNOWN` | Fixed earlier, by keeping outcomes for 30 minutes: [124](../bugs/bug-124-a-commit-is-forgotten-within-ten-minutes.md) |
| Slight | Cancellations, and the outcomes of a silent group, stay until the group's next write | Read, and still so. No answer depends on it. Whoever can make cancellations can write rows anyway, and there are no quotas |
| Slight | A cluster can make only 100,000 tokens | Read. It is a stated limit with a clear error, and keeps old lists from bringing revoked tokens back |
| Slight | A commit of exactly 100,000 mutations is refused | Fixed earlier: [412](../bugs/bug-412-a-commit-of-the-most-mutations-is-refused.md) |
| Slight | A batch with long sort keys exceeds 4 MiB | Fixed earlier: [413](../bugs/bug-413-a-batch-with-long-positions-overflows-its-reply.md) |
| Slight | A transaction's reads outlast their limit | Fixed earlier: [102](../bugs/bug-102-a-transactions-reads-outlast-their-limit.md) |
| Slight | ndb adds deferred keys to a lookup that is already full | Read in ndb's source. It sends every waiting lookup before it handles the next reply, so deferred keys begin a new one. Not run |
| Slight | Java reports a `NullPointerException` after `BeginTransaction` has failed six times | No bug of the store. It also happens with no node running, and nothing is written |
| Slight | Very wide `PutMulti` calls reach Go's time limit with a part written | No bug. A commit outside a transaction is atomic only within each group |

## A second look at the fixes for tokens

An independent review also tried to break the fixes for bugs 250, 470 and 471. It found [560](../bugs/bug-560-two-retired-nodes-files-plant-a-token.md), [561](../bugs/bug-561-hearsay-lifts-a-provisional-revocation.md) and [562](../bugs/bug-562-a-second-start-after-an-orderly-stop-leaves-the-tokens-unconfirmed.md). The test of 471 fails if either half of its fix is taken out.

It found two gaps beside 470 by reading. A later review reproduced the first, and both are fixed: [571](../bugs/bug-571-a-displaced-node-confirms-an-old-list-of-tokens.md) and [572](../bugs/bug-572-an-unrecovered-copy-makes-a-revocation-final.md).

Two suspicions about those fixes were real too, and are fixed: [710](../bugs/bug-710-a-displaced-node-makes-a-revocation-final.md) and [711](../bugs/bug-711-a-retired-holder-keeps-a-revocation-provisional.md).

A suspicion beside [bug 573](../bugs/bug-573-an-early-kill-leaves-the-tokens-unconfirmed.md) was real as well, and is fixed: [715](../bugs/bug-715-one-shards-witnesses-confirm-an-old-list-of-tokens.md).

A node that has just started lets a snapshot read wait for its first comparison of tokens. When all places for such waits are taken (512 with eight workers, since [bug 732](../bugs/bug-732-stalled-calls-take-all-of-a-workers-places.md)),
a further read is judged at once by the list that the node has. That was found by reading. It stays within the promise, since `quorate token revoke` has named such a node, and the node has not yet reached one that knows.
