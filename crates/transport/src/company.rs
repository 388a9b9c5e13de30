//! What a process says in its handshake about the cluster that it belongs to, and whether that is this node's.
//!
//! Copied folders serve only in an epoch of their own, so epochs keep them apart from their originals. An image of a whole
//! volume cannot tell that it is a copy. Images can serve without their originals only if nodes of every region have come
//! to new places, so a process also names the moves that it knows of.

use quorate_cluster::{ClusterMap, Epochs};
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

/// Where the node that judges a peer takes the members to be.
pub(crate) struct Whereabouts {
    pub known: Arrivals,
    /// See [`Peers::seen_moves`](crate::peers::Peers::seen_moves).
    pub seen: Arrivals,
    /// Where it is running itself, and where the members are that it is connected to.
    pub running: Arrivals,
}

/// What a process knows of its cluster.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Company {
    epochs: Epochs,
    /// See [`Peers::has_served`](crate::peers::Peers::has_served).
    has_served: bool,
    /// Its map lacks the node that it speaks to.
    lacks_listener: bool,
    /// Where it knows the members to be that have moved last, and the node that it speaks to.
    arrivals: Arrivals,
}

impl Company {
    pub(crate) fn new(
        map: &ClusterMap,
        has_served: bool,
        known: &Arrivals,
        listener: Option<NodeId>,
    ) -> Company {
        let mut arrivals = latest_moves(known);
        arrivals.extend(listener.and_then(|id| Some((id, *known.get(&id)?))));
        let lacks_listener = listener.is_some_and(|id| map.member(id).is_none());
        Company { epochs: map.epochs.clone(), has_served, lacks_listener, arrivals }
    }

    pub(crate) fn has_changed_since(&self, earlier: &Company) -> bool {
        self.epochs != earlier.epochs || self.arrivals != earlier.arrivals
    }

    /// Whether one of the two nodes can follow into the other's epoch. Copies that are being set apart, and have not served
    /// yet, may also talk `about_maps`, so that an order which has reached only some of them can be given again.
    pub(crate) fn shares_epochs(&self, ours: &Epochs, has_served: bool, about_maps: bool) -> bool {
        let is_settled = has_served || self.has_served || !about_maps;
        ours.may_become(&self.epochs, is_settled) || self.epochs.may_become(ours, is_settled)
    }

    /// Whether `peer`, who keeps this company, may belong to a cluster of images, because it tells of moves in every region.
    ///
    /// That much is believed only if the peer `is_expected` where it was found, or one of the moves has been seen, and if
    /// nothing contradicts it. A member that is still running where it was does, if its very disk is said to have moved.
    /// Another disk may only have stood in for it, but not in a majority of the regions.
    pub(crate) fn is_of_images(
        &self,
        quorum: Quorum,
        peer: MemberInfo,
        is_expected: bool,
        ours: &Whereabouts,
    ) -> bool {
        let Whereabouts { known, seen, running } = ours;
        let mut news = self.arrivals.clone();
        news.insert(peer.id, peer.arrival);
        let has_news = |id: &NodeId, told: Arrival| {
            let ours = running.get(id).filter(|_| *id != peer.id).or(known.get(id));
            ours.is_some_and(|&ours| told.is_news_after(ours))
        };
        news.retain(|id, told| has_news(id, *told));
        let regions = |moves: &Arrivals| moves.keys().map(|id| id.region).collect::<RegionSet>().count();
        let is_twin = |(id, told): (&NodeId, &Arrival)| {
            *id != peer.id && running.get(id).is_some_and(|it| it.disk == told.disk)
        };
        let twins: RegionSet = news.iter().filter(|&it| is_twin(it)).map(|(id, _)| id.region).collect();
        if regions(&news) < quorum.count() {
            // The peer may not have met every image, or may be a member that has followed them.
            return twins.count() > 1 && regions(&news) >= quorum.majority();
        }
        let is_backed = is_expected
            || (known.contains_key(&peer.id) && !news.contains_key(&peer.id))
            || news.iter().any(|(id, told)| seen.get(id).is_some_and(|&it| !told.is_news_after(it)));
        news.retain(|id, _| *id != peer.id && running.contains_key(id));
        !is_backed || twins.count() > 0 || regions(&news) >= quorum.majority()
    }
}

#[cfg(test)]
mod tests {
    use quorate_cluster::testing::cluster;
    use quorate_protocol::RegionId;

    use super::*;

    /// Where the nodes of one cluster are. It has two in each region.
    #[derive(Clone)]
    struct View(Arrivals);

    fn id(region: usize, number: u16) -> NodeId {
        NodeId { region: RegionId::new(region), number }
    }

    impl View {
        fn new() -> View {
            let place = || Arrival { place: rand::random(), disk: rand::random(), ..Arrival::default() };
            View(cluster(2, 1).members().map(|member| (member.id, place())).collect())
        }

        /// The disk of the first node of each of these regions, or an image of it, comes to a new place.
        fn with_moves(&self, regions: std::ops::Range<usize>) -> View {
            regions.fold(self.clone(), |view, region| view.with(region, |it| it.at(rand::random(), 0)))
        }

        fn with_another_disk(self, region: usize) -> View {
            self.with(region, |it| Arrival { disk: rand::random(), ..it })
        }

        fn with(mut self, region: usize, change: impl Fn(Arrival) -> Arrival) -> View {
            self.0.insert(id(region, 0), change(self.0[&id(region, 0)]));
            self
        }

        fn refuses(&self, me: NodeId, other: &View, peer: NodeId, connected: &[NodeId]) -> bool {
            let peer = MemberInfo { cluster: 0, id: peer, arrival: other.0[&peer] };
            let running = connected.iter().chain([&me]).map(|id| (*id, self.0[id])).collect();
            Company::new(&cluster(2, 1), true, &other.0, Some(me)).is_of_images(
                Quorum::FIVE,
                peer,
                true,
                &Whereabouts { known: self.0.clone(), seen: Arrivals::new(), running },
            )
        }
    }

    /// Bugs 270, 510, 517 and 712.
    #[test]
    fn a_node_refuses_a_cluster_that_has_an_image_of_its_disk() {
        let live = View::new();
        let images = live.with_moves(0..5);
        let visiting = images.clone().with(1, |it| it.at(live.0[&id(1, 0)].place, 0));
        let all_visiting =
            (0..5).fold(images.clone(), |view, n| view.with(n, |it| it.at(live.0[&id(n, 0)].place, 0)));
        assert!(live.refuses(id(2, 0), &all_visiting, id(1, 0), &[]));
        for images in [images, visiting] {
            assert!(live.refuses(id(2, 0), &images, id(1, 0), &[]));
            assert!(live.refuses(id(2, 0), &images, id(0, 1), &[]));
            assert!(live.with_moves(2..5).refuses(id(2, 0), &images, id(1, 0), &[]));
        }
    }

    /// Bug 464.
    #[test]
    fn a_node_without_an_image_goes_by_whether_the_originals_answer() {
        let live = View::new();
        let images = live.with_moves(0..5);
        assert!(live.refuses(id(0, 1), &images, id(1, 0), &[id(2, 0)]));
        assert!(!live.refuses(id(0, 1), &images, id(1, 0), &[id(2, 1)]));

        let salvaged_from_one = [0, 2, 3, 4].into_iter().fold(images, View::with_another_disk);
        assert!(live.refuses(id(0, 0), &salvaged_from_one, id(1, 0), &[id(2, 0), id(3, 0)]));
    }

    #[test]
    fn a_node_that_has_followed_a_fork_is_no_bridge_to_a_cluster_that_runs() {
        let live = View::new();
        assert!(live.refuses(id(1, 0), &live.with_moves(0..5), id(0, 1), &[id(2, 0)]));
        assert!(live.refuses(id(1, 0), &live.with_moves(1..5), id(0, 0), &[id(2, 0)]));
    }

    /// Bugs 462, 515 and 610.
    #[test]
    fn moves_stand_ins_and_old_disks_are_admitted() {
        let before = View::new();
        let everybody = Vec::from_iter(before.0.keys().copied());
        let back = |view: View, region| view.with(region, |it| it.at(before.0[&id(region, 0)].place, 0));
        for now in [
            before.with_moves(1..5),
            before.with_moves(0..4),
            before.with_moves(0..5).with_another_disk(0),
            (0..5).fold(before.with_moves(0..5), back).with_another_disk(0),
            (1..5).fold(before.with_moves(1..5), back),
        ] {
            assert!(!before.refuses(id(0, 0), &now, id(1, 0), &[]));
            assert!(!now.refuses(id(1, 0), &before, id(0, 0), &everybody));
        }
    }
}
