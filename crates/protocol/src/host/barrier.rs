//! A barrier for a whole shard, for reads that cannot name their groups beforehand.
//!
//! Once it has passed, the replica knows of every slot that was chosen before it began. A group that has not applied all
//! of those is busy, marked or stopped, so memory alone can list such groups, and the disk is current for all others. A
//! lease would not do, since it covers only the groups of which this is a lease region.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use super::Host;
use crate::{GroupId, Instant, Shard};

/// A barrier that [`Host::begin_barrier`] has begun.
#[derive(Clone, Copy, Debug)]
pub struct ShardBarrier {
    shard: Shard,
    round: u64,
}

impl Host {
    /// Begins a barrier, unless this node has no replica of the shard.
    pub fn begin_barrier(&mut self, now: Instant, shard: Shard) -> Option<ShardBarrier> {
        self.begin(now);
        let round = self.replicas.get(shard).map(|replica| self.env.links.hurry(replica.peers()));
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
