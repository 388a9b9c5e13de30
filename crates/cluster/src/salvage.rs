//! Which shards have lost so many disks that only an operator can bring them back.

use std::collections::BTreeSet;

use quorate_protocol::{Handover, NodeId, ReplicaState, ReplicaStatus, Shard};
use serde::{Deserialize, Serialize};

use crate::{Census, ClusterMap};

/// The shards that are not in full health, by what they need.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Damage {
    /// Shards that only a salvage can bring back.
    pub lost: Vec<LostShard>,
    /// Shards without a majority in good standing that wait for nodes which do not answer.
    pub waiting: Vec<u16>,
    /// The names of those nodes.
    pub silent: BTreeSet<String>,
    /// Shards with a replica that is recovering, and that need nothing from an operator.
    pub recovering: Vec<u16>,
}

/// A shard that has lost a majority of its disks.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LostShard {
    /// The shard's number.
    pub shard: u16,
    /// Whether the cluster's map is in this shard.
    pub holds_the_map: bool,
    /// The nodes whose copy has everything that they ever acknowledged.
    pub intact: Vec<String>,
    /// The nodes that have a copy, but cannot prove that their disk is not an old one.
    pub unproven: Vec<String>,
    /// Those of them that have been superseded, which a salvage must be told to copy from.
    pub leftovers: Vec<NodeId>,
    /// The nodes whose superseded copy a salvage cannot reach. They keep it.
    pub unused: Vec<String>,
    /// The nodes that keep a damaged store, which may have more than these copies.
    pub damaged: Vec<String>,
}

impl ClusterMap {
    /// Sorts the shards that are not in full health by what they need.
    pub fn damage(&self, census: &Census, shard_of_map: Shard) -> Damage {
        let name = |id: NodeId| self.region(id.region)[usize::from(id.number)].name.clone();
        let mut damage = Damage::default();
        for shard in self.shards() {
            let good = self.quorum().regions().filter(|&region| census.is_good(self, shard, region)).count();
            let named = self.contacts(shard).into_iter();
            let silent: Vec<NodeId> = named.filter(|&node| !census.has_answered(node)).collect();
            let replicas = || census.replicas(shard).filter(|&(node, _)| self.member(node).is_some());
            let names = |is: fn(&ReplicaState) -> bool| {
                replicas().filter(|(_, replica)| is(replica)).map(|(node, _)| name(node)).collect()
            };
            // A replica that lacked a link when the consent came goes on refusing, but may not be needed.
            let is_refused =
                replicas().any(|(_, it)| it.needs_salvage) && !replicas().any(|(_, it)| it.is_salvaging);
            if good < self.quorum().majority() && !silent.is_empty() {
                damage.waiting.push(shard.0);
                damage.silent.extend(silent.into_iter().map(name));
            } else if good < self.quorum().majority() && is_refused {
                let (leftovers, unused) = sort_leftovers(census, shard);
                let is_unproven = |&(node, replica): &(NodeId, &ReplicaState)| {
                    replica.status == ReplicaStatus::Recovering { blank: false } || leftovers.contains(&node)
                };
                damage.lost.push(LostShard {
                    shard: shard.0,
                    holds_the_map: shard == shard_of_map,
                    damaged: replicas()
                        .filter(|(node, _)| census.0[node].has_damaged_store)
                        .map(|(node, _)| name(node))
                        .collect(),
                    intact: names(|replica| replica.status == ReplicaStatus::Good),
                    unproven: replicas().filter(is_unproven).map(|(node, _)| name(node)).collect(),
                    unused: unused.into_iter().map(name).collect(),
                    leftovers,
                });
            } else if good + silent.len() < self.quorum().count() {
                damage.recovering.push(shard.0);
            }
        }
        damage
    }
}

/// The nodes that have been superseded in the shard and still have their votes: those that a salvage can copy from,
/// and the others. There are no links within a region, so a replica that has such a node beside it waits for another
/// region's. If all would wait, one region's leftovers must be left out.
fn sort_leftovers(census: &Census, shard: Shard) -> (Vec<NodeId>, Vec<NodeId>) {
    let nodes = |is: &dyn Fn(&ReplicaState) -> bool| -> Vec<NodeId> {
        census.replicas(shard).filter(|(_, replica)| is(replica)).map(|(node, _)| node).collect()
    };
    let refusing = census.replicas(shard).filter(|(_, replica)| replica.needs_salvage);
    let history = refusing.map(|(_, replica)| replica.salvage).max().flatten();
    let leftovers =
        nodes(&|it| it.handover.is_some_and(Handover::has_votes) && !it.is_obsolete && it.salvage == history);
    let is_beside = |one: NodeId, other: NodeId| one.region == other.region && one != other;
    let beside = |&node: &NodeId| leftovers.iter().filter(|&&it| is_beside(node, it)).count();
    let first = nodes(&|it| it.needs_salvage).into_iter().min_by_key(beside);
    leftovers.iter().partition(|&&node| first.is_none_or(|first| !is_beside(first, node)))
}

#[cfg(test)]
mod tests {
    use quorate_protocol::{Quorum, RegionId, Salvage};

    use super::*;
    use crate::testing::{cluster, enrol};
    use crate::{Holdings, Step, has_been_succeeded};

    const GOOD: ReplicaState = ReplicaState {
        status: ReplicaStatus::Good,
        handover: None,
        occupant: None,
        is_confirmed: true,
        needs_salvage: false,
        is_salvaging: false,
        is_obsolete: false,
        salvage: None,
        has_damage: false,
    };
    const EMPTY: ReplicaState =
        ReplicaState { status: ReplicaStatus::Recovering { blank: true }, needs_salvage: true, ..GOOD };
    const LEFT: ReplicaState =
        ReplicaState { status: ReplicaStatus::Superseded, handover: Some(Handover::Left), ..GOOD };

    /// Bug 420.
    #[test]
    fn a_shard_that_one_replica_is_salvaging_is_not_lost() {
        let map = cluster(1, 1);
        let salvaging = ReplicaState { needs_salvage: false, is_salvaging: true, ..EMPTY };
        let holding = |replica| Holdings { replicas: [(Shard(0), replica)].into(), ..Holdings::default() };
        for (first, expected) in [(EMPTY, [1, 0]), (salvaging, [0, 1])] {
            let holders = map.holders(Shard(0)).into_iter().zip([first, EMPTY, EMPTY, GOOD, GOOD]);
            let damage =
                map.damage(&Census(holders.map(|(node, it)| (node, holding(it))).collect()), Shard(0));
            assert_eq!([damage.lost.len(), damage.recovering.len()], expected);
        }
    }

    /// Bug 269.
    #[test]
    fn a_superseded_copy_is_listed_only_if_the_salvage_will_use_it() {
        let mut map = cluster(1, 1);
        enrol(&mut map, &Quorum::FIVE.each(|region| region), 1..2);
        let holding = |replica| Holdings { replicas: [(Shard(0), replica)].into(), ..Holdings::default() };
        for (superseded, used) in [(2, 2), (3, 2)] {
            let holders = map.holders(Shard(0)).into_iter().zip([EMPTY, EMPTY, EMPTY, GOOD, GOOD]);
            let others = Quorum::FIVE.each(|region| (NodeId { region, number: 1 }, LEFT));
            let all = holders.chain(others.into_iter().take(superseded));
            let census = Census(all.map(|(node, replica)| (node, holding(replica))).collect());
            let lost = map.damage(&census, Shard(0)).lost.remove(0);
            assert_eq!(
                [lost.leftovers.len(), lost.unproven.len(), lost.unused.len()],
                [used, used, superseded - used]
            );
        }
    }

    /// Bug 269.
    #[test]
    fn a_superseded_copy_that_had_no_part_in_a_salvage_is_kept() {
        let mut map = cluster(1, 1);
        enrol(&mut map, &Quorum::FIVE.each(|region| region), 1..2);
        let (me, obsolete) =
            (NodeId { region: RegionId::new(0), number: 1 }, ReplicaState { is_obsolete: true, ..LEFT });
        assert!(!has_been_succeeded(
            &LEFT,
            &ReplicaState { salvage: Some(Salvage { number: 1, name: 7 }), ..GOOD }
        ));
        assert_eq!(map.step(Shard(0), me, Some(&obsolete)), Step::Stay);
        map.place_mut(Shard(0), me.region).incoming = Some(me.number);
        assert_eq!(map.step(Shard(0), me, Some(&obsolete)), Step::Discard);
    }
}
