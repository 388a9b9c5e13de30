//! A barrier for a whole shard, for reads that cannot name their groups beforehand.
//!
//! Once it has passed, the replica knows of every slot that was chosen before it began. A group that has not applied all
//! of those is busy, marked or stopped, so memory alone can list such groups, and the disk is current for all others. A
//! lease would not do, since it covers only the groups of which this is a lease region.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use super::Host;
use crate::{Footprint, GroupId, Instant, Shard, Slot, Tenant};

/// A barrier that [`Host::begin_barrier`] has begun.
#[derive(Clone, Copy, Debug)]
pub struct ShardBarrier {
    shard: Shard,
    round: u64,
}

/// Why a group's copy on this disk may not do for a read yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lag {
    /// It has yet to apply this slot.
    Until(Slot),
    /// It is being loaded, so its votes are not known.
    Loading,
    /// It is stale, stopped or damaged. That may last, unless it is read.
    Unserved,
}

impl Lag {
    /// Whether it is likely to end by itself within a round trip.
    pub fn is_under_way(self) -> bool {
        self != Lag::Unserved
    }
}

impl Host {
    /// Whether a barrier for the shard can pass at this node.
    pub fn can_pass(&self, shard: Shard) -> bool {
        self.replicas.get(shard).is_some_and(|it| it.is_good() && it.can_read(&self.env))
    }

    /// The groups of these shards, which are in order, whose copies on this disk may be wrong.
    pub fn unserved(&self, shards: &[Shard]) -> impl Iterator<Item = GroupId> {
        let stopped = self.env.disputes.differing().map(|(group, _)| group).chain(self.damaged_groups());
        stopped.filter(|group| shards.binary_search(&group.shard(self.env.settings.shards)).is_ok())
    }

    /// The same with the groups whose copies may lack a slot that the replica knows of, and that could change a read of
    /// `footprint`. There is no list if more than `most` are stale, so that a part of it cannot pass for the whole.
    pub fn lagging(
        &self,
        shards: &[Shard],
        footprint: &Footprint,
        most: usize,
    ) -> Option<BTreeMap<GroupId, Lag>> {
        let count = self.env.settings.shards;
        let stale =
            shards.iter().filter_map(|&shard| Some((self.replicas.get(shard)?, shard.bounds(count).0)));
        let stale =
            stale.flat_map(|(it, first)| it.marks.starting_at(first).chain(it.left_behind.iter().copied()));
        let stale = Some(Vec::from_iter(stale.take(most + 1))).filter(|stale| stale.len() <= most)?;
        let unserved = stale.into_iter().chain(self.unserved(shards)).map(|group| (group, Lag::Unserved));
        let active =
            self.groups.heard().filter(|(group, _)| shards.binary_search(&group.shard(count)).is_ok());
        let active = active.filter_map(|(group, _)| Some((group, self.lag_in_memory(group, footprint)?)));
        Some(active.chain(unserved).collect())
    }

    fn lag_in_memory(&self, id: GroupId, footprint: &Footprint) -> Option<Lag> {
        let Some(group) = self.groups.busy(id) else {
            return (!self.groups.has_applied(id, Slot(0))).then_some(Lag::Loading);
        };
        let horizon = group.horizon(self.env.me.region, footprint);
        (horizon > group.applied()).then_some(Lag::Until(horizon))
    }

    /// Whether a group still lags as [`Host::lagging`] has said. Slots that it has heard of since do not count.
    pub fn still_lags(&self, id: GroupId, footprint: &Footprint, lag: &mut Lag) -> bool {
        let shard = id.shard(self.env.settings.shards);
        let is_served = self
            .replicas
            .get(shard)
            .is_some_and(|it| it.marks.starting_at(id).next() != Some(id) && !it.left_behind.contains(&id));
        if *lag == Lag::Unserved || !is_served || self.unserved(&[shard]).any(|group| group == id) {
            *lag = Lag::Unserved;
            return true;
        }
        let Some(now) = self.lag_in_memory(id, footprint) else { return false };
        *lag = now.min(*lag);
        !matches!(*lag, Lag::Until(slot) if self.groups.has_applied(id, slot))
    }

    /// Whether the group's copy is known to have every slot that was chosen more than `lag` ago.
    /// Script: basics/a_replica_knows_how_far_it_may_lag
    pub fn lags_at_most(&self, now: Instant, id: GroupId, lag: Duration) -> bool {
        let is_level = || !self.still_lags(id, &Footprint::Everything, &mut Lag::Loading);
        self.is_within(now, id.shard(self.env.settings.shards), lag, is_level)
    }

    /// The same for all groups of a shard.
    pub fn shard_lags_at_most(&self, now: Instant, shard: Shard, lag: Duration) -> bool {
        self.is_within(now, shard, lag, || {
            self.lagging(&[shard], &Footprint::Everything, 0).is_some_and(|it| it.is_empty())
        })
    }

    fn is_within(&self, now: Instant, shard: Shard, lag: Duration, is_level: impl Fn() -> bool) -> bool {
        // Script: clocks/a_node_whose_clock_stood_cannot_tell_its_lag
        let age = |time| if time <= self.env.links.last_standstill { Duration::MAX } else { now.since(time) };
        let is_recent = |time: Option<Instant>| time.is_some_and(|time| age(time) <= lag);
        self.replicas.get(shard).filter(|it| it.is_good()).is_some_and(|it| {
            is_recent(it.level_until) || (is_recent(it.chosen_slots_known_until(&self.env)) && is_level())
        })
    }

    /// Whether a write that is large, or waits to be applied, shows that the group belongs to another project.
    pub fn is_foreign(&self, id: GroupId, tenant: Tenant) -> bool {
        self.env.owners.of(id).or_else(|| self.groups.busy(id)?.owner()).is_some_and(|owner| owner != tenant)
    }

    /// Whether an absent region may hold a proposal that is older than `age`, and that no barrier would show.
    pub fn may_miss_proposals(&self, now: Instant, shard: Shard, age: Duration) -> bool {
        self.replicas
            .get(shard)
            .filter(|it| it.common_void().leaves_only(&it.table))
            .and_then(|it| it.proposals_known_until(&self.env))
            .is_none_or(|it| now.since(it) > age)
    }

    /// Whether some peer has answered a ping that was sent after that time, or `None` if the host has no peers.
    pub fn has_heard_since(&self, time: Instant) -> Option<bool> {
        let has_peers = self.replicas.values().any(|it| it.contacts(self.env.me).next().is_some());
        has_peers.then(|| self.env.links.all.iter().any(|(_, link)| link.heard_until() > Some(time)))
    }

    /// Begins a barrier, unless this node has no replica of the shard.
    pub fn begin_barrier(&mut self, now: Instant, shard: Shard) -> Option<ShardBarrier> {
        self.begin(now);
        let round = self.replicas.get(shard).map(|replica| self.env.links.hurry(replica.barrier_peers()));
        self.finish();
        Some(ShardBarrier { shard, round: round? })
    }

    /// Whether the barrier has passed, or `None` if it cannot at this replica.
    pub fn has_passed(&self, ShardBarrier { shard, round }: ShardBarrier) -> Option<bool> {
        let replica = self.replicas.get(shard).filter(|it| it.is_good() && it.can_read(&self.env))?;
        Some(replica.has_passed(&self.env, round))
    }

    /// The first `most` groups of a range, within one shard, whose copies on this disk may lack a slot that the replica
    /// knows of, or may be wrong.
    pub fn unsettled(&self, range: RangeInclusive<GroupId>, most: usize) -> BTreeSet<GroupId> {
        let replica = self.replicas.get(range.start().shard(self.env.settings.shards));
        let stale = replica.into_iter().flat_map(|replica| {
            let marked = replica.marks.starting_at(*range.start()).take(most);
            marked.chain(replica.left_behind.range(range.clone()).take(most).copied())
        });
        let stopped = self.env.disputes.differing().map(|(group, _)| group).chain(self.damaged_groups());
        let busy = self.groups.heard().filter(|&(group, slot)| !self.groups.has_applied(group, slot));
        let all = busy.map(|(group, _)| group).chain(stale).chain(stopped);
        BTreeSet::from_iter(all.filter(|group| range.contains(group))).into_iter().take(most).collect()
    }
}
