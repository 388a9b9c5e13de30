//! What a host does for each of its replicas: taking and leaving them, barriers, cursors and the backlog.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::Host;
use crate::context::Env;
use crate::group::Input;
use crate::link::Link;
use crate::replica::{PageBudget, Replica};
use crate::rules::Rule;
use crate::{
    Claim, Cursor, GroupId, Instant, Mandate, NodeId, PerRegion, Quorum, Record, ReplicaRecord, ReplicaState,
    ReplicaStatus, Shard, Slot, Table,
};

/// At most this many stale groups are brought into memory in one poll, which keeps the call short however
/// wide the window is.
const ADMITTED_PER_POLL: usize = 1024;
/// A node recovers, and makes up for votes that it dropped, even if the operator has turned catch-up off.
pub(super) const MIN_WINDOW: usize = 16;
/// A peer that has just come back takes a moment to find out that it is behind.
const LEVEL_AFTER_SECONDS: u32 = 5;

impl Host {
    /// How many replicas each shard has.
    pub fn quorum(&self) -> Quorum {
        self.env.quorum()
    }

    /// The status of this node's replica of the shard, or `None` if it has none.
    pub fn status(&self, shard: Shard) -> Option<ReplicaStatus> {
        self.replicas.get(shard).map(|replica| replica.status)
    }

    /// The holders of the shard's replicas as far as this node knows, or `None` if it has nothing of the
    /// shard.
    pub fn table(&self, shard: Shard) -> Option<Table> {
        self.replicas.get(shard).map(|replica| replica.table)
    }

    /// The state of this node's replica of the shard, or `None` if it has none.
    pub fn replica(&self, shard: Shard) -> Option<ReplicaState> {
        self.replicas.get(shard).map(|replica| replica.state(&self.env))
    }

    /// Makes a replica that this node has, in any status, known to the nodes that the shard map names.
    pub fn introduce(&mut self, now: Instant, shard: Shard, nodes: PerRegion<NodeId>) {
        self.begin(now);
        if let Some(replica) = self.replicas.get_mut(shard) {
            replica.introduce(&mut self.env, nodes);
        }
        self.finish();
    }

    /// Withdraws the mandate that [`Host::acquire`] was given, if it has not been used. Nothing is deleted.
    pub fn renounce(&mut self, shard: Shard) {
        if let Some(replica) = self.replicas.get_mut(shard) {
            replica.renounce();
        }
    }

    /// The operator accepts that writes may be missing: a replica that refuses to recover because a majority
    /// of the disks are empty goes ahead with the copies that are left. Returns whether the replica was
    /// refusing. `leftovers` are the nodes that have been superseded and still have their votes, and every replica
    /// must be given the same ones.
    pub fn salvage(&mut self, now: Instant, shard: Shard, leftovers: &[NodeId]) -> bool {
        self.begin(now);
        let replica = self.replicas.get_mut(shard);
        let was_refusing = replica.is_some_and(|replica| replica.accept_loss(&mut self.env, leftovers));
        self.finish();
        was_refusing
    }

    pub(super) fn note_summons(&mut self, shard: Shard, claim: &Claim) {
        // Script: recovery/an_emptied_predecessor_counts_as_a_lost_disk
        let is_named = claim.table[self.env.me.region.index()].is_some_and(|it| it.node == self.env.me)
            || claim.awaited.contains(&self.env.me);
        let is_waiting = matches!(claim.status, ReplicaStatus::Recovering { .. });
        if is_named && is_waiting && shard.0 < self.env.settings.shards && !Rule::NamedNodeAnswers.is_off() {
            self.summoned.insert(shard);
        }
    }

    /// The shards that this node has nothing of, although a recovering peer takes it for their holder or for a
    /// predecessor. The peer may be unable to recover until this node answers, so the caller should
    /// [resume](Mandate::Resume) them, whatever the shard map says.
    pub fn take_summons(&mut self) -> BTreeSet<Shard> {
        std::mem::take(&mut self.summoned)
    }

    /// The nodes that are linked with this one, and in good standing in some shard.
    pub fn serving_peers(&self) -> BTreeSet<NodeId> {
        self.replicas.values().flat_map(Replica::good_claimants).collect()
    }

    /// Whether a restart has left more than a quarter of the replicas still recovering.
    pub fn is_largely_recovering(&self) -> bool {
        let count = |status| self.replicas.values().filter(|replica| replica.status == status).count();
        3 * count(ReplicaStatus::Recovering { blank: false }) > count(ReplicaStatus::Good)
    }

    /// Whether some replica has this status.
    pub fn has_replica(&self, status: ReplicaStatus) -> bool {
        self.replicas.values().any(|replica| replica.status == status)
    }

    /// Makes this node the holder of its region's replica of a shard, by recovery, unless it is in good
    /// standing there already. `nodes` is the shard map's row, and says whom to ask.
    pub fn acquire(&mut self, now: Instant, shard: Shard, nodes: PerRegion<NodeId>, mandate: Mandate) {
        self.begin(now);
        let blank = ReplicaRecord::blank(self.env.quorum());
        self.replicas.get_or_insert_with(shard, || Replica::new(&mut self.env, shard, blank));
        self.with_replica(shard, |replica, env| replica.acquire(env, nodes, mandate));
        self.finish();
    }

    /// Deletes a shard that this node no longer holds, or gives up recovering it. Returns false if the
    /// replica is in good standing, and for the moment that the shard's last jobs take.
    pub fn delete_shard(&mut self, now: Instant, shard: Shard) -> bool {
        self.begin(now);
        match self.status(shard) {
            None => return true,
            Some(ReplicaStatus::Good) => return false,
            Some(_) => self.with_replica(shard, Replica::leave),
        }
        let shards = self.env.settings.shards;
        let is_quiet = self.groups.heard().all(|(group, _)| group.shard(shards) != shard);
        if is_quiet {
            self.groups.uncache(|group| group.shard(shards) == shard);
            self.env.disputes.forget(|group| group.shard(shards) == shard);
            self.replicas.remove(shard);
            self.env.writer.withdraw(shard, shards);
            self.env.writer.write(now, Record::Forget(shard));
        }
        self.finish();
        is_quiet
    }

    /// The last step of an orderly stop, after [`Host::resign`]. In shards with a dark region, the replica may stop voting, and leave
    /// a token with its peers that lets it come back from a reboot without that region. `is_reboot` says that one is sure to follow.
    pub fn bid_farewell(&mut self, now: Instant, is_reboot: bool) {
        self.begin(now);
        for shard in Vec::from_iter(self.replicas.values().map(|replica| replica.shard)) {
            self.with_replica(shard, |replica, env| replica.bid_farewell(env, is_reboot));
        }
        self.finish();
    }

    /// The shards in which the witnesses of a farewell with one of these tokens have shown that the replica was no older copy.
    pub fn borne_out(&self, tokens: &BTreeSet<u64>) -> Vec<Shard> {
        let is_borne_out = |replica: &&Replica| replica.borne_out.is_some_and(|it| tokens.contains(&it));
        self.replicas.values().filter(is_borne_out).map(|replica| replica.shard).collect()
    }

    /// Whether every peer that was given a token has said that it holds it.
    pub fn is_farewell_heard(&self) -> bool {
        self.replicas.values().all(|replica| replica.is_farewell_heard(self.env.me))
    }

    /// Whether peers have shown that this node has held a replica with another disk since this disk was
    /// written.
    pub fn has_been_doubled(&self) -> bool {
        self.replicas.values().any(|replica| replica.has_been_doubled)
    }

    /// The same for one shard.
    pub fn has_been_doubled_in(&self, shard: Shard) -> bool {
        self.replicas.get(shard).is_some_and(|replica| replica.has_been_doubled)
    }

    /// Where the disk ends for each replica that has yet to recover, and whether its peers have seen past that.
    pub fn stream_ends(&self) -> Vec<((Shard, Cursor), bool)> {
        let me = self.env.me.region;
        let end = |it: &Replica| Some(((it.shard, it.stream_end(me)?), it.shows_rollback(me)));
        self.replicas.values().filter_map(end).collect()
    }

    /// Counts the disk as lost in every replica that has yet to recover.
    pub fn count_as_rolled_back(&mut self, now: Instant) {
        self.begin(now);
        self.replicas.values_mut().for_each(|replica| replica.count_as_rolled_back(&mut self.env));
        self.finish();
    }

    /// The operator says that this disk has lost nothing. Returns how many replicas stop recovering.
    pub fn vouch(&mut self, now: Instant) -> usize {
        self.begin(now);
        self.replicas.values_mut().map(|replica| usize::from(replica.vouch(&mut self.env))).sum()
    }

    /// The shards that could be vouched for, each with whether too few peers answer for a recovery.
    pub fn open_to_vouching(&self) -> Vec<(Shard, bool)> {
        let open = self.replicas.values().filter(|replica| replica.is_open_to_vouching(self.env.me));
        open.map(|replica| (replica.shard, replica.lacks_peers(&self.env))).collect()
    }

    /// The durable counter vouches for these shards. [`Host::borne_out`] then lists them under the `token`.
    pub fn bear_out(&mut self, now: Instant, shards: &[Shard], token: u64) {
        self.begin(now);
        for &shard in shards {
            self.with_replica(shard, |replica, env| {
                if !replica.has_been_doubled && replica.vouch(env) {
                    replica.borne_out = Some(token);
                }
            });
        }
        self.finish();
    }

    /// Whether a wide window would be of use now. Until a shard has two summaries, each of its reads must
    /// ask other regions, so catching up should leave the link and the cores to those.
    pub fn is_catching_up(&self) -> bool {
        !self.unfinished.is_empty() && self.env.now >= self.env.backlog.summaries_first_until
    }

    /// Fetches the shard's stale groups in the background, as many at a time as it would for clients, even if
    /// catch-up is turned off. Returns whether a replica in good standing has any, or cannot tell yet.
    pub fn catch_up(&mut self, shard: Shard) -> bool {
        let Some(replica) = self.replicas.get_mut(shard).filter(|replica| replica.is_good()) else {
            return false;
        };
        replica.least_window = self.env.settings.demand_window.max(MIN_WINDOW);
        self.unfinished.insert(shard);
        replica.stale_groups(&self.env) > 0 || replica.awaits_summaries(&self.env)
    }

    /// How many groups are known to be behind, in all of this host's shards.
    pub fn stale_groups(&self) -> usize {
        self.replicas.values().map(|replica| replica.stale_groups(&self.env)).sum()
    }

    /// The shards whose calls cost far more here than in another region, until this host has done what its return calls for.
    /// Script: recovery/a_rebooted_node_is_behind_until_it_can_inherit_its_groups
    pub fn shards_behind(&self) -> impl Iterator<Item = Shard> + '_ {
        let env = &self.env;
        let is_catching_up = |it: &Replica| {
            !it.can_read(env) || (it.marks.len() > MIN_WINDOW && env.settings.catch_up_window > 0)
        };
        let is_behind = move |it: &&Replica| match it.status {
            ReplicaStatus::Good => {
                it.is_about_to_inherit(env)
                    || it.awaits_recovering_peer(env)
                    || (self.unfinished.contains(&it.shard) && is_catching_up(it))
            }
            ReplicaStatus::Recovering { .. } => true,
            ReplicaStatus::Superseded => false,
        };
        self.replicas.values().filter(is_behind).map(|replica| replica.shard)
    }

    /// The stale groups that are being fetched, and the next of each shard.
    pub fn next_stale_groups(&self) -> Vec<GroupId> {
        let next = self.replicas.values().filter_map(|replica| replica.marks.first());
        self.env.backlog.admitted.keys().copied().chain(next).collect()
    }

    /// The groups that lack decided slots which no peer has been able to send.
    pub fn missing_groups(&self) -> Vec<GroupId> {
        let held = self.replicas.values().filter(|replica| replica.status != ReplicaStatus::Superseded);
        held.flat_map(|replica| &replica.left_behind).chain(&self.env.backlog.stranded).copied().collect()
    }

    /// How long a sync, a load or an apply has been waiting for the disk.
    pub fn wait_for_disk(&self, now: Instant) -> Duration {
        self.env.writer.delay(now).max(self.env.jobs.delay)
    }

    /// Whether a peer is away or behind, and is going to ask for entries however old they are by then.
    /// Script: catch_up/the_log_is_needed_until_a_peer_has_caught_up
    pub fn is_log_needed(&self) -> bool {
        self.env.backlog.peers_level_for < LEVEL_AFTER_SECONDS && self.quorum() != Quorum::ONE
    }

    /// It must be called once a second.
    pub(super) fn review_levels(&mut self) {
        let env = &mut self.env;
        env.backlog.is_level = self.unfinished.is_empty() && env.backlog.admitted.is_empty();
        let is_level = |peer: NodeId| {
            let link = env.links.get(peer).filter(|link| link.is_reachable(env.now));
            peer.region == env.me.region || link.and_then(Link::health).is_some_and(|it| !it.is_behind)
        };
        let held = self.replicas.values().filter(|replica| replica.status != ReplicaStatus::Superseded);
        let are_level = held.flat_map(|replica| replica.table.iter().flatten()).all(|it| is_level(it.node));
        env.backlog.peers_level_for =
            if are_level { env.backlog.peers_level_for.saturating_add(1) } else { 0 };
    }

    pub(super) fn with_replica(&mut self, shard: Shard, act: impl FnOnce(&mut Replica, &mut Env)) {
        if let Some(replica) = self.replicas.get_mut(shard) {
            act(replica, &mut self.env);
            self.unfinished.insert(shard);
            self.forget_replaced(shard);
        }
    }

    /// One barrier serves every read that waits for it, whatever its group.
    pub(super) fn pass_barriers(&mut self) {
        let mut passed = Vec::new();
        self.at_barrier.retain(|&shard| {
            let Some(replica) = self.replicas.get_mut(shard) else { return false };
            while let Some(&(round, group)) = replica.barriers.front()
                && (replica.has_passed(&self.env, round) || !self.groups.is_busy(group))
            {
                replica.barriers.pop_front();
                passed.push(group);
            }
            !replica.barriers.is_empty()
        });
        for group in passed {
            if self.groups.is_busy(group) {
                self.enter(group, Input::Poll);
            }
        }
    }

    pub(super) fn poll_replicas(&mut self) {
        let mut shards: Vec<Shard> = std::mem::take(&mut self.unfinished).into_iter().collect();
        shards.retain(|&shard| self.replicas.get(shard).is_some());
        // A replica that has fenced its predecessor is of use to nobody until it has recovered, so it goes
        // first.
        shards.sort_by_key(|&shard| !self.replicas[shard].has_fenced());
        if !shards.iter().any(|&shard| self.replicas[shard].awaits_summaries(&self.env)) {
            self.env.backlog.summaries_first_until = Instant::default();
        }
        let mut budget = PageBudget::new(&self.env.settings);
        shards.iter().for_each(|&shard| budget.charge(&self.env, &self.replicas[shard]));
        for &shard in &shards {
            if let Some(replica) = self.replicas.get_mut(shard) {
                replica.advance_urgent_pulls(&mut self.env, &mut budget);
            }
        }
        let mut quota = ADMITTED_PER_POLL;
        for shard in shards {
            while quota > 0
                && let Some((group, input)) = self.next_stale(shard)
            {
                quota -= 1;
                self.enter(group, input);
            }
            if self.replicas.get_mut(shard).is_some_and(|replica| replica.advance(&mut self.env, &mut budget))
            {
                self.unfinished.insert(shard);
            }
            self.forget_replaced(shard);
            self.advance_what_awaits_slots(shard);
        }
        let has_backlog =
            |it: &Replica| it.is_good() && !it.marks.is_empty() && self.env.settings.catch_up_window > 0;
        let mut unfinished = self.unfinished.iter().map(|&shard| &self.replicas[shard]);
        self.env.backlog.is_coming_back =
            unfinished.any(|it| has_backlog(it) || it.awaits_summaries(&self.env));
        self.env.backlog.is_recovering = self.unfinished.iter().any(|&it| self.replicas[it].has_fenced());
        self.env.send_background_fetches();
    }

    fn advance_what_awaits_slots(&mut self, shard: Shard) {
        let (groups, shards) = (&self.groups, self.env.settings.shards);
        let heard = || groups.heard().filter(|(group, _)| group.shard(shards) == shard);
        let has_applied = |group, slot| groups.has_applied(group, slot);
        let Some(replica) = self.replicas.get_mut(shard) else { return };
        replica.advance_bars(&mut self.env, heard(), has_applied);
        if replica.advance_succession(&mut self.env, heard(), has_applied) || replica.has_bars_to_set() {
            self.unfinished.insert(shard);
        }
    }

    /// The next group of the shard to catch up, if the window has room.
    fn next_stale(&mut self, shard: Shard) -> Option<(GroupId, Input)> {
        let replica = self.replicas.get_mut(shard)?;
        if replica.marks.is_empty() {
            (replica.least_window, replica.is_mostly_stale) = (0, false);
        }
        let least = if replica.is_good() { replica.least_window } else { MIN_WINDOW };
        let Env { now, backlog, settings, .. } = &self.env;
        let spare = if *now < backlog.summaries_first_until { 0 } else { settings.catch_up_window };
        let (admitted, window) = (&backlog.admitted, spare.max(least));
        // Groups keep their places for as long as their shard lacks a majority. So each shard has a few places of its
        // own. Script: recovery/the_stuck_groups_of_one_shard_hold_up_no_other
        let own_places = if replica.is_good() { window.min(1) } else { MIN_WINDOW };
        let (first, last) = shard.bounds(self.env.settings.shards);
        let placed = admitted.len().saturating_sub(backlog.in_vain.len());
        let own = admitted.range(first..=last).filter(|(group, _)| !backlog.in_vain.contains(group));
        if placed >= window && own.take(own_places).count() == own_places {
            None
        } else if let Some((group, stored)) = replica.copies.pop_front() {
            self.env.backlog.admit(group, stored.decided());
            Some((group, Input::Copy(stored)))
        } else {
            replica.marks.first().map(|group| (group, Input::Poll))
        }
    }

    pub(super) fn save_cursors(&mut self) {
        let mut unsettled: BTreeMap<Shard, Vec<(GroupId, Slot)>> = BTreeMap::new();
        for (group, slot) in self.groups.heard() {
            unsettled.entry(group.shard(self.env.settings.shards)).or_default().push((group, slot));
        }
        for (shard, replica) in self.replicas.iter_mut() {
            let has_applied = |group, slot| self.groups.has_applied(group, slot);
            replica.save_cursors(&mut self.env, unsettled.remove(&shard).unwrap_or_default(), has_applied);
        }
    }
}
