# The journal

One entry for each decision: the problem, the options, and the numbers that settled it. An entry describes
the code as it was that day. [docs/](../docs) says how things stand now. Older entries say "seat" for a replica, "standing" for its status,
and "readers" for lease regions.

Start with [the baseline](baseline.md), [transactions are decided in the log](transactions-are-decided-in-the-log.md)
and [the queue that nobody saw](the-queue-that-nobody-saw.md).

## The protocol

| | |
|---|---|
| [transactions-are-decided-in-the-log](transactions-are-decided-in-the-log.md) | The leader only orders; every replica validates |
| [readers](readers.md) | Which regions read locally, given that every write waits for them |
| [a-penalty-that-never-ended](a-penalty-that-never-ended.md) | A healthy reader that never got its lease back |
| [hot-groups](hot-groups.md) | What one proposer, batches and many slots in flight are each worth |
| [turns-for-distant-regions](turns-for-distant-regions.md) | Far regions lost every conflict, and now get a turn |
| [summaries-without-an-index](summaries-without-an-index.md) | How a seat learns which groups it has missed |
| [coming-back](coming-back.md) | Catching up millions of groups without hurting clients |
| [returning-to-a-full-load](returning-to-a-full-load.md) | Five reasons why a region that came back failed its clients |
| [a-large-group-that-is-behind](a-large-group-that-is-behind.md) | Promises that blocked links, and a bound on what a lagging replica holds |
| [what-a-deleted-group-leaves](what-a-deleted-group-leaves.md) | Why its small record is never reclaimed |
| [replicas-that-differ](replicas-that-differ.md) | Noticing a wrong execution within seconds, and repairing it without losing a write |
| [takeover-in-one-round-trip](takeover-in-one-round-trip.md) | Skipping Prepare breaks the model, and one for a whole shard does not pay |

## Nodes that come and go

| | |
|---|---|
| [creating-a-cluster](creating-a-cluster.md) | Why only an operator creates a cluster, and why a wiped founder cannot vote |
| [an-address-is-not-an-identity](an-address-is-not-an-identity.md) | Nodes that move, copies of nodes, and retired nodes |
| [moving-shards](moving-shards.md) | The shard map, with no master, and moves under load |
| [a-move-is-not-a-lost-disk](a-move-is-not-a-lost-disk.md) | Two ways in which a move stopped shards for good |
| [only-an-operator-writes-a-disk-off](only-an-operator-writes-a-disk-off.md) | The automatic rebuild lost writes, and is now a drain; salvage after three lost disks |
| [following-a-replica-back-to-its-votes](following-a-replica-back-to-its-votes.md) | A rebuild that went back and forth forgot where the votes were |
| [a-disk-that-is-proved-old](a-disk-that-is-proved-old.md) | Three disks that had lost synced writes recovered without a warning |
| [state-transfer-and-verify](state-transfer-and-verify.md) | Copying a group whole, and proving that copies agree |

## Transactions and queries

| | |
|---|---|
| [transactions-at-home](transactions-at-home.md) | Answers that are safe for clients which resend and retry |
| [at-most-once-without-clocks](at-most-once-without-clocks.md) | How long outcomes are kept, without trusting a clock |
| [validation-by-value](validation-by-value.md) | The first check of conflicts and phantoms, which ran each query again |
| [verdicts-from-the-log-alone](verdicts-from-the-log-alone.md) | Why that split the replicas, the record of changes that replaced it, and budgets |
| [rows-and-covering-indexes](rows-and-covering-indexes.md) | A group's rows, and a listing in one scan |
| [transactions-are-compressed](transactions-are-compressed.md) | What a write costs the WAN |

## Storage

| | |
|---|---|
| [storage-engine](storage-engine.md) | Why RocksDB, and how little its settings are worth |
| [a-gap-is-not-a-crash](a-gap-is-not-a-crash.md) | Telling damage from a torn write, with a write-ahead log of our own |
| [a-bad-block-costs-what-it-held](a-bad-block-costs-what-it-held.md) | Getting a bad block out of RocksDB without bringing back deleted rows, and the scrubber |
| [a-vote-log-and-checkpoints](a-vote-log-and-checkpoints.md) | One log for votes, restarts and catch-up, and rows that wait in memory |
| [fewer-keys](fewer-keys.md) | Cost goes by the key, so a small group is one value |
| [disk-space](disk-space.md) | Staying under twice the live data |
| [a-stall-every-five-seconds](a-stall-every-five-seconds.md) | Where a commit's p99 came from |

## The network and the client port

| | |
|---|---|
| [links](links.md) | Noticing a dead node, and reconnecting |
| [a-storm-of-handshakes](a-storm-of-handshakes.md) | Why a slow node among a thousand never caught up |
| [lossy-links](lossy-links.md) | Sending copies instead of waiting for TCP |
| [client-port](client-port.md) | gRPC straight on `h2`, and hostile connections |
| [hostile-connections](hostile-connections.md) | Connections pay for their time with good calls |
| [a-paused-task-holds-nothing-shared](a-paused-task-holds-nothing-shared.md) | Slowing a hostile connection also slowed whoever waited for what it held |
| [tokens](tokens.md) | Revoking a token without a majority |
| [tokens-need-a-lease](tokens-need-a-lease.md) | Three ways in which a revoked token lived on, and the one rule that ends them |
| [a-stamp-needs-a-majority](a-stamp-needs-a-majority.md) | One fast clock closed a group for a year |
| [aborted-means-in-every-group](aborted-means-in-every-group.md) | A transaction that committed after `ABORTED`, and fair shares of open transactions |
| [trusting-what-arrives](trusting-what-arrives.md) | Checksums on frames, host names, authorities, and names on a terminal |
| [metrics-and-console](metrics-and-console.md) | What is measured, and what a request pays for it |

## CPU and overload

| | |
|---|---|
| [baseline](baseline.md) | The first full run, which later figures are compared with |
| [workers](workers.md) | One thread for each core, and why a worker rests between turns |
| [one-admission-control](one-admission-control.md) | One table in place of eleven limiters, and a backlog that prolonged an overload |
| [where-the-cpu-goes](where-the-cpu-goes.md) | A flat profile, and what did not help |
| [one-thread-until-it-is-busy](one-thread-until-it-is-busy.md) | Waking fewer threads |
| [requests-are-not-decoded](requests-are-not-decoded.md) | Checking and editing protobuf in its encoded form, with a quarter of the allocations |
| [what-is-left-of-the-cpu](what-is-left-of-the-cpu.md) | Fewer packets, cheaper cold reads, and why there is no vote log |
| [the-protocols-cpu](the-protocols-cpu.md) | Half the instructions for a vote and a read, and fewer pings when idle |
| [what-virtual-machines-charge-for](what-virtual-machines-charge-for.md) | Why the same load costs more on them |
| [overload](overload.md) | The first design of admission, partly replaced |
| [the-queue-that-nobody-saw](the-queue-that-nobody-saw.md) | Why overload outlasted its cause |
| [the-node-that-outgrew-its-memory](the-node-that-outgrew-its-memory.md) | Why an overloaded node was killed at 1,400 MiB |
| [large-requests-give-way](large-requests-give-way.md) | A flood of megabytes took small writes down with it |
| [expensive-reads](expensive-reads.md) | Budgets for reads, and what one project may take of a node |
| [a-slow-node-that-never-recovered](a-slow-node-that-never-recovered.md) | A collapse that only real machines showed |
| [the-slowest-of-sixty](the-slowest-of-sixty.md) | One bad machine set the rate of the whole cluster |

## Testing and measuring

| | |
|---|---|
| [making-the-simulator-bite](making-the-simulator-bite.md) | Switching off each safety rule, to see if a seed fails |
| [bugs-the-simulator-found](bugs-the-simulator-found.md) | And one that it missed |
| [independent-check](independent-check.md) | Judging millions of operations from clients' records alone |
| [faults-that-the-check-lacked](faults-that-the-check-lacked.md) | How our checks missed thirty faults of disks, identity, clocks and tokens |
| [hostile-clients](hostile-clients.md) | How our checks missed fourteen faults that need only a request, and what they send now |
| [checking-the-rebuilt-node](checking-the-rebuilt-node.md) | The check with workers that vary, two faults that it and a review of the tests found, and a wrong guess |
| [do-the-process-tests-bite](do-the-process-tests-bite.md) | Planted bugs against the tests of real processes |
| [tests-that-were-loosened](tests-that-were-loosened.md) | What became of each test that was loosened after a failure, and why some fail on a busy machine |
| [crashing-the-real-store](crashing-the-real-store.md) | Images of a power cut before every sync, forty planted bugs, and four real ones |
| [fuzzing](fuzzing.md) | What spoiled messages did to a node |
| [bugs-found-by-review](bugs-found-by-review.md) | What reading found: all of it about sizes |
| [the-review-of-the-fixes](the-review-of-the-fixes.md) | What independent reviews found in the fixes for the outside audit, and in their tests |
| [suspicions-about-waiting-and-memory](suspicions-about-waiting-and-memory.md) | What became of the suspicions that reviews of the protocol and the workers left |
| [suspicions-about-the-store](suspicions-about-the-store.md) | The verdict on each suspicion about bad blocks and the store, and attempts to break six fixes |
| [loose-ends-of-the-examination](loose-ends-of-the-examination.md) | A verdict on each suspicion and small finding that seven reviews of `ebd6ebc` left without a reproduction |
| [variations-on-slips-and-credentials](variations-on-slips-and-credentials.md) | What an independent review tried with real nodes, and the five bugs that it found |
| [wan-emulator](wan-emulator.md) | Five regions on one machine, without root |
| [a-load-generator-that-can-be-believed](a-load-generator-that-can-be-believed.md) | Pacing, checking every answer, and how it misled us |
| [measuring-what-flatters-a-store](measuring-what-flatters-a-store.md) | Full mailboxes beyond memory, two commits under one generator, and a first attempt at a cheap generator |
| [the-new-node-on-virtual-machines](the-new-node-on-virtual-machines.md) | Why workers and the vote log saved no CPU there, and why catching up is slow |
| [a-cheaper-load-generator](a-cheaper-load-generator.md) | Why the load generator has an HTTP/2 client of its own, and what that saves |

## Bugs

Each file says how a bug showed, what caused it, how it was fixed and what that cost. The README lists [those that are open](../README.md#known-issues).

| | |
|---|---|
| [13](bug-13-a-lookup-shows-part-of-a-transaction.md) | A lookup shows part of a transaction |
| [44](bug-44-certificates-expire-without-warning.md) | Certificates expire without a warning |
| [46](bug-46-deleted-groups-stay-for-good.md) | Deleted groups stay for good (open) |
| [48](bug-48-a-busy-large-group-never-catches-up.md) | A busy, large group never catches up |
| [100](bug-100-a-second-commit-is-acknowledged-and-never-written.md) | A second commit is acknowledged and never written |
| [101](bug-101-optimistic-reads-answer-stale.md) | Optimistic reads answer stale in a dark region |
| [102](bug-102-a-transactions-reads-outlast-their-limit.md) | A transaction's reads outlast their limit |
| [120](bug-120-deferred-keys-escape-their-transaction.md) | Deferred keys escape their transaction |
| [121](bug-121-a-failed-write-undoes-a-later-one.md) | A failed write returns and undoes a later one |
| [122](bug-122-a-query-shows-part-of-a-transaction.md) | A query shows part of a transaction |
| [123](bug-123-a-committed-transaction-is-rolled-back.md) | A committed transaction is rolled back |
| [124](bug-124-a-commit-is-forgotten-within-ten-minutes.md) | A commit is forgotten within ten minutes |
| [125](bug-125-clocks-that-were-fast-close-groups.md) | Clocks that were fast close groups and the map |
| [126](bug-126-slow-clocks-fail-new-writes.md) | Slow clocks fail new writes with `UNKNOWN` |
| [127](bug-127-one-replica-acknowledges-what-the-others-abort.md) | One replica acknowledges what the others abort |
| [128](bug-128-a-flipped-bit-in-a-row-spreads-to-all-replicas.md) | A flipped bit in a row spreads to all replicas |
| [129](bug-129-rollback-fails-for-good-when-a-region-is-dark.md) | Rollback fails for good when a region is dark |
| [130](bug-130-two-reboots-beside-a-dark-region-stop-four-regions.md) | Two reboots beside a dark region stop four regions (partly open) |
| [131](bug-131-a-large-lookup-silently-lacks-entities.md) | A large lookup silently lacks entities |
| [132](bug-132-a-region-never-gets-through-its-own-redials.md) | A region never gets through its own redials |
| [133](bug-133-an-old-vote-undoes-a-later-write.md) | An old vote undoes a later write |
| [134](bug-134-a-paused-node-executes-a-call-that-timed-out.md) | A paused node executes a call that has timed out |
| [135](bug-135-one-put-delivers-a-message-twice.md) | One put delivers a message twice (open) |
| [136](bug-136-busy-cores-starve-large-requests.md) | Busy cores starve large requests |
| [150](bug-150-cached-queries-take-gigabytes.md) | Cached queries take gigabytes |
| [151](bug-151-deleted-rows-stop-the-workers.md) | Deleted rows stop the workers |
| [152](bug-152-deleted-rows-block-all-cold-reads.md) | Deleted rows block all cold reads |
| [153](bug-153-long-keys-stay-in-memory.md) | Long keys stayed in memory for good |
| [170](bug-170-a-restored-store-lacks-rows.md) | A restored store lacked rows and said nothing |
| [171](bug-171-bad-blocks-destroy-groups-that-they-never-held.md) | Bad blocks destroyed groups that they never held |
| [172](bug-172-three-bad-blocks-stop-the-cluster.md) | Three bad blocks stopped the cluster |
| [173](bug-173-a-refused-call-makes-the-sound-copies-useless.md) | A refused call makes the sound copies useless |
| [174](bug-174-one-bad-block-and-a-power-cut-stop-a-shard.md) | One bad block and a power cut stop a shard |
| [175](bug-175-a-lost-group-keeps-its-shard-from-recovering.md) | A lost group keeps its shard from recovering |
| [176](bug-176-failed-syncs-of-the-folder-destroy-the-store.md) | Failed syncs of the folder destroyed the store |
| [177](bug-177-a-missing-segment-passes-for-a-power-cut.md) | A missing segment passed for a power cut |
| [178](bug-178-a-restore-gives-up-readable-writes.md) | A restore gave up writes that could be read |
| [179](bug-179-a-bad-record-hides-entries-that-the-log-still-has.md) | A bad record hides entries that the log still has |
| [180](bug-180-a-second-start-erases-the-proof-that-a-disk-is-old.md) | A second start erased the proof that a disk was old |
| [181](bug-181-replace-writes-off-the-last-sound-copy.md) | `replace` writes off the last sound copy |
| [182](bug-182-two-tests-assume-that-applies-are-durable.md) | Two tests assumed that applies are durable |
| [183](bug-183-three-good-regions-cannot-decide-a-damaged-slot-again.md) | Three good regions cannot decide a damaged slot again |
| [184](bug-184-a-bad-sector-in-the-old-log-costs-the-disk.md) | A bad sector in the old log cost the disk |
| [190](bug-190-a-hung-disk-at-one-peer-blocks-a-recovery.md) | A hung disk at one peer blocks a recovery |
| [191](bug-191-recovery-waits-for-a-slot-that-nobody-can-decide.md) | Recovery waits for a slot that nobody can decide |
| [192](bug-192-one-projects-backlog-stops-the-votes-of-others.md) | One project's backlog stops the votes on another's commits |
| [193](bug-193-a-slow-neighbour-stops-a-group.md) | A slow neighbour stops a group |
| [194](bug-194-a-stopped-copy-never-catches-up.md) | A stopped copy never catches up |
| [210](bug-210-a-commit-that-did-nothing-is-applied.md) | A commit that "did nothing" is applied |
| [211](bug-211-open-transactions-take-gigabytes.md) | A projection makes open transactions take gigabytes |
| [212](bug-212-a-dark-region-blocks-anothers-large-reads.md) | A dark region blocks another's large reads |
| [213](bug-213-a-forwarded-commit-outlives-its-token.md) | A forwarded commit outlives its token |
| [214](bug-214-wide-lookups-of-small-entities-take-gigabytes.md) | Wide lookups of small entities take gigabytes |
| [215](bug-215-callers-that-hang-up-fill-the-table-of-transactions.md) | Callers that hang up fill the table of transactions |
| [216](bug-216-a-burst-of-dear-commits-stops-a-projects-writes.md) | A burst of expensive commits stops a project's writes |
| [217](bug-217-cancelled-calls-use-up-all-ids.md) | Cancelled calls use up all ids |
| [218](bug-218-unread-replies-deny-other-projects-large-calls.md) | One project's unread replies deny all others their large calls |
| [230](bug-230-a-key-value-moves-to-another-database.md) | A key value moves to another database |
| [231](bug-231-an-in-filter-repeats-projected-results.md) | An IN filter repeats projected results |
| [232](bug-232-a-count-differs-from-its-querys-results.md) | A count differs from its query's results |
| [233](bug-233-open-transactions-take-gigabytes.md) | Wide queries make open transactions take gigabytes |
| [234](bug-234-a-long-cursor-is-copied-thirty-times.md) | A long cursor is copied thirty times |
| [235](bug-235-deferred-keys-overflow-a-lookups-reply.md) | Deferred keys overflow a lookup's reply |
| [236](bug-236-deleted-rows-hold-up-the-workers.md) | Deleted rows hold up the workers |
| [237](bug-237-deleted-rows-stop-all-cold-reads.md) | Deleted rows stop all cold reads |
| [250](bug-250-a-retired-nodes-files-give-an-admin-token.md) | A retired node's files give a lasting admin token |
| [251](bug-251-a-planted-token-cannot-be-revoked.md) | A planted token cannot be revoked |
| [252](bug-252-a-change-of-authority-cuts-clients-off.md) | A change of authority cuts clients off |
| [253](bug-253-a-displaced-node-waits-for-an-operator.md) | A displaced node waited for an operator |
| [254](bug-254-a-wiped-node-honours-a-revoked-token.md) | A wiped node honours a revoked token |
| [255](bug-255-after-a-salvage-a-write-follows-a-gap.md) | After a salvage a write follows a gap |
| [256](bug-256-a-disk-from-before-a-salvage-undoes-later-writes.md) | A disk from before a salvage undid later writes |
| [257](bug-257-old-machines-of-moved-nodes-form-a-second-majority.md) | The old machines of three moved nodes formed a second majority |
| [258](bug-258-snapshots-on-running-machines-lose-a-write-silently.md) | Snapshots on running machines lost a write without a warning |
| [259](bug-259-vouch-accepts-a-copy-of-a-node-that-is-being-drained.md) | `vouch` accepted a moved folder of a node that was being drained |
| [260](bug-260-a-wrong-number-of-partitions-erases-the-counter.md) | A wrong number of partitions erased the freshness counter |
| [261](bug-261-a-reboot-beside-two-dark-regions-waits-for-an-operator.md) | A reboot beside two dark regions waits for an operator (open) |
| [262](bug-262-three-disks-rolled-back-with-a-reboot-lose-a-write-silently.md) | Three disks that are rolled back with a reboot lose a write without a warning (open) |
| [263](bug-263-a-revoked-token-works-after-a-move.md) | A revoked token works after a move |
| [264](bug-264-one-handshake-closes-the-peer-port.md) | One handshake from a stranger closes the peer port |
| [265](bug-265-a-restart-lets-vouch-accept-a-displaced-disk.md) | A restart let `vouch` accept a displaced disk |
| [266](bug-266-the-remedy-for-a-stolen-key-misses-a-token.md) | The remedy for a stolen key misses a token |
| [267](bug-267-strangers-health-checks-take-gigabytes.md) | Strangers' health checks take gigabytes |
| [268](bug-268-after-a-salvage-ids-are-allocated-twice.md) | After a salvage, ids were allocated twice |
| [269](bug-269-a-salvage-ignores-and-deletes-a-copy-that-it-lists.md) | A salvage ignored a copy that it had listed, and the copy was deleted |
| [270](bug-270-a-copy-of-the-cluster-overwrites-the-live-one.md) | A copy of the cluster overwrote the live one |
| [271](bug-271-with-tokens-a-salvage-after-a-replacement-is-impossible.md) | With tokens, a salvage after a replacement is impossible |
| [272](bug-272-two-regions-keep-a-copy-and-two-the-original.md) | Two regions kept a copy, and two the original |
| [280](bug-280-a-stalled-upload-is-not-retryable.md) | A stalled upload gets an error that is not retryable |
| [300](bug-300-nodes-second-batch-replaces-its-transaction.md) | Node's second batch replaces its transaction |
| [301](bug-301-pythons-first-query-is-outside-its-transaction.md) | Python's first query is outside its transaction |
| [302](bug-302-two-first-reads-begin-two-transactions.md) | Two first reads begin two transactions |
| [303](bug-303-a-query-runs-past-its-end-cursor.md) | A query runs past its end cursor |
| [304](bug-304-ndb-applies-a-transaction-twice.md) | ndb applies a transaction twice |
| [305](bug-305-java-applies-a-transaction-twice.md) | Java applies a transaction twice (open) |
| [306](bug-306-java-reports-a-committed-transaction-as-refused.md) | Java reports a committed transaction as refused |
| [307](bug-307-an-insert-that-applied-is-told-already-exists.md) | An insert that applied is told ALREADY_EXISTS (open) |
| [308](bug-308-a-commits-reply-is-too-large-for-its-client.md) | A commit's reply is too large for its client |
| [309](bug-309-ndb-counts-for-ever.md) | ndb counts for ever |
| [320](bug-320-long-keys-make-a-table-unreadable.md) | Long keys made a table unreadable |
| [321](bug-321-a-forward-waits-at-a-paused-leader.md) | A forward waits at a paused leader |
| [322](bug-322-a-read-error-of-a-moment-loses-a-group.md) | A read error of a moment lost a group |
| [323](bug-323-restore-store-takes-the-older-store.md) | `restore-store` took the older of two kept stores |
| [324](bug-324-a-lost-target-of-a-move-stops-its-shard.md) | A lost target of a move stopped its shard |
| [325](bug-325-a-repair-costs-a-vote.md) | A repair costs a vote |
| [326](bug-326-a-replica-that-is-short-of-memory-votes-once-a-second.md) | A replica that is short of memory votes once a second |
| [327](bug-327-dark-bulk-connections-stall-a-recovery.md) | Dark bulk connections stall a recovery |
| [328](bug-328-drain-ends-at-once-behind-a-balancer.md) | `cluster drain` ended at once behind a balancer |
| [329](bug-329-declared-indexes-fill-the-map.md) | Declared indexes filled the map |
| [330](bug-330-a-forward-waits-for-a-hung-disk.md) | A forward waits for a hung disk |
| [331](bug-331-one-shards-stuck-groups-block-anothers-recovery.md) | One shard's stuck groups block another's recovery |
| [332](bug-332-restoring-one-store-gets-two-others-deleted.md) | Restoring one store got two others deleted |
| [333](bug-333-clocks-that-were-fast-close-the-counter-of-ids.md) | Clocks that were fast close the counter of ids |
| [334](bug-334-blob-files-use-up-the-open-files.md) | Blob files used up the open files |
| [335](bug-335-a-stranger-fails-a-waiting-nodes-liveness.md) | A stranger fails a waiting node's liveness |
| [336](bug-336-a-node-whose-clock-says-1970-does-not-start.md) | A node whose clock says 1970 does not start |
| [340](bug-340-a-restart-erases-a-wrong-copy-before-it-is-saved.md) | A restart erases a wrong copy before it is saved |
| [341](bug-341-a-disk-that-hangs-on-reads-slows-every-regions-writes.md) | A disk that hangs on reads slows every region's writes |
| [342](bug-342-a-read-that-hangs-fills-the-nodes-memory.md) | A read that hangs fills the node's memory |
| [343](bug-343-a-slow-region-keeps-serving-its-wrong-copy.md) | A slow region keeps serving its wrong copy |
| [344](bug-344-verify-passes-a-wrong-index.md) | `verify` passes a wrong index |
| [345](bug-345-two-keeps-stop-a-group-in-all-regions.md) | Two keeps stop a group in all regions |
| [346](bug-346-keep-claims-to-have-told-a-dark-region.md) | `keep` claims to have told a dark region |
| [347](bug-347-a-second-of-silence-restarts-a-repair.md) | A second of silence restarts a repair |
| [348](bug-348-a-restart-during-a-repair-condemns-the-right-copies.md) | A restart during a repair condemns the right copies |
| [349](bug-349-a-transaction-reads-the-wrong-copy-after-its-repair.md) | A transaction reads the wrong copy after its repair |
| [400](bug-400-a-commit-that-wrote-some-groups-says-it-did-nothing.md) | A commit that wrote some groups says that it did nothing |
| [401](bug-401-a-commit-is-sent-again-with-a-revoked-token.md) | A commit is sent again with a revoked token |
| [402](bug-402-rollback-fails-although-a-majority-can-tell.md) | Rollback fails although a majority can tell |
| [403](bug-403-rollback-fails-under-an-overload-that-lasts.md) | Rollback fails under an overload that lasts |
| [410](bug-410-a-masked-write-drops-out-of-the-indexes.md) | A masked write drops out of the indexes |
| [411](bug-411-a-base-version-passes-after-a-delete.md) | A base version passes after a delete in the same commit |
| [412](bug-412-a-commit-of-the-most-mutations-is-refused.md) | A commit of exactly 100,000 mutations is refused |
| [413](bug-413-a-batch-with-long-positions-overflows-its-reply.md) | A batch with long positions overflows its reply |
| [414](bug-414-ndb-hides-a-whole-batch.md) | ndb hides a whole batch, and its query then shows two states |
| [415](bug-415-a-stored-cursor-is-taken-for-a-continuation.md) | A stored cursor is taken for a continuation (partly open) |
| [420](bug-420-a-salvage-that-succeeds-reports-a-failure.md) | A salvage that succeeds reports a failure |
| [430](bug-430-garbage-is-subtracted-twice.md) | Garbage was subtracted twice from the live data |
| [431](bug-431-a-restore-drops-rows-that-it-can-read.md) | A restore dropped rows that it could read |
| [440](bug-440-a-distant-replica-is-never-asked-again.md) | A distant replica is never asked again |
| [441](bug-441-a-late-incarnation-hides-the-holder-that-served.md) | A late incarnation hides the holder that served |
| [442](bug-442-a-copy-of-an-outvoted-copy-is-served.md) | A copy of an outvoted copy is served |
| [450](bug-450-one-replica-acknowledges-a-wrong-execution.md) | One replica acknowledges a wrong execution |
| [451](bug-451-a-flipped-bit-in-a-cached-key-hides-a-row.md) | A flipped bit in a cached key hides a row |
| [452](bug-452-a-read-is-answered-in-the-instant-of-a-stop.md) | A read is answered in the instant of a stop |
| [460](bug-460-a-restart-waits-for-the-witnesses-of-its-stop.md) | A restart waits for the witnesses of its stop (open) |
| [461](bug-461-a-salvage-reaches-only-some-replicas.md) | A salvage reached only some replicas |
| [462](bug-462-a-node-that-returns-after-its-clone-is-taken-for-a-fork.md) | A node that returned after its clone was taken for a fork (partly open) |
| [463](bug-463-old-machines-that-reach-only-each-other-serve.md) | Old machines that reach only each other serve (partly open) |
| [464](bug-464-a-node-that-joined-later-cannot-recognise-a-fork.md) | A node that joined later cannot recognise a fork |
| [470](bug-470-an-early-recovery-hides-an-old-list-of-tokens.md) | An early recovery hides an old list of tokens |
| [471](bug-471-an-orderly-stop-leaves-the-tokens-unconfirmed.md) | An orderly stop beside a dark region leaves the tokens unconfirmed |
| [480](bug-480-a-page-that-waits-for-half-an-hour-stops-the-node.md) | A page that waits for half an hour stops the node |
| [481](bug-481-a-vote-far-beyond-the-log-exhausts-the-next-leader.md) | A vote far beyond the log makes the next leader run out of memory |
| [482](bug-482-a-condemned-copy-withholds-its-log.md) | A condemned copy withholds its log from a replica that has nothing |
| [483](bug-483-a-group-waits-for-a-long-copy.md) | A group waits for a long copy (open) |
| [484](bug-484-a-group-never-reaches-a-distant-vote.md) | A group never reaches a distant vote |
| [485](bug-485-writes-go-back-and-forth-at-an-unwell-leader.md) | Writes go back and forth at a leader that is not well |
| [486](bug-486-health-checks-queue-up-on-a-busy-node.md) | Health checks queue up on a busy node |
| [540](bug-540-a-claim-that-crosses-a-salvage-allows-a-stale-read.md) | A claim that crosses a salvage allows a stale read |
| [541](bug-541-waiting-calls-hold-more-than-they-are-charged.md) | Waiting calls hold more than they are charged |
| [542](bug-542-large-replies-take-gigabytes.md) | Large replies take gigabytes |
| [544](bug-544-a-paused-call-keeps-its-workers-ids.md) | A paused call keeps its worker's ids |
| [545](bug-545-an-unwell-leader-asks-only-its-nearest-peer.md) | An unwell leader asks only its nearest peer |
| [546](bug-546-a-forgotten-majority-releases-its-slot.md) | A forgotten majority releases its slot |
| [547](bug-547-replies-from-other-nodes-wait-uncounted.md) | Replies from other nodes wait uncounted |
| [548](bug-548-the-limits-on-memory-add-up-to-more-than-was-promised.md) | The limits on memory add up to more than was promised |
| [490](bug-490-a-read-at-a-starting-node-outlasts-its-limit.md) | A read at a node that is starting outlasts its limit |
| [499](bug-499-a-moved-node-gives-way-just-after-it-has-recovered.md) | A moved node gives way just after it has recovered |
| [550](bug-550-a-busy-machine-makes-a-newcomer-a-stranger.md) | A busy machine makes an honest newcomer a stranger |
| [551](bug-551-a-deadline-hides-that-there-is-no-majority.md) | A deadline hides that there is no majority |
| [491](bug-491-two-attempts-to-keep-a-copy-aside-leave-an-empty-file.md) | Two attempts to keep a copy aside leave an empty file |
| [560](bug-560-two-retired-nodes-files-plant-a-token.md) | Two retired nodes' files plant a token |
| [561](bug-561-hearsay-lifts-a-provisional-revocation.md) | Hearsay lifts a provisional revocation |
| [562](bug-562-a-second-start-after-an-orderly-stop-leaves-the-tokens-unconfirmed.md) | A second start after an orderly stop leaves the tokens unconfirmed |
| [563](bug-563-slow-histories-keep-a-repair-from-beginning.md) | Slow histories keep a repair from beginning |
| [564](bug-564-a-folder-that-cannot-be-written-stops-the-node.md) | A folder `diverged` that cannot be written stops the node |
| [565](bug-565-a-commit-of-many-long-keys-takes-seconds.md) | A commit of many long keys takes seconds at every replica |
| [566](bug-566-allocated-keys-are-not-counted.md) | A commit's allocated keys are not counted as memory |
| [567](bug-567-a-missing-entity-has-a-false-conflict.md) | A missing entity has a false conflict |
| [568](bug-568-a-displaced-node-serves-a-revoked-token.md) | A displaced node that is cut off serves a revoked token (open) |
| [569](bug-569-vouch-succeeds-for-an-image-from-before-creation.md) | `vouch` succeeds for an image from before the cluster's creation |
| [570](bug-570-three-retired-nodes-files-deceive-a-wiped-node.md) | Three retired nodes' files deceive a wiped node (open) |
| [571](bug-571-a-displaced-node-confirms-an-old-list-of-tokens.md) | A displaced node confirms an old list of tokens |
| [572](bug-572-an-unrecovered-copy-makes-a-revocation-final.md) | A copy that has not recovered makes a revocation final |
| [573](bug-573-an-early-kill-leaves-the-tokens-unconfirmed.md) | A kill early in the start after an orderly stop leaves the tokens unconfirmed |
| [574](bug-574-a-shard-that-is-cut-off-calls-a-new-token-unknown.md) | A shard that is cut off calls a new token unknown |
| [575](bug-575-a-restart-forgets-whose-lists-were-confirmed.md) | A restart forgets whose lists were confirmed |
| [576](bug-576-uncopied-nodes-of-three-regions-follow-a-fork.md) | Uncopied nodes of three regions follow a fork |
| [581](bug-581-a-new-token-is-called-unknown.md) | A new token is called unknown at a node that has just been cut off |
| [582](bug-582-slow-disks-leave-the-tokens-unconfirmed.md) | Slow disks leave the tokens unconfirmed for as long as they keep changing |
| [500](bug-500-a-cut-off-node-serves-an-unconfirmed-snapshot.md) | A cut-off node serves an unconfirmed snapshot |
| [501](bug-501-a-group-waits-for-a-second-execution.md) | A group waits for a second execution |
| [502](bug-502-a-bit-flips-where-one-node-works-alone.md) | A bit flips where one node works alone (partly open) |
| [510](bug-510-a-forks-disk-at-a-live-address-is-let-in.md) | A disk of a fork was let in at its original's address |
| [511](bug-511-reboots-beside-a-dark-region-leave-the-tokens-unconfirmed.md) | Orderly reboots beside a dark region left the tokens unconfirmed |
| [512](bug-512-the-old-node-of-a-move-is-retired-with-the-last-copy-of-a-group.md) | The old node of a move could be retired with the last copy of a group |
| [513](bug-513-a-node-that-stands-by-never-finds-peers-that-have-moved.md) | A node that stood by never found peers that had all moved |
| [514](bug-514-a-node-that-was-not-copied-follows-a-fork-while-it-is-alone.md) | A node that was not copied follows a fork while it is alone (partly open) |
| [515](bug-515-members-that-move-and-come-back-are-taken-for-a-fork.md) | Members that moved and came back were taken for a fork |
| [516](bug-516-the-old-machines-of-a-prepared-move-of-all-nodes-serve.md) | The old machines of a prepared move of all nodes served |
| [517](bug-517-a-node-whose-founders-name-a-fork-joins-it.md) | A node whose `founders` name a fork joins it |
| [518](bug-518-corrected-founders-do-not-help-a-node-that-knows-few-places.md) | Corrected `founders` did not help a node that knew few places |
| [530](bug-530-a-restart-forgets-what-a-replica-lacks.md) | A restart forgets what a replica lacks |
| [532](bug-532-a-segment-that-is-cut-short-passes-for-a-power-cut.md) | A segment that is cut short passes for a power cut |
| [533](bug-533-two-lost-disks-take-the-proof-of-who-served.md) | Two lost disks take the proof of who served |
| [534](bug-534-damage-hides-the-verdict-on-an-outvoted-copy.md) | Damage hides the verdict on an outvoted copy |
| [535](bug-535-rows-that-make-no-sense-stop-the-node.md) | Rows that make no sense stop the node |
| [536](bug-536-a-client-waits-for-ever-for-a-load-that-hangs.md) | A client waits for ever for a load that hangs |
| [537](bug-537-a-transfer-loses-the-entries-that-were-voted-on-before-it.md) | A transfer loses the entries that were voted on before it |
| [538](bug-538-a-small-state-reads-all-of-a-large-one.md) | A small state reads all of the large one that it replaces |
| [539](bug-539-a-passing-read-error-takes-a-confirmation.md) | A passing read error takes a confirmation |
| [520](bug-520-a-commit-waits-for-its-node-to-start.md) | A commit that waited for its node to start undoes a later write |
| [521](bug-521-a-cancellation-lies-unread.md) | A commit is sent again while its cancellation lies unread |
| [522](bug-522-requests-age-behind-a-socket-that-is-read-steadily.md) | Requests age unnoticed behind a socket that is read steadily |
| [523](bug-523-a-suspended-machine-sends-old-commits.md) | A machine that was suspended sends commits that have long failed |
| [524](bug-524-ndb-is-not-recognised-with-tls.md) | ndb is not recognised with TLS |
| [525](bug-525-generated-clients-store-cursors-too.md) | The generated clients of Node and Java store cursors too |
| [590](bug-590-a-write-stops-a-group-that-two-regions-have-yet-to-fetch.md) | A write stops a group that two regions have yet to fetch |
| [591](bug-591-a-snapshot-read-waits-for-a-load-that-hangs.md) | A snapshot read waits for ever for a load that hangs |
| [592](bug-592-a-snapshot-read-waits-for-a-transfer.md) | A snapshot read waits for a transfer |
| [593](bug-593-a-lost-confirmation-outlasts-the-executions.md) | A lost confirmation outlasts the executions |
| [594](bug-594-an-installed-state-loses-its-confirmation.md) | An installed state loses its confirmation |
| [595](bug-595-the-end-of-an-outage-condemns-a-store.md) | The end of a disk's outage condemns its store |
| [596](bug-596-two-formats-share-one-number.md) | Two formats share one number |
| [597](bug-597-add-node-returns-before-its-node-serves.md) | `demo add-node` returns before its node serves |
| [503](bug-503-a-transaction-changes-before-it-is-executed.md) | A transaction changes before it is executed |
| [504](bug-504-a-key-changes-in-a-memtable.md) | A key changes in a memtable |
| [505](bug-505-a-restarted-node-refuses-a-snapshot-read.md) | A restarted node refuses a snapshot read (partly open) |
| [506](bug-506-the-only-execution-in-reach-is-wrong.md) | The only execution in reach is wrong |
| [507](bug-507-forgotten-votes-that-arrive-late-release-their-slot.md) | Forgotten votes that arrive late release their slot |
| [508](bug-508-a-replica-that-cannot-catch-up-blocks-the-last-resort.md) | A replica that cannot catch up blocks the last resort |
| [509](bug-509-disputed-copies-count-for-the-last-resort.md) | Disputed copies count for the last resort |
| [600](bug-600-a-replica-that-lags-overlooks-a-dispute.md) | A replica that lags overlooks a dispute |
| [601](bug-601-three-copies-outvote-a-peer-that-has-stopped.md) | Three copies outvote a peer that has stopped the group |
| [602](bug-602-a-settled-difference-stops-a-group.md) | A difference that has long been settled stops a group |
| [603](bug-603-a-last-resort-stops-a-group-as-it-answers-a-read.md) | A last resort stops a group in the step that answers a read |
| [610](bug-610-a-node-on-a-disk-from-before-all-moved-is-taken-for-a-fork.md) | A node on a disk from before all nodes moved is taken for a fork (open) |
| [611](bug-611-a-read-that-waits-for-the-list-of-tokens-outlasts-its-limit.md) | A read that waits for the list of tokens outlasts its limit |
| [620](bug-620-a-copy-that-has-not-recovered-counts-for-a-new-token.md) | A copy that has not recovered counts for a new token |
| [621](bug-621-an-abstention-hides-a-stop.md) | An abstention hides a stop |
| [630](bug-630-a-stop-goes-unheard-while-a-load-hangs.md) | A stop goes unheard while a load hangs |
| [640](bug-640-a-long-queue-of-connections-looks-new.md) | A long queue of connections looks new, and its commits undo later writes |
| [641](bug-641-a-queue-that-is-never-empty-looks-old.md) | A queue of connections that is never empty looks old, and its commits are refused |
| [650](bug-650-a-shard-waits-for-an-emptied-node-that-it-has-left.md) | A shard waits for an emptied node that it has left |
| [651](bug-651-a-group-stalls-beside-a-congested-region.md) | A group stalls beside a congested region and a slow one |
| [660](bug-660-some-answers-come-late-on-a-busy-machine.md) | Some answers come late on a busy machine (partly open) |
| [670](bug-670-a-commit-that-replaces-very-much-cannot-be-rechecked.md) | A commit that replaces very much, or has a flipped bit, cannot be rechecked (partly open) |
| [671](bug-671-a-quiet-group-keeps-what-it-has-deleted.md) | A quiet group keeps what it has deleted |
| [672](bug-672-one-apply-goes-through-all-the-steps-of-a-long-run.md) | One apply goes through all the undo rows of a long run |
| [673](bug-673-a-delete-of-very-many-small-entities-is-kept-in-one-step.md) | A delete of very many small entities is kept in one step |
| [680](bug-680-a-recheck-is-forgotten-with-its-client.md) | A recheck is forgotten with its client |
| [681](bug-681-two-executions-wait-for-a-load-that-hangs.md) | Two executions wait for a load that hangs |
| [682](bug-682-a-replica-ignores-the-rechecks-that-contradict-it.md) | A replica ignores the rechecks that contradict it |
| [683](bug-683-a-leader-whose-entries-get-stuck-keeps-its-group.md) | A leader whose entries get stuck keeps its group |
| [684](bug-684-a-wrong-state-replaces-confirmed-copies.md) | A wrong state replaces confirmed copies |
| [685](bug-685-a-region-that-merely-lags-fills-diverged.md) | A region that merely lags fills its folder `diverged` |
| [690](bug-690-an-outvoted-copy-keeps-a-right-one-from-the-end-of-the-log.md) | An outvoted copy keeps a right one from the end of the log |
| [691](bug-691-a-node-that-moves-back-withholds-its-votes.md) | A node that moves back withholds its votes |
| [692](bug-692-a-copy-goes-back-to-the-slow-source-that-it-has-left.md) | A copy goes back to the slow source that it has left |
| [710](bug-710-a-displaced-node-makes-a-revocation-final.md) | A displaced node makes a revocation final |
| [711](bug-711-a-retired-holder-keeps-a-revocation-provisional.md) | A retired holder keeps a revocation provisional |
| [712](bug-712-a-fork-that-has-visited-three-machines-stops-the-live-cluster.md) | A fork that has visited three live machines stops the live cluster |
| [713](bug-713-a-table-that-cannot-be-opened-is-never-set-aside.md) | A store with a table that cannot be opened is never set aside |
| [714](bug-714-slow-passing-failures-condemn-a-store.md) | A disk whose passing failures are slow condemns its store |
| [715](bug-715-one-shards-witnesses-confirm-an-old-list-of-tokens.md) | One shard's witnesses let an old list of tokens count in another shard |
| [730](bug-730-projects-without-a-header-have-one-share.md) | Projects whose clients send no routing header have one share of the memory for replies |
| [731](bug-731-idle-connections-take-the-room-of-other-projects.md) | Idle connections take the room that a project must leave to the others, and close their busy connections |
| [732](bug-732-stalled-calls-take-all-of-a-workers-places.md) | Calls that wait for a majority take all of a worker's places, so that snapshot reads are refused |
| [733](bug-733-a-wide-call-that-begins-narrow-stays-narrow.md) | A wide lookup or commit that begins with room for one group stays so, and runs out of time |
| [750](bug-750-new-founders-let-a-marked-folder-start.md) | A new list of `founders` lets a marked folder start on its old machine |
| [751](bug-751-a-disk-that-fails-some-reads-condemns-its-store.md) | A disk that fails some of its reads condemns its store |
| [770](bug-770-a-counter-hides-in-the-data-folder-behind-a-link.md) | A freshness counter hides in the data folder behind a link |
| [771](bug-771-a-failing-disk-ends-the-node.md) | A disk that goes on failing ends the node |
| [772](bug-772-cert-writes-files-before-it-refuses.md) | `quorate cert` writes files before it refuses |
| [773](bug-773-a-refused-start-rewrites-the-stores-files.md) | A refused start rewrites the store's files |
| [774](bug-774-a-late-write-leaves-a-cache-stale.md) | A write that applies late leaves a client's cache stale |
| [775](bug-775-a-copy-of-a-repaired-mistake-stops-its-group.md) | A copy of a repaired mistake stops its group |
| [776](bug-776-a-counter-hides-behind-a-second-mount.md) | A freshness counter hides behind a second mount |
| [790](bug-790-leaders-that-take-turns-never-end-a-read.md) | Leaders that take turns never end a read |
| [791](bug-791-a-sound-copy-stays-behind-stopped-ones.md) | A sound copy stays behind copies that are damaged or unrepeatable (a fault of the simulator's operator) |
| [792](bug-792-an-old-entry-counts-as-a-fence-after-a-recovery.md) | An old entry counts as a fence after a recovery |
| [800](bug-800-a-loading-peer-tells-a-reader-too-little.md) | A peer that is loading a group tells a reader of too few proposals |
| [801](bug-801-a-returning-disk-brings-back-a-missed-write.md) | A disk that returns brings back a write that a read has missed |
| [810](bug-810-replicas-that-catch-up-confirm-a-flipped-bit.md) | Replicas that catch up confirm a bit that has flipped at their source |
| [811](bug-811-a-state-whose-entries-cannot-be-read-replaces-right-copies.md) | A state whose entries cannot be read replaces right copies |
| [812](bug-812-a-write-that-was-given-up-makes-another-look-late.md) | A write that a salvage has given up makes another look late (a fault of the simulator's check) |
| [813](bug-813-a-replica-that-has-missed-an-order-loses-its-copy.md) | A replica that has missed an operator's order loses its copy |
| [814](bug-814-a-leader-that-waits-out-a-lease-takes-it-for-a-stall.md) | A leader that waits out a lease takes it for a stall (only with settings of the simulator) |
| [815](bug-815-a-late-incarnation-makes-two-lost-disks-need-a-salvage.md) | A late incarnation makes two lost disks need a salvage (open) |
| [820](bug-820-a-row-changes-just-before-its-checksum.md) | A row changes just before its checksum |
| [821](bug-821-a-request-or-a-result-changes-while-it-waits.md) | A request or a result changes while it waits |
| [822](bug-822-snapshot-reads-go-backwards-after-a-group-is-mended.md) | Snapshot reads go backwards after a group is mended |
| [823](bug-823-a-snapshot-read-gets-a-view-that-is-too-old.md) | A snapshot read gets a view that is too old |
| [824](bug-824-a-view-of-the-last-confirmed-state-takes-any-amount-of-memory.md) | A view of the last confirmed state takes any amount of memory |
| [825](bug-825-unfinished-queries-hold-views-that-nobody-counts.md) | Unfinished queries hold views that nobody counts |
| [826](bug-826-a-view-from-before-a-mend-is-read-again.md) | A view from before a mend is read again |
| [827](bug-827-snapshot-reads-at-one-address-go-backwards.md) | Snapshot reads at one address go backwards (partly open) |
| [832](bug-832-a-version-that-is-too-old-is-told-to-retry.md) | A base version that is too old is told to retry |
| [833](bug-833-chosen-keys-share-their-conflicts.md) | Chosen keys share their conflicts |
| [834](bug-834-a-slow-request-is-as-old-as-its-head.md) | A slow request is taken to be as old as its head |
| [840](bug-840-threads-keep-large-blocks-that-were-freed.md) | Threads keep large blocks that others have freed |
| [841](bug-841-one-projects-connections-keep-anothers-waiting.md) | One project's connections keep another's waiting |
| [842](bug-842-projects-beyond-256-starve.md) | The connections of projects beyond 256 starve |
| [843](bug-843-a-long-vote-log-takes-the-scrubbers-time.md) | A long vote log takes all of the scrubber's time |
| [850](bug-850-a-lost-disk-retires-a-survivor.md) | A lost disk retires the node that a shard was salvaged from |
| [851](bug-851-a-restart-lets-a-lost-disks-map-win.md) | A restart during a salvage lets a lost disk's map win |
| [852](bug-852-a-small-unreadable-file-keeps-a-node-out.md) | A small file that cannot be opened keeps a node out for good |
| [853](bug-853-a-node-refuses-the-only-peers-with-a-newer-map.md) | A node that was away refuses the only peers that have a newer map |
| [854](bug-854-an-empty-node-takes-a-lost-disks-map.md) | An empty node takes the map of a lost disk |
| [855](bug-855-a-lost-disks-map-wins-just-after-a-salvage.md) | A lost disk's map wins just after a salvage |
| [856](bug-856-a-node-that-missed-a-salvage-cannot-follow-the-map.md) | A node that missed a salvage cannot follow the map (open) |
| [857](bug-857-a-lost-disk-retires-an-empty-node.md) | A lost disk tells an empty node that it is retired |
| [858](bug-858-a-lost-map-is-written-to-a-shard-that-has-none.md) | A map that was given up is written to a shard that has none |
| [870](bug-870-a-node-breaks-a-connection-and-its-commits-apply-twice.md) | A node breaks a connection, and its commits apply twice |
| [871](bug-871-a-stopping-node-leaves-a-commit-unanswered.md) | A stopping node leaves a commit unanswered |
| [872](bug-872-cancelled-calls-break-a-connection.md) | Cancelled calls break a connection, and its commits apply twice |
| [873](bug-873-a-stopping-node-ends-before-its-answers-have-left.md) | A stopping node ends before its answers have left |
| [874](bug-874-bad-calls-break-the-connection-of-a-commit.md) | Bad calls break the connection of a commit |
| [875](bug-875-cancelled-replies-fill-a-nodes-memory.md) | Cancelled replies fill a node's memory |
| [876](bug-876-idle-connections-keep-the-memory-of-their-bursts.md) | Idle connections keep the memory of their bursts |
| [877](bug-877-streams-that-never-become-calls-take-uncounted-memory.md) | Streams that never become calls take uncounted memory |
| [878](bug-878-strangers-get-honest-connections-retired.md) | Strangers get honest connections retired |
| [879](bug-879-a-retirement-fails-pythons-commits.md) | A retirement fails Python's commits |
| [890](bug-890-checking-queries-is-charged-to-nobody.md) | Checking queries is charged to nobody |
| [891](bug-891-a-leader-behind-a-narrow-link-keeps-coming-back.md) | A leader behind a narrow link keeps coming back |
| [892](bug-892-a-region-behind-a-narrow-link-holds-up-its-group.md) | A region behind a narrow link holds up its group (partly open) |
| [893](bug-893-an-entry-waits-for-a-connection-that-hangs.md) | An entry waits for a connection that hangs |
| [894](bug-894-stale-testimony-prevents-a-takeover.md) | Stale testimony prevents a takeover |
| [895](bug-895-a-slow-region-is-sent-no-large-entries.md) | A slow region is sent no large entries |
| [910](bug-910-a-slow-scrubber-passes-over-files.md) | A slow scrubber passes over files |
| [920](bug-920-stamps-stay-wrong-after-the-clocks-are-put-right.md) | Stamps stay wrong after the clocks are put right |
| [921](bug-921-clocks-that-go-back-hide-a-cursors-age.md) | Clocks that go back hide a cursor's age |
| [922](bug-922-one-clock-that-jumps-back-sets-the-stamps-back.md) | One clock that jumps back sets the stamps back |
| [923](bug-923-one-fast-clock-keeps-up-a-future-time.md) | One fast clock keeps up a future time (open) |
| [930](bug-930-a-recovery-stays-with-a-slow-disk.md) | A recovery stays with a peer whose disk is slow |
| [931](bug-931-a-slow-copy-begins-again-with-each-session.md) | A slow copy begins again with each session |
| [950](bug-950-full-peers-ignore-a-readers-question.md) | Full peers ignore a reader's question |
| [951](bug-951-a-crash-at-the-end-of-a-rebuild-counts-as-a-lost-disk.md) | A crash at the end of a rebuild counts as a lost disk (partly open) |
| [960](bug-960-a-second-salvage-skips-too-few-versions.md) | A second salvage skips too few versions of the map |
| [961](bug-961-chosen-collisions-give-wrong-answers.md) | Keys and values that are chosen to collide give wrong answers |
| [965](bug-965-connections-starve-on-a-worker-with-long-turns.md) | Connections starve on a worker whose turns are long |
| [966](bug-966-a-commit-waits-for-a-round-at-each-beat.md) | A commit waits for a round of its connection at each beat |
| [970](bug-970-a-short-stall-makes-a-node-refuse-commits-for-seconds.md) | A short stall makes a node refuse commits for seconds |
| [971](bug-971-a-busy-worker-takes-new-commits-for-old-ones.md) | A busy worker takes new commits for old ones |
| [972](bug-972-a-starved-node-refuses-ordinary-commits.md) | A starved node refuses ordinary commits (open) |
| [987](bug-987-a-cut-off-node-refuses-what-it-has-shown-from-elsewhere.md) | A cut-off node refuses a group that it has shown from elsewhere (open) |
| [988](bug-988-the-group-or-the-options-of-a-waiting-read-change.md) | The group or the options of a waiting read change |
| [989](bug-989-a-commits-reply-changes-while-it-waits.md) | A commit's reply changes while it waits |
| [990](bug-990-a-bit-flips-while-a-read-is-evaluated-or-a-commit-encoded.md) | A bit flips while a read is evaluated, or a commit is encoded |
| [991](bug-991-a-row-changes-in-a-restore.md) | A row changes in a restore |
| [993](bug-993-the-views-of-confirmed-states-raise-the-sum-of-the-limits.md) | The views of confirmed states raise the sum of the limits |
| [1000](bug-1000-a-founder-forgets-its-peers-and-takes-a-forks-map.md) | A founder forgets its peers in a crash, and takes a fork's map |
| [1001](bug-1001-founders-that-crash-and-move-take-each-other-for-a-fork.md) | Founders that crash and move take each other for a fork |
| [1011](bug-1011-bodies-that-wait-unread-take-uncounted-memory.md) | Bodies that wait unread take uncounted memory |
| [1012](bug-1012-tiny-frames-of-a-body-take-uncounted-memory.md) | Tiny frames of a body take uncounted memory |
| [1015](bug-1015-a-flipped-bit-in-a-vote-loses-a-write.md) | A bit that flips in a vote loses a chosen write |
| [1016](bug-1016-a-salvage-forgets-how-far-an-earlier-one-went.md) | A salvage forgets how far an earlier one went (partly open) |
| [1017](bug-1017-two-commits-with-one-fingerprint-are-found-in-a-minute.md) | Two commits with one fingerprint are found in a minute |
| [1020](bug-1020-a-long-read-runs-out-of-time-in-its-check.md) | A long read runs out of time in its check |
| [1030](bug-1030-a-restore-forgets-an-operators-choice.md) | A restore forgets an operator's choice |
| [1031](bug-1031-a-doubt-about-a-choice-never-ends.md) | A doubt about a choice never ends |
| [1032](bug-1032-a-repair-parts-a-confirmation-from-its-choice.md) | A repair parts a confirmation from its choice |
| [1033](bug-1033-a-state-of-last-resort-hides-its-choice.md) | A state of last resort hides its choice |
| [1040](bug-1040-a-large-commit-outlives-its-cancellation.md) | A large commit outlives its cancellation while it waits for room |
| [1060](bug-1060-two-keys-with-one-digest-let-a-query-show-two-states.md) | Two keys with one digest let a query show two states |
| [1061](bug-1061-a-node-that-restarts-itself-breaks-off-its-commits.md) | A node that restarts itself breaks off its commits |
| [1062](bug-1062-a-flipped-bit-in-a-queued-commit-restarts-its-node.md) | A flipped bit in a queued commit restarts its node |
| [1070](bug-1070-a-pause-just-before-a-write-begins-its-life.md) | A pause just before a write begins its life goes uncounted |
| [1080](bug-1080-a-question-overtakes-an-operators-order.md) | A question overtakes an operator's order, and the group stays stopped |
| [1081](bug-1081-a-suspension-goes-uncounted-in-a-forwarded-commit.md) | A suspension goes uncounted in a commit that is passed to its home |
| [1082](bug-1082-a-late-answer-to-a-repair-replaces-a-right-copy.md) | A late answer to a repair replaces a right copy |
| [1083](bug-1083-large-groups-stay-behind-under-load.md) | Large groups stay behind under load, and cannot be compared (open) |
| [1084](bug-1084-waiting-calls-outgrow-their-charge.md) | Waiting calls outgrow their charge |
