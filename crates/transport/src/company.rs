//! Recognising a fork by the company that a process keeps.
//!
//! Copies of a cluster's disks can serve apart from their originals only if nodes of a majority of the regions have all
//! come to new places without their freshness counters. So every process says in its handshake which moves it knows of.
//! That shows a fork also to a node that has never met the process, or was never copied.

use std::collections::BTreeSet;

use quorate_cluster::ClusterMap;
use quorate_protocol::{NodeId, Quorum, RegionSet};
use serde::{Deserialize, Serialize};

use crate::identity::{Arrival, MemberInfo};
use crate::peers::Arrivals;

/// So many of each region's latest moves are named, which keeps a greeting short in a cluster of any size.
const MOVES_PER_REGION: usize = 3;

/// The last few arrivals in each region, of members that have moved.
pub(crate) fn latest_moves(known: &Arrivals) -> Arrivals {
    let mut arrivals = Arrivals::new();
    for region in known.keys().map(|id| id.region).collect::<RegionSet>().iter() {
        let mut moved = Vec::from_iter(known.iter().filter(|(id, it)| id.region == region && it.has_moved()));
        moved.sort_by_key(|(_, arrival)| std::cmp::Reverse(arrival.time));
        arrivals.extend(moved.into_iter().take(MOVES_PER_REGION));
    }
    arrivals
}

/// What speaks for the moves that a peer tells of, besides its own word.
pub(crate) enum Backing {
    /// The peer was dialed at an address where this node expects its cluster.
    Address,
    /// These moves have been seen by this node, or by members that it has admitted.
    Moves(Arrivals),
}

/// What a process knows of the other members.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Company {
    /// How many members each region has in its map. Numbers are given out in order, and never taken back.
    members: Vec<usize>,
    /// Where it knows the members to be that have moved last, and the node that it speaks to.
    arrivals: Arrivals,
}

impl Company {
    pub(crate) fn new(map: &ClusterMap, known: &Arrivals, listener: Option<NodeId>) -> Company {
        let mut arrivals = latest_moves(known);
        arrivals.extend(listener.and_then(|id| Some((id, *known.get(&id)?))));
        Company { members: map.members.iter().map(Vec::len).collect(), arrivals }
    }

    /// Whether `peer`, who keeps this company, belongs to another history than `me`. This node has `known` the members in
    /// those places, and is `connected` to some of them there.
    ///
    /// A peer that tells of unknown moves in a majority of the regions may only have moved with them while this node was away.
    /// But then it knows this node as it is, and the old places are silent. So they are if the originals are only out of reach.
    /// Copies cannot recover without moves in every region, so news of that many needs `backing`.
    pub(crate) fn is_of_a_fork(
        &self,
        quorum: Quorum,
        peer: MemberInfo,
        me: MemberInfo,
        known: &Arrivals,
        connected: &BTreeSet<NodeId>,
        backing: &Backing,
    ) -> bool {
        let is_news = |id: NodeId, told: Arrival| {
            let known = if id == me.id { Some(&me.arrival) } else { known.get(&id) };
            known.is_some_and(|&known| told.is_news_after(known))
        };
        let mut news = self.arrivals.clone();
        news.insert(peer.id, peer.arrival);
        news.retain(|&id, told| is_news(id, *told));
        let regions: RegionSet = news.keys().map(|id| id.region).collect();
        let is_contradicted = news.keys().any(|id| *id != peer.id && connected.contains(id));
        if known.contains_key(&peer.id) && !news.contains_key(&peer.id) {
            // The peer is no copy, and its word is what lets this node believe in moves. But it may have been misled,
            // and a fork's copy of the peer itself is not among the moves that it tells of.
            return regions.with(peer.id.region).count() == quorum.count() && is_contradicted;
        }
        let is_left_out =
            usize::from(me.id.number) >= self.members.get(me.id.region.index()).copied().unwrap_or(0);
        let is_left_behind = news.contains_key(&me.id);
        let is_backed = |id: &NodeId| match backing {
            Backing::Address => true,
            Backing::Moves(seen) => seen.get(id).is_some_and(|&seen| !news[id].is_news_after(seen)),
        };
        let unbacked: RegionSet = news.keys().filter(|id| !is_backed(id)).map(|id| id.region).collect();
        // A peer that has been away may still know two nodes by clones that stood in for them, so a contradiction
        // takes one region more.
        (regions.count() >= quorum.majority() && (is_left_out || is_left_behind))
            || (regions.count() > quorum.majority() && is_contradicted)
            || (unbacked.count() == quorum.count() && !(news.contains_key(&peer.id) && is_backed(&peer.id)))
    }
}

#[cfg(test)]
mod tests {
    use quorate_cluster::testing::{cluster, enrol};
    use quorate_protocol::RegionId;

    use super::*;

    /// One cluster as one of its nodes knows it.
    #[derive(Clone)]
    struct View {
        map: ClusterMap,
        known: Arrivals,
    }

    fn id(region: usize, number: u16) -> NodeId {
        NodeId { region: RegionId::new(region), number }
    }

    fn new_place() -> Arrival {
        Arrival { place: rand::random(), disk: rand::random(), ..Arrival::default() }
    }

    impl View {
        fn new(nodes: u16) -> View {
            let map = cluster(nodes, 1);
            View { known: map.members().map(|member| (member.id, new_place())).collect(), map }
        }

        /// The first node of each of these regions comes to a new place without its counter.
        fn with_moves(&self, regions: std::ops::Range<usize>) -> View {
            regions.fold(self.clone(), |view, region| view.with_move(id(region, 0), rand::random()))
        }

        fn with_move(mut self, node: NodeId, place: u64) -> View {
            self.known.insert(node, Arrival { disk: rand::random(), ..self.known[&node].at(place, 0) });
            self
        }

        fn with_member(mut self, node: NodeId) -> View {
            enrol(&mut self.map, &[node.region], node.number..node.number + 1);
            self.known.insert(node, new_place());
            self
        }

        fn refuses(&self, me: NodeId, other: &View, peer: NodeId, connected: &[NodeId]) -> bool {
            let info = |view: &View, id| MemberInfo { cluster: 0, id, arrival: view.known[&id] };
            let (company, connected) =
                (Company::new(&other.map, &other.known, Some(me)), connected.iter().copied().collect());
            company.is_of_a_fork(
                Quorum::FIVE,
                info(other, peer),
                info(self, me),
                &self.known,
                &connected,
                &Backing::Address,
            )
        }
    }

    #[test]
    fn a_node_that_has_joined_either_side_since_knows_the_other_for_a_fork() {
        let (live, added) = (View::new(1), id(0, 1));
        let fork = live.with_moves(0..5);
        for live in [live.clone(), live.with_moves(0..5)] {
            assert!(live.clone().with_member(added).refuses(added, &fork, id(1, 0), &[]));
            assert!(live.refuses(id(1, 0), &fork.clone().with_member(added), added, &[]));
        }
    }

    #[test]
    fn a_forks_disk_in_the_place_of_its_original_is_refused() {
        let live = View::new(1);
        let fork = live.with_moves(0..5).with_move(id(1, 0), live.known[&id(1, 0)].place);
        assert!(live.refuses(id(2, 0), &fork, id(1, 0), &[]));
    }

    /// Bug 712.
    #[test]
    fn a_fork_is_refused_however_many_places_of_its_originals_it_has_come_to() {
        let live = View::new(1);
        let visit = |fork: View, region| fork.with_move(id(region, 0), live.known[&id(region, 0)].place);
        for visited in 1..=Quorum::FIVE.count() {
            let fork = (0..visited).fold(live.with_moves(0..5), visit);
            assert!([1, 4].iter().all(|&peer| live.refuses(id(0, 0), &fork, id(peer, 0), &[])));
        }
    }

    #[test]
    fn a_node_that_was_not_copied_goes_by_whether_the_old_places_answer() {
        let live = View::new(2);
        let fork = live.with_moves(0..5);
        assert!(live.refuses(id(0, 1), &fork, id(1, 0), &[id(2, 0)]));
        assert!(!live.refuses(id(0, 1), &fork, id(1, 0), &[id(2, 1)]));
    }

    #[test]
    fn a_node_that_has_followed_a_fork_is_no_bridge_to_a_cluster_that_runs() {
        let live = View::new(2);
        let misled = live.with_moves(0..5);
        assert!(live.refuses(id(1, 0), &misled, id(0, 1), &[id(2, 0)]));
        assert!(!live.refuses(id(1, 0), &misled, id(0, 1), &[]));

        // A node that is alone in its region tells of no move there.
        let live = View::new(1);
        assert!(live.refuses(id(1, 0), &live.with_moves(1..5), id(0, 0), &[id(2, 0)]));
    }

    #[test]
    fn old_disks_and_ordinary_moves_are_no_fork() {
        let (before, added) = (View::new(1), id(0, 1));
        let everybody = Vec::from_iter(before.known.keys().copied());
        let now = before.with_moves(0..5).with_member(added);
        assert!(!now.refuses(added, &before.with_moves(1..2), id(1, 0), &everybody));

        let now = before.with_moves(1..5).with_member(added);
        assert!(!before.refuses(id(0, 0), &now, id(1, 0), &[]));
        assert!(!before.refuses(id(0, 0), &now, added, &[]));

        let misled_by_two_clones = before.with_moves(0..3);
        assert!(!before.refuses(id(4, 0), &misled_by_two_clones, id(0, 0), &everybody));
    }
}
