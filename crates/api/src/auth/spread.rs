//! Whether a change of the tokens has reached enough nodes.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use quorate_node::ClusterMap;
use quorate_protocol::{NodeId, RegionId, Shard, Table};
use serde::{Deserialize, Serialize};

use super::tally::is_displaced;

/// How far a change has got.
#[derive(Default, Serialize, Deserialize)]
pub struct Spread {
    /// How many nodes have stored it.
    pub stored_at: usize,
    /// The nodes that did not confirm it. Each learns of it when it next reaches one that knows.
    pub unconfirmed: Vec<String>,
    /// The retired nodes, which are never told. One that still runs may serve old snapshots of its data.
    pub retired: Vec<String>,
    /// The nodes that have it in their books, and so pass it on.
    #[serde(skip)]
    pub(super) entered_at: BTreeSet<NodeId>,
    /// The shards in which each node that answered is in good standing, with the holders that it knows.
    #[serde(skip)]
    pub(super) good_shards: BTreeMap<NodeId, BTreeMap<Shard, Table>>,
    /// For how much longer one of the unconfirmed nodes is known to take its book for confirmed.
    #[serde(skip)]
    pub(crate) lease_left: Duration,
}

impl Spread {
    /// Whether a majority of every shard's nodes has the change, so that no later comparison can miss it.
    ///
    /// A node that has not recovered may be standing in for another disk, which can return without anybody knowing that
    /// it was displaced. So the majority must be in good standing, or else all regions must have the change.
    pub(crate) fn has_reached_majorities(&self, map: &ClusterMap) -> bool {
        map.shards().all(|shard| {
            // A shard that waits for a salvage may keep a retired holder. Comparisons ask its heir instead.
            let have_all_partners = map.contacts(shard).iter().all(|node| self.entered_at.contains(node));
            self.has_good_majority(map, shard) || (have_all_partners && self.have_all_members(map, shard))
        })
    }

    /// The same for a new token, except that it need not reach the heir of a retired node. The operator of a shard that
    /// waits for a salvage may need a token.
    pub(crate) fn lets_a_secret_be_shown(&self, map: &ClusterMap) -> bool {
        map.shards().all(|shard| {
            let have_all = self.have_all_members(map, shard);
            self.has_good_majority(map, shard)
                || (have_all && self.regions(map, shard).count() >= map.quorum().majority())
        })
    }

    /// Whether every node of the shard has the change, apart from those that are retired.
    fn have_all_members(&self, map: &ClusterMap, shard: Shard) -> bool {
        let mut nodes = map.quorum().regions().flat_map(|region| map.occupants(shard, region));
        nodes.all(|node| map.is_retired(node) || self.entered_at.contains(&node))
    }

    fn has_good_majority(&self, map: &ClusterMap, shard: Shard) -> bool {
        let holders = map.holders(shard);
        let tables = holders.map(|node| self.good_shards.get(&node)?.get(&shard));
        let is_good = |region: &RegionId| {
            let others = tables.into_iter().flatten();
            tables[region.index()].is_some_and(|own| !is_displaced(holders[region.index()], own, others))
        };
        self.regions(map, shard).filter(is_good).count() >= map.quorum().majority()
    }

    /// The regions in which the shard's node has the change. A replica that is changing hands counts only if both
    /// its nodes have it, since a later comparison may ask either.
    fn regions(&self, map: &ClusterMap, shard: Shard) -> impl Iterator<Item = RegionId> {
        let has_it = move |&region: &RegionId| {
            map.occupants(shard, region).all(|node| self.entered_at.contains(&node))
        };
        map.quorum().regions().filter(has_it)
    }
}

#[cfg(test)]
mod tests {
    use quorate_protocol::{self as protocol, Quorum};

    use super::*;

    #[test]
    fn a_revocation_that_missed_the_target_of_a_move_does_not_count_that_region() {
        let mut map = quorate_cluster::testing::cluster(2, 1);
        let holders = map.holders(Shard(0));
        let entered_at = holders[..Quorum::FIVE.majority()].iter().copied().collect();
        let good_shards =
            holders.into_iter().map(|node| (node, [(Shard(0), Table::from([None; 5]))].into())).collect();
        let mut spread = Spread { entered_at, good_shards, ..Spread::default() };
        assert!(spread.has_reached_majorities(&map));

        let target = NodeId { number: 1, ..holders[0] };
        map.place_mut(Shard(0), target.region).incoming = Some(target.number);
        assert!(!spread.has_reached_majorities(&map));
        spread.entered_at.insert(target);
        assert!(spread.has_reached_majorities(&map));
    }

    /// Bug 572.
    #[test]
    fn a_copy_that_has_not_recovered_makes_no_majority_for_a_revocation() {
        let map = quorate_cluster::testing::cluster(1, 1);
        let holders = map.holders(Shard(0));
        let is_final = |stored: usize, good: usize| {
            let entered_at = holders[..stored].iter().copied().collect();
            let good_shards = holders[..good]
                .iter()
                .map(|&node| (node, [(Shard(0), Table::from([None; 5]))].into()))
                .collect();
            Spread { entered_at, good_shards, ..Spread::default() }.has_reached_majorities(&map)
        };
        assert!(!is_final(3, 2) && !is_final(4, 2));
        assert!(is_final(3, 3) && is_final(5, 2));
    }

    /// Bug 710. The copy and the other two would go on confirming lists without the revocation.
    #[test]
    fn a_displaced_node_makes_no_majority_for_a_revocation() {
        let map = quorate_cluster::testing::cluster(1, 1);
        let holders = map.holders(Shard(0));
        let table = holders.map(|node| Some(protocol::Holder { incarnation: Default::default(), node }));
        let mut later = table;
        later[0].as_mut().unwrap().incarnation.counter += 1;
        let is_final = |tables: &[Table]| {
            let answers = || holders.into_iter().zip(tables);
            let entered_at = answers().map(|(node, _)| node).collect();
            let good_shards = answers().map(|(node, &table)| (node, [(Shard(0), table)].into())).collect();
            Spread { entered_at, good_shards, ..Spread::default() }.has_reached_majorities(&map)
        };
        assert!(!is_final(&[table, table, later]));
        assert!(is_final(&[later, table, later]) && is_final(&[table, table, later, later]));
    }

    /// Bug 711.
    #[test]
    fn the_heir_of_a_retired_holder_stands_for_its_region_in_a_revocation() {
        let mut map = quorate_cluster::testing::cluster(2, 1);
        let holders = map.holders(Shard(0));
        let heir = NodeId { number: 1, ..holders[0] };
        let [node, with] = [0, 1].map(|number| quorate_cluster::testing::name(heir.region, number));
        map.obey(&quorate_cluster::Command::Replace { node, with: Some(with) }).unwrap();
        let mut spread = Spread { entered_at: holders[1..].iter().copied().collect(), ..Spread::default() };
        assert!(!spread.has_reached_majorities(&map));
        spread.entered_at.insert(heir);
        assert!(spread.has_reached_majorities(&map));
    }
}
