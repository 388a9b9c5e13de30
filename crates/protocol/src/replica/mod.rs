//! One node's replica of one shard: its status, and which nodes count as its four peers.

mod absence;
mod allowance;
mod bars;
mod census;
mod claims;
mod farewell;
mod floors;
mod handover;
mod mandate;
mod marks;
mod presence;
mod pull;
mod quorum;
mod recovery;
mod reserve;
mod rollback;
mod salvage;
mod stream;
mod vacancy;
mod void;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

pub use allowance::Allowance;
pub(crate) use census::Progress;
use floors::Closing;
pub use floors::Floors;
pub(crate) use floors::MAX_GAP;
pub use mandate::Mandate;
use marks::Marks;
pub(crate) use pull::PageBudget;
use recovery::Recovery;
pub(crate) use reserve::FREE_LEAD;
use stream::{Checkpoint, Stream};
use void::Succession;
pub use void::{Void, Voiding};

use crate::context::Env;
use crate::listing::{Order, Scanned};
use crate::report::Event;
use crate::rules::Rule;
use crate::writer::AfterSync;
use crate::{
    Ballot, Claim, Cursor, Farewell, Grants, GroupId, Handover, Holder, Incarnation, Instant, Items,
    LONGEST_LEASE, Lane, ListGroups, Message, NodeId, Notice, PerRegion, Record, RegionId, RegionSet,
    ReplicaRecord, ReplicaReport, ReplicaState, ReplicaStatus, Roster, Salvage, Scope, Seq, Shard,
    ShardMessage, Sketch, Stored, Table, Witnessed,
};

#[derive(Clone, Debug)]
pub(crate) struct Replica {
    pub shard: Shard,
    pub status: ReplicaStatus,
    handover: Option<Handover>,
    /// As in [`ReplicaRecord::displaced`].
    displaced: Vec<Holder>,
    /// As in [`ReplicaRecord::has_lost_writes`].
    has_lost_writes: bool,
    /// As in [`ReplicaRecord::is_new_holder`].
    is_new_holder: bool,
    /// What the claims say about damage.
    claims_damage: bool,
    pub table: Table,
    /// The hash of that table.
    pub roster: Roster,
    /// As in [`ReplicaRecord::served`].
    served: Table,
    salvage: Option<Salvage>,
    /// As in [`ReplicaRecord::enlisted`].
    enlisted: Vec<u64>,
    /// The lives that the peers had when this process last enlisted.
    enlisted_among: Vec<u64>,
    /// Until this write is durable, the disk may pass for part of a salvage that it has left.
    fetches_after: Seq,
    /// As in [`ReplicaRecord::farewell`].
    farewell: Option<Farewell>,
    /// As in [`ReplicaRecord::borne_out`].
    pub borne_out: Option<u64>,
    /// As in [`Claim::witnessed`].
    witnessed: PerRegion<Option<Witnessed>>,
    /// A peer has told of a salvage that this copy had no part in. After a restart, a peer will do so again.
    is_obsolete: bool,
    /// As in [`ReplicaRecord::has_been_doubled`].
    pub has_been_doubled: bool,
    life: u64,
    /// The last incarnation that this process has drawn, unless it has been in good standing since.
    unused: Option<Holder>,
    /// The nodes that the shard map names. They are asked while the table is empty or out of date.
    hints: Option<PerRegion<NodeId>>,
    /// The latest claim in each session that is up.
    claims: BTreeMap<NodeId, Claim>,
    streams: PerRegion<Stream>,
    /// A number that rises whenever a peer comes or goes, and so may have missed what was sent.
    pub epoch: u64,
    /// Until when earlier holders of each replica may have a grant from this node.
    former_grants: Vec<(NodeId, Instant)>,
    /// The last write that recorded a vote or a promise here.
    pub touched: Seq,
    saved_cursors: PerRegion<Option<Cursor>>,
    checkpoint: Option<Checkpoint>,
    /// All groups have applied every slot that was chosen before this time.
    pub level_until: Option<Instant>,
    /// Whether a vote or a summary has come since the cursors were last made ready for saving.
    pub heard_news: bool,
    /// Stale groups that are not in memory, and the slot that each is known to have reached.
    pub marks: Marks,
    /// For some of those, a ballot that a peer has promised.
    pub marked_promises: BTreeMap<GroupId, Ballot>,
    /// The groups that a recovery has ended without, and that have not been fetched since.
    pub left_behind: BTreeSet<GroupId>,
    /// Until the marks are gone, the catch-up window is at least this wide for them, whatever the setting.
    pub least_window: usize,
    /// Nearly all of a summary's page has been news. Until the marks are gone, further pages are marked without asking the disk.
    pub is_mostly_stale: bool,
    /// What peers hold of some groups, still to be merged into this replica's own.
    pub copies: VecDeque<(GroupId, Stored)>,
    /// The round of pings that each waiting read needs, in order.
    pub barriers: VecDeque<(u64, GroupId)>,
    /// The groups whose reads wait for a peer's floor, or for the shard's fence.
    pub in_doubt: BTreeSet<GroupId>,
    recovery: Option<Recovery>,
    succession: Succession,
    closing: Closing,
    owed: bars::OwedBars,
    reserving: reserve::Reserving,
    /// As in [`ReplicaRecord::census`].
    pub census: crate::Census,
    counting: census::Counting,
    /// The newest first.
    allowances: Vec<allowance::Remembered>,
    absences: Vec<absence::Absence>,
    /// The regions whose replica has a new holder, so that groups must forget what they heard from the old
    /// one.
    pub replaced: RegionSet,
}

impl Replica {
    pub fn new(env: &mut Env, shard: Shard, record: ReplicaRecord) -> Replica {
        let mut replica = Replica {
            shard,
            status: record.status,
            handover: record.handover,
            displaced: record.displaced,
            has_lost_writes: record.has_lost_writes,
            is_new_holder: record.is_new_holder,
            claims_damage: false,
            table: record.table,
            roster: Roster::of(&record.table),
            served: record.served,
            salvage: record.salvage,
            enlisted: record.enlisted,
            enlisted_among: Vec::new(),
            fetches_after: Seq::default(),
            farewell: record.farewell,
            borne_out: record.borne_out,
            witnessed: env.quorum().each(|_| None),
            is_obsolete: false,
            has_been_doubled: record.has_been_doubled,
            life: env.random.draw(),
            unused: None,
            hints: None,
            claims: BTreeMap::new(),
            streams: record.cursors.map(Stream::resuming),
            epoch: 0,
            former_grants: Vec::new(),
            touched: env.writer.synced(),
            saved_cursors: record.cursors,
            checkpoint: None,
            level_until: None,
            heard_news: false,
            marks: Marks::default(),
            marked_promises: BTreeMap::new(),
            left_behind: BTreeSet::new(),
            least_window: 0,
            is_mostly_stale: false,
            copies: VecDeque::new(),
            barriers: VecDeque::new(),
            in_doubt: BTreeSet::new(),
            recovery: None,
            succession: Succession::resuming(record.void),
            closing: Closing::resuming(record.floors),
            owed: Default::default(),
            reserving: reserve::Reserving::resuming(record.reserve),
            census: record.census,
            counting: Default::default(),
            allowances: Vec::new(),
            absences: Vec::new(),
            replaced: RegionSet::NONE,
        };
        if let ReplicaStatus::Recovering { .. } = record.status {
            replica.recovery = Some(Recovery::new(env, Mandate::Resume));
        }
        replica.take_pushed_floor(env);
        env.note_floor(replica.floor(env.me.region));
        replica.save(env);
        replica
    }

    pub fn is_good(&self) -> bool {
        self.status == ReplicaStatus::Good
    }

    /// The incarnation of that region's replica, as far as this node knows.
    pub fn incarnation(&self, region: RegionId) -> Incarnation {
        self.table
            .get(region.index())
            .and_then(|holder| Some(holder.as_ref()?.incarnation))
            .unwrap_or_default()
    }

    pub fn holder(&self, region: RegionId) -> Option<NodeId> {
        self.table.get(region.index())?.map(|holder| holder.node)
    }

    /// The node whose votes count for that region: it is linked, in good standing and not superseded.
    pub fn peer(&self, region: RegionId) -> Option<NodeId> {
        self.streams.get(region.index())?.peer()
    }

    pub fn peers(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.streams.iter().filter_map(Stream::peer)
    }

    /// The linked nodes that are in good standing, whether or not this replica is.
    pub fn good_claimants(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.claims.iter().filter(|(node, claim)| self.is_good_peer(**node, claim)).map(|(&node, _)| node)
    }

    /// Whether that node has sent a claim in its present session.
    pub fn knows(&self, node: NodeId) -> bool {
        self.claims.contains_key(&node)
    }

    /// The nodes that this replica needs links to.
    pub fn contacts(&self, me: NodeId) -> impl Iterator<Item = NodeId> + '_ {
        let holders = self.table.iter().flatten().map(|holder| holder.node);
        let others = self.hints.iter().flatten().copied().chain(self.predecessors());
        holders.chain(others).filter(move |node| node.region != me.region)
    }

    /// The nodes that may have released entries, the likeliest to answer soon first.
    pub fn sources(&self, env: &Env) -> Vec<NodeId> {
        if env.writer.synced() < self.fetches_after {
            return Vec::new();
        }
        let claims = self.claims.iter().filter(|&(&node, claim)| {
            claim.status != ReplicaStatus::Superseded || self.is_predecessor(node, claim)
        });
        let mut sources: Vec<_> = claims.filter(|(node, _)| env.is_reachable(**node)).collect();
        sources.sort_by_key(|&(&node, claim)| {
            let round_trip = env.links.get(node).and_then(|link| link.round_trip());
            let is_slow = env.backlog.left(node).is_some();
            (claim.status != ReplicaStatus::Good, !env.is_healthy(node), is_slow, round_trip)
        });
        sources.into_iter().map(|(&node, _)| node).collect()
    }

    /// Whether nothing but its distance speaks against fetching from that node.
    pub fn is_sound_source(&self, env: &Env, node: NodeId) -> bool {
        let is_good = self.claims.get(&node).is_some_and(|claim| claim.status == ReplicaStatus::Good);
        is_good && env.is_healthy(node) && env.backlog.left(node).is_none()
    }

    /// What a vote that enters the stream at `now` must report.
    pub fn grants(&self, env: &Env, now: Instant) -> Grants {
        let forgotten =
            if Rule::RestartAssumesGrants.is_off() { env.started } else { env.started + LONGEST_LEASE };
        Grants::new(env.quorum(), now, |region| self.granted_until(env, region).max(forgotten))
    }

    fn granted_until(&self, env: &Env, region: RegionId) -> Instant {
        let mut last = self.holder(region).map(|node| self.usable_until(env, node)).unwrap_or_default();
        for &(node, until) in self.former_grants.iter().filter(|(node, _)| node.region == region) {
            last = last.max(until.min(self.usable_until(env, node)));
        }
        last
    }

    /// When the last of this node's grants that `node` can use in this shard ends.
    ///
    /// Grants belong to the link, but a process that says it is not in good standing here uses none of them
    /// for this shard until it has had our summary. So writes need not wait for a replica that moves.
    fn usable_until(&self, env: &Env, node: NodeId) -> Instant {
        let Some(link) = env.links.get(node) else { return Instant::default() };
        let is_out = || self.claims.get(&node).is_some_and(|claim| claim.status != ReplicaStatus::Good);
        if self.peer(node.region) != Some(node) && is_out() {
            link.lease.granted_in_earlier_sessions()
        } else {
            link.lease.granted_until()
        }
    }

    pub fn link_up(&self, env: &mut Env, peer: NodeId) {
        if self.contacts(env.me).any(|contact| contact == peer) {
            self.tell_claim(env, peer);
        }
    }

    /// Forgets a peer's session. It must be called before the link forgets the peer's position.
    pub fn link_down(&mut self, env: &Env, peer: NodeId) {
        self.claims.remove(&peer);
        self.choose_peers(env);
        self.recovery_lost_link(peer);
    }

    pub fn receive(&mut self, env: &mut Env, peer: NodeId, message: ShardMessage) {
        match message {
            ShardMessage::Claim(claim) => self.on_claim(env, peer, *claim),
            ShardMessage::Record { token, salvage } => {
                salvage.into_iter().for_each(|consent| self.join_salvage(env, *consent));
                self.confirm_record(env, peer, token);
            }
            ShardMessage::Farewell { token, holder } => self.witness(env, peer, token, holder),
            ShardMessage::TakeBack { token } => {
                self.forget_farewell(env, peer);
                self.confirm_record(env, peer, token);
            }
            ShardMessage::Recorded { token, grants } => self.on_recorded(env, peer, token, grants),
            ShardMessage::ListGroups(request) => self.on_list_groups(env, peer, request, None),
            ShardMessage::ListDifferences(request, sketch) => {
                self.on_list_groups(env, peer, request, Some(sketch))
            }
            ShardMessage::Listing { token, items, next } => self.on_listing(env, token, items, next),
            ShardMessage::Close(floors) => self.on_close(env, peer, floors),
            ShardMessage::Floors(floors) => self.on_floors(env, peer, floors),
            ShardMessage::AskCensus { time } => self.on_ask_census(env, peer, time),
            ShardMessage::CensusTaken { time } => self.on_census_taken(peer, time),
            ShardMessage::Census(census) => self.on_census(peer, &census),
            ShardMessage::Reserve { time, sent } => self.on_reserve(env, peer, time, sent),
            ShardMessage::Reserved { time, sent } => self.on_reserved(env, peer, time, sent),
            ShardMessage::AskAllowance { region, incarnation, sent } => {
                self.on_ask_allowance(env, peer, (region, incarnation), sent)
            }
            ShardMessage::Allowed { region, incarnation, sent, allowance } => {
                self.on_allowed(peer, (region, incarnation), sent, allowance)
            }
        }
    }

    fn confirm_record(&self, env: &mut Env, peer: NodeId, token: u64) {
        let grants = self.grants(env, env.now);
        let recorded = Message::Shard(self.shard, ShardMessage::Recorded { token, grants });
        env.writer.flush(env.now);
        self.tell_floors(env, peer);
        self.bequeath_census(env, peer);
        self.bequeath_reserve(env, peer);
        env.writer.after_sync(AfterSync::Send(Lane::Stream, peer, recorded));
    }

    fn step_down(&mut self, env: &mut Env) {
        let handover = if self.is_whole() { Some(Handover::Left) } else { self.handover };
        self.stand(env, ReplicaStatus::Superseded, handover);
    }

    fn stand(&mut self, env: &mut Env, status: ReplicaStatus, handover: Option<Handover>) {
        if status == ReplicaStatus::Superseded {
            env.count(Event::Superseded);
            self.recovery = None;
            self.streams.fill_with(Stream::default);
            self.saved_cursors = env.quorum().each(|_| None);
            (self.checkpoint, self.level_until) = (None, None);
            self.barriers.clear();
            self.drop_goals(env);
        }
        self.status = status;
        (self.closing.closed, self.closing.closed_to_count, self.closing.of_majority) = Default::default();
        self.counting = Default::default();
        self.unused.take_if(|_| status == ReplicaStatus::Good && !Rule::VacancyEndsBeforeVotes.is_off());
        self.succession.begin_again();
        self.witnessed = env.quorum().each(|_| None);
        self.farewell.take_if(|_| status != ReplicaStatus::Recovering { blank: false });
        self.has_lost_writes &= status != ReplicaStatus::Good;
        self.is_new_holder &= status != ReplicaStatus::Good;
        self.replace_handover(handover);
        self.replaced = self.replaced.with(env.me.region);
        self.save(env);
        self.announce(env);
        self.choose_peers(env);
        (self.allowances, self.absences) = Default::default();
        env.out.notices.push(Notice::ReplicaStatus { shard: self.shard, status });
    }

    /// Tells the peers that this node is about to delete the shard.
    pub fn leave(&mut self, env: &mut Env) {
        if self.status != ReplicaStatus::Superseded {
            self.stand(env, ReplicaStatus::Superseded, None);
        }
        self.set_handover(env, None);
    }

    fn drop_goals(&mut self, env: &mut Env) {
        self.marks.clear();
        self.marked_promises.clear();
        self.copies.clear();
        env.backlog.forget(|group| group.shard(env.settings.shards) == self.shard);
    }

    fn tell(&self, env: &mut Env, peer: NodeId, message: ShardMessage) {
        env.send(peer, Message::Shard(self.shard, message));
    }

    fn record(&self) -> Record {
        let &Replica { table, served, salvage, saved_cursors: cursors, .. } = self;
        let (enlisted, blank) = (self.enlisted.clone(), ReplicaRecord::blank(table.quorum()));
        let mut record = ReplicaRecord { table, served, salvage, enlisted, cursors, ..blank };
        (record.is_new_holder, record.borne_out) = (self.is_new_holder, self.borne_out);
        (record.void, record.floors) = (*self.void(), self.closing.floors);
        (record.census, record.reserve) = (self.census.clone(), self.reserving.reserve);
        if let Some(recovery) = &self.recovery
            && let Some((holder, status)) = recovery.ends_as()
        {
            if status == ReplicaStatus::Good {
                record.borne_out = self.borne_out_after(recovery);
            }
            record.is_new_holder &= status != ReplicaStatus::Good;
            record.status = status;
            record.cursors[holder.node.region.index()] = None;
            record.served[holder.node.region.index()] = Some(holder);
            return Record::Replica(self.shard, record.into());
        }
        let &Replica { status, handover, has_lost_writes, has_been_doubled, farewell, .. } = self;
        let displaced = self.displaced.clone();
        let record = ReplicaRecord {
            status,
            handover,
            displaced,
            has_lost_writes,
            has_been_doubled,
            farewell,
            ..record
        };
        Record::Replica(self.shard, record.into())
    }

    fn save(&self, env: &mut Env) {
        env.writer.write(env.now, self.record());
    }

    /// Starts a scan for a peer. A summary goes only to a peer that is sent every later vote, so that the two
    /// leave no gap.
    fn on_list_groups(
        &mut self,
        env: &mut Env,
        peer: NodeId,
        request: ListGroups,
        sketch: Option<Box<Sketch>>,
    ) {
        if !self.is_alive(request.life) {
            return;
        }
        if let Scope::Summary { since } = request.scope {
            if self.peer(peer.region) != Some(peer) {
                return;
            }
            if since.is_some_and(|since| self.touched <= since) {
                let items = Items::Summary(Vec::new(), Vec::new());
                return self.tell(
                    env,
                    peer,
                    ShardMessage::Listing { token: request.token, items, next: None },
                );
            }
            // A candidate counts its own promise before that is durable, and this peer may have missed the Prepare.
            return env.writer.after_sync(AfterSync::Summarize(self.shard, peer, request, sketch));
        }
        self.list_groups(env, peer, request, sketch);
    }

    pub fn list_groups(&self, env: &mut Env, peer: NodeId, request: ListGroups, sketch: Option<Box<Sketch>>) {
        env.order_scan(self.shard, request.from, Order::Page { peer, request, sketch });
    }

    /// A page is sent once everything that the scan may have seen is durable. If a crash took back a vote after
    /// a peer had copied it, this replica could propose another entry under the same ballot.
    pub fn on_scanned(&mut self, env: &mut Env, scanned: Scanned) {
        match scanned {
            Scanned::Page { peer, life, listing } if self.is_alive(life) => {
                env.writer.after_sync(AfterSync::Send(Lane::Bulk, peer, Message::Shard(self.shard, listing)))
            }
            Scanned::Stock { life, stock } if life == self.life => self.on_stock(env, &stock),
            Scanned::Page { .. } | Scanned::Stock { .. } => {}
        }
    }

    fn is_alive(&self, life: u64) -> bool {
        let has_data =
            self.status != ReplicaStatus::Superseded || self.handover.is_some_and(Handover::has_votes);
        has_data && (life == self.life || Rule::PeerKeepsItsLife.is_off())
    }

    /// How many of the shard's groups are known to be behind.
    pub fn stale_groups(&self, env: &Env) -> usize {
        let (first, last) = self.shard.bounds(env.settings.shards);
        self.marks.len() + self.copies.len() + env.backlog.admitted.range(first..=last).count()
    }

    fn has_damage(&self, env: &Env) -> bool {
        let (first, last) = self.shard.bounds(env.settings.shards);
        env.disputes.has_damage(first..=last) || !self.left_behind.is_empty() || self.stranded_groups(env) > 0
    }

    /// Tells the peers if the replica has come to lack a group, or no longer does.
    pub fn review_damage(&mut self, env: &mut Env) {
        if self.claims_damage != self.has_damage(env) {
            self.claims_damage = !self.claims_damage;
            self.announce(env);
        }
    }

    fn stranded_groups(&self, env: &Env) -> usize {
        let (first, last) = self.shard.bounds(env.settings.shards);
        env.backlog.stranded.range(first..=last).count()
    }

    fn has_stale_groups(&self, env: &Env) -> bool {
        let (first, last) = self.shard.bounds(env.settings.shards);
        !self.marks.is_empty()
            || !self.copies.is_empty()
            || env.backlog.admitted.range(first..=last).next().is_some()
    }

    /// Takes the next steps of recovery, and of filling gaps. Returns whether more will follow.
    pub fn advance(&mut self, env: &mut Env, budget: &mut PageBudget) -> bool {
        self.advance_recovery(env);
        self.advance_pulls(env, budget);
        self.recovery.is_some() || self.pulls().next().is_some() || !self.marks.is_empty()
    }

    fn is_confirmed(&self) -> bool {
        self.is_good() && self.has_peers_for_a_majority()
    }

    pub fn state(&self, env: &Env) -> ReplicaState {
        ReplicaState {
            has_damage: self.has_damage(env),
            status: self.status,
            handover: self.handover,
            occupant: self.table[env.me.region.index()],
            is_confirmed: self.is_confirmed(),
            needs_salvage: self.needs_salvage(env),
            is_salvaging: self.is_salvaging(env),
            is_obsolete: self.is_obsolete,
            salvage: self.salvage,
        }
    }

    pub fn report(&self, env: &Env) -> ReplicaReport {
        ReplicaReport {
            shard: self.shard,
            status: self.status,
            leased: self.is_leased(env),
            gapless: self.gapless().map(|peer| peer.region).collect(),
            good_peers: self.peers().map(|peer| peer.region).collect(),
            stale_groups: self.stale_groups(env) + self.stranded_groups(env),
            waiting_for: self
                .is_obsolete
                .then(|| salvage::OBSOLETE.into())
                .or_else(|| self.recovery_status(env)),
        }
    }
}
