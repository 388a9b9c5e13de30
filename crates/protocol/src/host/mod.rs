//! One node's part of the protocol, and the only way in.

mod barrier;
mod close;
mod digests;
pub(crate) mod fitness;
mod groups;
mod narrow_links;
mod pushed_floors;
mod replicas;
mod turns;
mod votes;

use std::collections::BTreeSet;
use std::time::Duration;

pub use barrier::{Lag, ShardBarrier};
use digests::Digests;
use groups::Groups;
use pushed_floors::Pushing;

use crate::backlog::Backlog;
use crate::context::{Env, Random, UnappliedShares};
use crate::dense_map::DenseMap;
use crate::divergence::{Disputes, Purpose};
use crate::group::{Applications, Input};
use crate::job::{Finished, Jobs, Work};
use crate::link::Links;
use crate::replica::Replica;
use crate::report::{Counts, Event};
use crate::rules::Rule;
use crate::writer::{AfterSync, Writer};
use crate::{
    Answer, Ballot, Batch, ClockName, Done, Fetched, Footprint, Freshness, GroupId, GroupMessage, IfAlone,
    Instant, LONGEST_LEASE, LinkReport, Message, Need, NodeId, Notice, Output, Quorum, ReadStamp, RegionId,
    ReplicaRecord, ReplicaStatus, Report, Saved, Seq, Settings, Shard, ShardMessage, Slot, Stamp, Stop,
    Ticket, Txn,
};

const POLL_GROUPS_EVERY: Duration = Duration::from_millis(20);
const POLL_REPLICAS_EVERY: Duration = Duration::from_millis(10);
const HOUSEKEEPING_EVERY: Duration = Duration::from_secs(1);
const STOPPED_REPORTED: usize = 10;

/// The replicas of one partition on one node. No call blocks. Every call may add to [`Host::output`], make a
/// [`Batch`], and bring the [`Host::deadline`] forward.
///
/// The `now` of a call must be read after the event that the call reports, and must never go back.
#[derive(Clone, Debug)]
pub struct Host {
    env: Env,
    replicas: DenseMap<Shard, Replica>,
    groups: Groups,
    digests: Digests,
    /// The shards that are recovering, filling a gap or catching up.
    unfinished: BTreeSet<Shard>,
    /// The shards that have reads at a barrier.
    at_barrier: BTreeSet<Shard>,
    /// The shards in which a peer waits for this node, which has no replica of them.
    summoned: BTreeSet<Shard>,
    taking_census: BTreeSet<Shard>,
    /// The shards that are fencing an absent leader.
    fencing: BTreeSet<Shard>,
    pushing: Pushing,
    groups_due: Instant,
    replicas_due: Instant,
    housekeeping_due: Instant,
}

impl Host {
    /// Starts a host from what its disk holds. Every replica recovers, unless the freshness counter shows
    /// that the disk has lost nothing. `seed` must be different at every start.
    pub fn new(settings: Settings, me: NodeId, saved: Saved, seed: u64, now: Instant) -> Host {
        assert!(settings.lease <= LONGEST_LEASE, "a lease lasts one second at most");
        let mut random = Random(seed);
        // A lone replica has given its votes to nobody, and has no peer to recover from. Whatever its disk has is the truth.
        let is_lone = settings.quorum == Quorum::ONE;
        let is_fresh = saved.is_fresh() || is_lone || Rule::FreshnessCounter.is_off();
        // The counter is raised only after a sync, so no crash or power loss can leave it ahead of the disk.
        // Script: recovery/three_disks_that_are_proved_old_wait_for_a_salvage
        let has_lost_writes = !is_fresh && saved.is_old && !Rule::ProvedOldCountsAsLost.is_off();
        // The new life reaches the disk, and so the counter, only together with the replicas' new status.
        let life = match is_fresh {
            true if saved.stamp.life != 0 => saved.stamp.life,
            true => random.draw() | Stamp::HAS_SERVED,
            false => random.draw() & !Stamp::HAS_SERVED,
        };
        let env = Env {
            now,
            started: now,
            date: None,
            version: crate::version::OLDEST,
            scans: Default::default(),
            // Script: times/a_pushed_floor_outlasts_a_crash
            pushed_floor: if Rule::RestartTakesTheFloorLimit.is_off() { 0 } else { saved.floor_limit },
            applications: Applications::new(settings.first_reads),
            recent: crate::recent::Recent::new(saved.stamp.seq, settings.page),
            me,
            settings,
            links: Links::default(),
            writer: Writer::new(life, saved.stamp.seq, now),
            jobs: Jobs::default(),
            backlog: Backlog::default(),
            disputes: Disputes::resuming(saved.stopped),
            contention: Default::default(),
            out: Output::default(),
            counts: Counts::ZERO,
            random,
            changes_left: fitness::CHANGES_PER_SECOND,
            ousted: Default::default(),
            owners: Default::default(),
            is_short_of_memory: false,
            room_for_copies: Default::default(),
            has_waited_for_room: false,
            unapplied_shares: UnappliedShares::default(),
        };
        let mut host = Host {
            groups: Groups::new(env.settings.cached_groups),
            env,
            replicas: DenseMap::default(),
            digests: Digests::default(),
            unfinished: BTreeSet::new(),
            at_barrier: BTreeSet::new(),
            summoned: BTreeSet::new(),
            taking_census: BTreeSet::new(),
            fencing: BTreeSet::new(),
            pushing: Pushing::resuming(saved.floor_limit),
            groups_due: now,
            replicas_due: now,
            housekeeping_due: now + HOUSEKEEPING_EVERY,
        };
        for (shard, mut record) in saved.replicas {
            if record.status == ReplicaStatus::Good && !is_fresh {
                record.status = ReplicaStatus::Recovering { blank: false };
            }
            record.has_lost_writes |= has_lost_writes;
            record.end_stream(me, saved.stamp.seq);
            // A store without a life has been put together by hand, and may lack votes.
            record.farewell.take_if(|_| saved.stamp.life == 0);
            if saved.stamp.life == 0 || record.has_lost_writes {
                // It would rule out a chosen entry in any slot that the store has lost.
                record.census = Default::default();
            }
            record.farewell.iter_mut().for_each(|farewell| farewell.is_fresh &= is_fresh);
            if is_lone {
                // It goes on without what a restored store has lost, and uses those slots again. That is a salvage.
                let number = record.salvage.map_or(1, |it| it.number + 1);
                let salvage =
                    record.has_lost_writes.then(|| crate::Salvage { number, name: host.env.random.draw() });
                record = ReplicaRecord {
                    salvage: salvage.or(record.salvage),
                    floors: record.floors,
                    ..ReplicaRecord::founding(Quorum::ONE.each(|_| me))
                };
            }
            host.replicas.get_or_insert_with(shard, || Replica::new(&mut host.env, shard, record));
            host.unfinished.insert(shard);
        }
        for _ in 0..host.env.disputes.differing().filter(|it| matches!(it.1, Stop::Unrepeatable(_))).count() {
            host.env.count(Event::GroupStopped);
        }
        // Nothing may take this node for a whole copy in the time that it would need to find these again.
        // Script: damage/a_restart_does_not_forget_what_a_replica_lacks
        for group in saved.left_behind {
            let replica = host.replicas.get_mut(group.shard(host.env.settings.shards));
            replica.into_iter().for_each(|replica| _ = replica.left_behind.insert(group));
            host.enter(group, Input::Poll);
        }
        saved.damaged.into_iter().for_each(|group| host.damaged(now, group));
        for (group, _) in saved.unsettled {
            host.enter(group, Input::Poll);
        }
        host
    }

    /// The nodes of other regions that this one needs links to.
    pub fn peers(&self) -> BTreeSet<NodeId> {
        let mut peers = BTreeSet::new();
        self.replicas.values().for_each(|replica| peers.extend(replica.contacts(self.env.me)));
        peers
    }

    /// Reports that a session with `peer` has begun. Nothing that was output before this call may be sent in
    /// it.
    pub fn link_up(&mut self, now: Instant, peer: NodeId) {
        assert!(peer.region != self.env.me.region, "links are between regions");
        self.link_down(now, peer);
        self.env.links.up(now, peer);
        self.replicas.values().for_each(|replica| replica.link_up(&mut self.env, peer));
        self.finish();
    }

    /// Reports that the session with `peer` has ended. Nothing of it may be delivered after this call.
    pub fn link_down(&mut self, now: Instant, peer: NodeId) {
        self.begin(now);
        if self.env.links.is_up(peer) {
            self.replicas.values_mut().for_each(|replica| replica.link_down(&self.env, peer));
            self.env.links.down(now, peer);
            self.env.backlog.link_down(peer);
            self.digests.link_down(now, peer);
        }
    }

    /// Handles a message from `peer`. Those of the [stream](Lane::Stream) must be handed over in the order in
    /// which they were sent.
    pub fn receive(&mut self, now: Instant, peer: NodeId, message: Message) {
        self.begin(now);
        match &message {
            Message::Ping(ping) => self.check_clock(peer, ping.sent, Some(ping.clock)),
            Message::Pong(pong) => self.check_clock(peer, pong.sent, None),
            _ => {}
        }
        self.env.links.silences.hear(peer.region);
        match message {
            _ if !self.env.links.is_up(peer) => {}
            // A host whose disk hangs falls silent. Peers would go on sending it writes and fetches for as
            // long as it answered.
            Message::Ping(_) if self.env.is_disk_hung() => {}
            Message::Ping(ping) => self.env.on_ping(peer, ping),
            Message::Pong(pong) => {
                self.env.links.on_pong(now, peer, pong, self.env.backlog.is_level);
                self.pass_barriers();
            }
            Message::Floor { floor, is_wanted } => self.on_pushed_floor(peer, floor, is_wanted),
            Message::Ceiling(ceiling) => {
                self.env.links.all.get_mut(peer).into_iter().for_each(|it| it.ceilings.theirs = Some(ceiling))
            }
            Message::Shard(shard, ShardMessage::Claim(claim)) if self.replicas.get(shard).is_none() => {
                self.note_summons(shard, &claim)
            }
            // These usually leave the replica nothing to poll for, and a shard that is always polled counts as behind.
            Message::Shard(
                shard,
                message @ (ShardMessage::Close(_)
                | ShardMessage::Floors(_)
                | ShardMessage::AskCensus { .. }
                | ShardMessage::CensusTaken { .. }
                | ShardMessage::AskAllowance { .. }
                | ShardMessage::Allowed { .. }),
            ) => {
                let brings_floors = matches!(message, ShardMessage::Floors(_));
                if let Some(replica) = self.replicas.get_mut(shard) {
                    replica.receive(&mut self.env, peer, message);
                    self.unfinished.extend(replica.has_bars_to_set().then_some(shard));
                    self.taking_census.extend(replica.is_taking_census().then_some(shard));
                }
                if self.advance_fence(shard) || brings_floors {
                    self.wake_reads_in_doubt(shard);
                }
            }
            Message::Shard(shard, message) => {
                self.with_replica(shard, |replica, env| replica.receive(env, peer, message))
            }
            Message::Group(group, message) => self.hear(peer, group, message),
            Message::Contended { group, entities } => {
                entities.into_iter().for_each(|entity| self.env.contention.note(now, group, entity))
            }
            Message::Digests(digests) => self.on_digests(digests),
            Message::AskHistory { group, token, account } => {
                self.fetch_if_stale(group);
                let purpose = Purpose::Answer { peer, token, theirs: Box::new(account) };
                self.hear_dispute(peer, group, |env, _| env.start(Work::ReadHistory { group, purpose }))
            }
            Message::History { group, token, account } => self.hear_dispute(peer, group, |env, replica| {
                env.on_account(replica, group, peer, token, account)
            }),
            Message::Overrule { group, number } => {
                self.hear_dispute(peer, group, |env, replica| env.on_order(replica, group, peer, number))
            }
            Message::Overruled { group, number } => self.env.on_order_confirmed(group, peer, number),
            Message::Owner { group, tenant } => self.env.owners.note(group, tenant),
            Message::Sending { group, to, is_late } => self.on_sending(peer, group, to, is_late),
            Message::Fetch { items, background, max_bytes } => {
                // A state that will be withheld must not be chosen in place of entries, or of the log's digest. An overruled
                // replica is left out, or the chosen one could lose its copy, execute the log anew, and impose the result.
                // Scripts: damage/a_condemned_replica_sends_its_log_to_one_that_has_nothing,
                // damage/a_condemned_replica_sends_the_digest_of_its_log
                let is_wrong = |group| {
                    matches!(
                        self.env.disputes.ruling(group),
                        Some(Stop::Outvoted(..) | Stop::Unrepeatable(_))
                    )
                };
                let withheld =
                    items.iter().filter(|item| item.need != Need::LastResort && is_wrong(item.group));
                let withheld = withheld.map(|item| item.group).collect();
                self.env.start(Work::FetchReply { peer, items, withheld, background, max_bytes })
            }
            Message::FetchReply { fetched, background } => {
                self.env.on_fetch_reply(peer, &fetched, background);
                for (group, fetched) in fetched {
                    if self.groups.is_busy(group) {
                        self.enter(group, Input::Fetched(peer, fetched));
                    }
                }
            }
        }
        self.finish();
    }

    /// Whatever a peer sends after a pause of this node follows one of its pings. So the writes are dropped before this
    /// node can win a campaign, or learn what the leader's clock shows.
    /// Script: clocks/a_write_that_waited_through_a_standstill_is_dropped
    fn check_clock(&mut self, peer: NodeId, reading: Instant, name: Option<ClockName>) {
        let Some(lost) = self.env.links.check_clock(self.env.now, peer, reading, name) else { return };
        self.env.count(Event::ClockStood);
        self.env.out.notices.push(Notice::ClockStood(lost));
        if !Rule::StandstillEndsWrites.is_off() {
            self.abandon_writes();
        }
    }

    /// Asks when the applied state will be fresh enough for a read of `footprint`. Exactly one [`Answer`]
    /// comes back with `ticket`.
    pub fn read(
        &mut self,
        now: Instant,
        ticket: Ticket,
        group: GroupId,
        freshness: Freshness,
        footprint: Footprint,
        stamp: ReadStamp,
    ) {
        self.request(now, ticket, group, Input::Read(ticket, freshness, footprint, self.usable(stamp)));
    }

    /// The same for a current read that has not been admitted. If it would have to wait, it gets no answer, and has no effect.
    /// Script: leases/a_read_that_is_only_tried_asks_no_peer
    pub fn try_read(
        &mut self,
        now: Instant,
        ticket: Ticket,
        group: GroupId,
        footprint: Footprint,
        stamp: ReadStamp,
    ) {
        self.begin(now);
        if self.is_readable(group, &footprint, self.usable(stamp)) {
            self.read(now, ticket, group, Freshness::Current, footprint, stamp);
        }
    }

    /// Script: clocks/a_direct_read_relies_on_no_lease
    fn usable(&self, stamp: ReadStamp) -> ReadStamp {
        let is_unchecked = stamp == ReadStamp::NONE && !self.env.settings.trusts_own_clock;
        if is_unchecked && !Rule::LeaseNeedsStamp.is_off() { ReadStamp::BARRIER } else { stamp }
    }

    /// Asks when a read that has been answered from the group's state after `slot` may be given to its client. That is
    /// once other replicas have confirmed the state. Exactly one [`Answer`] comes back with `ticket`.
    pub fn confirm(&mut self, now: Instant, ticket: Ticket, group: GroupId, slot: Slot, if_alone: IfAlone) {
        self.begin(now);
        let is_full = self.groups.count_busy() >= self.env.settings.busy_groups;
        // A stale group begins to catch up once it is in memory.
        let has_room = |replica: &mut Replica| !(is_full && replica.marks.contains(group));
        // The disk may still show a blank replica the copy that it is about to delete (bug 1700).
        let is_blank = |replica: &&mut Replica| replica.status == ReplicaStatus::Recovering { blank: true };
        let replica = self.replicas.get_mut(group.shard(self.env.settings.shards)).filter(|it| !is_blank(it));
        if replica.is_some_and(has_room) && self.env.disputes.stop(group).is_none() {
            self.enter(group, Input::Confirm(ticket, slot, if_alone));
        } else {
            self.env.answer(ticket, Answer::Elsewhere);
        }
        self.finish();
    }

    /// Puts a transaction in the group's log. Exactly one [`Answer`] comes back with `ticket`.
    ///
    /// This copy of the transaction is never executed after a write that was made later than `deadline`, or later
    /// than [`Settings::request_timeout`] from now.
    ///
    /// `origin` is the region that the client has called. A replica that only stands in for it does not draw the group to itself.
    /// Script: placement/a_stand_in_creates_a_group_for_its_client
    pub fn commit(
        &mut self,
        now: Instant,
        ticket: Ticket,
        group: GroupId,
        txn: Txn,
        origin: RegionId,
        deadline: Instant,
    ) {
        let deadline = deadline.min(now + self.env.settings.request_timeout);
        self.request(now, ticket, group, Input::Commit(ticket, txn, origin, deadline));
    }

    fn request(&mut self, now: Instant, ticket: Ticket, group: GroupId, input: Input) {
        self.begin(now);
        if let Some(refusal) = self.refusal(group, matches!(input, Input::Read(..))) {
            self.env.count(refusal);
            self.env.answer(ticket, Answer::Elsewhere);
        } else {
            self.enter(group, input);
        }
        self.finish();
    }

    /// Why a client must ask another region, if it must. A region that returns may be asked for more stale
    /// groups than it can fetch. The other regions have those groups, and have been serving their clients.
    /// Script: catch_up/too_many_stale_groups_are_served_elsewhere
    fn refusal(&mut self, group: GroupId, is_read: bool) -> Option<Event> {
        let env = &mut self.env;
        let replica = self.replicas.get_mut(group.shard(env.settings.shards));
        let Some(replica) =
            replica.filter(|replica| replica.is_good() && (!is_read || replica.has_peers_for_a_majority()))
        else {
            return Some(Event::Elsewhere);
        };
        if env.disputes.stop(group).is_some() || env.backlog.stranded.contains(&group) {
            return Some(Event::Elsewhere);
        }
        if env.is_disk_late() && replica.peers().any(|peer| env.is_healthy(peer)) {
            return Some(Event::Elsewhere);
        }
        let is_stale = replica.marks.contains(group) || env.backlog.admitted.contains_key(&group);
        (is_stale && !env.backlog.demand(group, env.settings.demand_window)).then_some(Event::StaleElsewhere)
    }

    /// The effects that have built up. The caller drains the lists, and carries them out.
    pub fn output(&mut self) -> &mut Output {
        &mut self.env.out
    }

    /// Whether [`Host::take_batch`] would return a batch.
    pub fn has_batch(&self) -> bool {
        self.env.writer.has_batch()
    }

    /// Takes all the records that wait for the disk, as one batch. A caller that takes a batch whenever its
    /// disk is free gets group commit.
    pub fn take_batch(&mut self) -> Option<Batch> {
        self.env.writer.take_batch()
    }

    /// Makes a batch, even if it has no records, and returns its number. Once that has been synced, the
    /// freshness counter also covers whatever else the caller had written to the disk before this call.
    pub fn advance_stamp(&mut self, now: Instant) -> Seq {
        self.env.writer.demand_batch(now);
        self.env.writer.open()
    }

    /// Whether [`Host::synced`] has reported this batch.
    pub fn has_synced(&self, seq: Seq) -> bool {
        seq <= self.env.writer.synced()
    }

    /// Reports that the batch with that number is durable, with all before it, and that the freshness counter
    /// says so.
    pub fn synced(&mut self, now: Instant, seq: Seq) {
        self.begin(now);
        self.env.writer.on_synced(seq);
        self.finish();
    }

    /// Hands back the result of a [`Job`](crate::Job).
    pub fn done(&mut self, now: Instant, done: Done) {
        self.begin(now);
        if !matches!(
            done.0,
            Finished::WrittenAtLength(_)
                | Finished::HistoryRead { .. }
                | Finished::Rechecked(..)
                | Finished::RowsCompared(..)
                | Finished::FetchAnswered { has_compared: true, .. }
        ) {
            self.env.jobs.finish(now, &done.0);
        }
        match done.0 {
            Finished::Loaded { group, stored } => self.on_loaded(group, stored),
            Finished::Written(written) | Finished::WrittenAtLength(written) => self.on_written(written),
            Finished::WrittenInBulk(all) => all.into_iter().for_each(|written| self.on_written(written)),
            Finished::Compared(different) => self.on_compared(different),
            Finished::HistoryRead { group, purpose, history, acceptor } => self
                .with_dispute(group, |env, replica| {
                    env.on_history_read(replica, group, purpose, history, acceptor)
                }),
            Finished::Examined(group, slot, provenance) => {
                self.enter(group, Input::Examined(slot, provenance))
            }
            Finished::Rechecked(group, recheck) => {
                if self.groups.is_busy(group) {
                    self.enter(group, Input::Rechecked(recheck));
                }
            }
            Finished::Proved { group, after, entries } => {
                if self.groups.is_busy(group) {
                    self.enter(group, Input::Proved(after, entries));
                }
            }
            Finished::RowsCompared(group, began, compared) => {
                if self.groups.is_busy(group) {
                    self.enter(group, Input::Compared(began, compared));
                }
            }
            Finished::FetchAnswered { peer, mut fetched, needs, background, .. } => {
                for ((group, fetched), (need, after)) in fetched.iter_mut().zip(needs) {
                    if let Fetched::Missing { futile, .. } = fetched {
                        let damaged = self.env.disputes.unreadable_beyond(*group, after);
                        *futile = damaged.unwrap_or_else(|| self.groups.asked_in_vain(*group));
                    }
                    fetched.withhold_if_stopped(self.env.disputes.ruling(*group), need);
                    if fetched.ends_unconfirmed_state()
                        && self.groups.count_busy() < self.env.settings.busy_groups
                    {
                        self.enter(*group, Input::Exported);
                    }
                }
                let lane = self.env.lane_for_reply(peer, &fetched, background);
                self.env.send_on(lane, peer, Message::FetchReply { fetched, background });
            }
            Finished::Scanned(shard, all) => {
                self.env.end_scan();
                for scanned in all {
                    self.with_replica(shard, |replica, env| replica.on_scanned(env, scanned));
                }
            }
            Finished::KnownDropped { shard, token, items } => {
                self.with_replica(shard, |replica, env| replica.on_known_dropped(env, token, items));
            }
        }
        self.finish();
    }

    /// When [`Host::tick`] is next due.
    pub fn deadline(&self) -> Instant {
        let groups = self.groups.has_busy().then_some(self.groups_due);
        let has_shards =
            [&self.unfinished, &self.taking_census, &self.fencing].iter().any(|it| !it.is_empty());
        let replicas = (has_shards || self.env.backlog.has_queued()).then_some(self.replicas_due);
        [groups, replicas, Some(self.env.links.next_ping())]
            .into_iter()
            .flatten()
            .fold(self.housekeeping_due, Instant::min)
    }

    /// Does whatever is due by now: pings, time-outs, recovery and catch-up. The caller calls it at the
    /// [`Host::deadline`].
    pub fn tick(&mut self, now: Instant) {
        self.begin(now);
        if self.groups_due <= now {
            self.env.jobs.measure_delay(now);
        }
        self.env.review_links();
        self.env.count_silences();
        if self.env.is_disk_hung() || self.env.gives_way_to_peers() {
            self.redirect_loading(Duration::ZERO);
        } else if self.housekeeping_due <= now {
            // Script: health/a_client_does_not_wait_for_ever_for_a_load_that_hangs
            self.redirect_loading(self.env.settings.request_timeout / 2);
        }
        // A ruling that is due comes before any answer that the groups would give now.
        // Script: divergence/a_ruling_comes_before_the_answers_of_its_tick
        if self.housekeeping_due <= now {
            self.pursue_disputes();
        }
        if self.groups_due <= now {
            self.groups_due = now + POLL_GROUPS_EVERY;
            self.poll_groups();
            self.take_some_back();
        }
        if self.replicas_due <= now {
            self.replicas_due = now + POLL_REPLICAS_EVERY;
            self.poll_replicas();
            self.advance_censuses();
            self.advance_fences();
        }
        if self.housekeeping_due <= now {
            self.housekeeping_due = now + HOUSEKEEPING_EVERY;
            self.env.changes_left = self.env.changes_to_afford();
            self.env.applications.top_up(self.env.settings.first_reads);
            self.env.links.age(self.unfinished.is_empty() && !self.groups.has_busy());
            self.measure_held_entries();
            self.save_cursors();
            self.review_levels();
            self.send_digests();
            self.digests.age_recent();
            self.resend_missed_digests();
            self.replicas.values_mut().for_each(|replica| replica.review_damage(&mut self.env));
            self.age_cache();
            self.env.contention.expire(now);
            self.env.backlog.review_sources(now, &self.env.links);
            self.env.writer.flush(now);
        }
        self.finish();
    }

    /// Gives up all leases before a graceful stop, and lets the peers take this node's groups over at once.
    pub fn resign(&mut self, now: Instant) {
        self.begin(now);
        self.env.links.resign();
        self.finish();
    }

    /// Tells the host of the cluster's version. Until then it sends only what the oldest version has.
    pub fn set_version(&mut self, version: u32) {
        self.env.version = version;
    }

    /// Changes [`Settings::catch_up_window`] and [`Settings::demand_window`].
    pub fn set_windows(&mut self, catch_up: usize, demand: usize) {
        self.env.settings.catch_up_window = catch_up;
        self.env.settings.demand_window = demand;
    }

    /// Whether the group has an entry that needs a long apply, which holds up all that follows it.
    pub fn awaits_long_apply(&self, group: GroupId) -> bool {
        self.groups.awaits_long_apply(group)
    }

    /// Whether this node was fit to lead and to hold a lease, at the last call that was told the time.
    pub fn is_well(&self) -> bool {
        self.env.is_well()
    }

    /// Whether it then heard a majority of the regions.
    pub fn hears_majority(&self) -> bool {
        self.env.hears_majority()
    }

    /// The round trip to a node of that region, if one can be heard.
    pub fn round_trip(&self, now: Instant, region: RegionId) -> Option<Duration> {
        self.env.links.round_trip(now, region)
    }

    /// Describes the host for operators. Health and leases are as of the last call that was told the time.
    pub fn report(&self, now: Instant) -> Report {
        let link = |(peer, link): (NodeId, &crate::link::Link)| LinkReport {
            peer,
            up: link.since.is_some(),
            healthy: self.env.is_healthy(peer),
            round_trip: link.round_trip().filter(|_| link.is_reachable(now)),
            grants_suspended: link.lease.is_suspended(now),
        };
        Report {
            links: self.env.links.all.iter().map(link).collect(),
            replicas: self.replicas.values().map(|replica| replica.report(&self.env)).collect(),
            fetched_bytes: self.env.backlog.fetched_bytes,
            disk_delay: if self.env.gives_way_to_peers() { self.env.jobs.delay } else { Duration::ZERO },
            stopped_groups: self.env.disputes.differing().count(),
            damaged_groups: self.env.disputes.count_damaged(),
            stopped: self.env.disputes.differing().take(STOPPED_REPORTED).collect(),
            events: self.env.counts.by_name(),
            ..self.groups.report(now)
        }
    }

    fn begin(&mut self, now: Instant) {
        assert!(now >= self.env.now, "the clock has gone back");
        self.env.now = now;
    }

    /// Sends what has become durable. Every call ends with this, so that no pong can name a position whose
    /// votes are not yet in the stream.
    fn finish(&mut self) {
        if self.env.links.next_ping() <= self.env.now {
            self.push_floors();
        }
        while let Some(action) = self.env.writer.next_due() {
            match action {
                AfterSync::Vote(vote) => self.send_vote(vote),
                AfterSync::Promise(group, ballot) => self.announce_promise(group, ballot),
                AfterSync::Send(lane, peer, message) => self.env.send_on(lane, peer, message),
                AfterSync::Summarize(shard, peer, request, sketch) => {
                    self.with_replica(shard, |replica, env| replica.list_groups(env, peer, request, sketch))
                }
                AfterSync::Reinstate(shard, token) => {
                    self.with_replica(shard, |replica, env| replica.reinstate(env, token))
                }
            }
        }
        self.env.start_scans();
        if self.env.links.next_ping() <= self.env.now {
            self.env.send_due_pings();
        }
    }

    fn announce_promise(&mut self, group: GroupId, ballot: Ballot) {
        let Some(replica) = self.replicas.get(group.shard(self.env.settings.shards)) else { return };
        for peer in replica.peers().filter(|peer| peer.region != ballot.region) {
            self.env.send(peer, Message::Group(group, GroupMessage::Promised { ballot }));
        }
    }
}
