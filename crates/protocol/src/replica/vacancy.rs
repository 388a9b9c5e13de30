//! A region whose replica is changing hands still counts in barriers.
//!
//! From when a recovery draws its incarnation until it ends, the replica is *vacant*. It has no stream, so a barrier would have to
//! wait for a farther region. While shards move, some shard is nearly always in that state, and a query without an ancestor
//! waits for the slowest. But a vacant replica has no votes to tell of, so its pong is as good as any.
//! Script: recovery/a_vacant_replica_answers_barriers

use super::Replica;
use crate::NodeId;
use crate::rules::Rule;

impl Replica {
    pub(super) fn is_vacant(&self, me: NodeId) -> bool {
        self.unused.is_some() && self.unused == self.table[me.region.index()]
    }

    /// The nodes whose pongs can pass a barrier.
    pub fn barrier_peers(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.peers().chain(self.vacant_peers())
    }

    /// The vacant replicas of whose regions this one knows every slot that a vote can help to release. A barrier counts
    /// only one, so that its others still meet every majority that records a later incarnation.
    ///
    /// A table travels ahead of its sender's later votes and promises, which are then never counted together with those of
    /// an earlier incarnation. So that incarnation has left nothing unknown once a majority's streams have brought the table.
    /// Script: recovery/a_vacant_replica_does_not_speak_for_its_predecessor
    pub(super) fn vacant_peers(&self) -> impl Iterator<Item = NodeId> + '_ {
        let is_past_known = |node: &NodeId| {
            let at = node.region.index();
            let witnesses = self.gapless().filter(|peer| self.claims[peer].table[at] == self.table[at]);
            witnesses.count() >= self.table.quorum().spare() || Rule::VacancyNeedsWitnesses.is_off()
        };
        let vacant = self.claims.iter().filter(|(node, it)| it.is_vacant && self.is_current(**node, it));
        vacant.map(|(&node, _)| node).filter(is_past_known)
    }
}
