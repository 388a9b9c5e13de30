# The journal

One entry for each decision: the problem, the options, the numbers that settled it, and what failed. An entry describes
the code as it was that day. [docs/](../docs) says how things stand now. A design that lost may lie beside its entry as a patch.
[Bugs](bugs/README.md) have a list of their own.

## The key decisions

Read [the architecture](../docs/architecture.md) first, and then these, in order.

| The question | The answer |
|---|---|
| Who decides a transaction? | [Every replica](protocol/transactions-are-decided-in-the-log.md), [from the log alone](transactions/verdicts-from-the-log-alone.md). [The first design](transactions/validation-by-value.md) split the replicas |
| What if one executes it wrongly? | [Replicas compare digests](protocol/replicas-that-differ.md), which [travel with their votes](protocol/forecasts.md) |
| How does a commit apply once, in one round trip? | [A transaction has one home](transactions/transactions-at-home.md), and [a gateway decides how it ends](transactions/a-gateway-decides-how-a-transaction-ends.md) |
| Which regions read locally? | [Those that use a group](protocol/readers.md), [from their first read](protocol/lease-regions-on-the-first-read.md) |
| What about a busy group? | [One proposer batches its writes](protocol/hot-groups.md), and rivals [take turns](protocol/taking-turns.md) |
| What about several groups? | [Two-phase commit in their own logs](transactions/transactions-over-several-groups.md), or [queues](transactions/queues.md) |
| Which disks may vote? | [Not a copy](membership/a-copy-counts-as-a-lost-disk.md), and [only an operator writes one off](membership/only-an-operator-writes-a-disk-off.md) |
| How does a region come back? | [Without hurting clients](protocol/coming-back.md), from [logs that have waited for it](storage/the-log-waits-for-its-peers.md) |
| How is data stored? | [A vote log, and checkpoints](storage/a-vote-log-and-checkpoints.md) into [RocksDB](storage/storage-engine.md) |
| How are the cores used? | [Workers share nothing](speed/workers.md), and [a light load takes few](speed/partitions-that-fold.md) |
| What happens under overload? | [One admission control](speed/one-admission-control.md) lets [commits give way first](speed/commits-give-way-first.md). [An unseen queue](speed/the-queue-that-nobody-saw.md) once made overload last |
| How is a sick node avoided? | [Gateways ping it](network/routing-by-health.md), and [go by how long calls wait](network/waits-and-not-busy-time.md) |
| Why believe any of it? | [The simulator fails without each rule](testing/making-the-simulator-bite.md), and [a check judges clients' records](testing/independent-check.md), though [it has missed faults](testing/faults-that-the-check-lacked.md) |

All entries follow, by subject. Older ones say "seat" for a replica, "standing" for its status, and "readers" for lease regions.
"The brief" is the project's original requirements.

`make journal` writes this page from each entry's title, and from the line in italics that may follow it.

## The protocol

- [A ceiling fences an absent leader](protocol/a-ceiling-fences-an-absent-leader.md). How one closed time for a shard replaced a takeover and an empty entry for each group that is read.
- [A census closes a shard](protocol/a-census-closes-a-shard.md). How a campaign learns that a vote below a closed time was never chosen.
- [A group closes with its leader](protocol/a-group-closes-with-its-leader.md). Why a commit that has read another group no longer waits for the slowest region, and how floors came to be pushed.
- [A large group that is behind](protocol/a-large-group-that-is-behind.md). Promises that blocked links, and a bound on what a lagging replica holds.
- [A late peer gets no lease](protocol/a-late-peer-gets-no-lease.md). Why the excuses that kept leases through an overload were replaced by one comparison with the majority.
- [A penalty that never ended](protocol/a-penalty-that-never-ended.md). A healthy reader that never got its lease back.
- [A reserve for times that are closed early](protocol/a-reserve-for-early-times.md)
- [A stand-in keeps nothing](protocol/a-stand-in-keeps-nothing.md). A write counts for its client's region, whichever region serves it.
- [A turn for a distant client](protocol/a-turn-for-a-distant-client.md). Beside a slow region, most turns ran out before their clients could commit. A turn now lasts longer by the way to its client.
- [An offset between versions and the time](protocol/an-offset-for-versions.md)
- [Closed times as built](protocol/closed-times-as-built.md). The rule that came of the design and its review, and where it differs from both.
- [Closed times](protocol/closed-times.md). A design for versions that follow the serial order, and for times that are read only once they are closed.
- [Catching up without hurting clients](protocol/coming-back.md). Catching up millions of groups without hurting clients.
- [Cursors outlast a reboot](protocol/cursors-outlast-a-reboot.md). Listing only the changed groups after a reboot took nineteen twentieths off the lists. It failed no fewer operations, and was hard to test, so it was taken out.
- [Cuts at closed times](protocol/cuts-at-closed-times.md). How reads, commits and exports use closed times, and what that costs.
- [Expiry's time never leads a right clock](protocol/expirys-time-never-leads-a-right-clock.md)
- [A vote forecasts its digest](protocol/forecasts.md). How the votes that choose a slot came to confirm it too, with each entry executed once.
- [What keeps a hot group from collapsing](protocol/hot-groups.md). What one proposer, batches and many slots in flight are each worth.
- [A region holds a lease from its first read](protocol/lease-regions-on-the-first-read.md). Learning sooner, forgetting sooner, and not forgetting at an eviction.
- [Lists leave out what the asker has](protocol/lists-leave-out-what-the-asker-has.md). After a reboot, hashes take the place of cursors. The lists get short, and no new rule of consensus is needed.
- [One fence for a shard](protocol/one-fence-for-a-shard.md). After a reboot or a move, a shard makes the old incarnation's ballots void once, and its groups pay nothing.
- [Only what differs](protocol/only-what-differs.md). Without the logs, a replica sends hashes of its rows, and gets pages that leave those rows out.
- [Who should be a reader](protocol/readers.md). Which regions read locally, given that every write waits for them.
- [Repair has a share](protocol/repair-has-a-share.md). Catching up gets half as many bytes as the live votes, however full the links and the cores are.
- [Replicas notice when they differ, and repair themselves](protocol/replicas-that-differ.md). Noticing a wrong execution within seconds, and repairing it without losing a write.
- [Returning over narrow links](protocol/returning-over-narrow-links.md). A node that comes back takes its region's calls although its pings are late, and catches up in small pieces.
- [Returning to a full load](protocol/returning-to-a-full-load.md). Five reasons why a region that came back failed its clients.
- [Seals and hidden slots: tried, measured and left out](protocol/seals-and-hidden-slots.md). Two more ways to shorten a transaction, and why neither was built.
- [Summaries come from a scan, marks live in memory, and recovery ignores cursors](protocol/summaries-without-an-index.md). How a seat learns which groups it has missed.
- [A takeover in one round trip](protocol/takeover-in-one-round-trip.md). Skipping Prepare breaks the model, and one for a whole shard does not pay.
- [Taking groups back](protocol/taking-groups-back.md). After an outage, a region's transactions took detours until each group had been asked for, or longer.
- [Taking turns](protocol/taking-turns.md). Conflicting transactions wait in a line at the leader, and no region starves.
- [The review of closed times](protocol/the-review-of-closed-times.md)
- [Three million stale groups](protocol/three-million-stale-groups.md). At half of saturation nothing fails, and the others' write p99 rises by 12 to 18%. The first reads are too slow, and catching up takes 85 to 100 s.
- [Transactions are decided in the log](protocol/transactions-are-decided-in-the-log.md). The leader only orders; every replica validates.
- [Turns for distant regions](protocol/turns-for-distant-regions.md). Far regions lost every conflict, and now get a turn.
- [Visitors earn no lease](protocol/visitors-earn-no-lease.md). Why the median write stayed at 100 ms after reboots, and what a read that was sent abroad should count for.
- [Watching a group](protocol/watching-a-group.md). Every replica confirms every version anyway, so a watch needs no packet between regions.
- [What a deleted group leaves behind](protocol/what-a-deleted-group-leaves.md). Why its small record is never reclaimed.
- [What a fault costs](protocol/what-a-fault-costs.md). A returning node gets a shard's calls once it has caught up there. Returns became gentler, and rolling reboots near saturation still tip the cluster over.
- [What coming back costs](protocol/what-coming-back-costs.md). Where a returning or an empty node spends its time, and which of that was taken away.
- [When the cores are short](protocol/when-the-cores-are-short.md). Why a rolling reboot failed users on nodes of one core, and why a power cut took twenty seconds to get over.

## Nodes that come and go

- [A copy counts as a lost disk](membership/a-copy-counts-as-a-lost-disk.md). One rule for bugs 262, 462, 463, 514, 610, 856 and 1016.
- [A counter that moves](membership/a-counter-that-moves.md). The durable counter proves a disk old at once, and fresh only together with the counter in memory, or when the peers cannot be asked.
- [A disk that is proved old counts as lost](membership/a-disk-that-is-proved-old.md). Three disks that had lost synced writes recovered without a warning.
- [A move is not a lost disk, and the map must not wait for itself](membership/a-move-is-not-a-lost-disk.md). Two ways in which a move stopped shards for good.
- [A reboot beside dark regions](membership/a-reboot-beside-dark-regions.md). A planned reboot needs no operator. After a power cut, no default can spare one without giving up a promise.
- [A region rebuilds a lost disk](membership/a-region-rebuilds-a-lost-disk.md). An empty node copies from all its peers, with zstd. If it is still slow, it counts as absent, and its neighbours share the work.
- [A volume's name](membership/a-volumes-name.md). An image counts as a lost disk if it is on a volume of another world-wide name.
- [An address is not an identity](membership/an-address-is-not-an-identity.md). Nodes that move, copies of nodes, and retired nodes.
- [Only an operator creates a cluster](membership/creating-a-cluster.md). Why only an operator creates a cluster, and why a wiped founder cannot vote.
- [Following a replica back to its votes](membership/following-a-replica-back-to-its-votes.md). A rebuild that went back and forth forgot where the votes were.
- [Giving a lost group up](membership/giving-a-lost-group-up.md)
- [Leaving version 12](membership/leaving-version-12.md)
- [The shard map, and moving shards under load](membership/moving-shards.md). The shard map, with no master, and moves under load.
- [Only an operator writes a disk off](membership/only-an-operator-writes-a-disk-off.md). The automatic rebuild lost writes, and is now a drain; salvage after three lost disks.
- [Queries while shards move](membership/queries-while-shards-move.md). A query of all shards waits for the slowest, and one was always between two holders.
- [Moving a group whole, and proving that copies agree](membership/state-transfer-and-verify.md). Copying a group whole, and proving that copies agree.
- [Weights and pins](membership/weights-and-pins.md). Shares follow weights by Sainte-Laguë's method, and a shard that was moved by hand is pinned. A new cluster has 2,048 shards.

## Transactions and queries

- [A query's check retraces every write](transactions/a-check-retraces-every-write.md). How a node proves that a transaction's query without an ancestor has had one answer all along.
- [A gateway decides how a transaction ends](transactions/a-gateway-decides-how-a-transaction-ends.md). A list beside the application replaces a second log, and makes every commit apply at most once.
- [A guessed note only refuses](transactions/a-guessed-note-only-refuses.md). A note that a port merely remembers never selects an earlier state, equal lookups defer different lists, and only size defers keys.
- [A mail server on top](transactions/a-mail-server.md). Deliveries take no UID, so they never conflict. Reads of what never changes are snapshot reads, because current ones wait in a busy group.
- [A mailbox that is put back](transactions/a-mailbox-that-is-put-back.md). How the mail server notices a restore or an import, which take its counters back.
- [A turn goes to a whole region](transactions/a-turn-goes-to-a-whole-region.md). With provisional reads, a region's transactions read one another's commits before those have reached the leader (bugs 6250 and 6057).
- [Any request may come twice](transactions/any-request-may-come-twice.md). A caller is expected to repeat a commit unless it has been tested not to, and a single node keeps a commit list.
- [A transaction takes effect at most once, whatever the clocks say](transactions/at-most-once-without-clocks.md). How long outcomes are kept, without trusting a clock.
- [What has changed since a version](transactions/changed-since.md). Queries of `__version__` and `__deleted__` let a device synchronise without a counter that conflicts.
- [Crates for routing and transactions](transactions/crates-for-routing-and-transactions.md). Nodes, gateways and the simulator share that code.
- [Declared indexes over all groups lie on the disk](transactions/declared-indexes-over-all-groups.md)
- [Deletions are remembered by time, and a group can be erased](transactions/deletions-by-time-and-erasure.md)
- [Every path that answers or checks a read](transactions/every-path-of-a-read.md). Which function proves each answer current, confirmed and free of locks.
- [Expiry, and the lists of groups that are due](transactions/expiry-and-the-due-lists.md)
- [Knowing that an answer was read](transactions/knowing-that-an-answer-was-read.md)
- [Libraries that repeat commits use a gateway](transactions/libraries-that-repeat-commits-use-a-gateway.md). A node refuses the commits that their library may send twice, unless an operator allows them.
- [A node has one commit function](transactions/one-commit-function.md). The same steps for a gateway, a direct caller and a commit without an id.
- [Provisional reads](transactions/provisional-reads.md). A transaction may read what has only been proposed, and the log checks the bytes that it saw.
- [Queues](transactions/queues.md). A message waits in its sender's outbox, anybody may deliver it, and the receiver's mark makes that happen once.
- [Reads at an earlier time](transactions/read-time.md). A `read_time` executes logged entries over a kept checkpoint, so that a write stores nothing for it.
- [A group's rows, and indexes that hold the entity](transactions/rows-and-covering-indexes.md). A group's rows, and a listing in one scan.
- [The busiest group of a transaction decides it, and takes no lock](transactions/the-busiest-group-decides.md). A shared calendar takes bookings that each also write a guest's group (bug 6051).
- [The feed](transactions/the-feed.md). A feed of all changes is a question about the present state. It needs no log and no index, since each group already records its recent changes.
- [A commit takes the next number](transactions/the-next-number.md). A delivery numbers its message without reading the mailbox, and why the mail example still cannot.
- [The replies of one read show all of a transaction or none](transactions/the-replies-of-one-read.md)
- [A transaction is compressed once, where it is made](transactions/transactions-are-compressed.md). What a write costs the WAN.
- [A transaction lives at one node, and the log has the last word](transactions/transactions-at-home.md). Answers that are safe for clients which resend and retry.
- [Transactions over several groups](transactions/transactions-over-several-groups.md). Two-phase commit over the groups' own logs. A Lock stores its results, the primary's log decides, and anybody may settle.
- [A transaction is checked by asking its questions again](transactions/validation-by-value.md). The first check of conflicts and phantoms, which ran each query again.
- [A transaction's verdict depends on the log alone](transactions/verdicts-from-the-log-alone.md). Why that split the replicas, the record of changes that replaced it, and budgets.

## Storage

- [A backup of two bases](storage/a-backup-of-two-bases.md). A shard is copied once in each retention period, with zstd. Bases that leave out unchanged mailboxes would save nothing more.
- [A backup's time](storage/a-backups-time.md). A backup's end is a closed version. It goes back with a clock that is put right, unless writes have used the wrong date.
- [A bad block costs what it held](storage/a-bad-block-costs-what-it-held.md). Getting a bad block out of RocksDB without bringing back deleted rows, and the scrubber.
- [A bound on the backlog](storage/a-bound-on-the-backlog.md). Replacing every message took 1.74 times the packed size. The layout was not at fault: the order of compactions, an old snapshot and the lack of any bound were.
- [A check of a disk reads no cache](storage/a-check-reads-no-cache.md)
- [A gap is not a crash](storage/a-gap-is-not-a-crash.md). Telling damage from a torn write, with a write-ahead log of our own.
- [A stall every five seconds](storage/a-stall-every-five-seconds.md). Where a commit's p99 came from.
- [A vote log and checkpoints](storage/a-vote-log-and-checkpoints.md). One log for votes, restarts and catch-up, and rows that wait in memory.
- [Backups: images and entries, in a chain that any replica may continue](storage/backups.md). A backup holds images of groups and the entries after them. Each shard's files are created only if absent, so nobody is elected.
- [Data beyond memory](storage/beyond-memory.md). What a store costs when its mailboxes do not fit, and what each remedy gained.
- [Changing the backup's key](storage/changing-the-backups-key.md). A new key seals new files, and opens a file that holds all former keys. Each later part is marked with its key's number.
- [Claims on the last room](storage/claims-on-the-last-room.md). The log and the checkpoints claim their room before they write, and wait for what compactions have borrowed. A compaction never touches a claim.
- [Compaction gives way](storage/compaction-gives-way.md). A lower priority, fewer rewrites, and the limits that only terabytes reach.
- [Staying under twice the live data](storage/disk-space.md). Staying under twice the live data.
- [Fewer keys](storage/fewer-keys.md). Cost goes by the key, so a small group is one value.
- [Deleted data is found from what is stored](storage/finding-deleted-data.md). Checkpoints and a slow round over all records find the undo rows and the dropped indexes that a queue has forgotten.
- [Indexes that carry search and quotas (bugs 1351, 1352, 1353 and 1355)](storage/indexes-for-search-and-quotas.md). Outsized entities, several equalities, and sums that read only an index.
- [Limits follow the memory](storage/limits-follow-the-memory.md). What grows in a small node under overload, and what it costs to bound that.
- [One account of room](storage/one-account-of-room.md). Whatever grows a store by its own work asks one account first. A delete that has no room for its copies is confirmed before it is applied.
- [Packages](storage/packages.md). One binary in a wheel, an archive and a Debian package, with hardware checksums in any build.
- [Packed tables](storage/packed-tables.md)
- [Queries without an ancestor](storage/queries-without-an-ancestor.md). Indexes in memory that only name groups, and batches that compare instead of keeping a state.
- [Rules for room](storage/rules-for-room.md). Each node records in the map how full its disk is. A shard refuses commits that add data once its replicas with room are no majority.
- [Sizes by sampling](storage/sizes-by-sampling.md). Nodes count each project's groups and read a random sample of them. So statistics cost a write nothing, and their work does not grow with a node's bytes.
- [The storage engine, and what its settings are worth](storage/storage-engine.md). Why RocksDB, and how little its settings are worth.
- [Stores of twenty and thirty gigabytes](storage/stores-of-twenty-and-thirty-gigabytes.md). A store of 20 GB converted under kills, and pages over twenty million entities were nearly as quick as over two. A store of 30 GB peaked at 1.34 times its size while its mail was replaced, where the aim is 1.3.
- [The backup's garbage is found from what is stored](storage/the-backups-garbage-is-found-from-what-is-stored.md)
- [The backup's secrets](storage/the-backups-secrets.md). Each node has the key and the credentials in files of its own. The map has only the URL and the key's fingerprint.
- [The cache gives way](storage/the-cache-gives-way.md). Half of an overloaded node's memory was the allocator's, so the node now watches what it really takes.
- [The level of zstd](storage/the-level-of-zstd.md). The last level is packed with zstd's level 1, and not 3.
- [The log is kept by age](storage/the-log-by-age.md). It has all of `history_s` while the disk has room, and an idle node fills its segments with zeros so that they can expire.
- [The log waits for its peers](storage/the-log-waits-for-its-peers.md). The log is kept for as long as a peer is away or behind, and the disk has room.
- [The log waits for the backup](storage/the-log-waits-for-the-backup.md). A backup that lags counts as a peer that is away. Each node reads the tally by itself, and holds its log from a position.
- [The store in its steady state](storage/the-steady-state.md). Why a write cost more with every minute, and how much of that is left.
- [One sweep converts, bounds garbage and erases](storage/the-sweep.md)
- [Version 15 begins](storage/version-15-begins.md)
- [What an apply costs](storage/what-an-apply-costs.md). Execute once, keep undo steps in the record, and ask RocksDB less. It gained a fifth, and we had hoped for half.
- [Young data](storage/young-data.md). Compaction rewrites young rows less often, and does not pack again what it has not changed. That saves a third to a half of its CPU under `mail`, and about an eighth with aged mailboxes. Cheaper packing saved nothing.

## The network and the client port

- [A paused task holds nothing that is shared](network/a-paused-task-holds-nothing-shared.md). Slowing a hostile connection also slowed whoever waited for what it held.
- [A queue that many share](network/a-queue-that-many-share.md). Each gateway took the queue that all had built for a longer path, and made room for it. Capping that ended the collapse in the rig. Seven rules about health and leases gained nothing beside it.
- [A share of the groups](network/a-share-of-the-groups.md). Why a rolling reboot failed users at 70% of saturation, although it had passed at 600 writes a second.
- [A sick node, and an overloaded cluster](network/a-sick-node-and-an-overloaded-cluster.md). Work leaves a node that cannot keep up, but only for nodes that have room.
- [A stamp needs a majority of the clocks](network/a-stamp-needs-a-majority.md). One fast clock closed a group for a year.
- [A storm of handshakes](network/a-storm-of-handshakes.md). Why a slow node among a thousand never caught up.
- [`ABORTED` must hold in every group](network/aborted-means-in-every-group.md). A transaction that committed after `ABORTED`, and fair shares of open transactions.
- [gRPC straight on h2, with calls run in their connection's task](network/client-port.md). gRPC straight on `h2`, and hostile connections.
- [Closing late newcomers](network/closing-late-newcomers.md). Not kept. Closing connections that have waited too long for their greeting helped in a model, and not at a real node.
- [Finish before you begin](network/finish-before-you-begin.md). A gateway that fell behind began new calls before it ended old ones, and then ended none (bug 6100).
- [Full links](network/full-links.md). Pings measure each link's queue, and commits are refused at their origin to keep it short.
- [Connections pay for their time with good calls](network/hostile-connections.md). Connections pay for their time with good calls.
- [JSON and GQL end at the port](network/json-and-gql-end-at-the-port.md). Both are translated before a call is routed, so nodes and gateways share the code and other calls pay nothing.
- [Links and calls between nodes](network/links.md). Noticing a dead node, and reconnecting.
- [Lossy links: copies instead of waiting](network/lossy-links.md). Sending copies instead of waiting for TCP.
- [Metrics and the console](network/metrics-and-console.md). What is measured, and what a request pays for it.
- [Our own HTTP/2](network/our-own-http2.md). The `h2` crate took a third of a gateway's CPU, and what replacing it gained.
- [How a gateway routes by health](network/routing-by-health.md). Pings, and not the time of calls, tell a gateway which nodes to avoid.
- [Send only on credit](network/send-only-on-credit.md). Each link has a window, which its pings measure. A silence tells a longer path from a narrow one (bugs 2700 and 6104).
- [The wire between a gateway and a node](network/the-gateways-wire.md). Frames of our own reach the worker that owns a group, which gRPC cannot.
- [The port has crates of its own](network/the-port-has-crates-of-its-own.md)
- [A list of tokens is trusted only while a majority confirms it](network/tokens-need-a-lease.md). Three ways in which a revoked token lived on, and the one rule that ends them.
- [Tokens spread by gossip, not through a log](network/tokens.md). Revoking a token without a majority.
- [Frames, host names, certificates and names on a terminal](network/trusting-what-arrives.md). Checksums on frames, host names, authorities, and names on a terminal.
- [Waits, and not busy time](network/waits-and-not-busy-time.md). How gateways and workers tell that a node has room, and where a starved node's calls go.
- [What a gateway has shown](network/what-a-gateway-has-shown.md). Its five targets, with three nodes a region at 3,500 writes a second, which is half of their saturation.
- [Which cluster a gateway serves](network/which-cluster-a-gateway-serves.md)

## CPU and overload

- [A backlog gets what is left](speed/a-backlog-gets-what-is-left.md). Why overload made work dearer, and why that outlasted it.
- [A comparison that skips nothing](speed/a-comparison-that-skips-nothing.md). The search for a store's most takes every step, and MongoDB's sets must be steady before a step begins.
- [A fifth of the peak](speed/a-fifth-of-the-peak.md). With the peak's rate on each link, packets halved but whole machines saved little. Faults failed fewer operations, and starved machines more.
- [A read in four steps](speed/a-read-in-four-steps.md)
- [A share beside a nearly idle project](speed/a-share-beside-an-idle-project.md). Not fixed. One variant was fast and harmed the neighbour, and another spared it and was slow. The last is a patch, and was never run.
- [A slow node that never recovered](speed/a-slow-node-that-never-recovered.md). A collapse that only real machines showed.
- [A warm read is a plain function](speed/a-warm-read-is-a-plain-function.md). A read that need not wait does without futures, whose copies topped its profile.
- [The baseline](speed/baseline.md). The first full run, which later figures are compared with.
- [Beside etcd and Cassandra](speed/beside-etcd-and-cassandra.md). The last whole run of the comparison, on code without gateways.
- [Beyond saturation](speed/beyond-saturation.md). No single change of version 14 explains bug 6602. Both versions lose writes to reads, refusals and calls that go abroad. Retries now get a shorter queue, and a worker with idle time holds no commits.
- [Calls and votes share packets](speed/calls-and-votes-share-packets.md). Under load, a gateway's calls for one node take one link, and links write at most once in a beat (bug 6150).
- [Calls go to their owners unparsed](speed/calls-go-to-their-owners-unparsed.md). The worker that holds a busy gateway's link only passes its calls on, and their reads are warm.
- [Calls wait for a node's credit](speed/calls-wait-for-a-nodes-credit.md). Each answer already says how long it waited for admission, and that sizes a project's credit. Bursts fail almost nothing, and nodes refuse almost nothing. Reboots gained nothing, and there are more constants than before.
- [Calls wait for a repair](speed/calls-wait-for-a-repair.md)
- [Commits give way first](speed/commits-give-way-first.md). What a cluster does with twice the load that its cores carry, and with the backlog afterwards.
- [Counting the steps of a write](speed/counting-the-steps-of-a-write.md). Which steps could still be dropped, and what each gave.
- [Every millisecond of a transaction](speed/every-millisecond-of-a-transaction.md). Nothing waits for a window at a node that has time.
- [Every read has a budget, and every project a share](speed/expensive-reads.md). Budgets for reads, and what one project may take of a node.
- [Fair queues in place of shares](speed/fair-queues-in-place-of-shares.md). No project has a fixed share any more. The one that has used least goes next, and nothing is refused while a thread is free.
- [Fifteen servers](speed/fifteen-servers.md). A twelfth of the peak, with its faults.
- [Finding the cause of slow calls](speed/finding-the-cause-of-slow-calls.md). A trace that follows each call, and a ledger of fixed size, in place of labels on metrics.
- [Five servers through gateways](speed/five-servers-through-gateways.md). What limits five real machines, now that one machine carries 7,000 writes a second?
- [Google's client beside a starved gateway](speed/googles-client-beside-a-starved-gateway.md). Google's Go client lost no call at a gateway that had too little CPU, while the heavy client beside it lost thousands of operations.
- [Large commits, long queries and HTTP/1.1, beside c64d4c4](speed/large-calls-and-http-1.md). Whether rebuilding the ordinary calls had slowed the others.
- [Large requests give way, before they are read](speed/large-requests-give-way.md). A flood of megabytes took small writes down with it.
- [Many partitions](speed/many-partitions.md). Why three nodes a region with eight partitions cost twice as much, and two designs that did not help.
- [One admission control](speed/one-admission-control.md). One table in place of eleven limiters, and a backlog that prolonged an overload.
- [One connection for two machines](speed/one-connection-for-two-machines.md). A busy node's packets to its peers fell to a fifth. Pings were not the cost, and loopback shows no gain in CPU.
- [One long window](speed/one-long-window.md). A node with several cores of work gathers for 4 ms. Waking workers for each other's calls halved a read's wait, but cost all that the longer window saves.
- [One queue that admits by deadline](speed/one-queue-that-admits-by-deadline.md). A call waits if it will start in time, and is otherwise refused at once. A queue that keeps refusing gets short, and retries go last.
- [One thread until it is busy, and a beat while CPU is short](speed/one-thread-until-it-is-busy.md). Waking fewer threads.
- [Overload at `a621a51b`](speed/overload-at-a621a51b.md). An independent test compared the new admission, credit and fences with `b299f29f` on a quiet machine. Links, packets and waits have gained. Saturation, CPU and a flood's neighbours have lost.
- [Overload](speed/overload.md). The first design of admission, partly replaced.
- [Packets at 400 machines](speed/packets-at-400-machines.md). A published map lets an application keep each user to one gateway, which wins. A hop within the region cost more CPU than it could save.
- [Partitions that fold](speed/partitions-that-fold.md). A node uses only as many workers as its load needs, and their partitions share packets.
- [Patching a listing](speed/patching-a-listing.md). After a write, a cached query runs again over only its old results and the changed rows.
- [Refusals keep their type, and a worker reports once](speed/refusals-keep-their-type.md). A failure's cause travels inside its status, and one function makes the report of a worker's load.
- [Requests and entities are checked without being decoded](speed/requests-are-not-decoded.md). Checking and editing protobuf in its encoded form, with a quarter of the allocations.
- [Results at 00a692ba, beside c64d4c4, etcd and MongoDB](speed/results-at-00a692ba.md). Three alternating rounds of plain release builds.
- [Results at 1380228e, beside older versions, MongoDB and etcd](speed/results-at-1380228e.md). The runs behind the manual's one table.
- [Results at `158d1128`](speed/results-at-158d1128.md). An independent test compared version 14's code with `b299f29f` on a quiet machine. Hot groups, cuts, declared indexes and the feed meet most of their targets. Heavy overload, reboots at high load and a slow region do not.
- [Results of version 14](speed/results-of-version-14.md). The runs behind the manual's table. Version 14 serves 1.4 times the reads of the last release, and no more writes. Most targets for faults under heavy load are still missed.
- [Results of version 15](speed/results-of-version-15.md). Version 15 beside version 14 on one machine. It recovers from overload sooner, and takes up to a tenth less CPU under a heavy load. With its data in memory it saturates at about the same load, and on a disk at a lower one.
- [Results up to `c64d4c4`](speed/results-up-to-c64d4c4.md). Every benchmark run from the baseline to that commit, with its misses.
- [Results with gateways, beside c64d4c4](speed/results-with-gateways.md). Latency under rising load, and part of a comparison with other stores.
- [The build for releases](speed/the-build-for-releases.md). Link-time optimization and a profile, which help where no one function is hot.
- [The figures of earlier releases](speed/the-figures-of-earlier-releases.md). The manual's tables of figures and verdicts up to version 13, as they stood when today's took their place.
- [The mends on real machines](speed/the-mends-on-real-machines.md). At the peak's load for each machine, the mends of overload failed fewer operations in two pairs of runs and more in the third. The peak would still not fit, so it was not run again. A region returned to four million stale groups with few failures, and then hardly caught up.
- [The node that outgrew its memory](speed/the-node-that-outgrew-its-memory.md). Why an overloaded node was killed at 1,400 MiB.
- [The peak](speed/the-peak.md). 250,000 writes and 2 million reads a second, for 60 million users.
- [The peak's rehearsal](speed/the-peaks-rehearsal.md). Whole servers take 0.88 to 0.93 of the CPU that `8ca22a63` takes, where the aim is 0.6. The tail is shorter, but still too long. A region's return failed between 2 and 47,000 operations, and may have become worse. So the peak was not run.
- [The protocol's CPU](speed/the-protocols-cpu.md). Half the instructions for a vote and a read, and fewer pings when idle.
- [The protocol's share of a write](speed/the-protocols-share-of-a-write.md). Fewer packets and bytes, and why its CPU was left nearly as it is.
- [The queue that nobody saw](speed/the-queue-that-nobody-saw.md). Why overload outlasted its cause.
- [The slowest of sixty](speed/the-slowest-of-sixty.md). One bad machine set the rate of the whole cluster.
- [The tail of reads](speed/the-tail-of-reads.md). What the slowest 1% of `mail`'s reads wait for, and why most of that stays.
- [The write path near its limit](speed/the-write-path-near-its-limit.md). What is left of a write's CPU, and why no redesign of it would give much.
- [Twice the reads](speed/twice-the-reads.md). A plain read takes a short way through the port, and its node keeps its answer while the group's digest stays the same.
- [Warm memory](speed/warm-memory.md). Caches that follow the machine, what that put at risk, and two changes to the allocator whose gain we could not show.
- [What a gateway costs](speed/what-a-gateway-costs.md). From 170 µs a call to 36, against a target of 30.
- [What a write copies, and where version 14 lost its CPU](speed/what-a-write-copies.md)
- [Two packets for each answer, a thread for each cold read, and what is left](speed/what-is-left-of-the-cpu.md). Fewer packets, cheaper cold reads, and why there is no vote log.
- [What real machines spend](speed/what-real-machines-spend.md). Pings were not the cost. Eight workers that each woke 1,600 times a second were, and so was a hash that nobody had seen. Keeping freed memory gained nothing.
- [What the comparison measured](speed/what-the-comparison-measured.md). Its most reads were of users that do not exist.
- [What the new features cost those who do not use them](speed/what-the-features-cost-mail.md). `mail` before and after each of them.
- [What the first fixes of version 14 cost](speed/what-the-first-fixes-of-version-14-cost.md). Mail shows no cost, `verify` takes 1.8 times as long, and some queries take 65 ms more during an outage.
- [What version 15's first fixes cost](speed/what-version-15s-first-fixes-cost.md)
- [What virtual machines charge for](speed/what-virtual-machines-charge-for.md). Why the same load costs more on them.
- [Where the CPU goes, and what did not help](speed/where-the-cpu-goes.md). A flat profile, and what did not help.
- [Where the time goes](speed/where-the-time-goes.md). At full size, the peak was carried for five minutes only when each user kept to one gateway. It took eight times the least CPU, and a dark region still failed millions of operations.
- [Workers that share nothing, and how long they rest](speed/workers.md). One thread for each core, and why a worker rests between turns.

## Testing and measuring

- [A blind search for slow calls](testing/a-blind-search-for-slow-calls.md). An independent test was told only that calls were slow in four clusters. The first `quorate top` named the cause in each.
- [A load generator with an HTTP/2 client of its own](testing/a-cheaper-load-generator.md). Why the load generator has an HTTP/2 client of its own, and what that saves.
- [A load generator that can be believed](testing/a-load-generator-that-can-be-believed.md). Pacing, checking every answer, and how it misled us.
- [A manual for strangers](testing/a-manual-for-strangers.md). The pages for application writers had become too compressed to follow. They were rewritten in whole sentences, and grew. Only the README got shorter.
- [A quick loop](testing/a-quick-loop.md). Why the tests run under nextest, and why some keep their data in memory.
- [A record of version 14](testing/a-record-of-version-14.md). An independent test added version 14's features to the recorder, and ran `ec1443c0` under faults. No run lost a write or had a wrong answer. Most runs failed for slow answers, on a machine with three to nine times more work than cores, so the promises about time are not shown.
- [A review by applications](testing/a-review-by-applications.md). Other libraries' suites found no fault. Random orders of reads, and writers in the background, did.
- [A rig in virtual time](testing/a-rig-in-virtual-time.md). The gateway's routing runs unchanged against 180 stand-in nodes, in one thread, and a seed replays exactly.
- [Admission, credit and `top`](testing/admission-credit-and-top.md). An independent test read fair queueing, a gateway's credit and `quorate top`, tried the tokens, and judged the tests that had been changed.
- [An independent reader](testing/an-independent-reader.md). A reader who had never seen the code followed the manual, and carried out most of its recovery procedures. No data was lost and no answer was wrong. One procedure could not be finished as written, and one did not do what its page says.
- [An independent record of closed times](testing/an-independent-record-of-closed-times.md)
- [An independent record of the first fixes](testing/an-independent-record-of-the-first-fixes.md)
- [An independent record of version 12](testing/an-independent-record-of-version-12.md)
- [An operator's review: the guides from a fresh clone, and inputs that nobody had tuned to](testing/an-operators-review.md). Damaged files gave no wrong answer. The worst of the nine bugs came from doing two things in a row, such as a backup after a rollback.
- [Which known issues are bugs, and which are limits](testing/bugs-and-limits.md). Of the 41 numbers that lost data, gave a wrong answer or weakened security in `b299f29f`, four are fixed, one has ended with a removal, one was reworded, 22 pass the tests for a limit, and 13 stay open bugs. Three new numbers are open too. Calling something a limit fixes nothing.
- [Bugs found by reading the glue](testing/bugs-found-by-review.md). What reading found: all of it about sizes.
- [The review of the bugs that may have no fix](testing/bugs-that-may-have-no-fix.md)
- [Bugs that the simulator found](testing/bugs-the-simulator-found.md). And one that it missed.
- [Checking the fixes of known issues](testing/checking-the-fixes-of-known-issues.md). The independent check's runs after bugs 415, 827, 1400, 2283, 2284, 2320 and 2321, and what stays open.
- [Checking the rebuilt node and its new store](testing/checking-the-rebuilt-node.md). The check with workers that vary, two faults that it and a review of the tests found, and a wrong guess.
- [Checking version 12](testing/checking-version-12.md). An independent review of gateways, forecasts, the fence for a shard, queries without an ancestor, `read_time` and backups. It found four bugs, and one is open.
- [Checking watches, queues and banks](testing/checking-watches-queues-and-banks.md). An independent review of `1b74fad2` to `e377e48b`: 36 runs of the check, of which 14 failed, one with a stale read.
- [Testing closed times, and the second fixes of version 13](testing/closed-times-and-the-second-fixes.md). What independent tests found in each batch of fixes, and the runs that failed.
- [Crashing the real store](testing/crashing-the-real-store.md). Images of a power cut before every sync, forty planted bugs, and four real ones.
- [Disks and the upgrade](testing/disks-and-the-upgrade.md)
- [Do the tests of real processes bite?](testing/do-the-process-tests-bite.md). Planted bugs against the tests of real processes.
- [A search for errors of writes that commands drop](testing/dropped-errors-of-writes-in-commands.md)
- [Earlier faults, tried again](testing/earlier-faults-tried-again.md). The scripts of earlier faults were run against `b98dc09d`. No fault has returned. The known issues 46 and 261 are still there.
- [An independent test of expiry, declared indexes and the feed](testing/expiry-indexes-and-the-feed.md)
- [Faults that the check lacked: how we missed thirty](testing/faults-that-the-check-lacked.md). How our checks missed thirty faults of disks, identity, clocks and tokens.
- [Fences, closes and the busiest group, tested](testing/fences-closes-and-the-busiest-group.md). An independent test of the ceilings, the closes of one group and the Finish, with a record of what clients got under faults.
- [Fixtures of version 12](testing/fixtures-of-version-12.md). Version 12 had fixtures only for backups. It now has a killed cluster, a log, a commit list and an export too, which `tests/fixtures/12/make` writes.
- [What fuzzing found](testing/fuzzing.md). What spoiled messages did to a node.
- [Hostile clients: how our checks missed fourteen faults](testing/hostile-clients.md). How our checks missed fourteen faults that need only a request, and what they send now.
- [The independent check: let the store state its order](testing/independent-check.md). Judging millions of operations from clients' records alone.
- [Kept answers and early evidence](testing/kept-answers-and-early-evidence.md). An independent test of the new ways to a stale or wrong read found two: a kept answer outlived a repair, and a quick hash let two flipped bits pass.
- [Long runs of the simulator and the models, up to `c64d4c4`](testing/long-runs-of-the-simulator.md). How often chance finds each missing rule, the bounds that were searched, and the seeds that failed.
- [Loose ends of the examination](testing/loose-ends-of-the-examination.md). A verdict on each suspicion and small finding that seven reviews of `ebd6ebc` left without a reproduction.
- [Making the simulator bite](testing/making-the-simulator-bite.md). Switching off each safety rule, to see if a seed fails.
- [Measuring without flattering the store](testing/measuring-what-flatters-a-store.md). Full mailboxes beyond memory, two commits under one generator, and a first attempt at a cheap generator.
- [Memory at ten times the load](testing/memory-at-ten-times-the-load.md). The cases that had exhausted a node's memory stay bounded at ten times their size.
- [Notices, strays and waiting calls](testing/notices-strays-and-waiting-calls.md)
- [An independent test of the next number and of chains](testing/numbers-and-chains.md). What it tried against [the next number](../transactions/the-next-number.md), [a region's turn](../transactions/a-turn-goes-to-a-whole-region.md), the query in five rounds and bug 5955.
- [Old bugs and changed judges, checked once more](testing/old-bugs-and-changed-judges.md). An independent test ran 112 scripts of earlier bugs against `8ca22a63`. No fixed bug is back, and two scripts show bugs that are listed as open. Six open bugs got a test that is expected to fail. Of five changes to judges and tests, two were too loose and were tightened.
- [What Quorate promised at `ebd6ebc`](testing/promises-and-verdicts.md). Each promise of that commit, with an independent verdict.
- [Reading the short lists](testing/reading-the-short-lists.md). An independent test of the cursors that outlast a reboot found one hole, and showed that ordinary random runs are blind there.
- [Runs of the check up to `ebd6ebc`](testing/runs-of-the-check.md). Seeds, faults and failures, on one machine and on real ones.
- [Suspicions about the store](testing/suspicions-about-the-store.md). The verdict on each suspicion about bad blocks and the store, and attempts to break six fixes.
- [Suspicions about waiting and memory](testing/suspicions-about-waiting-and-memory.md). What became of the suspicions that reviews of the protocol and the workers left.
- [Tests that were loosened, and tests that fail on a busy machine](testing/tests-that-were-loosened.md). What became of each test that was loosened after a failure, and why some fail on a busy machine.
- [The backlog and a full disk](testing/the-backlog-and-a-full-disk.md). An independent test of [the bound on the backlog](../storage/a-bound-on-the-backlog.md), the fix of bug 5880 and the conversion's small steps. It found no lost data.
- [Testing the census, and the third fixes of version 13](testing/the-census-and-the-third-fixes.md). What independent tests found, what they did not reach, and the runs that failed.
- [The checks before version 14 was frozen](testing/the-checks-before-version-14-was-frozen.md). The check now counts its excuses, version 14 has fixtures, a cluster of the real `b299f29f` was upgraded and restored, and four new fuzzers found nothing. The Dockerfile could not have been built, and a seed of bug 3064 failed on starved cores.
- [The console's test of catching up](testing/the-consoles-test-of-catching-up.md). A darkness of under three seconds leaves nothing to catch up on, so the test now kills the dark region's node.
- [The excuses of version 12](testing/the-excuses-of-version-12.md). A review of `729cc945` listed 19 places where the check or the simulator excused a fault, or a test was loosened, unsteady or never run. One is gone, seven are narrower, and eleven are still there.
- [Testing the first fixes of version 13](testing/the-first-fixes-of-version-13.md). What independent tests found in each batch of fixes, and the runs that failed.
- [The first fixes of version 14](testing/the-first-fixes-of-version-14.md)
- [Testing the fourth fixes of version 13](testing/the-fourth-fixes-of-version-13.md). What independent tests found, what they did not reach, and the runs that failed.
- [The last check of version 12](testing/the-last-check-of-version-12.md). Every run of the independent review from `bea1be27` to `52453a03`, and what it found. The last code did not pass.
- [The last check of version 13](testing/the-last-check-of-version-13.md). Two long runs of `quorate-check` on the final code found no lost write or wrong answer, but both failed. Four rolling upgrades passed.
- [The last check of version 14](testing/the-last-check-of-version-14.md). No run lost a write or gave a new wrong answer. But both seeds of bug 3064 failed twice on refused calls, and the recorder has one finding that is not traced.
- [The last record](testing/the-last-record.md). Nine runs of `73561866` lost no acknowledged write or message, and had no stale current read. They found one new wrong answer, bug 5233. The verdicts rest on them.
- [The new node on virtual machines](testing/the-new-node-on-virtual-machines.md). Why workers and the vote log saved no CPU there, and why catching up is slow.
- [Testing the offset of versions, and four fixes](testing/the-offset-and-four-fixes.md). Restored clusters kept their promises. Three bugs and a gap in the documents concerned wrong clocks, and one test of the suite failed.
- [The older scripts on version 13](testing/the-older-scripts-on-version-13.md). The scripts of earlier faults were run against `6656141e`, which is `feaa8403` with the change that became `62a8b039`. None showed a lost write or a wrong answer. The known issues 46 and 261 are still there, and the failures of 256 on full cores are not explained.
- [The review of folding and floors](testing/the-review-of-folding-and-floors.md). What an independent review of the changes since `5d7bdb52` found, and every run that it made.
- [The review of the fixes at the edges](testing/the-review-of-the-fixes-at-the-edges.md). An independent review tried to break the fixes for the known bugs of `c64d4c4`, and read the tests that they had changed.
- [The review of the fixes](testing/the-review-of-the-fixes.md). What independent reviews found in the fixes for the outside audit, and in their tests.
- [The scripts on the final code](testing/the-scripts-on-the-final-code.md). The 86 independent scripts for the bugs of `729cc945` were run twice against `73561866`. None showed its bug. Two have a set-up that can fail, and both passed once that was adapted.
- [The simulator runs what is shipped](testing/the-simulator-runs-what-is-shipped.md)
- [The independent tests beside version 15's first fixes](testing/the-tests-of-version-15s-first-fixes.md)
- [The promises of version 13, and their verdicts](testing/the-verdicts-of-version-13.md)
- [Variations on operators' slips and on credentials](testing/variations-on-slips-and-credentials.md). What an independent review tried with real nodes, and the five bugs that it found.
- [The WAN emulator](testing/wan-emulator.md). Five regions on one machine, without root.
- [What the commands claim, and the procedures' tests](testing/what-the-commands-claim.md). A reading of the operator's commands, and of which test follows each procedure of the manual.
