//! One node's copy of the map, which every thread reads without a lock.

use std::sync::Arc;

use arc_swap::ArcSwap;
use quorate_entity::Offsets;
use quorate_protocol::{NodeId, Shard};

use crate::{ClusterMap, Member};

/// The newest map that a node has heard of.
pub struct Directory(ArcSwap<ClusterMap>, ArcSwap<Offsets>);

impl Directory {
    /// A directory that holds this map until it is replaced.
    pub fn new(map: ClusterMap) -> Arc<Directory> {
        let offsets = ArcSwap::from_pointee(map.offsets());
        Arc::new(Directory(ArcSwap::from_pointee(map), offsets))
    }

    /// The present map.
    pub fn map(&self) -> Arc<ClusterMap> {
        self.0.load_full()
    }

    /// Its [`ClusterMap::offsets`], which every stamp needs.
    pub fn offsets(&self) -> impl std::ops::Deref<Target = Arc<Offsets>> + use<> {
        self.1.load()
    }

    /// Whether it has a [notice of a rise](ClusterMap::notice_of_rise) at this running time.
    pub fn has_notice_of_rise(&self, running: u64) -> bool {
        self.0.load().notice_of_rise(running).is_some()
    }

    /// Replaces the map. The caller has checked [`ClusterMap::can_follow`], and stored the new one.
    pub fn replace(&self, map: Arc<ClusterMap>) {
        self.1.store(Arc::new(map.offsets()));
        self.0.store(map);
    }

    /// The member with that number, if the map has one.
    pub fn member(&self, id: NodeId) -> Option<Member> {
        self.0.load().member(id).cloned()
    }

    /// A member's name, for messages.
    pub fn name(&self, id: NodeId) -> String {
        self.member(id).map_or_else(|| "a node that is not in the map".into(), |member| member.name)
    }

    /// The node of `me`'s own region that is likeliest to serve the shard.
    pub fn first_choice(&self, shard: Shard, me: NodeId) -> NodeId {
        self.0.load().occupants(shard, me.region).next().unwrap_or(me)
    }
}

impl ClusterMap {
    /// Whether this can be a later version of `earlier`: the cluster is the same, every number keeps
    /// its name, and no retired node has come back.
    pub fn can_follow(&self, earlier: &ClusterMap) -> bool {
        self.creation == earlier.creation
            && earlier.members().all(|before| {
                self.member(before.id).is_some_and(|after| after.name == before.name)
                    && (self.is_retired(before.id) || !earlier.is_retired(before.id))
            })
    }
}

#[cfg(test)]
mod tests {
    use quorate_protocol::Quorum;

    use crate::Role;
    use crate::testing::{cluster, enrol};

    #[test]
    fn no_later_map_can_bring_a_retired_node_back_or_change_who_is_who() {
        let mut ours = cluster(2, 4);
        ours.members[0][1].role = Role::Retired;
        let follows = |change: fn(&mut crate::ClusterMap)| {
            let mut later = ours.clone();
            change(&mut later);
            later.can_follow(&ours)
        };
        assert!(follows(|map| drop(enrol(map, &Quorum::FIVE.each(|region| region), 2..3))));
        assert!(!follows(|map| map.members[0][1].role = Role::Spare));
        assert!(!follows(|map| map.members[0][1].name = "another".into()));
        assert!(!follows(|map| drop(map.members[0].pop())));
        assert!(!follows(|map| map.creation.cluster += 1));
    }
}
