//! Deciding which node should have which shard.
//!
//! Only shards that must move do. Among equals the choice keeps regions aligned, so that the same
//! few nodes share all their shards, and a node has few peers however large the cluster is.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap};

use quorate_protocol::{NodeId, PerRegion, RegionId, Shard};

use crate::{ClusterMap, Role};

impl ClusterMap {
    /// Gives the region's active nodes shares in proportion to their weights. `like` is the map whose alignment to follow.
    pub fn balance(&mut self, region: RegionId, like: &ClusterMap) {
        let active = self.region(region).iter().filter(|member| member.role == Role::Active);
        let mut shares: BTreeMap<u16, Vec<Shard>> =
            active.map(|member| (member.id.number, Vec::new())).collect();
        let mut homeless = Vec::new();
        for shard in self.shards() {
            shares.get_mut(&self.place(shard, region).wanted).unwrap_or(&mut homeless).push(shard);
        }
        let mut shares: Vec<(u16, Vec<Shard>)> = shares.into_iter().collect();
        // Where shares cannot be equal, the larger ones go to the nodes that have most already.
        shares.sort_by_key(|(_, share)| Reverse(share.len()));
        let preferences = self.preferences();
        let nodes = shares.iter().map(|&(number, _)| NodeId { region, number });
        let claims: Vec<(u16, BTreeSet<Shard>)> =
            nodes.map(|node| (preferences.weight(node), preferences.pinned_at(node).collect())).collect();
        let quotas = apportion(self.places.len(), &claims);
        let quota = |rank: usize| quotas[rank];

        for (rank, (_, share)) in shares.iter_mut().enumerate() {
            self.sort_by_attachment(share, region, like);
            share.sort_by_key(|shard| !claims[rank].1.contains(shard));
            homeless.extend(share.drain(quota(rank).min(share.len())..));
        }
        homeless.sort_unstable_by_key(|&shard| Reverse(shard));
        for (rank, (number, share)) in shares.iter().enumerate() {
            for shard in homeless.split_off(homeless.len() - (quota(rank) - share.len())) {
                self.place_mut(shard, region).wanted = *number;
            }
        }
    }

    /// Last come the shards that have not arrived yet, and those that alone need some peer.
    fn sort_by_attachment(&self, share: &mut [Shard], region: RegionId, like: &ClusterMap) {
        let peers = |shard| {
            self.quorum().each(|other| if other == region { 0 } else { like.place(shard, other).wanted })
        };
        let mut sharing = BTreeMap::<PerRegion<u16>, usize>::new();
        share.iter().for_each(|&shard| *sharing.entry(peers(shard)).or_default() += 1);
        share.sort_by_cached_key(|&shard| {
            let place = self.place(shard, region);
            (place.rightful() != place.wanted, Reverse(sharing[&peers(shard)]), shard)
        });
    }
}

/// How many shards each node gets, given its weight and its pinned shards. Each further shard goes to the node that is furthest
/// below its share, as in Sainte-Laguë's method, and in a tie to the first.
fn apportion(shards: usize, claims: &[(u16, BTreeSet<Shard>)]) -> Vec<usize> {
    let mut quotas = Vec::from_iter(claims.iter().map(|(_, pinned)| pinned.len()));
    let place = |rank: usize, quota: usize| {
        Reverse((((2 * quota as u64 + 1) << 32) / u64::from(claims[rank].0.max(1)), rank))
    };
    let mut line = BinaryHeap::from_iter(quotas.iter().enumerate().map(|(rank, &quota)| place(rank, quota)));
    for _ in quotas.iter().sum()..shards {
        let Some(Reverse((_, rank))) = line.pop() else { break };
        quotas[rank] += 1;
        line.push(place(rank, quotas[rank]));
    }
    quotas
}

#[cfg(test)]
mod tests {
    use quorate_protocol::Quorum;

    use super::*;
    use crate::Command;
    use crate::testing::{cluster, enrol, healthy_but_for, name};

    /// Obeys the command, lets all moves finish, and returns how many there were.
    fn run(map: &mut ClusterMap, command: Command) -> usize {
        map.obey(&command).unwrap();
        let moving = map.places.iter_mut().flatten().filter(|place| place.holder != place.wanted);
        moving.map(|place| place.holder = place.wanted).count()
    }

    fn most_peers(map: &ClusterMap) -> usize {
        let mut peers = BTreeMap::<NodeId, BTreeSet<NodeId>>::new();
        for holders in map.shards().map(|shard| map.holders(shard)) {
            holders.iter().for_each(|&node| peers.entry(node).or_default().extend(holders));
        }
        peers.values().map(|peers| peers.len() - 1).max().unwrap()
    }

    #[test]
    fn growing_and_shrinking_move_the_least_possible_and_stay_aligned() {
        let mut map = cluster(2, 256);
        let nodes = enrol(&mut map, &Quorum::FIVE.each(|region| region), 2..8);
        assert_eq!(run(&mut map, Command::Add { nodes }), 5 * 192);
        assert_eq!(most_peers(&map), 4);
        let nodes = enrol(&mut map, &Quorum::FIVE.each(|region| region), 1..5);
        assert_eq!(run(&mut map, Command::Drain { nodes }), 5 * 128);
        assert_eq!(most_peers(&map), 4);
        assert_eq!(run(&mut map, Command::Rebalance), 0);
    }

    fn held(map: &ClusterMap, region: RegionId) -> Vec<usize> {
        let count = |number| map.shards().filter(|&shard| map.place(shard, region).holder == number).count();
        map.region(region).iter().map(|member| count(member.id.number)).collect()
    }

    #[test]
    fn shares_follow_the_weights_and_an_heir_gets_its_predecessors() {
        let (mut map, region) = (cluster(3, 240), RegionId::new(0));
        let weigh = |number, weight| Command::Weigh { nodes: vec![name(region, number)], weight };
        assert_eq!((run(&mut map, weigh(1, 200)), held(&map, region)), (40, vec![60, 120, 60]));
        assert_eq!(run(&mut map, Command::Rebalance), 0);
        let heir = enrol(&mut map, &[region], 3..4).pop();
        assert_eq!(run(&mut map, Command::Replace { node: name(region, 1), with: heir }), 120);
        assert_eq!(held(&map, region), [60, 0, 60, 120]);
        for refused in [weigh(0, 0), weigh(0, 10_001), weigh(1, 50), weigh(9, 50)] {
            assert!(map.clone().obey(&refused).is_err(), "{refused:?}");
        }
        assert_eq!((run(&mut map, weigh(3, 100)), map.sections.len()), (40, 0));
        map.cluster_version = 13;
        assert!(map.obey(&weigh(0, 50)).unwrap_err().contains("version 14"));
    }

    #[test]
    fn a_shard_that_was_moved_by_hand_stays_until_its_node_leaves() {
        let (mut map, region) = (cluster(3, 12), RegionId::new(0));
        let pin = |shard, number: Option<u16>| Command::Move { shard, to: number.map(|it| name(region, it)) };
        assert_eq!((run(&mut map, pin(0, Some(2))), held(&map, region)), (1, vec![3, 4, 5]));
        assert_eq!((run(&mut map, Command::Rebalance), map.place(Shard(0), region).holder), (1, 2));
        (1..7).for_each(|shard| _ = run(&mut map, pin(shard, Some(2))));
        run(&mut map, Command::Rebalance);
        assert!(
            (0..7).all(|shard| map.place(Shard(shard), region).holder == 2) && held(&map, region)[2] == 7
        );
        assert_eq!([pin(6, None), Command::Rebalance].map(|it| run(&mut map, it)), [0, 1]);
        run(&mut map, Command::Drain { nodes: vec![name(region, 2)] });
        assert_eq!((held(&map, region), map.sections.len()), (vec![6, 6, 0], 0));
        assert!([pin(12, Some(0)), pin(0, Some(2))].iter().all(|it| map.clone().obey(it).is_err()));
    }

    #[test]
    fn growing_one_node_and_one_region_at_a_time_stays_aligned() {
        let mut map = cluster(1, 1024);
        for number in 1..40 {
            for region in Quorum::FIVE.regions() {
                let nodes = enrol(&mut map, &[region], number..number + 1);
                assert_eq!(run(&mut map, Command::Add { nodes }), 1024 / (usize::from(number) + 1));
            }
            assert_eq!(most_peers(&map), 4, "at {number}");
        }
    }

    #[test]
    fn a_new_node_takes_back_what_a_dead_one_scattered() {
        let (mut map, region) = (cluster(200, 4000), RegionId::new(2));
        assert_eq!(run(&mut map, Command::Replace { node: name(region, 77), with: None }), 20);
        assert_eq!(most_peers(&map), 3 + 20);
        let nodes = enrol(&mut map, &[region], 200..201);
        assert_eq!(run(&mut map, Command::Add { nodes }), 20);
        assert_eq!(most_peers(&map), 4);
    }

    #[test]
    fn what_would_endanger_data_is_refused() {
        let mut map = cluster(2, 16);
        let nodes = enrol(&mut map, &Quorum::FIVE.each(|region| region)[..1], 0..2);
        assert!(map.clone().obey(&Command::Drain { nodes }).unwrap_err().contains("no other active node"));

        // Every node is in good standing, but for the first nodes of three regions, which are silent.
        let silent = [0, 1, 2].map(|region| NodeId { region: RegionId::new(region), number: 0 });
        let mut replace = |region: usize, silent: &[NodeId]| {
            let command = Command::Replace { node: name(RegionId::new(region), 0), with: None };
            map.validate(&command, &healthy_but_for(&map, silent)).and_then(|()| map.obey(&command))
        };
        assert!(replace(0, &silent).unwrap_err().contains("last copy"));
        let two = &silent[..2];
        assert_eq!((replace(0, two), replace(1, two), replace(1, two)), (Ok(()), Ok(()), Ok(())));
        assert!(replace(2, &silent[2..]).unwrap_err().contains("last copy"));
    }

    #[test]
    fn a_replica_with_a_damaged_group_does_not_count_as_a_copy() {
        let map = cluster(2, 16);
        let [silent, one, other] = [0, 1, 2].map(RegionId::new).map(|region| NodeId { region, number: 0 });
        let replace = |damaged: &[NodeId]| {
            let mut census = healthy_but_for(&map, &[silent]);
            for node in damaged {
                census.0.get_mut(node).unwrap().replicas.values_mut().for_each(|it| it.has_damage = true);
            }
            map.validate(&Command::Replace { node: name(silent.region, 0), with: None }, &census)
        };
        assert_eq!(replace(&[one]), Ok(()));
        assert!(replace(&[one, other]).unwrap_err().contains("last copy"));
    }
}
