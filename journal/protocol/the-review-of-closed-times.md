# The review of closed times

This is an independent review of the design, before it was built. It rests on reading the design and the code of `729cc945`. No schedule below was run, and the repairs have had no second reader.

**The core is sound.** Leaders stamp, floors are durable, and a close is a barrier. No schedule was found that loses an acknowledged write from a log, since declining a vote and choosing among majorities are both plain Paxos.
But as written the design starves healthy writes, lets closed times change in more cases than it admits, and weakens promise 3. A smaller rule mends most of that.

## A simpler rule: bar only the regions that do not answer

A proposal is its leader's vote. So once a region has itself answered a close, behind its votes, the closer knows all its proposals at or below that time, and it makes no more. Nobody needs to decline anything of that region's.

1. A replica keeps a durable **floor**, above which it stamps. It also stamps above every floor that it has heard of.
2. It keeps a durable **bar** for each other region. It casts no vote under an entry's first ballot, if that is the region's, and the entry has transactions, and its stamp is at or below the bar.
3. A time is closed once a majority has raised its floors to it, and **each other region has either done so too, or is barred up to it by a majority.**
4. A replica bars only a region that it finds unhealthy, or that has left a close unanswered for about a second. A closer whose own link alone is bad passes the work to another region.
5. Nothing rises by itself.

A healthy cluster then never declines a vote. A close takes one round to the farthest healthy region and one sync, in place of two rounds. A time that all regions have answered is exact, with no exception, unless a replaced disk whose ballots are not yet void comes back.
Rules 4 and 5 of the design matter only for barred regions. With one region, a close is one sync.

## Healthy work that starves or is refused

**1. A declined entry blocks its group, and can be declined for ever.** A ballot and a slot name one entry, so `resend` repeats the same stamp until the group has stalled for two seconds. Rule 4 then puts a no-op there, the lineage postpones the rest of the pipeline, and the next copy meets the next close.
The design's first round does not prevent that. Entries of over 64 KiB travel outside the stream, and `cast_withheld`, `AskAgain` and `first_asked` all bring votes late. So a few reads of several groups each second can starve large writes. A lease region that declines also costs the write a lease.
*Repair:* the rule above. A replica that declines says so, and the leader then campaigns at once.

**2. Floors that rise by themselves stop writes.** An entry that needs over 5 s on a narrow link is never chosen. A replica whose time is over 5 s ahead declines everything, since even its last floor plus one is stale on arrival. Beside two dark regions that breaks promise 12.
Under `serve`, one start with a wrong date moves every later version for good, even with no write. Idle shards would also sync for ever. *Repair:* leave it out. A backup's rounds close times anyway.

**3. The commit's loop does not end on a busy group.** After a close at *v*, every write of the group that was only read has a version above *v*. `Check::answer` reports the whole group's version, so the commit closes again for as long as anybody writes there, with its locks held.
*Repair:* never loop. Choose *v* above the versions as of the reads, or as of a first check. Close it, and then ask only whether the reads still hold. What is unchanged is still below *v*.

**4. "An entry without a stamp counts as stamped 0" declines every fence,** which has an origin and no transaction. It also declines all writes of a leader that hears of the upgrade a moment late.
*Repair:* exempt entries without transactions, and do not stamp them, since `apply` would then store a head for a group that was only read (46). A replica starts stamping before it answers its first close. The upgrade sets no floor.

**5. One stale or stopped group holds up a whole shard,** if a close must apply every slot that it has heard of. A returning region has millions. *Repair:* a close proves only that the slots are *known*. Each reader waits for its own groups, as `Host::lagging` lets it today.

**6. One version in the future poisons the cluster.** Version 12 may have left a group a year ahead (923, 3612). A lookup of that group and another closes that version in both shards, and nodes that follow the highest stamp spread it. Reads at true times, and `restore --time`, then lack all later writes.
*Repair:* never close or follow a time that is over two minutes beyond the confirmed clock. Such a read uses the check of `spanning/read.rs`. Such a commit locks the groups that it has only read, and is refused if it has a query without an ancestor.
Follow a stamp as a maximum, and never as an offset of a running clock, or the fastest clock sets the pace for good.

**7. A client's own `update_time` may be two minutes ahead of the node's clock,** so waiting for it outlasts the call. *Repair:* a time at or below a known floor, or the present version of a group that is read, needs no wait.

**8. Three new refusals conflict with the decision that refusals be narrow.** A second round needs history, which a replica may lack (`NoHistory`). A lone node cannot turn a snapshot read into a current one. A long export of a busy project outlives the history.
*Repair:* a current read of several groups first checks once whether its groups are unchanged, which is local under leases, and closes only if that fails. Without history it tries that check again. An export must hold its history, or offer today's behaviour by name. The lone node's refusal must be listed.

## Wrong answers

**9. A closed time gains a commit with no region dark.** A leads, and alone has voted for an entry stamped 100. B campaigns, and has promises from A and C while all floors are low, so it proposes the entry again. The messages of A and B are slow.
C, D and E close 200, and answer a query. B's request then arrives. It is not under the first ballot, so C and D vote. Rule 4 never ran.
*Repair:* promises are announced, so the closer knows of B's campaign. If any region was barred, a shard-wide read also fences the groups whose promise is above their head's ballot. Otherwise list this with the remaining case.

**10. Rule 4 fails in its commonest case unless the candidate can leave itself out.** The returning region is the one that campaigns, and `begin_leading` always takes its own votes. *Repair:* let a majority consist of peers alone, and choose one majority for the whole campaign, as `prefers_laggards` does.
The candidate must still put a no-op in every slot in which it has a vote, or readers that have heard of the slot wait for it. Keep the furthest head of all promises.

**11. The remaining case is wider than the design says.** If two regions have the vote, one other that is 500 ms late is enough. With three regions, so is one late peer.
The write *can* be acknowledged afterwards, since a commit that is sent again recalls its outcome. It also brings back 3650 for a commit with a query, and makes two restores to one time differ. If the entry is a Lock and its home's clock is slow, a query at that time can show part of a transaction. All this must be listed.

**12. Rule 5 needs more than the removal of the grace.** A reader hears from leader A after its read began, but before A has raised its floor. A then proposes below the time, is declined, and a later campaign finishes the entry.
*Repair:* the evidence is that the only possible proposer has *answered the close*, or else a fence made after the close. A new leader must have its promisers' floors before it stamps. The commit's check is a current read, and must fence in this way too.

**13. Decide and Resolve must ignore their entry's stamp.** "No commit of the entry gets a lower version" would give the participants different versions. The stamp applies to plain commits, Locks, Deliver and Remove. So a closed time does gain commits, through intents, and every user of it must allow for them:

- A backup's round closes 200 while a participant has an intent of 150. The primary's shard saves the Decide at 160, and the Resolve misses the round. The round must settle such intents, or report a time below the least of them.
- A reply's `read_time` may be the closed time only if the group has applied all that it has heard of, and has no intent at or below it. The closed time must be read before the view is taken. The group's version alone is simpler, and always right for that group.
- A snapshot read must heed an intent *at* or below *v*. An intent's least version can equal the commit's.

**14. The fallback for read-only transactions (2283) breaks promise 3.** A transaction reads G1. A write to G1 gets version 300 from a fast clock, and is acknowledged. Its client then writes G2, and gets 150. The transaction reads G2, closes 150, and is shown the second write without the first.
Today's check aborts that, whatever the clocks show. *Repair:* leave the fallback out, or let it lock the groups. Reads outside transactions have the same anomaly, but have it today too.

**15. A close cannot reuse `has_passed`.** A pong does not wait for the disk, and one may come from a vacant replica, which keeps no floor. Let C, D and a vacant V close a time. V recovers from A, B and E, and then helps A and B to choose a lower stamp.
*Repair:* answers wait for the sync, and count only from current incarnations in good standing, on streams without a gap. A recovery takes floors and bars *after* its peers have recorded it, and keeps its own if they are higher. A replica answers no close after its farewell.
Moves, heirs and vouching then need nothing more. A salvage can lose floors as it loses writes, and must be listed.

**16. No shard knows its highest version,** which `backup wait` asks for. Versions exceed stamps, by batches and by Resolves. *Repair:* wait for one round in each shard, which reports the highest version that it has saved, and then for rounds at or above the highest of those.

## The claims of impossibility

**A strict order of unrelated groups cannot be had at a bearable price.** The argument is right. If two shards each commit without hearing of the other, the two orders of the commits look alike to every node, and Datastore's clients carry no token.
So it takes a bound on clocks, or a common quorum in every write. The design does not give that order *within* a shard either, since a leader stamps before it hears from its majority. There it is possible, for a barrier before each write, which doubles its latency.
The demand for one strict order must therefore be relaxed: a cut is a prefix of a serial order that respects real time among transactions that share a group, and every dependency.

**The remaining case is not impossible, but one round cannot close it.** Take three regions. A has a vote stamped 100, C has a floor of 200, and B is dark. Either A and B have acknowledged the write, or B has closed 200 with C and answered without it. A and C see the same in both.
A fix needs a majority to record, before any answer, that it has applied all up to the time. It also needs a time in each vote that is proposed again, and the fences of finding 9. That costs one more round, and only while a region is barred, which is bearable.
But it drops votes, so it needs a model first, and should not be built in this round. The cheap and exact alternative is to refuse shard-wide reads at times that not all regions have answered. That breaks promise 12, so the known issue is better.

## A plan for building it

Each step passes the tests by itself. New variants go at the ends of their enums, and none is sent or stored below version 13.

1. **No new format.** A query's parts report their version (3654). The reply needs a new variant, and until the upgrade the old one is sent. A round heeds intents, `backup wait` takes two rounds, and a restore reads every increment (3600, 3601, 3612). A current reply of several groups is checked, as in finding 8.
2. **Stamps.** `Group::propose` puts the stamp before a batch that is not empty. It has an empty footprint and the default tenant. The host is given the wall time and the cluster's version, and its floor is still 0.
   `apply` takes it before `once`, gives it an outcome so that outcomes still match transactions, records none, and charges no budget. It is sealed, and if the seal fails the whole entry is postponed. Only `Draft::new` in `work_out`, `deliver` and `remove` gets the stamp, since waiters should keep their ages. It takes the greater of the stamp and the transaction's own, which is what keeps a Deliver above its letters.
   **`forwarder_of` matches only entries of one transaction,** so every forwarded write would silently be sent back whole. Add a variant of `AcceptForwarded` with the stamp. `later_format` must know format 6, and `MAX_AHEAD` in `provisional.rs` and the listing in `admin/group.rs` must leave stamps out. `Replay::advance` keeps an entry's beginning, and so keeps the stamp.
3. **Floors, closed by all.** Add `ShardMessage::Close { time, barred }` and `Floors { floor, bars }`. The second goes to all peers through `AfterSync::Send` on the stream, and also follows the claim that opens a session, and precedes `Recorded`. Forget it when its stream changes source.
   Store the numbers beside `ReplicaRecord`, as `void` is. `Claim`, `Pong` and `Promise` stay as they are. Add `begin_close` and `has_closed` to `host/barrier.rs`, and let waiting closes share one request. A `Close` itself proves that the cluster is at 13.
4. **Bars.** Test them in both `on_accept` and `cast_withheld`, only for new votes, and never in a leader's own `vote`. Add `GroupMessage::Declined`, rule 4 in `Campaign::is_won` and `begin_leading`, and finding 12 in `fence.rs`. Nothing may use a close before this step, or one dark region would stop it.
5. **Users, one at a time.** The close comes before the horizon of a read that reaches `view_at`, and replaces `pass_barrier` in `gather` and in `Backups::round`. `Run::prepare` closes between its Locks and its last check. Then comes the second round of a read of several groups, and last the export. Below version 13 each keeps today's path.

The simulator needs a wall clock for each node, and one oracle: no entry with transactions and a stamp at or below a closed time is executed in a slot beyond those that the closer knew. It may excuse only an entry that was proposed again, of a barred region or a replaced disk, in a group that was not fenced.
It should also require that no vote is declined in a calm spell. These rules each need a script that fails without them: `StampsAboveTheFloor`, `FloorIsSyncedFirst`, `RecoveryCopiesFloors`, `VacancyClosesNothing`, `AbsentRegionsAreBarred`, `CampaignAvoidsBarredVotes` and `ClosedReadsFence`.
The simulation of transactions needs `CloseBeforeTheCheck` and `CutsWaitForIntents`.

Steps 1 and 5 can be written beside steps 2 to 4. The export, the fallback of 2283 and the changes to `clock.rs` come last.
