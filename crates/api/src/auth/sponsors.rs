//! On whose word a node trusts its book.
//!
//! A node with an empty or an old disk knows of no retirement, so the files of retired nodes can pass for its cluster
//! and give it a book of their holder's making. It cannot tell, but its true peers can, if it names those nodes.

use quorate_node::ClusterMap;
use quorate_protocol::NodeId;
use serde::{Deserialize, Serialize};

/// The peers that confirmed a book when its node had no other ground to trust it, and some that have since.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Sponsors(pub Vec<NodeId>);

impl Sponsors {
    /// Whether the book rests on retired nodes alone. Nobody takes anything from such a book.
    pub fn are_discredited(&self, map: &ClusterMap) -> bool {
        !self.0.is_empty() && self.0.iter().all(|&node| map.is_retired(node))
    }

    /// The sponsors once these `peers` have confirmed the book too. Each region keeps one, so that retiring a minority
    /// never discredits the book of a node that is in touch with the rest.
    pub fn joined_by(&self, peers: &Sponsors, map: &ClusterMap) -> Sponsors {
        if self.are_discredited(map) {
            return self.clone();
        }
        let mut all =
            Vec::from_iter(self.0.iter().chain(&peers.0).copied().filter(|&it| !map.is_retired(it)));
        all.sort_by_key(|node| node.region);
        all.dedup_by_key(|node| node.region);
        Sponsors(all)
    }
}

#[cfg(test)]
mod tests {
    use quorate_cluster::Command;
    use quorate_cluster::testing::{cluster, name};
    use quorate_protocol::Shard;

    use super::*;

    /// Bug 570.
    #[test]
    fn a_book_is_discredited_for_good_unless_a_member_had_confirmed_it_before() {
        let mut map = cluster(2, 1);
        let holders = map.holders(Shard(0));
        let [first, later] = [&holders[..2], &holders[2..4]].map(|nodes| Sponsors(nodes.to_vec()));
        let in_touch = first.joined_by(&later, &map);
        for node in &first.0 {
            assert!(!first.are_discredited(&map));
            map.obey(&Command::Replace { node: name(node.region, 0), with: Some(name(node.region, 1)) })
                .unwrap();
        }
        assert!(first.joined_by(&later, &map).are_discredited(&map));
        assert!(!in_touch.are_discredited(&map) && !Sponsors::default().are_discredited(&map));
    }
}
