//! Which nodes have heard of which retirements, as far as one node knows.
//!
//! A node believes what its peers say about tokens once nodes of three regions have confirmed its list. A retirement
//! is therefore complete only when no honest node can find three that would all leave it in ignorance.

use std::collections::{BTreeMap, BTreeSet};

use quorate_node::{ClusterMap, MapVersion, Role};
use quorate_protocol::NodeId;

/// What a keeper has learned of its peers' maps since its node started.
#[derive(Default)]
pub struct Awareness {
    /// The newest version of the map that each peer has shown.
    versions: BTreeMap<NodeId, MapVersion>,
    /// For each retired node, the first version in which it has been seen retired.
    retired_by: BTreeMap<NodeId, MapVersion>,
}

impl Awareness {
    /// Notes the retirements in this node's own map.
    pub fn note_map(&mut self, map: &ClusterMap) {
        for member in map.members().filter(|member| member.role == Role::Retired) {
            self.retired_by.entry(member.id).or_insert_with(|| map.full_version());
        }
    }

    /// Notes that a peer has answered under that version of the map.
    pub fn note_peer(&mut self, peer: NodeId, version: &MapVersion) {
        if self.versions.get(&peer).is_none_or(|known| version > known) {
            self.versions.insert(peer, version.clone());
        }
    }

    fn has_heard(&self, peer: NodeId, of: NodeId) -> bool {
        self.versions.get(&peer).zip(self.retired_by.get(&of)).is_some_and(|(has, needs)| has >= needs)
    }

    /// Whether one of the `silent` nodes could have its list confirmed while it takes the `retiree` for a member. Its
    /// map may be old in any way, so it may count any node that is as ignorant, and any whose retirement it has missed.
    pub fn could_be_deceived(&self, map: &ClusterMap, retiree: NodeId, silent: &[String]) -> bool {
        let silent = silent.iter().filter_map(|name| Some(map.named(name)?.id));
        let unaware = Vec::from_iter(silent.filter(|&node| !self.has_heard(node, retiree)));
        let retired = Vec::from_iter(map.members().filter(|it| it.role == Role::Retired).map(|it| it.id));
        unaware.iter().any(|&victim| {
            let trusted = retired.iter().filter(|&&node| !self.has_heard(victim, node));
            let partners = unaware.iter().chain(trusted).chain([&retiree]);
            BTreeSet::from_iter(partners.map(|node| node.region)).len() >= map.quorum().majority()
        })
    }
}

#[cfg(test)]
mod tests {
    use quorate_cluster::Command;
    use quorate_cluster::testing::{cluster, name};
    use quorate_protocol::{Quorum, RegionId};

    use super::*;

    #[test]
    fn a_retirement_is_incomplete_while_any_shard_has_too_many_nodes_that_have_not_heard() {
        // The second node of each region holds none of the shards of the first.
        let (map, retiree) = (cluster(2, 2), NodeId { region: RegionId::new(0), number: 0 });
        let silent = Quorum::FIVE.each(|region| name(region, 1));
        let could_be_deceived = |silent| Awareness::default().could_be_deceived(&map, retiree, silent);
        assert!(could_be_deceived(&silent[2..]));
        assert!(could_be_deceived(&silent[3..]));
        assert!(!could_be_deceived(&silent[..2]));
    }

    #[test]
    fn an_earlier_retirement_counts_until_the_silent_node_is_known_to_have_heard_of_it() {
        let [earlier, retiree, silent] =
            [0, 1, 2].map(RegionId::new).map(|region| NodeId { region, number: 0 });
        let (mut map, mut awareness) = (cluster(2, 2), Awareness::default());
        for (version, node) in [(10, earlier), (20, retiree)] {
            let (node, with) = (name(node.region, 0), name(node.region, 1));
            map.obey(&Command::Replace { node, with: Some(with) }).unwrap();
            map.version = version;
            awareness.note_map(&map);
        }
        for (version, is_at_risk) in [(9, true), (10, false)] {
            awareness.note_peer(silent, &MapVersion { number: version, ..map.full_version() });
            assert_eq!(awareness.could_be_deceived(&map, retiree, &[name(silent.region, 0)]), is_at_risk);
        }
    }
}
