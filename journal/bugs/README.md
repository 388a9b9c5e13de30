# Bugs

Each file says how a bug showed, what caused it, how it was fixed and what that cost.
Those that are open are the [known issues](../../docs/known-issues.md). `make journal` writes this page.

- [Bug 13: a lookup shows part of a transaction](bug-13-a-lookup-shows-part-of-a-transaction.md)
- [Bug 44: certificates expire without a warning](bug-44-certificates-expire-without-warning.md)
- [Bug 46: deleted groups stay for good](bug-46-deleted-groups-stay-for-good.md)
- [Bug 48: a busy, large group never catches up](bug-48-a-busy-large-group-never-catches-up.md)
- [Bug 100: a second commit is acknowledged and never written](bug-100-a-second-commit-is-acknowledged-and-never-written.md)
- [Bug 101: optimistic reads answer stale in a dark region](bug-101-optimistic-reads-answer-stale.md)
- [Bug 102: a transaction's reads outlast their limit](bug-102-a-transactions-reads-outlast-their-limit.md)
- [Bug 120: deferred keys escape their transaction](bug-120-deferred-keys-escape-their-transaction.md)
- [Bug 121: a failed write returns and undoes a later one](bug-121-a-failed-write-undoes-a-later-one.md)
- [Bug 122: a query shows part of a transaction](bug-122-a-query-shows-part-of-a-transaction.md)
- [Bug 123: a committed transaction is rolled back](bug-123-a-committed-transaction-is-rolled-back.md)
- [Bug 124: a commit is forgotten within ten minutes](bug-124-a-commit-is-forgotten-within-ten-minutes.md)
- [Bug 125: clocks that were fast close groups and the map](bug-125-clocks-that-were-fast-close-groups.md)
- [Bug 126: slow clocks fail new writes with `UNKNOWN`](bug-126-slow-clocks-fail-new-writes.md)
- [Bug 127: one replica acknowledges what the others abort](bug-127-one-replica-acknowledges-what-the-others-abort.md)
- [Bug 128: a flipped bit in a row spreads to all replicas](bug-128-a-flipped-bit-in-a-row-spreads-to-all-replicas.md)
- [Bug 129: Rollback fails for good when a region is dark](bug-129-rollback-fails-for-good-when-a-region-is-dark.md)
- [Bug 130: two reboots beside a dark region stop four regions](bug-130-two-reboots-beside-a-dark-region-stop-four-regions.md)
- [Bug 131: a large lookup silently lacks entities](bug-131-a-large-lookup-silently-lacks-entities.md)
- [Bug 132: a region never gets through its own redials](bug-132-a-region-never-gets-through-its-own-redials.md)
- [Bug 133: an old vote undoes a later write](bug-133-an-old-vote-undoes-a-later-write.md)
- [Bug 134: a paused node executes a call that has timed out](bug-134-a-paused-node-executes-a-call-that-timed-out.md)
- [Bug 135: one put delivers a message twice](bug-135-one-put-delivers-a-message-twice.md)
- [Bug 136: busy cores starve large requests](bug-136-busy-cores-starve-large-requests.md)
- [Bug 150: cached queries take gigabytes](bug-150-cached-queries-take-gigabytes.md)
- [Bug 151: deleted rows stop the workers](bug-151-deleted-rows-stop-the-workers.md)
- [Bug 152: deleted rows block all cold reads](bug-152-deleted-rows-block-all-cold-reads.md)
- [Bug 153: long keys stayed in memory for good](bug-153-long-keys-stay-in-memory.md)
- [Bug 170: a restored store lacked rows and said nothing](bug-170-a-restored-store-lacks-rows.md)
- [Bug 171: bad blocks destroyed groups that they never held](bug-171-bad-blocks-destroy-groups-that-they-never-held.md)
- [Bug 172: three bad blocks stopped the cluster](bug-172-three-bad-blocks-stop-the-cluster.md)
- [Bug 173: a refused call makes the sound copies useless](bug-173-a-refused-call-makes-the-sound-copies-useless.md)
- [Bug 174: one bad block and a power cut stop a shard](bug-174-one-bad-block-and-a-power-cut-stop-a-shard.md)
- [Bug 175: a lost group keeps its shard from recovering](bug-175-a-lost-group-keeps-its-shard-from-recovering.md)
- [Bug 176: failed syncs of the folder destroyed the store](bug-176-failed-syncs-of-the-folder-destroy-the-store.md)
- [Bug 177: a missing segment passed for a power cut](bug-177-a-missing-segment-passes-for-a-power-cut.md)
- [Bug 178: a restore gave up writes that could be read](bug-178-a-restore-gives-up-readable-writes.md)
- [Bug 179: a bad record hides entries that the log still has](bug-179-a-bad-record-hides-entries-that-the-log-still-has.md)
- [Bug 180: a second start erased the proof that a disk was old](bug-180-a-second-start-erases-the-proof-that-a-disk-is-old.md)
- [Bug 181: `replace` writes off the last sound copy](bug-181-replace-writes-off-the-last-sound-copy.md)
- [Bug 182: two tests assumed that applies are durable](bug-182-two-tests-assume-that-applies-are-durable.md)
- [Bug 183: three good regions cannot decide a damaged slot again](bug-183-three-good-regions-cannot-decide-a-damaged-slot-again.md)
- [Bug 184: a bad sector in the old log cost the disk](bug-184-a-bad-sector-in-the-old-log-costs-the-disk.md)
- [Bug 190: a hung disk at one peer blocks a recovery](bug-190-a-hung-disk-at-one-peer-blocks-a-recovery.md)
- [Bug 191: recovery waits for a slot that nobody can decide](bug-191-recovery-waits-for-a-slot-that-nobody-can-decide.md)
- [Bug 192: one project's backlog stops the votes on another's commits](bug-192-one-projects-backlog-stops-the-votes-of-others.md)
- [Bug 193: a slow neighbour stops a group](bug-193-a-slow-neighbour-stops-a-group.md)
- [Bug 194: a stopped copy never catches up](bug-194-a-stopped-copy-never-catches-up.md)
- [Bug 210: a commit that "did nothing" is applied](bug-210-a-commit-that-did-nothing-is-applied.md)
- [Bug 211: a projection makes open transactions take gigabytes](bug-211-open-transactions-take-gigabytes.md)
- [Bug 212: a dark region blocks another's large reads](bug-212-a-dark-region-blocks-anothers-large-reads.md)
- [Bug 213: a forwarded commit outlives its token](bug-213-a-forwarded-commit-outlives-its-token.md)
- [Bug 214: wide lookups of small entities take gigabytes](bug-214-wide-lookups-of-small-entities-take-gigabytes.md)
- [Bug 215: callers that hang up fill the table of transactions](bug-215-callers-that-hang-up-fill-the-table-of-transactions.md)
- [Bug 216: a burst of expensive commits stops a project's writes](bug-216-a-burst-of-dear-commits-stops-a-projects-writes.md)
- [Bug 217: cancelled calls use up all ids](bug-217-cancelled-calls-use-up-all-ids.md)
- [Bug 218: one project's unread replies deny all others their large calls](bug-218-unread-replies-deny-other-projects-large-calls.md)
- [Bug 230: a key value moves to another database](bug-230-a-key-value-moves-to-another-database.md)
- [Bug 231: an IN filter repeats projected results](bug-231-an-in-filter-repeats-projected-results.md)
- [Bug 232: a count differs from its query's results](bug-232-a-count-differs-from-its-querys-results.md)
- [Bug 233: wide queries make open transactions take gigabytes](bug-233-open-transactions-take-gigabytes.md)
- [Bug 234: a long cursor is copied thirty times](bug-234-a-long-cursor-is-copied-thirty-times.md)
- [Bug 235: deferred keys overflow a lookup's reply](bug-235-deferred-keys-overflow-a-lookups-reply.md)
- [Bug 236: deleted rows hold up the workers](bug-236-deleted-rows-hold-up-the-workers.md)
- [Bug 237: deleted rows stop all cold reads](bug-237-deleted-rows-stop-all-cold-reads.md)
- [Bug 250: a retired node's files give a lasting admin token](bug-250-a-retired-nodes-files-give-an-admin-token.md)
- [Bug 251: a planted token cannot be revoked](bug-251-a-planted-token-cannot-be-revoked.md)
- [Bug 252: a change of authority cuts clients off](bug-252-a-change-of-authority-cuts-clients-off.md)
- [Bug 253: a displaced node waited for an operator](bug-253-a-displaced-node-waits-for-an-operator.md)
- [Bug 254: a wiped node honours a revoked token](bug-254-a-wiped-node-honours-a-revoked-token.md)
- [Bug 255: after a salvage a write follows a gap](bug-255-after-a-salvage-a-write-follows-a-gap.md)
- [Bug 256: a disk from before a salvage undid later writes](bug-256-a-disk-from-before-a-salvage-undoes-later-writes.md)
- [Bug 257: the old machines of three moved nodes formed a second majority](bug-257-old-machines-of-moved-nodes-form-a-second-majority.md)
- [Bug 258: snapshots on running machines lost a write without a warning](bug-258-snapshots-on-running-machines-lose-a-write-silently.md)
- [Bug 259: `vouch` accepted a moved folder of a node that was being drained](bug-259-vouch-accepts-a-copy-of-a-node-that-is-being-drained.md)
- [Bug 260: a wrong number of partitions erased the freshness counter](bug-260-a-wrong-number-of-partitions-erases-the-counter.md)
- [Bug 261: a reboot beside two dark regions waits for an operator](bug-261-a-reboot-beside-two-dark-regions-waits-for-an-operator.md)
- [Bug 262: three disks that are rolled back with a reboot lose a write without a warning](bug-262-three-disks-rolled-back-with-a-reboot-lose-a-write-silently.md)
- [Bug 263: a revoked token works after a move](bug-263-a-revoked-token-works-after-a-move.md)
- [Bug 264: one handshake from a stranger closes the peer port](bug-264-one-handshake-closes-the-peer-port.md)
- [Bug 265: a restart let `vouch` accept a displaced disk](bug-265-a-restart-lets-vouch-accept-a-displaced-disk.md)
- [Bug 266: the remedy for a stolen key misses a token](bug-266-the-remedy-for-a-stolen-key-misses-a-token.md)
- [Bug 267: strangers' health checks take gigabytes](bug-267-strangers-health-checks-take-gigabytes.md)
- [Bug 268: after a salvage, ids were allocated twice](bug-268-after-a-salvage-ids-are-allocated-twice.md)
- [Bug 269: a salvage ignored a copy that it had listed, and the copy was deleted](bug-269-a-salvage-ignores-and-deletes-a-copy-that-it-lists.md)
- [Bug 270: a copy of the cluster overwrote the live one](bug-270-a-copy-of-the-cluster-overwrites-the-live-one.md)
- [Bug 271: with tokens, a salvage after a replacement is impossible](bug-271-with-tokens-a-salvage-after-a-replacement-is-impossible.md)
- [Bug 272: two regions kept a copy, and two the original](bug-272-two-regions-keep-a-copy-and-two-the-original.md)
- [Bug 280: a stalled upload gets an error that is not retryable](bug-280-a-stalled-upload-is-not-retryable.md)
- [Bug 300: Node's second batch replaces its transaction](bug-300-nodes-second-batch-replaces-its-transaction.md)
- [Bug 301: Python's first query is outside its transaction](bug-301-pythons-first-query-is-outside-its-transaction.md)
- [Bug 302: two first reads begin two transactions](bug-302-two-first-reads-begin-two-transactions.md)
- [Bug 303: a query runs past its end cursor](bug-303-a-query-runs-past-its-end-cursor.md)
- [Bug 304: ndb applies a transaction twice](bug-304-ndb-applies-a-transaction-twice.md)
- [Bug 305: Java applies a transaction twice](bug-305-java-applies-a-transaction-twice.md)
- [Bug 306: Java reports a committed transaction as refused](bug-306-java-reports-a-committed-transaction-as-refused.md)
- [Bug 307: an insert that applied is told ALREADY_EXISTS](bug-307-an-insert-that-applied-is-told-already-exists.md)
- [Bug 308: a commit's reply is too large for its client](bug-308-a-commits-reply-is-too-large-for-its-client.md)
- [Bug 309: ndb counts for ever](bug-309-ndb-counts-for-ever.md)
- [Bug 320: long keys made a table unreadable](bug-320-long-keys-make-a-table-unreadable.md)
- [Bug 321: a forward waits at a paused leader](bug-321-a-forward-waits-at-a-paused-leader.md)
- [Bug 322: a read error of a moment lost a group](bug-322-a-read-error-of-a-moment-loses-a-group.md)
- [Bug 323: `restore-store` took the older of two kept stores](bug-323-restore-store-takes-the-older-store.md)
- [Bug 324: a lost target of a move stopped its shard](bug-324-a-lost-target-of-a-move-stops-its-shard.md)
- [Bug 325: a repair costs a vote](bug-325-a-repair-costs-a-vote.md)
- [Bug 326: a replica that is short of memory votes once a second](bug-326-a-replica-that-is-short-of-memory-votes-once-a-second.md)
- [Bug 327: dark bulk connections stall a recovery](bug-327-dark-bulk-connections-stall-a-recovery.md)
- [Bug 328: `cluster drain` ended at once behind a balancer](bug-328-drain-ends-at-once-behind-a-balancer.md)
- [Bug 329: declared indexes filled the map](bug-329-declared-indexes-fill-the-map.md)
- [Bug 330: a forward waits for a hung disk](bug-330-a-forward-waits-for-a-hung-disk.md)
- [Bug 331: one shard's stuck groups block another's recovery](bug-331-one-shards-stuck-groups-block-anothers-recovery.md)
- [Bug 332: restoring one store got two others deleted](bug-332-restoring-one-store-gets-two-others-deleted.md)
- [Bug 333: clocks that were fast close the counter of ids](bug-333-clocks-that-were-fast-close-the-counter-of-ids.md)
- [Bug 334: blob files used up the open files](bug-334-blob-files-use-up-the-open-files.md)
- [Bug 335: a stranger fails a waiting node's liveness](bug-335-a-stranger-fails-a-waiting-nodes-liveness.md)
- [Bug 336: a node whose clock says 1970 does not start](bug-336-a-node-whose-clock-says-1970-does-not-start.md)
- [Bug 340: a restart erases a wrong copy before it is saved](bug-340-a-restart-erases-a-wrong-copy-before-it-is-saved.md)
- [Bug 341: a disk that hangs on reads slows every region's writes](bug-341-a-disk-that-hangs-on-reads-slows-every-regions-writes.md)
- [Bug 342: a read that hangs fills the node's memory](bug-342-a-read-that-hangs-fills-the-nodes-memory.md)
- [Bug 343: a slow region keeps serving its wrong copy](bug-343-a-slow-region-keeps-serving-its-wrong-copy.md)
- [Bug 344: `verify` passes a wrong index](bug-344-verify-passes-a-wrong-index.md)
- [Bug 345: two keeps stop a group in all regions](bug-345-two-keeps-stop-a-group-in-all-regions.md)
- [Bug 346: `keep` claims to have told a dark region](bug-346-keep-claims-to-have-told-a-dark-region.md)
- [Bug 347: a second of silence restarts a repair](bug-347-a-second-of-silence-restarts-a-repair.md)
- [Bug 348: a restart during a repair condemns the right copies](bug-348-a-restart-during-a-repair-condemns-the-right-copies.md)
- [Bug 349: a transaction reads the wrong copy after its repair](bug-349-a-transaction-reads-the-wrong-copy-after-its-repair.md)
- [Bug 400: a commit that wrote some groups says that it did nothing](bug-400-a-commit-that-wrote-some-groups-says-it-did-nothing.md)
- [Bug 401: a commit is sent again with a revoked token](bug-401-a-commit-is-sent-again-with-a-revoked-token.md)
- [Bug 402: Rollback fails although a majority can tell](bug-402-rollback-fails-although-a-majority-can-tell.md)
- [Bug 403: Rollback fails under an overload that lasts](bug-403-rollback-fails-under-an-overload-that-lasts.md)
- [Bug 410: a masked write drops out of the indexes](bug-410-a-masked-write-drops-out-of-the-indexes.md)
- [Bug 411: a base version passes after a delete in the same commit](bug-411-a-base-version-passes-after-a-delete.md)
- [Bug 412: a commit of exactly 100,000 mutations is refused](bug-412-a-commit-of-the-most-mutations-is-refused.md)
- [Bug 413: a batch with long positions overflows its reply](bug-413-a-batch-with-long-positions-overflows-its-reply.md)
- [Bug 414: ndb hides a whole batch, and its query then shows two states](bug-414-ndb-hides-a-whole-batch.md)
- [Bugs 415 and 1200: a stored cursor is taken for a continuation](bug-415-a-stored-cursor-is-taken-for-a-continuation.md)
- [Bug 420: a salvage that succeeds reports a failure](bug-420-a-salvage-that-succeeds-reports-a-failure.md)
- [Bug 430: garbage was subtracted twice from the live data](bug-430-garbage-is-subtracted-twice.md)
- [Bug 431: a restore dropped rows that it could read](bug-431-a-restore-drops-rows-that-it-can-read.md)
- [Bug 440: a distant replica is never asked again](bug-440-a-distant-replica-is-never-asked-again.md)
- [Bug 441: a late incarnation hides the holder that served](bug-441-a-late-incarnation-hides-the-holder-that-served.md)
- [Bug 442: a copy of an outvoted copy is served](bug-442-a-copy-of-an-outvoted-copy-is-served.md)
- [Bug 450: one replica acknowledges a wrong execution](bug-450-one-replica-acknowledges-a-wrong-execution.md)
- [Bug 451: a flipped bit in a cached key hides a row](bug-451-a-flipped-bit-in-a-cached-key-hides-a-row.md)
- [Bug 452: a read is answered in the instant of a stop](bug-452-a-read-is-answered-in-the-instant-of-a-stop.md)
- [Bug 460: a restart waits for the witnesses of its stop](bug-460-a-restart-waits-for-the-witnesses-of-its-stop.md)
- [Bug 461: a salvage reached only some replicas](bug-461-a-salvage-reaches-only-some-replicas.md)
- [Bug 462: a node that returned after its clone was taken for a fork](bug-462-a-node-that-returns-after-its-clone-is-taken-for-a-fork.md)
- [Bug 463: old machines that reach only each other serve](bug-463-old-machines-that-reach-only-each-other-serve.md)
- [Bug 464: a node that joined later could not recognise a fork](bug-464-a-node-that-joined-later-cannot-recognise-a-fork.md)
- [Bug 470: an early recovery hides an old list of tokens](bug-470-an-early-recovery-hides-an-old-list-of-tokens.md)
- [Bug 471: an orderly stop beside a dark region leaves the tokens unconfirmed](bug-471-an-orderly-stop-leaves-the-tokens-unconfirmed.md)
- [Bug 480: a page that waits for half an hour stops the node](bug-480-a-page-that-waits-for-half-an-hour-stops-the-node.md)
- [Bug 481: a vote far beyond the log makes the next leader run out of memory](bug-481-a-vote-far-beyond-the-log-exhausts-the-next-leader.md)
- [Bug 482: a condemned copy withholds its log from a replica that has nothing](bug-482-a-condemned-copy-withholds-its-log.md)
- [Bug 483: a group waits for a long copy](bug-483-a-group-waits-for-a-long-copy.md)
- [Bug 484: a group never reaches a distant vote](bug-484-a-group-never-reaches-a-distant-vote.md)
- [Bug 485: writes go back and forth at a leader that is not well](bug-485-writes-go-back-and-forth-at-an-unwell-leader.md)
- [Bug 486: health checks queue up on a busy node](bug-486-health-checks-queue-up-on-a-busy-node.md)
- [Bug 490: a read at a node that is starting outlasts its limit](bug-490-a-read-at-a-starting-node-outlasts-its-limit.md)
- [Bug 491: two attempts to keep a copy aside leave an empty file](bug-491-two-attempts-to-keep-a-copy-aside-leave-an-empty-file.md)
- [Bug 499: a moved node gives way just after it has recovered](bug-499-a-moved-node-gives-way-just-after-it-has-recovered.md)
- [Bug 500: a cut-off node serves an unconfirmed snapshot](bug-500-a-cut-off-node-serves-an-unconfirmed-snapshot.md)
- [Bug 501: a group waits for a second execution](bug-501-a-group-waits-for-a-second-execution.md)
- [Bug 502: a bit flips where one node works alone](bug-502-a-bit-flips-where-one-node-works-alone.md)
- [Bug 503: a transaction changes before it is executed](bug-503-a-transaction-changes-before-it-is-executed.md)
- [Bug 504: a key changes in a memtable](bug-504-a-key-changes-in-a-memtable.md)
- [Bug 505: a restarted node refuses a snapshot read](bug-505-a-restarted-node-refuses-a-snapshot-read.md)
- [Bug 506: the only execution in reach is wrong](bug-506-the-only-execution-in-reach-is-wrong.md)
- [Bug 507: forgotten votes that arrive late release their slot](bug-507-forgotten-votes-that-arrive-late-release-their-slot.md)
- [Bug 508: a replica that cannot catch up blocks the last resort](bug-508-a-replica-that-cannot-catch-up-blocks-the-last-resort.md)
- [Bug 509: disputed copies count for the last resort](bug-509-disputed-copies-count-for-the-last-resort.md)
- [Bug 510: a disk of a fork was let in at its original's address](bug-510-a-forks-disk-at-a-live-address-is-let-in.md)
- [Bug 511: orderly reboots beside a dark region left the tokens unconfirmed](bug-511-reboots-beside-a-dark-region-leave-the-tokens-unconfirmed.md)
- [Bug 512: the old node of a move could be retired with the last copy of a group](bug-512-the-old-node-of-a-move-is-retired-with-the-last-copy-of-a-group.md)
- [Bug 513: a node that stood by never found peers that had all moved](bug-513-a-node-that-stands-by-never-finds-peers-that-have-moved.md)
- [Bug 514: a node that was not copied follows a fork while it is alone](bug-514-a-node-that-was-not-copied-follows-a-fork-while-it-is-alone.md)
- [Bug 515: members that moved and came back were taken for a fork](bug-515-members-that-move-and-come-back-are-taken-for-a-fork.md)
- [Bug 516: the old machines of a prepared move of all nodes served](bug-516-the-old-machines-of-a-prepared-move-of-all-nodes-serve.md)
- [Bug 517: a node whose `founders` name a fork joins it](bug-517-a-node-whose-founders-name-a-fork-joins-it.md)
- [Bug 518: corrected `founders` did not help a node that knew few places](bug-518-corrected-founders-do-not-help-a-node-that-knows-few-places.md)
- [Bug 520: a commit that waited for its node to start undoes a later write](bug-520-a-commit-waits-for-its-node-to-start.md)
- [Bug 521: a commit is sent again while its cancellation lies unread](bug-521-a-cancellation-lies-unread.md)
- [Bug 522: requests age unnoticed behind a socket that is read steadily](bug-522-requests-age-behind-a-socket-that-is-read-steadily.md)
- [Bug 523: a machine that was suspended sends commits that have long failed](bug-523-a-suspended-machine-sends-old-commits.md)
- [Bug 524: ndb is not recognised with TLS](bug-524-ndb-is-not-recognised-with-tls.md)
- [Bug 525: the generated clients of Node and Java store cursors too](bug-525-generated-clients-store-cursors-too.md)
- [Bug 530: a restart forgets what a replica lacks](bug-530-a-restart-forgets-what-a-replica-lacks.md)
- [Bug 532: a segment that is cut short passes for a power cut](bug-532-a-segment-that-is-cut-short-passes-for-a-power-cut.md)
- [Bug 533: two lost disks take the proof of who served](bug-533-two-lost-disks-take-the-proof-of-who-served.md)
- [Bug 534: damage hides the verdict on an outvoted copy](bug-534-damage-hides-the-verdict-on-an-outvoted-copy.md)
- [Bug 535: rows that make no sense stop the node](bug-535-rows-that-make-no-sense-stop-the-node.md)
- [Bug 536: a client waits for ever for a load that hangs](bug-536-a-client-waits-for-ever-for-a-load-that-hangs.md)
- [Bug 537: a transfer loses the entries that were voted on before it](bug-537-a-transfer-loses-the-entries-that-were-voted-on-before-it.md)
- [Bug 538: a small state reads all of the large one that it replaces](bug-538-a-small-state-reads-all-of-a-large-one.md)
- [Bug 539: a passing read error takes a confirmation](bug-539-a-passing-read-error-takes-a-confirmation.md)
- [Bug 540: a claim that crosses a salvage allows a stale read](bug-540-a-claim-that-crosses-a-salvage-allows-a-stale-read.md)
- [Bug 541: waiting calls hold more than they are charged](bug-541-waiting-calls-hold-more-than-they-are-charged.md)
- [Bug 542: large replies take gigabytes](bug-542-large-replies-take-gigabytes.md)
- [Bug 544: a paused call keeps its worker's ids](bug-544-a-paused-call-keeps-its-workers-ids.md)
- [Bug 545: an unwell leader asks only its nearest peer](bug-545-an-unwell-leader-asks-only-its-nearest-peer.md)
- [Bug 546: a forgotten majority releases its slot](bug-546-a-forgotten-majority-releases-its-slot.md)
- [Bug 547: replies from other nodes wait uncounted](bug-547-replies-from-other-nodes-wait-uncounted.md)
- [Bug 548: the limits on memory add up to more than was promised](bug-548-the-limits-on-memory-add-up-to-more-than-was-promised.md)
- [Bug 550: a busy machine makes an honest newcomer a stranger](bug-550-a-busy-machine-makes-a-newcomer-a-stranger.md)
- [Bug 551: a deadline hides that there is no majority](bug-551-a-deadline-hides-that-there-is-no-majority.md)
- [Bug 560: two retired nodes' files plant a token](bug-560-two-retired-nodes-files-plant-a-token.md)
- [Bug 561: hearsay lifts a provisional revocation](bug-561-hearsay-lifts-a-provisional-revocation.md)
- [Bug 562: a second start after an orderly stop leaves the tokens unconfirmed](bug-562-a-second-start-after-an-orderly-stop-leaves-the-tokens-unconfirmed.md)
- [Bug 563: slow histories keep a repair from beginning](bug-563-slow-histories-keep-a-repair-from-beginning.md)
- [Bug 564: a folder `diverged` that cannot be written stops the node](bug-564-a-folder-that-cannot-be-written-stops-the-node.md)
- [Bug 565: a commit of many long keys takes seconds at every replica](bug-565-a-commit-of-many-long-keys-takes-seconds.md)
- [Bug 566: a commit's allocated keys are not counted as memory](bug-566-allocated-keys-are-not-counted.md)
- [Bug 567: a missing entity has a false conflict](bug-567-a-missing-entity-has-a-false-conflict.md)
- [Bug 568: a displaced node that is cut off serves a revoked token](bug-568-a-displaced-node-serves-a-revoked-token.md)
- [Bug 569: `vouch` succeeds for an image from before the cluster's creation](bug-569-vouch-succeeds-for-an-image-from-before-creation.md)
- [Bug 570: three retired nodes' files deceive a wiped node](bug-570-three-retired-nodes-files-deceive-a-wiped-node.md)
- [Bug 571: a displaced node confirms an old list of tokens](bug-571-a-displaced-node-confirms-an-old-list-of-tokens.md)
- [Bug 572: a copy that has not recovered makes a revocation final](bug-572-an-unrecovered-copy-makes-a-revocation-final.md)
- [Bug 573: a kill early in the start after an orderly stop leaves the tokens unconfirmed](bug-573-an-early-kill-leaves-the-tokens-unconfirmed.md)
- [Bug 574: a shard that is cut off calls a new token unknown](bug-574-a-shard-that-is-cut-off-calls-a-new-token-unknown.md)
- [Bug 575: a restart forgets whose lists were confirmed](bug-575-a-restart-forgets-whose-lists-were-confirmed.md)
- [Bug 576: uncopied nodes of three regions follow a fork](bug-576-uncopied-nodes-of-three-regions-follow-a-fork.md)
- [Bug 581: a new token is called unknown at a node that has just been cut off](bug-581-a-new-token-is-called-unknown.md)
- [Bug 582: slow disks leave the tokens unconfirmed](bug-582-slow-disks-leave-the-tokens-unconfirmed.md)
- [Bug 590: a write stops a group that two regions have yet to fetch](bug-590-a-write-stops-a-group-that-two-regions-have-yet-to-fetch.md)
- [Bug 591: a snapshot read waits for ever for a load that hangs](bug-591-a-snapshot-read-waits-for-a-load-that-hangs.md)
- [Bug 592: a snapshot read waits for a transfer](bug-592-a-snapshot-read-waits-for-a-transfer.md)
- [Bug 593: a lost confirmation outlasts the executions](bug-593-a-lost-confirmation-outlasts-the-executions.md)
- [Bug 594: an installed state loses its confirmation](bug-594-an-installed-state-loses-its-confirmation.md)
- [Bug 595: the end of a disk's outage condemns its store](bug-595-the-end-of-an-outage-condemns-a-store.md)
- [Bug 596: two formats share one number](bug-596-two-formats-share-one-number.md)
- [Bug 597: `demo add-node` returns before its node serves](bug-597-add-node-returns-before-its-node-serves.md)
- [Bug 600: a replica that lags overlooks a dispute](bug-600-a-replica-that-lags-overlooks-a-dispute.md)
- [Bug 601: three copies outvote a peer that has stopped the group](bug-601-three-copies-outvote-a-peer-that-has-stopped.md)
- [Bug 602: a difference that has long been settled stops a group](bug-602-a-settled-difference-stops-a-group.md)
- [Bug 603: a last resort stops a group in the step that answers a read](bug-603-a-last-resort-stops-a-group-as-it-answers-a-read.md)
- [Bug 610: a node on a disk from before all nodes moved is taken for a fork](bug-610-a-node-on-a-disk-from-before-all-moved-is-taken-for-a-fork.md)
- [Bug 611: a read that waits for the list of tokens outlasts its limit](bug-611-a-read-that-waits-for-the-list-of-tokens-outlasts-its-limit.md)
- [Bug 620: a copy that has not recovered counts for a new token](bug-620-a-copy-that-has-not-recovered-counts-for-a-new-token.md)
- [Bug 621: an abstention hides a stop](bug-621-an-abstention-hides-a-stop.md)
- [Bug 630: a stop goes unheard while a load hangs](bug-630-a-stop-goes-unheard-while-a-load-hangs.md)
- [Bug 640: a long queue of connections looks new, and its commits undo later writes](bug-640-a-long-queue-of-connections-looks-new.md)
- [Bug 641: a queue of connections that is never empty looks old, and its commits are refused](bug-641-a-queue-that-is-never-empty-looks-old.md)
- [Bug 650: a shard waits for an emptied node that it has left](bug-650-a-shard-waits-for-an-emptied-node-that-it-has-left.md)
- [Bug 651: a group stalls beside a congested region and a slow one](bug-651-a-group-stalls-beside-a-congested-region.md)
- [Bug 660: some answers come late on a busy machine](bug-660-some-answers-come-late-on-a-busy-machine.md)
- [Bug 670: a commit that replaces very much, or has a flipped bit, cannot be rechecked](bug-670-a-commit-that-replaces-very-much-cannot-be-rechecked.md)
- [Bug 671: a quiet group keeps what it has deleted](bug-671-a-quiet-group-keeps-what-it-has-deleted.md)
- [Bug 672: one apply goes through all the undo rows of a long run](bug-672-one-apply-goes-through-all-the-steps-of-a-long-run.md)
- [Bug 673: a delete of very many small entities is kept in one step](bug-673-a-delete-of-very-many-small-entities-is-kept-in-one-step.md)
- [Bug 680: a recheck is forgotten with its client](bug-680-a-recheck-is-forgotten-with-its-client.md)
- [Bug 681: two executions wait for a load that hangs](bug-681-two-executions-wait-for-a-load-that-hangs.md)
- [Bug 682: a replica ignores the rechecks that contradict it](bug-682-a-replica-ignores-the-rechecks-that-contradict-it.md)
- [Bug 683: a leader whose entries get stuck keeps its group](bug-683-a-leader-whose-entries-get-stuck-keeps-its-group.md)
- [Bug 684: a wrong state replaces confirmed copies](bug-684-a-wrong-state-replaces-confirmed-copies.md)
- [Bug 685: a region that merely lags fills its folder `diverged`](bug-685-a-region-that-merely-lags-fills-diverged.md)
- [Bug 690: an outvoted copy keeps a right one from the end of the log](bug-690-an-outvoted-copy-keeps-a-right-one-from-the-end-of-the-log.md)
- [Bug 691: a node that moves back withholds its votes](bug-691-a-node-that-moves-back-withholds-its-votes.md)
- [Bug 692: a copy goes back to the slow source that it has left](bug-692-a-copy-goes-back-to-the-slow-source-that-it-has-left.md)
- [Bug 710: a displaced node makes a revocation final](bug-710-a-displaced-node-makes-a-revocation-final.md)
- [Bug 711: a retired holder keeps a revocation provisional](bug-711-a-retired-holder-keeps-a-revocation-provisional.md)
- [Bug 712: a fork that has visited three live machines stops the live cluster](bug-712-a-fork-that-has-visited-three-machines-stops-the-live-cluster.md)
- [Bug 713: a store with a table that cannot be opened is never set aside](bug-713-a-table-that-cannot-be-opened-is-never-set-aside.md)
- [Bug 714: a disk whose passing failures are slow condemns its store](bug-714-slow-passing-failures-condemn-a-store.md)
- [Bug 715: one shard's witnesses let an old list of tokens count in another shard](bug-715-one-shards-witnesses-confirm-an-old-list-of-tokens.md)
- [Bug 730: projects whose clients send no routing header have one share of the memory for replies](bug-730-projects-without-a-header-have-one-share.md)
- [Bug 731: idle connections take the room that a project must leave to the others, and close their busy connections](bug-731-idle-connections-take-the-room-of-other-projects.md)
- [Bug 732: calls that wait for a majority take all of a worker's places](bug-732-stalled-calls-take-all-of-a-workers-places.md)
- [Bug 733: a wide call that begins narrow stays narrow, and runs out of time](bug-733-a-wide-call-that-begins-narrow-stays-narrow.md)
- [Bug 750: a new list of `founders` lets a marked folder start on its old machine](bug-750-new-founders-let-a-marked-folder-start.md)
- [Bug 751: a disk that fails some of its reads condemns its store](bug-751-a-disk-that-fails-some-reads-condemns-its-store.md)
- [Bug 770: a freshness counter hides in the data folder behind a link](bug-770-a-counter-hides-in-the-data-folder-behind-a-link.md)
- [Bug 771: a disk that goes on failing ends the node](bug-771-a-failing-disk-ends-the-node.md)
- [Bug 772: `quorate cert` writes files before it refuses](bug-772-cert-writes-files-before-it-refuses.md)
- [Bug 773: a refused start rewrites the store's files](bug-773-a-refused-start-rewrites-the-stores-files.md)
- [Bug 774: a write that applies late leaves a client's cache stale](bug-774-a-late-write-leaves-a-cache-stale.md)
- [Bug 775: a copy of a repaired mistake stops its group](bug-775-a-copy-of-a-repaired-mistake-stops-its-group.md)
- [Bug 776: a freshness counter hides behind a second mount](bug-776-a-counter-hides-behind-a-second-mount.md)
- [Bug 790: leaders that take turns never end a read](bug-790-leaders-that-take-turns-never-end-a-read.md)
- [Bug 791: a sound copy stays behind copies that are damaged or unrepeatable](bug-791-a-sound-copy-stays-behind-stopped-ones.md)
- [Bug 792: an old entry counts as a fence after a recovery](bug-792-an-old-entry-counts-as-a-fence-after-a-recovery.md)
- [Bug 800: a peer that is loading a group tells a reader of too few proposals](bug-800-a-loading-peer-tells-a-reader-too-little.md)
- [Bug 801: a disk that returns brings back a write that a read has missed](bug-801-a-returning-disk-brings-back-a-missed-write.md)
- [Bug 810: replicas that catch up confirm a bit that has flipped at their source](bug-810-replicas-that-catch-up-confirm-a-flipped-bit.md)
- [Bug 811: a state whose entries cannot be read replaces right copies](bug-811-a-state-whose-entries-cannot-be-read-replaces-right-copies.md)
- [Bug 812: a write that a salvage has given up makes another look late](bug-812-a-write-that-was-given-up-makes-another-look-late.md)
- [Bug 813: a replica that has missed an operator's order loses its copy](bug-813-a-replica-that-has-missed-an-order-loses-its-copy.md)
- [Bug 814: a leader that waits out a lease takes it for a stall](bug-814-a-leader-that-waits-out-a-lease-takes-it-for-a-stall.md)
- [Bug 815: a late incarnation makes two lost disks need a salvage](bug-815-a-late-incarnation-makes-two-lost-disks-need-a-salvage.md)
- [Bug 820: a row changes just before its checksum](bug-820-a-row-changes-just-before-its-checksum.md)
- [Bug 821: a request or a result changes while it waits](bug-821-a-request-or-a-result-changes-while-it-waits.md)
- [Bug 822: snapshot reads go backwards after a group is mended](bug-822-snapshot-reads-go-backwards-after-a-group-is-mended.md)
- [Bug 823: a snapshot read gets a view that is too old](bug-823-a-snapshot-read-gets-a-view-that-is-too-old.md)
- [Bug 824: a view of the last confirmed state takes any amount of memory](bug-824-a-view-of-the-last-confirmed-state-takes-any-amount-of-memory.md)
- [Bug 825: unfinished queries hold views that nobody counts](bug-825-unfinished-queries-hold-views-that-nobody-counts.md)
- [Bug 826: a view from before a mend is read again](bug-826-a-view-from-before-a-mend-is-read-again.md)
- [Bug 827: snapshot reads at one address go backwards](bug-827-snapshot-reads-at-one-address-go-backwards.md)
- [Bug 832: a base version that is too old is told to retry](bug-832-a-version-that-is-too-old-is-told-to-retry.md)
- [Bug 833: chosen keys share their conflicts](bug-833-chosen-keys-share-their-conflicts.md)
- [Bug 834: a slow request is taken to be as old as its head](bug-834-a-slow-request-is-as-old-as-its-head.md)
- [Bug 840: threads keep large blocks that others have freed](bug-840-threads-keep-large-blocks-that-were-freed.md)
- [Bug 841: one project's connections keep another's waiting](bug-841-one-projects-connections-keep-anothers-waiting.md)
- [Bug 842: the connections of projects beyond 256 starve](bug-842-projects-beyond-256-starve.md)
- [Bug 843: a long vote log takes all of the scrubber's time](bug-843-a-long-vote-log-takes-the-scrubbers-time.md)
- [Bug 850: a lost disk retires the node that a shard was salvaged from](bug-850-a-lost-disk-retires-a-survivor.md)
- [Bug 851: a restart during a salvage lets a lost disk's map win](bug-851-a-restart-lets-a-lost-disks-map-win.md)
- [Bug 852: a small file that cannot be opened keeps a node out for good](bug-852-a-small-unreadable-file-keeps-a-node-out.md)
- [Bug 853: a node that was away refuses the only peers that have a newer map](bug-853-a-node-refuses-the-only-peers-with-a-newer-map.md)
- [Bug 854: an empty node takes the map of a lost disk](bug-854-an-empty-node-takes-a-lost-disks-map.md)
- [Bug 855: a lost disk's map wins just after a salvage](bug-855-a-lost-disks-map-wins-just-after-a-salvage.md)
- [Bug 856: a node that missed a salvage cannot follow the map](bug-856-a-node-that-missed-a-salvage-cannot-follow-the-map.md)
- [Bug 857: a lost disk tells an empty node that it is retired](bug-857-a-lost-disk-retires-an-empty-node.md)
- [Bug 858: a map that was given up is written to a shard that has none](bug-858-a-lost-map-is-written-to-a-shard-that-has-none.md)
- [Bug 870: a node breaks a connection, and its commits apply twice](bug-870-a-node-breaks-a-connection-and-its-commits-apply-twice.md)
- [Bug 871: a stopping node leaves a commit unanswered](bug-871-a-stopping-node-leaves-a-commit-unanswered.md)
- [Bug 872: cancelled calls break a connection, and its commits apply twice](bug-872-cancelled-calls-break-a-connection.md)
- [Bug 873: a stopping node ends before its answers have left](bug-873-a-stopping-node-ends-before-its-answers-have-left.md)
- [Bug 874: bad calls break the connection of a commit](bug-874-bad-calls-break-the-connection-of-a-commit.md)
- [Bug 875: cancelled replies fill a node's memory](bug-875-cancelled-replies-fill-a-nodes-memory.md)
- [Bug 876: idle connections keep the memory of their bursts](bug-876-idle-connections-keep-the-memory-of-their-bursts.md)
- [Bug 877: streams that never become calls take uncounted memory](bug-877-streams-that-never-become-calls-take-uncounted-memory.md)
- [Bug 878: strangers get honest connections retired](bug-878-strangers-get-honest-connections-retired.md)
- [Bug 879: a retirement fails Python's commits](bug-879-a-retirement-fails-pythons-commits.md)
- [Bug 890: checking queries is charged to nobody](bug-890-checking-queries-is-charged-to-nobody.md)
- [Bug 891: a leader behind a narrow link keeps coming back](bug-891-a-leader-behind-a-narrow-link-keeps-coming-back.md)
- [Bug 892: a region behind a narrow link holds up its group](bug-892-a-region-behind-a-narrow-link-holds-up-its-group.md)
- [Bug 893: an entry waits for a connection that hangs](bug-893-an-entry-waits-for-a-connection-that-hangs.md)
- [Bug 894: stale testimony prevents a takeover](bug-894-stale-testimony-prevents-a-takeover.md)
- [Bug 895: a slow region is sent no large entries](bug-895-a-slow-region-is-sent-no-large-entries.md)
- [Bug 910: a slow scrubber passes over files](bug-910-a-slow-scrubber-passes-over-files.md)
- [Bug 920: stamps stay wrong after the clocks are put right](bug-920-stamps-stay-wrong-after-the-clocks-are-put-right.md)
- [Bug 921: clocks that go back hide a cursor's age](bug-921-clocks-that-go-back-hide-a-cursors-age.md)
- [Bug 922: one clock that jumps back sets the stamps back](bug-922-one-clock-that-jumps-back-sets-the-stamps-back.md)
- [Bug 923: one fast clock keeps up a future time (open)](bug-923-one-fast-clock-keeps-up-a-future-time.md)
- [Bug 930: a recovery stays with a peer whose disk is slow](bug-930-a-recovery-stays-with-a-slow-disk.md)
- [Bug 931: a slow copy begins again with each session](bug-931-a-slow-copy-begins-again-with-each-session.md)
- [Bug 950: full peers ignore a reader's question](bug-950-full-peers-ignore-a-readers-question.md)
- [Bug 951: a crash at the end of a rebuild counts as a lost disk](bug-951-a-crash-at-the-end-of-a-rebuild-counts-as-a-lost-disk.md)
- [Bug 960: a second salvage skips too few versions of the map](bug-960-a-second-salvage-skips-too-few-versions.md)
- [Bug 961: keys and values that are chosen to collide give wrong answers](bug-961-chosen-collisions-give-wrong-answers.md)
- [Bug 965: connections starve on a worker whose turns are long](bug-965-connections-starve-on-a-worker-with-long-turns.md)
- [Bug 966: a commit waits for a round of its connection at each beat](bug-966-a-commit-waits-for-a-round-at-each-beat.md)
- [Bug 970: a short stall makes a node refuse commits for seconds](bug-970-a-short-stall-makes-a-node-refuse-commits-for-seconds.md)
- [Bug 971: a busy worker takes new commits for old ones](bug-971-a-busy-worker-takes-new-commits-for-old-ones.md)
- [Bug 972: a starved node refuses ordinary commits](bug-972-a-starved-node-refuses-ordinary-commits.md)
- [Bug 987: a cut-off node refuses a group that it has shown from elsewhere](bug-987-a-cut-off-node-refuses-what-it-has-shown-from-elsewhere.md)
- [Bug 988: the group or the options of a waiting read change](bug-988-the-group-or-the-options-of-a-waiting-read-change.md)
- [Bug 989: a commit's reply changes while it waits](bug-989-a-commits-reply-changes-while-it-waits.md)
- [Bug 990: a bit flips while a read is evaluated, or a commit is encoded](bug-990-a-bit-flips-while-a-read-is-evaluated-or-a-commit-encoded.md)
- [Bug 991: a row changes in a restore](bug-991-a-row-changes-in-a-restore.md)
- [Bug 993: the views of confirmed states raise the sum of the limits](bug-993-the-views-of-confirmed-states-raise-the-sum-of-the-limits.md)
- [Bug 1000: a founder forgets its peers in a crash, and takes a fork's map](bug-1000-a-founder-forgets-its-peers-and-takes-a-forks-map.md)
- [Bug 1001: founders that crash and move take each other for a fork](bug-1001-founders-that-crash-and-move-take-each-other-for-a-fork.md)
- [Bug 1011: bodies that wait unread take uncounted memory](bug-1011-bodies-that-wait-unread-take-uncounted-memory.md)
- [Bug 1012: tiny frames of a body take uncounted memory](bug-1012-tiny-frames-of-a-body-take-uncounted-memory.md)
- [Bug 1015: a bit that flips in a vote loses a chosen write](bug-1015-a-flipped-bit-in-a-vote-loses-a-write.md)
- [Bug 1016: a salvage forgets how far an earlier one went](bug-1016-a-salvage-forgets-how-far-an-earlier-one-went.md)
- [Bug 1017: two commits with one fingerprint are found in a minute](bug-1017-two-commits-with-one-fingerprint-are-found-in-a-minute.md)
- [Bug 1020: a long read runs out of time in its check](bug-1020-a-long-read-runs-out-of-time-in-its-check.md)
- [Bug 1030: a restore forgets an operator's choice](bug-1030-a-restore-forgets-an-operators-choice.md)
- [Bug 1031: a doubt about a choice never ends](bug-1031-a-doubt-about-a-choice-never-ends.md)
- [Bug 1032: a repair parts a confirmation from its choice](bug-1032-a-repair-parts-a-confirmation-from-its-choice.md)
- [Bug 1033: a state of last resort hides its choice](bug-1033-a-state-of-last-resort-hides-its-choice.md)
- [Bug 1040: a large commit outlives its cancellation while it waits for room](bug-1040-a-large-commit-outlives-its-cancellation.md)
- [Bug 1060: two keys with one digest let a query show two states](bug-1060-two-keys-with-one-digest-let-a-query-show-two-states.md)
- [Bug 1061: a node that restarts itself breaks off its commits](bug-1061-a-node-that-restarts-itself-breaks-off-its-commits.md)
- [Bug 1062: a flipped bit in a queued commit restarts its node](bug-1062-a-flipped-bit-in-a-queued-commit-restarts-its-node.md)
- [Bug 1070: a pause just before a write begins its life goes uncounted](bug-1070-a-pause-just-before-a-write-begins-its-life.md)
- [Bug 1080: a question overtakes an operator's order, and the group stays stopped](bug-1080-a-question-overtakes-an-operators-order.md)
- [Bug 1081: a suspension goes uncounted in a commit that is passed to its home](bug-1081-a-suspension-goes-uncounted-in-a-forwarded-commit.md)
- [Bug 1082: a late answer to a repair replaces a right copy](bug-1082-a-late-answer-to-a-repair-replaces-a-right-copy.md)
- [Bug 1083: large groups stay behind under load, and cannot be compared](bug-1083-large-groups-stay-behind-under-load.md)
- [Bug 1084: waiting calls outgrow their charge](bug-1084-waiting-calls-outgrow-their-charge.md)
- [Bugs 1201 and 1350: reserved ids are allocated again](bug-1201-reserved-ids-are-allocated-again.md)
- [Bug 1202: a revoked token reads at a node that is cut off](bug-1202-a-revoked-token-reads-at-a-node-that-is-cut-off.md)
- [Bug 1250: a throttled replica falls behind for good, and stops its group](bug-1250-a-throttled-replica-falls-behind-for-good.md)
- [Bug 1354: silent differences from Datastore](bug-1354-silent-differences-from-datastore.md)
- [Bug 1356: a token or a certificate that was saved on Windows is refused](bug-1356-files-saved-on-windows-are-refused.md)
- [Bug 1400: a node whose clock stood still undoes a later write, and gives stale reads](bug-1400-a-stopped-clock.md)
- [Bug 1401: one host name that gets no answer stops all dialing](bug-1401-one-silent-name-stops-all-dialing.md)
- [Bug 1403: the congestion control is silently refused](bug-1403-the-congestion-control-is-silently-refused.md)
- [Bug 1404: a command that root runs locks the node out](bug-1404-a-command-run-as-root-locks-the-node-out.md)
- [Bug 1405: a stopping node outruns its load balancer](bug-1405-a-stopping-node-outruns-its-balancer.md)
- [Bug 1406: the client port fails HTTP proxies and gRPC's health checks](bug-1406-the-client-port-fails-http-proxies.md)
- [Bug 1407: a new pod voids the durable counter](bug-1407-a-new-pod-voids-the-durable-counter.md)
- [Bug 1520: Java sends a commit in doubt again](bug-1520-java-sends-a-commit-in-doubt-again.md)
- [Bug 1521: an id of another release is told that nothing was done](bug-1521-an-id-of-another-release-is-told-that-nothing-was-done.md)
- [Bug 1560: a mended copy ignores its rechecks for ever](bug-1560-a-mended-copy-ignores-its-rechecks.md)
- [Bug 1600: an old greeting lets an image in](bug-1600-an-old-greeting-lets-an-image-in.md)
- [Bug 1700: a blank replica loads a copy that is being deleted](bug-1700-a-blank-replica-loads-a-copy-that-is-being-deleted.md)
- [Bug 1701: a leader whose bulk lane is clogged is never fenced](bug-1701-a-clogged-leader-is-never-fenced.md)
- [Bug 1760: a rollback is noticed in only one shard](bug-1760-a-rollback-is-noticed-in-only-one-shard.md)
- [Bug 1761: a no-break space joins a name in GQL](bug-1761-a-no-break-space-joins-a-name-in-gql.md)
- [Bug 1762: an old proof of a rollback counts again](bug-1762-an-old-proof-of-a-rollback-counts-again.md)
- [Bug 1840: a reply has a time in the future](bug-1840-a-reply-has-a-time-in-the-future.md)
- [Bug 1841: a past time is refused as being in the future](bug-1841-a-past-time-is-refused-as-future.md)
- [Bug 1842: commits are refused after a crash of all nodes](bug-1842-commits-are-refused-after-a-crash-of-all-nodes.md)
- [Bug 1843: Java gives up as the answer comes](bug-1843-java-gives-up-as-the-answer-comes.md)
- [Bug 2040: Node lost the figures of explain](bug-2040-node-lost-the-figures-of-explain.md)
- [Bug 2120: an idle store keeps a table that it has replaced](bug-2120-an-idle-store-keeps-a-replaced-table.md)
- [Bug 2140: a flood of valid calls makes its node stand aside](bug-2140-a-flood-makes-its-node-stand-aside.md)
- [Bug 2220: two rivals abort each other](bug-2220-two-rivals-abort-each-other.md)
- [Bug 2221: a gateway misreports a deadline](bug-2221-a-gateway-misreports-a-deadline.md)
- [Bug 2222: a backup ends within a gap](bug-2222-a-backup-ends-within-a-gap.md)
- [Bug 2223: a forecast misses rows that an apply has left in the record](bug-2223-a-forecast-misses-rows-that-an-apply-has-left-in-the-record.md)
- [Bug 2260: an old greeting moves a member to its image](bug-2260-an-old-greeting-moves-a-member-to-its-image.md)
- [Bug 2280: locks starve an ordinary write](bug-2280-locks-starve-an-ordinary-write.md)
- [Bug 2281: a query waits for another project's new group](bug-2281-a-query-waits-for-another-projects-new-group.md)
- [Bug 2282: a repair is forgotten when its shard moves away and back](bug-2282-a-repair-is-forgotten-when-its-shard-moves-away-and-back.md)
- [Bug 2283: contended groups fail a transaction without a fault](bug-2283-contended-groups-fail-a-transaction-without-a-fault.md)
- [Bug 2284: a small query counts as a long scan](bug-2284-a-small-query-counts-as-a-long-scan.md)
- [Bug 2300: a gap seems to begin before the backup's end](bug-2300-a-gap-seems-to-begin-before-the-backups-end.md)
- [Bug 2301: a small node holds more calls than fit](bug-2301-a-small-node-holds-more-calls-than-fit.md)
- [Bug 2320: locks starve distant locks and deliveries](bug-2320-locks-starve-distant-locks-and-deliveries.md)
- [Bug 2321: a snapshot query without an ancestor has no floors](bug-2321-a-snapshot-query-without-an-ancestor-has-no-floors.md)
- [Bug 2380: a body that is arriving takes twice its charge](bug-2380-a-body-that-arrives-takes-twice-its-charge.md)
- [Bug 2400: an overloaded node outgrows its memory](bug-2400-an-overloaded-node-outgrows-its-memory.md)
- [Bug 2480: a query waits for another project's large entry](bug-2480-a-query-waits-for-another-projects-large-entry.md)
- [Bug 2481: a `read_time` of over 40 minutes ago can fail](bug-2481-the-log-expires-before-the-oldest-snapshot.md)
- [Bug 2482: a query at a forgotten time is told to try again](bug-2482-a-query-at-a-forgotten-time-is-told-to-try-again.md)
- [Bug 2483: two slow regions stop the others' catching up](bug-2483-two-slow-regions-stop-the-others-catching-up.md)
- [Bug 2484: the check's Java gives up an answer that it has read](bug-2484-the-checks-java-drops-an-answer-that-it-has-read.md)
- [Bug 2500: a node that retires itself gives no answer](bug-2500-a-node-that-retires-itself-gives-no-answer.md)
- [Bug 2530: two regions take a group back from each other for ever](bug-2530-two-regions-take-a-group-back-for-ever.md)
- [Bug 2531: a write that is long gone keeps its turn](bug-2531-a-write-that-is-long-gone-keeps-its-turn.md)
- [Bug 2532: two malformed values make a node panic](bug-2532-malformed-values-make-a-node-panic.md)
- [Bug 2533: a transaction at a recent time reads two states](bug-2533-a-transaction-at-a-recent-time-reads-two-states.md)
- [Bug 2534: a recovery stands still beside a slow region](bug-2534-a-recovery-stands-still-beside-a-slow-region.md)
- [Bug 2550: a starved node never stands aside](bug-2550-a-starved-node-never-stands-aside.md)
- [Bug 2551: one node stops a region's hedges](bug-2551-one-node-stops-a-regions-hedges.md)
- [Bug 2552: machines that are all robbed refuse commits](bug-2552-machines-that-are-all-robbed-refuse-commits.md)
- [Bug 2553: the second starved holder keeps its calls](bug-2553-the-second-starved-holder-keeps-its-calls.md)
- [Bug 2554: a choice outvotes a witness by way of a copy](bug-2554-a-choice-outvotes-a-witness-by-way-of-a-copy.md)
- [Bug 2590: short cores hide a full link from catching up](bug-2590-short-cores-hide-a-full-link-from-catching-up.md)
- [Bug 2630: a query conflicts with changes beyond its limit](bug-2630-a-query-conflicts-beyond-its-limit.md)
- [Bug 2631: a gateway calls a conflict a lost node](bug-2631-a-gateway-calls-a-conflict-a-lost-node.md)
- [Bug 2632: JSON that Google's clients send is refused](bug-2632-json-that-datastore-takes-is-refused.md)
- [Bug 2633: a transaction's query without an ancestor has no `read_time`](bug-2633-a-reply-lacks-its-read-time.md)
- [Bug 2634: `!=` and `NOT_IN` search the groups that they exclude](bug-2634-a-query-searches-the-groups-that-it-excludes.md)
- [Bug 2635: a projection without an ancestor carries whole entities](bug-2635-a-projection-carries-whole-entities.md)
- [Bug 2636: the mail server shows some mail as empty, and two inboxes](bug-2636-the-mail-server-shows-empty-mail.md)
- [Bug 2637: errors and a listing that mislead](bug-2637-errors-and-a-listing-that-mislead.md)
- [Bug 2638: a second query aborts a read-only transaction](bug-2638-a-second-query-aborts-a-read-only-transaction.md)
- [Bug 2639: a loop over more than 1,000 namespaces is aborted](bug-2639-listing-namespaces-is-aborted.md)
- [Bug 2640: watches fill a gateway's link](bug-2640-watches-fill-a-gateways-link.md)
- [Bug 2660: an interrupted restore passes for one to another time](bug-2660-an-interrupted-restore-passes-for-one-to-another-time.md)
- [Bug 2661: `serve` does not survive its own restart](bug-2661-serve-does-not-survive-its-own-restart.md)
- [Bug 2662: founders ask for a creation that is done](bug-2662-founders-ask-for-a-creation-that-is-done.md)
- [Bug 2663: a variable outranks the folder that a command names](bug-2663-a-variable-outranks-the-folder-that-a-command-names.md)
- [Bug 2664: `status` waits ten minutes without a word](bug-2664-status-waits-ten-minutes-without-a-word.md)
- [Bug 2665: retention deletes the only state that can be restored](bug-2665-retention-deletes-the-only-state-that-can-be-restored.md)
- [Bug 2666: a verification misses files that have expired](bug-2666-a-verification-misses-files-that-have-expired.md)
- [Bug 2667: a slow import rides out no failure](bug-2667-a-slow-import-rides-out-no-failure.md)
- [Bug 2668: a backup misses a write in a slot that was lost](bug-2668-a-backup-misses-a-write-in-a-slot-that-was-lost.md)
- [Bug 2700: a gateway blames the nodes for its own machine](bug-2700-a-gateway-blames-the-nodes.md)
- [Bug 3050: an operator's order splits a transaction without a word](bug-3050-an-operators-order-splits-a-transaction-without-a-word.md)
- [Bug 3052: two reads at one time differ](bug-3052-two-reads-at-one-time-differ.md)
- [Bug 3053: a read shows part of a transaction over several groups](bug-3053-a-read-shows-part-of-a-transaction-over-several-groups.md)
- [Bug 3054: JSON rounds an integer](bug-3054-json-rounds-an-integer.md)
- [Bug 3055: a follower keeps writes that were taken back](bug-3055-a-follower-keeps-writes-that-were-taken-back.md)
- [Bug 3056: snapshot reads through one gateway go backwards](bug-3056-snapshot-reads-through-one-gateway-go-backwards.md)
- [Bug 3057: a commit's ids ignore reservations](bug-3057-a-commits-ids-ignore-reservations.md)
- [Bug 3058: a flipped bit in an index or a gateway goes unnoticed](bug-3058-a-flipped-bit-in-an-index-or-a-gateway-goes-unnoticed.md)
- [Bug 3059: a commit that is held up undoes a later write](bug-3059-a-commit-that-is-held-up-undoes-a-later-write.md)
- [Bug 3060: a node's certificate joins without consent](bug-3060-a-nodes-certificate-joins-without-consent.md)
- [Bug 3064: a small project pays for its neighbour's groups](bug-3064-a-small-project-pays-for-its-neighbours-groups.md)
- [Bug 3065: a move waits for a lost group](bug-3065-a-move-waits-for-a-lost-group.md)
- [Bug 3066: rolling reboots under load fail operations](bug-3066-rolling-reboots-under-load-fail-operations.md)
- [Bug 3067: a check that cannot be made blames another transaction](bug-3067-a-failed-check-blames-another-transaction.md)
- [Bug 3068: earlier states do not outlast a restart](bug-3068-earlier-states-do-not-outlast-a-restart.md)
- [Bug 3069: a region that returns over narrow links fails operations](bug-3069-a-region-that-returns-over-narrow-links-fails-operations.md)
- [Bug 3070: a stopped group keeps other groups locked](bug-3070-a-stopped-group-keeps-other-groups-locked.md)
- [Bug 3071: one lost group fails its project's export](bug-3071-one-lost-group-fails-its-projects-export.md)
- [Bug 3072: only its own gateway can tell how a transaction has ended](bug-3072-only-its-own-gateway-can-tell-how-a-transaction-has-ended.md)
- [Bug 3073: an aborted transaction is called expired](bug-3073-an-aborted-transaction-is-called-expired.md)
- [Bug 3074: Python code from `quorate.proto` clashes with Google's client](bug-3074-python-code-from-quorate-proto-clashes-with-googles-client.md)
- [Bug 3075: `new-node` misses another spelling of a host](bug-3075-new-node-misses-another-spelling-of-a-host.md)
- [Bug 3076: a damaged record no longer decodes once it is stored again](bug-3076-a-damaged-record-no-longer-decodes-once-it-is-stored-again.md)
- [Bug 3083: a small node's memory can be exhausted](bug-3083-a-small-nodes-memory-can-be-exhausted.md)
- [Bug 3084: nothing saves the readable rows of a lost group or store](bug-3084-nothing-saves-the-readable-rows-of-a-lost-group-or-store.md)
- [Bug 3085: `serve` opens an older copy of its folder](bug-3085-serve-opens-an-older-copy-of-its-folder.md)
- [Bug 3086: a durable counter that is restored with the data passes an old disk](bug-3086-a-durable-counter-that-is-restored-with-the-data-passes-an-old-disk.md)
- [Bug 3087: `vouch` passes a volume that was rolled back](bug-3087-vouch-passes-a-volume-that-was-rolled-back.md)
- [Bug 3088: an id that format 11 has reserved is allocated](bug-3088-an-id-that-format-11-has-reserved-is-allocated.md)
- [Bug 3091: an export holds part of a transaction](bug-3091-an-export-holds-part-of-a-transaction.md)
- [Bug 3092: a failed write applies after a query has missed it](bug-3092-a-failed-write-applies-after-a-query-has-missed-it.md)
- [Bug 3094: Java repeats a commit after its own time-out](bug-3094-java-repeats-a-commit-after-its-own-time-out.md)
- [Bug 3095: a read at a reply's time gives another reply](bug-3095-a-read-at-a-replys-time-gives-another-reply.md)
- [Bug 3096: a provisional read can be wrong](bug-3096-a-provisional-read-can-be-wrong.md)
- [Bug 3097: a proxy hides the library](bug-3097-a-proxy-hides-the-library.md)
- [Bug 3100: ndb splits an IN into several reads](bug-3100-ndb-splits-an-in-into-several-reads.md)
- [Bug 3101: a restored cluster can allocate an old id](bug-3101-a-restored-cluster-can-allocate-an-old-id.md)
- [Bug 3102: a majority's mistake replaces the right copies](bug-3102-a-majoritys-mistake-replaces-the-right-copies.md)
- [Bug 3104: a salvage brings a revoked token back](bug-3104-a-salvage-brings-a-revoked-token-back.md)
- [Bug 3106: a founder keeps the backup's key and credentials](bug-3106-a-founder-keeps-the-backups-key-and-credentials.md)
- [Bug 3107: a gateway commits an empty transaction in any project](bug-3107-a-gateway-commits-an-empty-transaction-in-any-project.md)
- [Bug 3108: a long current query is aborted](bug-3108-a-long-current-query-is-aborted.md)
- [Bug 3109: Python's long query with an end cursor is refused](bug-3109-pythons-long-query-with-an-end-cursor-is-refused.md)
- [Bug 3110: some unchanged programs are refused](bug-3110-some-unchanged-programs-are-refused.md)
- [Bug 3113: an idle neighbour holds a project to its shares](bug-3113-an-idle-neighbour-holds-a-project-to-its-shares.md)
- [Bug 3114: starved cores look like full links](bug-3114-starved-cores-look-like-full-links.md)
- [Bug 3115: a stopped hidden group fails other groups' transactions](bug-3115-a-stopped-hidden-group-fails-other-groups-transactions.md)
- [Bug 3116: one wrong replica can stop a group](bug-3116-one-wrong-replica-can-stop-a-group.md)
- [Bug 3117: volumes with new names need a salvage](bug-3117-volumes-with-new-names-need-a-salvage.md)
- [Bug 3120: a restore builds each group in memory](bug-3120-a-restore-builds-each-group-in-memory.md)
- [Bug 3121: Java's commit without a majority gets no retryable error](bug-3121-javas-commit-without-a-majority-gets-no-retryable-error.md)
- [Bug 3122: a cut-off node refuses tokens](bug-3122-a-cut-off-node-refuses-tokens.md)
- [Bug 3124: a gateway's wide commits escape their share](bug-3124-a-gateways-wide-commits-escape-their-share.md)
- [Bug 3126: an interrupted upload or DELETE leaves entities for good](bug-3126-an-interrupted-upload-or-delete-leaves-entities-for-good.md)
- [Bug 3200: a count and a lookup of one transaction disagree](bug-3200-a-count-and-a-lookup-disagree.md)
- [Bugs 3300 and 3301: our commands send a commit twice](bug-3300-our-commands-send-a-commit-twice.md)
- [Bug 3302: a restore counts what it has left as restored](bug-3302-a-restore-counts-what-it-has-left.md)
- [Bug 3303: an import leaves a key value behind](bug-3303-an-import-leaves-a-key-value-behind.md)
- [Bug 3350: `status` passes a cluster that takes no writes](bug-3350-status-passes-a-cluster-that-takes-no-writes.md)
- [Bug 3351: `restore-store` deletes files in a wrong folder](bug-3351-restore-store-deletes-files-in-a-wrong-folder.md)
- [Bug 3352: `status --wait` passes a node that is far behind](bug-3352-status-wait-passes-a-node-that-is-far-behind.md)
- [Bug 3450: an orderly stop applies commits twice](bug-3450-an-orderly-stop-applies-commits-twice.md)
- [Bug 3451: a broken connection applies a commit twice](bug-3451-a-broken-connection-applies-a-commit-twice.md)
- [Bug 3452: an applied commit is told that it did nothing](bug-3452-an-applied-commit-is-told-that-it-did-nothing.md)
- [Bug 3453: a full list forgets commits](bug-3453-a-full-list-forgets-commits.md)
- [Bug 3454: one wrong seed takes a gateway to another cluster](bug-3454-one-wrong-seed-takes-a-gateway-to-another-cluster.md)
- [Bug 3455: a commit with both selectors applies twice](bug-3455-a-commit-with-both-selectors-applies-twice.md)
- [Bug 3456: a gateway uses a salvaged copy of its cluster](bug-3456-a-gateway-uses-a-salvaged-copy.md)
- [Bug 3457: a silent link fails large commits](bug-3457-a-silent-link-fails-large-commits.md)
- [Bug 3458: a gateway hangs up on a paused application](bug-3458-a-gateway-hangs-up-on-a-paused-application.md)
- [Bug 3459: a gateway lets a web page watch](bug-3459-a-gateway-lets-a-web-page-watch.md)
- [Bug 3460: a copy of a partly done commit applies](bug-3460-a-copy-of-a-partly-done-commit-applies.md)
- [Bug 3461: a gateway that can commit nothing is ready](bug-3461-a-gateway-that-can-commit-nothing-is-ready.md)
- [Bug 3500: a query waits at a node without a majority](bug-3500-a-query-waits-at-a-node-without-a-majority.md)
- [Bug 3501: a snapshot reply's time can be of any age](bug-3501-a-snapshot-replys-time-can-be-of-any-age.md)
- [Bug 3502: a passing failure leaves a gap in a backup](bug-3502-a-passing-failure-leaves-a-gap-in-a-backup.md)
- [Bug 3503: a busy group accepts a watch from too high a version](bug-3503-a-busy-group-accepts-a-watch-from-too-high-a-version.md)
- [Bug 3504: a gateway's watch has no heartbeat while it changes nodes](bug-3504-a-gateways-watch-has-no-heartbeat-while-it-changes-nodes.md)
- [Bug 3505: a waiting snapshot read does not try its own copy again](bug-3505-a-waiting-snapshot-read-does-not-try-its-own-copy-again.md)
- [Bug 3506: the share for expensive reads refuses ordinary ones](bug-3506-the-share-for-expensive-reads-refuses-ordinary-ones.md)
- [Bug 3550: a former machine's counter passes an old disk](bug-3550-a-former-machines-counter-passes-an-old-disk.md)
- [Bug 3551: a folder that was left behind votes again](bug-3551-a-folder-that-was-left-behind-votes-again.md)
- [Bug 3600: `backup wait` returns without an acknowledged transaction](bug-3600-backup-wait-returns-without-an-acknowledged-transaction.md)
- [Bug 3601: a restore to a time lacks writes after a fast clock](bug-3601-a-restore-lacks-writes-after-a-fast-clock.md)
- [Bug 3602: a copy of a served folder writes into the original's backup](bug-3602-a-copy-of-a-served-folder-writes-into-the-backup.md)
- [Bug 3603: one file that is missed once ends the backup's history](bug-3603-one-missed-file-ends-a-backups-history.md)
- [Bug 3604: a failed update leaves a gap in a healthy backup](bug-3604-a-failed-update-leaves-a-gap-in-a-backup.md)
- [Bug 3605: one node that the store does not answer holds the backup back](bug-3605-one-node-without-the-store-holds-the-backup-back.md)
- [Bug 3606: a restore to before a salvage gives the salvaged state](bug-3606-a-restore-to-before-a-salvage-gives-the-salvaged-state.md)
- [Bug 3607: a slow clock splits transactions in a restore](bug-3607-a-slow-clock-splits-transactions-in-a-restore.md)
- [Bug 3608: `backup status` passes a backup that has nothing](bug-3608-status-passes-a-backup-that-has-nothing.md)
- [Bug 3609: one lost group stops the whole backup](bug-3609-one-lost-group-stops-the-whole-backup.md)
- [Bug 3610: an earlier `backup wait` takes back a later one's promise](bug-3610-an-earlier-wait-takes-back-a-later-ones-promise.md)
- [Bugs 3611 and 4111: an export or a recursive delete does not ride out a restart](bug-3611-an-export-does-not-ride-out-a-restart.md)
- [Bug 3612: one start with a wrong date hides the backup's lag](bug-3612-a-wrong-date-hides-a-backups-lag.md)
- [Bug 3613: a hung backup folder hangs `/metrics` and `verify`](bug-3613-a-hung-backup-folder-hangs-metrics.md)
- [Bug 3614: a backup skips writes while it copies a shard afresh](bug-3614-a-backup-skips-writes-while-it-copies-a-shard-afresh.md)
- [Bug 3650: a read at a time shows a state that no order has](bug-3650-a-read-at-a-time-shows-a-state-that-no-order-has.md)
- [Bug 3651: a query reads a copy that is still locked](bug-3651-a-query-reads-a-copy-that-is-still-locked.md)
- [Bug 3652: a replaced entity passes for a new one](bug-3652-a-replaced-entity-passes-for-a-new-one.md)
- [Bug 3653: a query of properties and a lookup disagree](bug-3653-a-query-of-properties-and-a-lookup-disagree.md)
- [Bug 3654: a commit has a lower version than its query has read](bug-3654-a-commit-has-a-lower-version-than-its-query-has-read.md)
- [Bug 3655: a transaction reads two versions of a group](bug-3655-a-transaction-reads-two-versions-of-a-group.md)
- [Bug 3656: a returning region answers a query from stale groups](bug-3656-a-returning-region-answers-from-stale-groups.md)
- [Bug 3657: messages of many senders are never delivered](bug-3657-messages-of-many-senders-are-never-delivered.md)
- [Bug 3700: a COPY of new mail says OK and copies nothing](bug-3700-a-copy-of-new-mail-says-ok-and-copies-nothing.md)
- [Bug 3701: undeleting a mailbox lets a later expunge destroy kept mail](bug-3701-undeleting-a-mailbox-lets-a-later-expunge-destroy-kept-mail.md)
- [Bug 3702: a restored mailbox gives new mail an old UID](bug-3702-a-restored-mailbox-gives-new-mail-an-old-uid.md)
- [Bug 3703: half a message is delivered when a sender breaks off](bug-3703-half-a-message-is-delivered-when-a-sender-breaks-off.md)
- [Bug 3704: a line that ends in CR CR LF changes mail or hangs SMTP](bug-3704-a-line-that-ends-in-cr-cr-lf-changes-mail-or-hangs-smtp.md)
- [Bug 3705: one small message exhausts the mail server's memory](bug-3705-one-small-message-exhausts-the-mail-servers-memory.md)
- [Bug 3706: a folder with much deleted mail cannot be expunged](bug-3706-a-folder-with-much-deleted-mail-cannot-be-expunged.md)
- [Bug 3707: SELECT gives a UIDNEXT above mail that it does not show](bug-3707-select-gives-a-uidnext-above-mail-that-it-does-not-show.md)
- [Bug 3708: SEARCH and FETCH pass over parts of some mail](bug-3708-search-and-fetch-pass-over-parts-of-some-mail.md)
- [Bug 3709: IMAP says NO to a command that has applied](bug-3709-imap-says-no-to-a-command-that-has-applied.md)
- [Bug 3750: one query with an OR takes gigabytes](bug-3750-one-query-with-or-takes-gigabytes.md)
- [Bug 3751: a query of properties takes gigabytes](bug-3751-a-query-of-properties-takes-gigabytes.md)
- [Bug 3752: idle indexes take gigabytes](bug-3752-idle-indexes-take-gigabytes.md)
- [Bug 3754: one GQL request exhausts a node's memory](bug-3754-one-gql-request-exhausts-a-nodes-memory.md)
- [Bug 3755: waiting queries make every write take memory](bug-3755-waiting-queries-make-every-write-take-memory.md)
- [Bug 3756: a reader's index calls stop other projects](bug-3756-index-calls-of-a-reader-stop-other-projects.md)
- [Bug 3757: a neighbour's emptied group fails a read at an earlier time](bug-3757-a-neighbours-emptied-group-fails-a-read-time.md)
- [Bug 3800: messages are never delivered beside another project](bug-3800-messages-are-never-delivered-beside-another-project.md)
- [Bug 3801: a large and wide transaction pays for ever](bug-3801-a-large-and-wide-transaction-pays-for-ever.md)
- [Bug 3850: a reset leaves acknowledged entities](bug-3850-a-reset-leaves-acknowledged-entities.md)
- [Bug 3851: a single node allocates ids again after `restore-store`](bug-3851-a-single-node-allocates-ids-again-after-restore-store.md)
- [Bug 3852: one hung disk keeps `verify` from comparing anything](bug-3852-one-hung-disk-keeps-verify-from-comparing-anything.md)
- [Bug 3853: the image cannot back up to S3](bug-3853-the-image-cannot-back-up-to-s3.md)
- [Bug 3854: a backup never gets through a narrow link](bug-3854-a-backup-never-gets-through-a-narrow-link.md)
- [Bug 3855: `restore-store` brings a revoked token back](bug-3855-restore-store-brings-a-revoked-token-back.md)
- [Bug 3856: a rolling restart aborts a gateway's transactions](bug-3856-a-rolling-restart-aborts-a-gateways-transactions.md)
- [Bug 3857: `verify` fails on a shard that takes two minutes](bug-3857-verify-fails-on-a-shard-that-takes-two-minutes.md)
- [Bug 3858: `replace` retires a running node whose disk is full](bug-3858-replace-retires-a-running-node-whose-disk-is-full.md)
- [Bug 3859: one lost group stops every project's queries](bug-3859-one-lost-group-stops-every-projects-queries.md)
- [Bug 3860: `verify` and `status` pass a cluster that lacks a group](bug-3860-verify-and-status-pass-a-cluster-that-lacks-a-group.md)
- [Bug 3861: `restore-store` lets a retired node back in](bug-3861-restore-store-lets-a-retired-node-back-in.md)
- [Bug 4000: a refused lookup leaves its transaction a stale snapshot](bug-4000-a-refused-lookup-leaves-a-stale-snapshot.md)
- [Bug 4001: a transaction commits after its query was aborted](bug-4001-a-transaction-commits-after-its-query-was-aborted.md)
- [Bug 4002: a transaction's reply names a time at which it was untrue](bug-4002-a-reply-names-a-time-at-which-it-was-untrue.md)
- [Bug 4003: a time that every clock has passed shows half a transaction](bug-4003-a-time-that-every-clock-has-passed-shows-half-a-transaction.md)
- [Bug 4004: after a pause, a `Rollback` has one second](bug-4004-after-a-pause-a-rollback-has-one-second.md)
- [Bug 4005: a restored cluster denies what existed at a `read_time`](bug-4005-a-restored-cluster-denies-what-existed-at-a-read-time.md)
- [Bug 4006: a silent receiver delays other messages by minutes](bug-4006-a-silent-receiver-delays-other-messages-by-minutes.md)
- [Bug 4007: another project's delete aborts a transaction](bug-4007-another-projects-delete-aborts-a-transaction.md)
- [Bug 4050: Node's transaction with an id loses an update](bug-4050-nodes-transaction-with-an-id-loses-an-update.md)
- [Bug 4051: another library's cursor gives a stale read](bug-4051-another-librarys-cursor-gives-a-stale-read.md)
- [Bug 4052: ndb does not run an aborted transaction again](bug-4052-ndb-does-not-run-an-aborted-transaction-again.md)
- [Bug 4053: a watch does not name a lost group](bug-4053-a-watch-does-not-name-a-lost-group.md)
- [Bug 4054: an idle client holds up a stop](bug-4054-an-idle-client-holds-up-a-stop.md)
- [Bug 4055: a watch does not name a group that waits for a copy](bug-4055-a-watch-does-not-name-a-group-that-waits-for-a-copy.md)
- [Bug 4056: a reply to GQL is too large for its client](bug-4056-a-reply-to-gql-is-too-large.md)
- [Bug 4057: behind haproxy, Java's equal commits are refused](bug-4057-behind-haproxy-javas-equal-commits-are-refused.md)
- [Bug 4100: a group of large entities cannot be deleted or put back](bug-4100-large-entities-cannot-be-deleted.md)
- [Bug 4101: a failed renewal silences the warnings of expiry](bug-4101-a-failed-renewal-silences-the-warnings-of-expiry.md)
- [Bug 4102: a printed key names another entity](bug-4102-a-printed-key-names-another-entity.md)
- [Bug 4103: an export lacks acknowledged messages](bug-4103-an-export-lacks-acknowledged-messages.md)
- [Bug 4104: a restore undoes a create and a delete that are made meanwhile](bug-4104-a-restore-undoes-a-create-and-a-delete.md)
- [Bug 4105: a copy of a one-node cluster writes into the original's backup](bug-4105-a-copy-of-a-one-node-cluster-writes-into-the-backup.md)
- [Bug 4106: a private key on one line is written to the log](bug-4106-a-private-key-on-one-line-is-written-to-the-log.md)
- [Bug 4107: an export to a named pipe that breaks succeeds](bug-4107-an-export-to-a-broken-pipe-succeeds.md)
- [Bug 4108: an import leaves behind a key value that names no project](bug-4108-an-import-leaves-a-key-without-a-project-behind.md)
- [Bug 4109: growing a cluster leaves gaps in its backup](bug-4109-growing-a-cluster-leaves-gaps-in-its-backup.md)
- [Bug 4110: `backup start` takes credentials that cannot write](bug-4110-backup-start-takes-credentials-that-cannot-write.md)
- [Bug 4111: a recursive delete does not ride out a restart](bug-4111-a-recursive-delete-does-not-ride-out-a-restart.md)
- [Bug 4112: a restored cluster calls unbuilt indexes ready](bug-4112-a-restored-cluster-calls-unbuilt-indexes-ready.md)
- [Bug 4170: an orderly close hides Go's lost answer](bug-4170-an-orderly-close-hides-gos-lost-answer.md)
- [Bug 4171: one wrong seed of five captures a gateway](bug-4171-one-wrong-seed-captures-a-gateway.md)
- [Bug 4172: one lost program blocks all equal commits](bug-4172-one-lost-program-blocks-all-equal-commits.md)
- [Bug 4173: a busy gateway fills its ring](bug-4173-a-busy-gateway-fills-its-ring.md)
- [Bug 4174: a stopping gateway never writes a held answer](bug-4174-a-stopping-gateway-never-writes-a-held-answer.md)
- [Bug 4175: a restarted gateway serves the copy that it has refused](bug-4175-a-restarted-gateway-serves-the-copy.md)
- [Bug 4190: an older copy beside an unreadable store repeats ids](bug-4190-an-older-copy-beside-an-unreadable-store-repeats-ids.md)
- [Bug 4191: a second restore ignores a sound copy](bug-4191-a-second-restore-ignores-a-sound-copy.md)
- [Bug 4192: a gap lets `restore-store` mix two histories](bug-4192-a-gap-lets-restore-store-mix-two-histories.md)
- [Bug 4193: `status` calls a cluster with one cut link unavailable](bug-4193-status-calls-a-cluster-with-one-cut-link-unavailable.md)
- [Bug 4194: a durable counter never vouches beside a hung disk](bug-4194-a-durable-counter-never-vouches-beside-a-hung-disk.md)
- [Bug 4195: a folder that version 12 left behind votes](bug-4195-a-folder-that-version-12-left-behind-votes.md)
- [Bug 4210: a clone writes into a backup with newer settings](bug-4210-a-clone-writes-into-a-backup-with-newer-settings.md)
- [Bug 4211: a wrong date excuses a missing file](bug-4211-a-wrong-date-excuses-a-missing-file.md)
- [Bug 4212: a wrong date hides a gap](bug-4212-a-wrong-date-hides-a-gap.md)
- [Bug 4213: gaps that version 12 left are not listed](bug-4213-gaps-that-version-12-left-are-not-listed.md)
- [Bug 4214: tallies pile up in a bucket that forbids deleting](bug-4214-tallies-pile-up-in-a-bucket-that-forbids-deleting.md)
- [Bug 4215: a much later bad file stops a restore](bug-4215-a-much-later-bad-file-stops-a-restore.md)
- [Bug 4216: after a fast clock, the latest restore splits transactions](bug-4216-after-a-fast-clock-the-latest-restore-splits-transactions.md)
- [Bug 4217: a write under a wrong date takes later ones out of restores](bug-4217-a-write-under-a-wrong-date-takes-later-ones-out-of-restores.md)
- [Bug 4230: a neighbour's writes trim what a check needs](bug-4230-a-neighbours-writes-trim-what-a-check-needs.md)
- [Bug 4231: an emptied group without its log fails a read at an earlier time](bug-4231-an-emptied-group-without-its-log-fails-a-read-time.md)
- [Bug 4232: a large and wide commit outside a transaction pays for ever](bug-4232-a-large-and-wide-commit-outside-a-transaction-pays-for-ever.md)
- [Bug 4233: a query of metadata with a limit of 0 is called too large](bug-4233-a-query-of-metadata-with-a-limit-of-0-is-called-too-large.md)
- [Bug 4250: an import takes a transaction for each repeated key](bug-4250-an-import-takes-a-transaction-for-each-repeated-key.md)
- [Bug 4270: an import during an APPEND overwrites acknowledged mail](bug-4270-an-import-during-an-append-overwrites-acknowledged-mail.md)
- [Bug 4271: an old mail server destroys mail that a new one has copied](bug-4271-an-old-mail-server-destroys-mail-that-a-new-one-has-copied.md)
- [Bug 4272: an old mail server cannot open a folder that a new one has written](bug-4272-an-old-mail-server-cannot-open-a-folder-that-a-new-one-has-written.md)
- [Bug 4273: a message with many header fields hangs the listing of its folder](bug-4273-a-message-with-many-header-fields-hangs-the-listing-of-its-folder.md)
- [Bug 4274: an import overwrites the new mail of a user who was made again](bug-4274-an-import-overwrites-the-new-mail-of-a-user-who-was-made-again.md)
- [Bug 4275: a restore beside a session leaves listed mail without bytes](bug-4275-a-restore-beside-a-session-leaves-listed-mail-without-bytes.md)
- [Bug 4276: a folder of the old mail server can still repeat UIDs](bug-4276-a-folder-of-the-old-mail-server-can-still-repeat-uids.md)
- [Bug 4277: SELECT never ends after the store's clock is set back](bug-4277-select-never-ends-after-the-stores-clock-is-set-back.md)
- [Bug 4278: mbsync stops after a large mailbox is deleted and imported](bug-4278-mbsync-stops-after-a-large-mailbox-is-deleted-and-imported.md)
- [Bug 4300: `restore-store` mixes two histories of a single node](bug-4300-restore-store-mixes-two-histories-of-a-single-node.md)
- [Bug 4451: one project's guards abort another's transactions](bug-4451-one-projects-guards-abort-anothers-transactions.md)
- [Bug 4500: the check leaves a region dark](bug-4500-the-check-leaves-a-region-dark.md)
- [Bug 4501: a read at the present time shows part of a transaction after a standstill](bug-4501-a-read-at-the-present-time-shows-part-of-a-transaction-after-a-standstill.md)
- [Bug 4560: Java's commit applies twice across a gateway's rollback](bug-4560-javas-commit-applies-twice-across-a-gateways-rollback.md)
- [Bug 4582: a mailbox that is put back goes unnoticed while versions are ahead](bug-4582-a-mailbox-that-is-put-back-goes-unnoticed-while-versions-are-ahead.md)
- [Bug 4583: mail that comes back during a repair shows under its old UID](bug-4583-mail-that-comes-back-during-a-repair-shows-under-its-old-uid.md)
- [Bug 4584: two narrow cases still repeat a UID](bug-4584-two-narrow-cases-still-repeat-a-uid.md)
- [Bug 4590: a closed time can gain a write when the majority changes](bug-4590-a-closed-time-can-gain-a-write-when-the-majority-changes.md)
- [Bug 4591: a lost group keeps another from catching up](bug-4591-a-lost-group-keeps-another-from-catching-up.md)
- [Bug 4592: a close bars its own region](bug-4592-a-close-bars-its-own-region.md)
- [Bug 4593: a commit that is sent twice at once cancels itself](bug-4593-a-commit-that-is-sent-twice-at-once-cancels-itself.md)
- [Bug 4594: the check expects an edition that it never wrote](bug-4594-the-check-expects-an-edition-that-it-never-wrote.md)
- [Bug 4596: closes in the background stop large writes on a narrow link](bug-4596-closes-in-the-background-stop-large-writes-on-a-narrow-link.md)
- [Bug 4597: A lost disk summons a spare, and gives it its map](bug-4597-a-lost-disk-summons-a-spare-and-gives-it-its-map.md)
- [Bug 4600: the replies of one read can show part of a transaction](bug-4600-the-replies-of-one-read-can-show-part-of-a-transaction.md)
- [Bug 4601: a transaction's reply need not repeat at its time](bug-4601-a-transactions-reply-need-not-repeat-at-its-time.md)
- [Bug 4602: unrelated groups get their versions in the order of clocks](bug-4602-unrelated-groups-get-their-versions-in-the-order-of-clocks.md)
- [Bug 4603: a version in the future is not closed](bug-4603-a-version-in-the-future-is-not-closed.md)
- [Bug 4604: a lone node refuses some snapshot reads of several groups](bug-4604-a-lone-node-refuses-some-snapshot-reads-of-several-groups.md)
- [Bug 4605: each cut executes a busy groups entries since the last checkpoint](bug-4605-each-cut-executes-a-busy-groups-entries-since-the-last-checkpoint.md)
- [Bug 4680: a background loop fails unseen](bug-4680-a-background-loop-fails-unseen.md)
- [Bug 4700: a missing entity gets a version that never was](bug-4700-a-missing-entity-gets-a-version-that-never-was.md)
- [Bug 4701: a dark node refuses late](bug-4701-a-dark-node-refuses-late.md)
- [Bug 4730: Google's REST client gets a stale page](bug-4730-googles-rest-client-gets-a-stale-page.md)
- [Bug 4731: a snapshot query from a stored cursor goes backwards](bug-4731-a-snapshot-query-from-a-stored-cursor-goes-backwards.md)
- [Bug 4732: JSON takes one integer that is too large](bug-4732-json-takes-one-integer-that-is-too-large.md)
- [Bug 4733: a space without width joins a name in GQL](bug-4733-a-space-without-width-joins-a-name-in-gql.md)
- [Bug 4734: a heartbeat vouches for stale versions after a standstill](bug-4734-a-heartbeat-vouches-for-stale-versions-after-a-standstill.md)
- [Bug 4735: a query that goes on in a transaction mixes two states](bug-4735-a-query-that-goes-on-in-a-transaction-mixes-two-states.md)
- [Bug 4736: one transaction gets two request times](bug-4736-one-transaction-gets-two-request-times.md)
- [Bug 4760: an import starves beside transactions over two groups](bug-4760-an-import-starves-beside-transactions-over-two-groups.md)
- [Bug 4761: an import overloads a narrow link by itself](bug-4761-an-import-overloads-a-narrow-link-by-itself.md)
- [Bug 4762: a gateway is refused for a token that it has replaced](bug-4762-a-gateway-is-refused-for-a-token-that-it-has-replaced.md)
- [Bug 4763: an import gives an embedded entity's empty key a project](bug-4763-an-import-gives-an-embedded-entitys-empty-key-a-project.md)
- [Bug 4820: one cut link lets closes starve a healthy region's writes](bug-4820-one-cut-link-lets-closes-starve-a-healthy-regions-writes.md)
- [Bug 4821: one cut link lets a closed time gain an acknowledged write](bug-4821-one-cut-link-lets-a-closed-time-gain-an-acknowledged-write.md)
- [Bug 4822: a second round reads groups that the first has deferred](bug-4822-a-second-round-reads-groups-that-the-first-has-deferred.md)
- [Bug 4823: a wrong date moves floors without a write](bug-4823-a-wrong-date-moves-floors-without-a-write.md)
- [Bug 4824: beside cut links a close that is passed on is made by nobody](bug-4824-beside-cut-links-a-close-that-is-passed-on-is-made-by-nobody.md)
- [Bug 4825: beside three cut links queries at a time fail](bug-4825-beside-three-cut-links-queries-at-a-time-fail.md)
- [Bug 4850: a slow clock bars a backup's history](bug-4850-a-slow-clock-bars-a-backups-history.md)
- [Bug 4851: a backup moves versions to a date that no write had](bug-4851-a-backup-moves-versions-to-a-date-that-no-write-had.md)
- [Bug 4852: a message to a lost group fails the whole export](bug-4852-a-message-to-a-lost-group-fails-the-whole-export.md)
- [Bug 4853: giving a group up fails other projects' read times](bug-4853-giving-a-group-up-fails-other-projects-read-times.md)
- [Bug 4880: a wide snapshot read makes a gateway's others need a majority](bug-4880-a-wide-snapshot-read-makes-a-gateways-others-need-a-majority.md)
- [Bug 4881: an unfinished deflate stream is accepted](bug-4881-an-unfinished-deflate-stream-is-accepted.md)
- [Bug 4882: a burst of reads makes a gateway refuse small commits](bug-4882-a-burst-of-reads-makes-a-gateway-refuse-small-commits.md)
- [Bug 4900: Node's generated client loses a transaction's batch](bug-4900-nodes-generated-client-loses-a-transactions-batch.md)
- [Bug 4901: one odd entity with a NaN fails every export](bug-4901-one-odd-entity-with-a-nan-fails-every-export.md)
- [Bug 4902: a job that pages in transactions is always aborted](bug-4902-a-job-that-pages-in-transactions-is-always-aborted.md)
- [Bug 4903: an undated folder still repeats UIDs after a large COPY](bug-4903-an-undated-folder-still-repeats-uids-after-a-large-copy.md)
- [Bug 4920: A floor raised by one bars nobody](bug-4920-a-floor-raised-by-one-bars-nobody.md)
- [Bug 4940: a snapshot reply names a time that gains a write](bug-4940-a-snapshot-reply-names-a-time-that-gains-a-write.md)
- [Bug 4941: a write in flight makes a snapshot replys time old](bug-4941-a-write-in-flight-makes-a-snapshot-replys-time-old.md)
- [Bug 4970: a token whose revocation is lost works before the salvage](bug-4970-a-lost-revocation-counts-before-the-salvage.md)
- [Bug 4971: a failed resume deletes an export's bookmark](bug-4971-a-failed-resume-deletes-the-bookmark.md)
- [Bug 4972: an export lacks the messages that are on their way](bug-4972-an-export-lacks-the-messages-that-are-on-their-way.md)
- [Bug 4973: `backup start` overwrites others' files](bug-4973-backup-start-overwrites-others-files.md)
- [Bug 5000: a repeated query names a time at which it was untrue](bug-5000-a-repeated-query-names-a-time-at-which-it-was-untrue.md)
- [Bug 5001: ndb's query that goes on in a transaction mixes two states](bug-5001-ndbs-query-that-goes-on-in-a-transaction-mixes-two-states.md)
- [Bug 5002: a query without an ancestor that goes on in a transaction mixes two states](bug-5002-a-query-without-an-ancestor-that-goes-on-in-a-transaction-mixes-two-states.md)
- [Bug 5003: a transaction's query from a cursor skips an entity](bug-5003-a-transactions-query-from-a-cursor-skips-an-entity.md)
- [Bug 5004: a single node names a time that is not closed](bug-5004-a-single-node-names-a-time-that-is-not-closed.md)
- [Bug 5005: a reversed cursor goes forwards in a query for one key](bug-5005-a-reversed-cursor-goes-forwards-in-a-query-for-one-key.md)
- [Bug 5090: a refusal says wrongly that nothing was changed](bug-5090-a-refusal-says-wrongly-that-nothing-was-changed.md)
- [Bug 5110: four more loops drop their errors](bug-5110-four-more-loops-drop-their-errors.md)
- [Bug 5130: a flipped bit in a promise is taken](bug-5130-a-flipped-bit-in-a-promise-is-taken.md)
- [Bug 5131: a stale region stops queries beside two dark ones](bug-5131-a-stale-region-stops-queries-beside-two-dark-ones.md)
- [Bug 5132: a census refuses queries beside slow or cut links](bug-5132-a-census-refuses-queries-beside-slow-or-cut-links.md)
- [Bug 5170: the check blames a read_time that the log no longer covers](bug-5170-the-check-blames-a-read-time-that-the-log-no-longer-covers.md)
- [Bug 5200: an error shows the password in a backup's address](bug-5200-an-error-shows-the-password-in-a-backups-address.md)
- [Bug 5201: censuses in the background stop large writes on a narrow link](bug-5201-censuses-in-the-background-stop-large-writes-on-a-narrow-link.md)
- [Bug 5210: a read-only transaction's second query is aborted](bug-5210-a-read-only-transactions-second-query-is-aborted.md)
- [Bug 5211: an older cursor of a query for one key is refused](bug-5211-an-older-cursor-of-a-query-for-one-key-is-refused.md)
- [Bug 5212: a small node tells a too large aggregation to try again](bug-5212-a-small-node-tells-a-too-large-aggregation-to-try-again.md)
- [Bug 5230: a query is told that no region has a state that most have](bug-5230-a-query-is-told-that-no-region-has-a-state-that-most-have.md)
- [Bug 5231: a gateway refuses snapshot reads that would not go backwards](bug-5231-a-gateway-refuses-snapshot-reads-that-would-not-go-backwards.md)
- [Bug 5232: a deleted entity stays in the tables](bug-5232-a-deleted-entity-stays-in-the-tables.md)
- [Bug 5233: the upgrade returns before every node knows](bug-5233-the-upgrade-returns-before-every-node-knows.md)
- [Bug 5260: mbsync misses mail after a restore to before a folder's first ledger](bug-5260-mbsync-misses-mail-after-a-restore-to-before-a-ledger.md)
- [Bug 5261: mbsync fetches nothing after a second restore](bug-5261-mbsync-fetches-nothing-after-a-second-restore.md)
- [Bug 5262: a CREATE during an import replaces the inbox](bug-5262-a-create-during-an-import-replaces-the-inbox.md)
- [Bug 5263: an expunge during an import hides a copy](bug-5263-an-expunge-during-an-import-hides-a-copy.md)
- [Bug 5264: the changelog promised that mbsync goes on after the mail server's upgrade](bug-5264-the-changelog-promised-that-mbsync-goes-on.md)
- [Bug 5265: a UIDVALIDITY that ran ahead of the clock is given again](bug-5265-a-uidvalidity-that-ran-ahead-is-given-again.md)
- [Bug 5270: mail bounces while a user is put back](bug-5270-mail-bounces-while-a-user-is-put-back.md)
- [Bug 5271: mbsync can overlook a restore](bug-5271-mbsync-can-overlook-a-restore.md)
- [Bug 5280: `status` calls a cluster with a cut link healthy](bug-5280-status-calls-a-cluster-with-a-cut-link-healthy.md)
- [Bug 5281: a counter that is given up repeats its ids](bug-5281-a-counter-that-is-given-up-repeats-its-ids.md)
- [Bug 5282: an export ends at a large group that it finds lost](bug-5282-an-export-ends-at-a-large-group-that-it-finds-lost.md)
- [Bug 5283: giving a group up deletes its last copy](bug-5283-giving-a-group-up-deletes-its-last-copy.md)
- [Bug 5284: a start whose answer is lost is called undone](bug-5284-a-start-whose-answer-is-lost-is-called-undone.md)
- [Bug 5285: an entity that has outgrown a mutation cannot be put back](bug-5285-an-entity-that-has-outgrown-a-mutation-cannot-be-put-back.md)
- [Bug 5286: an old disk undoes a give-up](bug-5286-an-old-disk-undoes-a-give-up.md)
- [Bug 5287: a crash undoes a give-up](bug-5287-a-crash-undoes-a-give-up.md)
- [Bug 5310: after a long stop a reply's read time is refused](bug-5310-after-a-long-stop-a-replys-read-time-is-refused.md)
- [Bug 5311: a bare majority leaves old writes unclosed](bug-5311-a-bare-majority-leaves-old-writes-unclosed.md)
- [Bug 5312: a transaction's later batch moves a whole shard into the future](bug-5312-a-transactions-later-batch-moves-a-whole-shard-into-the-future.md)
- [Bug 5313: a query of a busy kind is refused beside slow links](bug-5313-a-query-of-a-busy-kind-is-refused-beside-slow-links.md)
- [Bug 5314: a gateway aborts every transaction beside a slow majority](bug-5314-a-gateway-aborts-every-transaction-beside-a-slow-majority.md)
- [Bug 5340: an import takes the last of two properties with one name](bug-5340-an-import-takes-the-last-of-two-properties-with-one-name.md)
- [Bug 5341: a resumed export passes for a whole one](bug-5341-a-resumed-export-passes-for-a-whole-one.md)
- [Bug 5342: status omits old gaps just after an upgrade](bug-5342-status-omits-old-gaps-just-after-an-upgrade.md)
- [Bug 5343: the manual says that `stop` erases a backup's secrets](bug-5343-the-manual-says-that-stop-erases-a-backups-secrets.md)
- [Bug 5344: a backup gets a gap although a disk has the writes](bug-5344-a-backup-gets-a-gap-although-a-disk-has-the-writes.md)
- [Bug 5380: `cluster replace` retires the last readable copy](bug-5380-replace-retires-the-last-readable-copy.md)
- [Bug 5381: a demo overwrites a foreign `index.yaml`](bug-5381-a-demo-overwrites-a-foreign-index-file.md)
- [Bug 5382: a failed salvage says that nothing was changed](bug-5382-a-failed-salvage-says-that-nothing-was-changed.md)
- [Bug 5400: a commit's ten seconds begin late](bug-5400-a-commits-ten-seconds-begin-late.md)
- [Bug 5401: Java's cancellation blocks its equal commits](bug-5401-javas-cancellation-blocks-its-equal-commits.md)
- [Bug 5402: a node that has just started refuses late](bug-5402-a-node-that-has-just-started-refuses-late.md)
- [Bug 5440: mbsync misses mail after an import into a cluster that has the user](bug-5440-mbsync-misses-mail-after-an-import-beside-a-new-user.md)
- [Bug 5460: a group that was given up refuses writes after a restart](bug-5460-a-group-that-was-given-up-refuses-writes-after-a-restart.md)
- [Bug 5610: half a source of credentials reaches the metadata service](bug-5610-half-a-source-of-credentials-reaches-the-metadata-service.md)
- [Bug 5640: Ruby's third request of a lookup leaves its transaction](bug-5640-rubys-third-request-of-a-lookup-leaves-its-transaction.md)
- [Bug 5700: a get is taken for the sequel of a lookup, and is stale](bug-5700-a-get-is-taken-for-the-sequel-of-a-lookup.md)
- [Bug 5701: a query's note is read as a lookup's](bug-5701-a-querys-note-is-read-as-a-lookups.md)
- [Bug 5702: a snapshot read at a gateway goes backwards](bug-5702-a-snapshot-read-at-a-gateway-goes-backwards.md)
- [Bug 5730: a query outlives its group, which has been given up](bug-5730-a-query-outlives-its-given-up-group.md)
- [Bug 5731: a true `ALREADY_EXISTS` becomes `ABORTED`](bug-5731-a-true-already-exists-becomes-aborted.md)
- [Bug 5732: an erasure is refused for a group that it has not used](bug-5732-an-erasure-is-refused-for-a-group-that-it-has-not-used.md)
- [Bug 5733: an erasure in the wrong project looks like a success](bug-5733-an-erasure-in-the-wrong-project-looks-like-a-success.md)
- [Bug 5760: a cached copy counts as lost while memory is full](bug-5760-a-cached-copy-counts-as-lost-while-memory-is-full.md)
- [Bug 5766: two segments of the vote log have one start](bug-5766-two-segments-of-the-log-have-one-start.md)
- [Bug 5840: an erased group's record keeps keys](bug-5840-an-erased-groups-record-keeps-keys.md)
- [Bug 5841: an unfinished blob file stays for ever](bug-5841-an-unfinished-blob-file-stays.md)
- [Bug 5860: one project's expensive work can fill the cores](bug-5860-expensive-work-can-fill-the-cores.md)
- [Bug 5880: a compaction uses up a small disk](bug-5880-a-compaction-uses-up-a-small-disk.md)
- [Bug 5940: a slow clock passes for a correction](bug-5940-a-slow-clock-passes-for-a-correction.md)
- [Bug 5941: a lasting wrong date is not absorbed](bug-5941-a-lasting-wrong-date-is-not-absorbed.md)
- [Bug 5942: a second correction freezes the stamps](bug-5942-a-second-correction-freezes-the-stamps.md)
- [Bug 5943: a node that has missed a rise stamps under the old offset](bug-5943-a-node-that-has-missed-a-rise.md)
- [Bug 5955: a group that was only read is stored](bug-5955-a-group-that-was-only-read-is-stored.md)
- [Bug 5970: a conversion stops all writes](bug-5970-a-conversion-stops-all-writes.md)
- [Bug 5971: deletes free nothing in an older store](bug-5971-deletes-free-nothing-in-an-older-store.md)
- [Bug 5972: a small rest of deleted rows waits for the pass](bug-5972-a-small-rest-waits-for-the-pass.md)
- [Bug 6000: an export has a debit without its queued credit](bug-6000-an-export-has-a-debit-without-its-queued-credit.md)
- [Bugs 6002 and 6006: a demo and a node overwrite a user's files](bug-6002-a-demo-and-a-node-overwrite-a-users-files.md)
- [Bug 6003: a restore puts mail back without its bytes](bug-6003-a-restore-puts-mail-back-without-its-bytes.md)
- [Bug 6004: seven minutes without the backup's store leave a gap](bug-6004-seven-minutes-without-the-store-leave-a-gap.md)
- [Bug 6007: a query names a time that is refused](bug-6007-a-query-names-a-time-that-is-refused.md)
- [Bugs 6008, 6001 and 6005: a cache hides a bad block from every check](bug-6008-a-cache-hides-a-bad-block-from-every-check.md)
- [Bug 6052: a deleted user's keys can be listed](bug-6052-a-deleted-users-keys-can-be-listed.md)
- [Bug 6053: emptying the trash makes every device begin again](bug-6053-emptying-the-trash-makes-devices-begin-again.md)
- [Bug 6055: Datastore's managed export cannot be imported](bug-6055-datastores-export-is-refused.md)
- [Bug 6100: a gateway that falls behind stays down](bug-6100-a-gateway-that-falls-behind-stays-down.md)
- [Bug 6104: a narrow link before a gateway carries only expired calls](bug-6104-a-narrow-link-before-a-gateway-carries-nothing.md)
- [Bug 6150: each call of a large cluster has its own packets](bug-6150-each-call-of-a-large-cluster-has-its-own-packets.md)
- [Bug 6400: a retry applies a transaction twice](bug-6400-a-retry-applies-a-transaction-twice.md)
- [Bug 6401: a later batch leaves Ruby's transaction](bug-6401-a-later-batch-leaves-rubys-transaction.md)
- [Bug 6402: a restore begins again after the store throttles](bug-6402-a-restore-begins-again-after-the-store-throttles.md)
- [Bug 6403: a backup takes the operator's expiring credentials](bug-6403-a-backup-takes-the-operators-expiring-credentials.md)
- [Bug 6404: installing a new release leaves the old one](bug-6404-installing-a-new-release-leaves-the-old-one.md)
- [Bug 6405: an offset goes wrong in Ruby's and PHP's later batches](bug-6405-an-offset-goes-wrong-in-later-batches.md)
- [Bug 6600: starved machines fail more calls than they did](bug-6600-starved-machines-fail-more-calls.md)
- [Bug 6601: a moved node is ready before it has saved its place](bug-6601-a-moved-node-is-ready-before-it-has-saved-its-place.md)
- [Bug 6602: version 14 does less with full cores](bug-6602-version-14-does-less-with-full-cores.md)
- [Bug 6610: waiting commits take the memory of reads](bug-6610-waiting-commits-take-the-memory-of-reads.md)
- [Bug 6640: a path that has become longer passes for a queue for ever](bug-6640-a-longer-path-passes-for-a-queue.md)
- [Bug 6770: an index keeps the keys of a damaged copy](bug-6770-an-index-keeps-the-keys-of-a-damaged-copy.md)
- [Bug 6830: the preload's window closes over a WAN](bug-6830-the-preloads-window-closes-over-a-wan.md)
- [Bug 6831: checkpoints wait for compaction on an empty disk](bug-6831-checkpoints-wait-on-an-empty-disk.md)
- [Bug 6870: a salvage brings back a removed policy for expiry](bug-6870-a-salvage-brings-back-a-removed-policy.md)
- [Bug 6871: nothing expires in a group that was empty when the policy was set](bug-6871-an-empty-group-misses-its-projects-indexes.md)
- [Bug 6872: one time just ahead disarms the sample of `ttl set`](bug-6872-one-fast-clock-disarms-the-sample.md)
- [Bug 6873: a pause and its end skip a new policy's wait](bug-6873-a-pause-skips-a-policys-wait.md)
- [Bug 6874: half of a managed export is imported as if it were whole](bug-6874-an-export-names-a-file-twice.md)
- [Bug 6890: a version of zero skips a mutation](bug-6890-a-version-of-zero-skips-a-mutation.md)
- [Bug 6910: two flipped bits can pass the comparison of two packings](bug-6910-two-flipped-bits-pass-a-quick-hash.md)
- [Bug 6911: a kept answer outlives a repair that leaves the digest as it is](bug-6911-a-kept-answer-outlives-a-repair.md)
- [Bug 6930: a large cluster stays collapsed](bug-6930-a-large-cluster-stays-collapsed.md)
- [Bug 7020: the Dockerfile cannot find its training script](bug-7020-the-dockerfile-cannot-find-its-training-script.md)
- [Bug 7050: a node with little memory ends](bug-7050-a-node-with-little-memory-ends.md)
- [Bug 7060: a short list leaves out an adopted promise](bug-7060-a-short-list-leaves-out-an-adopted-promise.md)
- [Bug 7070: a call waits for memory, and is then refused](bug-7070-a-call-waits-for-memory-and-is-then-refused.md)
- [Bugs 7080 to 7082: the commands' advice after a loss](bug-7080-the-commands-advice-after-a-loss.md)
- [Bug 7083: stopped regions do not count as dark](bug-7083-stopped-regions-do-not-count-as-dark.md)
- [Bug 7090: a chosen copy stops again](bug-7090-a-chosen-copy-stops-again.md)
- [Bug 7092: a region hardly catches up](bug-7092-a-region-hardly-catches-up.md)
- [Bugs 9000, 9108, 10805 and 11001: the feed calls an emptied copy complete](bug-9000-the-feed-calls-an-emptied-copy-complete.md)
- [Bug 9001: a fast boot clock makes entities expire early](bug-9001-a-fast-boot-clock-makes-entities-expire-early.md)
- [Bug 9002: a node that is not ready gives errors without a call's id](bug-9002-errors-without-a-calls-id.md)
- [Bug 9003: one query ends every project's snapshot reads without a majority](bug-9003-one-query-ends-every-projects-snapshot-reads.md)
- [Bug 9050: a `read_time` from before a rise lacks acknowledged writes](bug-9050-a-time-from-before-a-rise-is-answered.md)
- [Bug 9051: a snapshot lookup goes backwards after another has deferred its keys](bug-9051-a-snapshot-lookup-goes-backwards.md)
- [Bug 9052: kept answers take many times their share](bug-9052-kept-answers-take-many-times-their-share.md)
- [Bug 9053: a node that has missed a correction moves all times to the wrong date](bug-9053-a-query-closes-a-wrong-date-twice-over.md)
- [Bug 9054: a transaction across a rise stores another time than it reports](bug-9054-a-transaction-across-a-rise-stores-another-time.md)
- [Bug 9055: a lookup of two groups takes over from an absent leader](bug-9055-a-lookup-of-two-groups-takes-over-from-an-absent-leader.md)
- [Bug 9056: after a rise, the replies of quiet groups name no `read_time`](bug-9056-after-a-rise-quiet-groups-name-no-read-time.md)
- [Bug 9057: a note makes a reply exceed 4 MiB](bug-9057-a-note-makes-a-reply-too-large.md)
- [Bug 9100: `ttl resume` ends a new policy's wait](bug-9100-resume-ends-a-new-policys-wait.md)
- [Bug 9101: marks name an erased user's senders](bug-9101-marks-name-an-erased-users-senders.md)
- [Bug 9102: pending groups starve an index's build](bug-9102-pending-groups-starve-an-index-build.md)
- [Bug 9103: an erased group keeps a key in an outcome](bug-9103-an-erased-group-keeps-a-key-in-an-outcome.md)
- [Bug 9104: one slow clock at `ttl set` stops expiry](bug-9104-one-slow-clock-at-ttl-set-stops-expiry.md)
- [Bug 9105: the first policy believes a fast majority](bug-9105-the-first-policy-believes-a-fast-majority.md)
- [Bug 9106: a busy group fails a lookup that no transaction crosses](bug-9106-a-busy-group-fails-a-lookup.md)
- [Bug 9107: `__deleted__` gives neither its keys nor `OUT_OF_RANGE`](bug-9107-deleted-gives-neither-its-keys-nor-out-of-range.md)
- [Bug 9150: one large delete fills every nearly full disk](bug-9150-one-large-delete-fills-every-disk.md)
- [Bug 9151: an index's build fills every disk](bug-9151-an-index-build-fills-every-disk.md)
- [Bug 9152: a restart leaves erased entities in the tables](bug-9152-a-restart-leaves-erased-entities-in-the-tables.md)
- [Bug 9153: a rebuild fills the neighbour's disk](bug-9153-a-rebuild-fills-the-neighbours-disk.md)
- [Bug 9154: a restart leaves an erased user's index rows](bug-9154-a-restart-leaves-an-erased-users-index-rows.md)
- [Bug 9155: a node waits for room beside its own old log](bug-9155-a-node-waits-for-room-beside-its-old-log.md)
- [Bug 9156: a returning node fills its disk with second copies](bug-9156-a-returning-node-fills-its-disk-with-second-copies.md)
- [Bug 9157: a catch-up over deletes fills the disk](bug-9157-a-catch-up-over-deletes-fills-the-disk.md)
- [Bug 9158: a segment from the future keeps erased data](bug-9158-a-segment-from-the-future-keeps-erased-data.md)
- [Bug 9159: shards that have left keep their bytes after a restart](bug-9159-shards-that-have-left-keep-their-bytes.md)
- [Bug 9160: a damaged store's old log leaves no room to refill](bug-9160-a-damaged-stores-old-log-leaves-no-room-to-refill.md)
- [Bug 9161: an install loads a group's whole index](bug-9161-an-install-loads-a-groups-whole-index.md)
- [Bug 9162: a hung backup holds the sweep up in silence](bug-9162-a-hung-backup-holds-the-sweep-up-in-silence.md)
- [Bug 9200: a month gives every quiet mail folder new UIDs](bug-9200-a-month-gives-a-folder-new-uids.md)
- [Bug 9202: a later batch leaves Ruby's lost read-only transaction](bug-9202-a-batch-leaves-a-lost-transaction.md)
- [Bug 9203: recurring pauses keep a commit list from shrinking](bug-9203-recurring-pauses-keep-a-commit-list-from-shrinking.md)
- [Bug 9204: a second `Rollback` hides false provisional reads](bug-9204-a-second-rollback-hides-false-provisional-reads.md)
- [Bugs 9205 and 9109: a feed's position outgrows its reply](bug-9205-a-feeds-position-outgrows-its-reply.md)
- [Bug 9206: Ruby's aggregations count the default database](bug-9206-rubys-aggregations-count-the-default-database.md)
- [Bug 9207: one abandoned lookup fails all like it for a minute](bug-9207-an-abandoned-lookup-fails-all-like-it.md)
- [Bug 9208: a lookup whose second reply is lost shows half of a transfer](bug-9208-a-repeated-sequel-is-not-checked.md)
- [Bug 9209: a token learns when another project's user had a transaction](bug-9209-a-note-names-another-projects-group.md)
- [Bug 9250: an erased user stays in the backup of a quiet shard](bug-9250-an-erased-user-stays-in-the-backup-of-a-quiet-shard.md)
- [Bug 9251: a backup is called whole while a node writes beneath a lost mount](bug-9251-a-backup-is-called-whole-while-a-node-writes-beneath-a-lost-mount.md)
- [Bugs 9252, 10101, 10105 and 10804: the feed trusts a position from a fast clock](bug-9252-the-feed-trusts-a-position-from-a-fast-clock.md)
- [Bug 9253: one failed delete keeps an expired copy in the backup](bug-9253-one-failed-delete-keeps-an-expired-copy.md)
- [Bug 9254: a line of `backup erasures` erases another user](bug-9254-a-line-of-backup-erasures-erases-another-user.md)
- [Bug 9255: the feed ignores a failed sync](bug-9255-the-feed-ignores-a-failed-sync.md)
- [Bug 9256: a restore of a running backup cannot go on after a crash](bug-9256-a-restore-of-a-running-backup-cannot-go-on.md)
- [Bug 9257: a crash leaves a file in the backup for good](bug-9257-a-crash-leaves-a-file-in-the-backup-for-good.md)
- [Bug 9258: a second restore with a restart ends in a salvage](bug-9258-a-second-restore-with-a-restart-ends-in-a-salvage.md)
- [Bug 9259: an empty sample lets a wrong policy pass](bug-9259-an-empty-sample-passes.md)
- [Bug 9260: `backup erasures` omits the latest without a word](bug-9260-backup-erasures-omits-the-latest.md)
- [Bug 9300: a cluster under load stays down after a power cut](bug-9300-a-cluster-under-load-stays-down-after-a-power-cut.md)
- [Bug 9301: pings keep a network full](bug-9301-pings-keep-a-network-full.md)
- [Bug 9302: a refused read has already asked the other regions](bug-9302-a-refused-read-has-already-asked-the-other-regions.md)
- [Bug 9303: a refusal by the class `stalled` names no limit](bug-9303-a-refusal-by-the-class-stalled-names-no-limit.md)
- [Bug 9350: PHP 2 over HTTP applies a commit twice](bug-9350-php-over-http-applies-a-commit-twice.md)
- [Bug 9351: one far date stops the import of a whole export](bug-9351-one-far-date-stops-a-whole-import.md)
- [Bug 9352: a policy for a property with a dot deletes nothing](bug-9352-a-policy-for-a-dotted-property-deletes-nothing.md)
- [Bug 9353: an import changes vectors and drops two meanings](bug-9353-an-import-changes-vectors-and-drops-meanings.md)
- [Bug 9354: an import leaves out the kinds `__` and `___`](bug-9354-an-import-leaves-out-kinds-of-underscores.md)
- [Bug 9355: Python's discovery client applies a commit twice](bug-9355-the-discovery-client-applies-a-commit-twice.md)
- [Bug 9356: nothing expires at a store that refuses checksums](bug-9356-nothing-expires-at-a-store-that-refuses-checksums.md)
- [Bug 9357: the environment outranks `backup.env`](bug-9357-the-environment-outranks-backup-env.md)
- [Bug 9358: the manual's `copy_user` fails after many deletions](bug-9358-copy-user-fails-after-many-deletions.md)
- [Bug 9359: a block of zeros in an export gives one user another's data](bug-9359-a-block-of-zeros-in-an-export-gives-one-user-anothers-data.md)
- [Bug 9400: a test depends on the machine's uptime](bug-9400-a-test-depends-on-the-uptime.md)
- [Bugs 9500, 10800 and 10801: the documented transaction gives a number twice](bug-9500-a-transaction-gives-a-number-twice.md)
- [Bug 9501: the console counts cancelled copies as failures](bug-9501-the-console-counts-cancelled-copies.md)
- [Bug 9502: `top` denies that one group makes a shard hot](bug-9502-top-denies-that-one-group-makes-a-shard-hot.md)
- [Bug 9503: a slow query without an ancestor is logged without its shape](bug-9503-a-slow-query-is-logged-without-its-shape.md)
- [Bug 9504: no index helps a narrow range with an order by another property](bug-9504-no-index-helps-a-narrow-range-with-another-order.md)
- [Bug 9505: `erase` understates how long a backup keeps a user](bug-9505-erase-understates-how-long-a-backup-keeps-a-user.md)
- [Bugs 9506 and 9509: dead links, and a warning that does not apply](bug-9506-the-manual-has-dead-links.md)
- [Bug 9507: a large trash expires late](bug-9507-a-large-trash-expires-late.md)
- [Bug 9508: the manual's program cannot erase a large mailbox](bug-9508-the-manuals-program-cannot-erase-a-large-mailbox.md)
- [Bug 9550: Java over gRPC is invited to repeat a commit](bug-9550-java-over-grpc-is-invited-to-repeat-a-commit.md)
- [Bug 9551: a gateway passes the copies of libcurl and httplib2](bug-9551-a-gateway-passes-the-copies-of-unknown-callers.md)
- [Bug 9552: a small lookup is deferred, and shows half of a transfer](bug-9552-a-small-lookup-is-deferred.md)
- [Bug 9553: a sweep deletes the bytes of mail that is being imported](bug-9553-a-sweep-deletes-the-bytes-of-an-import.md)
- [Bug 9554: an export fails after a single node's clock is set back](bug-9554-an-export-fails-after-a-clock-is-set-back.md)
- [Bug 9555: a wrapper script hides a gateway's container](bug-9555-a-wrapper-script-hides-a-gateways-container.md)
- [Bug 9556: a pause takes Ruby's lookup out of its transaction](bug-9556-a-pause-takes-rubys-lookup-out-of-its-transaction.md)
- [Bug 9557: a cursor lends its end to another program's query](bug-9557-a-cursor-lends-its-end-to-another-query.md)
- [Bug 10001: a transaction that begins after a rise reads under the old offset](bug-10001-a-transaction-after-a-rise-reads-under-the-old-offset.md)
- [Bug 10002: a node that loses its disk while it is absent never returns](bug-10002-a-node-that-loses-its-disk-while-absent-never-returns.md)
- [Bug 10003: one slow clock refuses every follower of a salvaged shard](bug-10003-a-slow-clock-refuses-followers-after-a-salvage.md)
- [Bug 10004: a slow region's clients hold up a popular entity](bug-10004-a-slow-regions-clients-hold-up-a-popular-entity.md)
- [Bug 10005: a group that has moved has no past until a checkpoint](bug-10005-a-group-that-has-moved-has-no-past-until-a-checkpoint.md)
- [Bug 10100: the mail server says NO to a command that has deleted mail](bug-10100-the-mail-server-says-no-to-what-has-applied.md)
- [Bug 10102: a single-use transaction ignores its previous one](bug-10102-a-single-use-transaction-ignores-its-previous-one.md)
- [Bug 10103: the reply to a GQL query can exceed 4 MiB](bug-10103-the-reply-to-gql-exceeds-4-mib.md)
- [Bugs 10200 to 10202: the folders and the nodes of `8ca22a63` are not understood](bug-10200-the-folders-of-version-14-do-not-open.md)
- [Bug 10400: after the same error twice, a reply's `read_time` shows an older state](bug-10400-the-same-error-twice-gives-a-time-an-older-state.md)
- [Bug 10401: a notice of a rise lapses although only its author has it](bug-10401-a-notice-lapses-that-only-its-author-has.md)
- [Bug 10500: a full disk has no room to compact](bug-10500-a-full-disk-has-no-room-to-compact.md)
- [Bug 10600: `restore --keep-newer` sets a deleted root's counter back](bug-10600-keep-newer-sets-a-deleted-roots-counter-back.md)
- [Bug 10700: a read waits for a shard's fence that has failed](bug-10700-a-read-waits-for-a-fence-that-has-failed.md)
- [Bug 10802: after a fast clock, a single node's new policy waits for that date](bug-10802-a-new-policy-waits-for-a-fast-date.md)
- [Bug 10803: `ttl set` takes two policies' names for a kind and its property](bug-10803-two-names-pass-for-a-kind-and-its-property.md)
- [Bug 10806: expiry keeps a fast date after some clocks are put right](bug-10806-expiry-keeps-a-fast-date-after-clocks-are-put-right.md)
- [Bug 10850: `restore --keep-newer` brings back a stub in place of the root](bug-10850-keep-newer-brings-back-a-stub.md)
- [Bug 10851: `backup erasures` lists nothing while the backup is stuck](bug-10851-backup-erasures-lists-nothing-while-the-backup-is-stuck.md)
- [Bug 10852: an interrupted first copy keeps an erased user for good](bug-10852-an-interrupted-first-copy-keeps-an-erased-user.md)
- [Bug 10853: an export of a once-erased group loops at an older node](bug-10853-an-export-of-an-erased-group-loops-at-an-older-node.md)
- [Bug 10854: a moment of a full disk costs the backup its log](bug-10854-a-moment-of-a-full-disk-costs-the-backup-its-log.md)
- [Bug 10855: a new policy deletes nothing on full disks](bug-10855-a-new-policy-deletes-nothing-on-full-disks.md)
- [Bug 10856: an import says that it has all other entities of a damaged file](bug-10856-an-import-says-it-has-all-others-of-a-damaged-file.md)
- [Bug 10900: libcurl repeats a commit over HTTP/2](bug-10900-libcurl-repeats-a-commit-over-http-2.md)
- [Bug 10901: a get is refused five times after lookups that have finished](bug-10901-a-get-is-refused-after-finished-lookups.md)
- [Bug 10902: connections take all of a single node's files](bug-10902-connections-take-all-of-a-single-nodes-files.md)
- [Bug 10903: lookups of different groups that defer the same key show half of a transfer](bug-10903-lookups-of-different-groups-share-a-note.md)
- [Bug 10904: a small reply in a transaction defers keys for work](bug-10904-a-small-reply-in-a-transaction-defers-keys.md)
- [Bug 10905: a single node applies a commit twice if only the client hears of the break](bug-10905-only-the-client-hears-of-a-break.md)
- [Bug 10906: an old gateway has Go's snapshot lookups refused](bug-10906-an-old-gateway-has-snapshot-lookups-refused.md)
- [Bug 10950: a node with a stalled disk reads a time under the old offset](bug-10950-a-stalled-node-reads-under-the-old-offset.md)
- [Bug 11000: `restore --keep-newer` misses a number that has moved](bug-11000-keep-newer-misses-a-number-that-has-moved.md)
- [Bug 11002: a full node never takes the small state that would free it](bug-11002-a-full-node-never-takes-the-state-that-would-free-it.md)
- [Bug 11200: every commit of Java's own HTTP client gets an error](bug-11200-every-commit-of-javas-own-client-gets-an-error.md)
- [Bug 11201: a refused lookup is refused again for a minute](bug-11201-a-refused-lookup-is-refused-for-a-minute.md)
- [Bug 11202: libcurl repeats a commit on a shared connection](bug-11202-libcurl-repeats-a-commit-on-a-shared-connection.md)
- [Bug 11300: a checkpoint finds the disk lent out](bug-11300-a-checkpoint-finds-the-disk-lent-out.md)
- [Bug 11301: a paused copy keeps its source's disk full](bug-11301-a-paused-copy-keeps-its-sources-disk-full.md)
- [Bug 11700: a short stall of a nearly full link fails calls](bug-11700-a-short-stall-of-a-nearly-full-link-fails-calls.md)
- [Bug 11701: a starved node keeps its calls while a region is out](bug-11701-a-starved-node-keeps-its-calls-while-a-region-is-out.md)
- [Bug 11702: large commits fail in every burst](bug-11702-large-commits-fail-in-every-burst.md)
- [Bug 11703: a decoded call is refused for memory](bug-11703-a-decoded-call-is-refused-for-memory.md)
- [Bug 11704: a ping that spans a pause hides it, and a snapshot read goes backwards](bug-11704-a-ping-that-spans-a-pause-hides-it.md)
- [Bug 11800: a reboot lists every group](bug-11800-a-reboot-lists-every-group.md)
- [Bug 11801: the leader's region starves at a busy entity](bug-11801-the-leaders-region-starves-at-a-busy-entity.md)
- [Bug 11802: changes of leases pass commits on full links](bug-11802-changes-of-leases-pass-commits-on-full-links.md)
- [Bug 12000: a cut shows a transaction a later commit alone](bug-12000-a-cut-shows-a-transaction-a-later-commit-alone.md)
- [Bug 12100: version 15 saturates earlier on a shared disk](bug-12100-version-15-saturates-earlier-on-a-shared-disk.md)
- [Bug 12101: mailboxes are imported more slowly](bug-12101-mailboxes-are-imported-more-slowly.md)
