//! The rules for room. All regions hold the same data, so their disks fill together, and a node whose disk is full cannot vote even
//! for a delete. So each node records in the map how full it is, and shards stop growing while a majority can still work.
//!
//! The rules decide only what is proposed. Applying never looks at them, since replicas differ in their room.
//! `journal/storage/rules-for-room.md` has the other designs.

use std::collections::BTreeMap;

use quorate_protocol::{NodeId, Shard};
use serde::{Deserialize, Serialize};

use crate::ClusterMap;

/// The map's section, which lists the nodes that are not [`Fullness::Roomy`].
const SECTION: &str = "room";
/// A small disk keeps this much in reserve, if that is no more than a third of it. The log, a checkpoint and compactions take that at once.
const LEAST_RESERVE_BYTES: u64 = 512 << 20;
/// A commit that deletes something may write this much too on disks that are [`Fullness::Short`]. Programs keep counters beside what they delete.
const WRITTEN_BESIDE_A_DELETE: usize = 4 << 10;

/// How full a node's disk is. The shares are those of the default reserve.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Fullness {
    /// Up to 75%.
    #[default]
    Roomy,
    /// Over 75%. The node takes only shards that would otherwise lack a replica.
    Filling,
    /// Over 90%. It has room only for commits that delete.
    Short,
    /// Over 95%. It takes no shard, and has room only for commits that do nothing but delete.
    Full,
}

/// The bytes of a disk that count for a node. What other programs have taken is no part of it, so a small store does not mind a
/// large disk that others have nearly filled.
#[derive(Clone, Copy, Debug)]
pub struct DiskUse {
    /// The store's files.
    pub own: u64,
    /// The part of the log that gives way as the data grows.
    pub log: u64,
    /// What is left.
    pub free: u64,
}

impl Fullness {
    /// The fullness of a disk that was `self` before, and that keeps so many percent in reserve. It falls only once a fifth more is
    /// free than made it rise, so that a disk at a limit does not keep changing the map.
    #[must_use]
    pub fn after(self, DiskUse { own, log, free }: DiskUse, reserve_percent: u64) -> Fullness {
        let size = own + free;
        let reserve = (size / 100 * reserve_percent).max(LEAST_RESERVE_BYTES.min(size / 3));
        let limits = [
            (Fullness::Full, free, reserve / 2),
            (Fullness::Short, free + log, reserve),
            (Fullness::Filling, free + log, size / 4),
        ];
        let is_reached = |&(level, left, limit): &(Fullness, u64, u64)| {
            reserve_percent > 0 && left < limit + if self >= level { limit / 5 } else { 0 }
        };
        limits.into_iter().find(is_reached).map_or(Fullness::Roomy, |(level, ..)| level)
    }

    /// The fullness from which on a disk has no room for a commit that `deletes` or not, and that writes so many bytes. There is none if
    /// it writes nothing.
    pub fn that_refuses(deletes: bool, written: usize) -> Option<Fullness> {
        let is_clearing = deletes && written <= WRITTEN_BESIDE_A_DELETE;
        (written > 0).then_some(if is_clearing { Fullness::Full } else { Fullness::Short })
    }
}

/// How full each node has last said that its disk is.
#[derive(Default, Serialize, Deserialize)]
pub struct Room(BTreeMap<NodeId, Fullness>);

impl Room {
    /// That of one node.
    pub fn of(&self, node: NodeId) -> Fullness {
        self.0.get(&node).copied().unwrap_or_default()
    }

    /// Whether any node's disk is that full.
    pub fn has_any(&self, limit: Fullness) -> bool {
        self.0.values().any(|&it| it >= limit)
    }

    /// The holders of a shard whose disks are that full, if the shard cannot do without them. It can if the others that are in reach
    /// are a majority, so one small disk stops no writes.
    pub fn lacking(
        &self,
        map: &ClusterMap,
        shard: Shard,
        limit: Fullness,
        is_in_reach: impl Fn(NodeId) -> bool,
    ) -> Vec<NodeId> {
        let holders = map.holders(shard).into_iter().filter(|&node| !map.is_gone(node));
        let (full, others): (Vec<_>, Vec<_>) = holders.partition(|&node| self.of(node) >= limit);
        let able = others.into_iter().filter(|&node| is_in_reach(node)).count();
        if able < map.quorum().majority() { full } else { Vec::new() }
    }
}

impl ClusterMap {
    /// How full the nodes' disks are.
    pub fn room(&self) -> Room {
        // Each node writes its entry again if that is missing.
        self.sections.get(SECTION).and_then(|bytes| postcard::from_bytes(bytes).ok()).unwrap_or_default()
    }

    /// Records how full one node's disk is.
    pub fn set_fullness(&mut self, node: NodeId, fullness: Fullness) {
        let mut room = self.room();
        room.0.insert(node, fullness);
        room.0.retain(|&node, fullness| *fullness != Fullness::Roomy && !self.is_retired(node));
        self.sections.remove(SECTION);
        if !room.0.is_empty() {
            self.sections.insert(SECTION.into(), postcard::to_stdvec(&room).expect("numbers serialize"));
        }
    }
}

#[cfg(test)]
mod tests {
    use quorate_protocol::RegionId;

    use super::Fullness::*;
    use super::*;
    use crate::Command;
    use crate::testing::{cluster, enrol, name};

    const GB: u64 = 1 << 30;

    fn node(region: usize, number: u16) -> NodeId {
        NodeId { region: RegionId::new(region), number }
    }

    #[test]
    fn fullness_rises_at_each_limit_and_falls_a_little_below_it() {
        let mut fullness = Roomy;
        let seen = [74, 76, 89, 91, 96, 95, 93, 89, 87, 71, 69].map(|own| {
            fullness = fullness.after(DiskUse { own: own * GB, log: 0, free: (100 - own) * GB }, 10);
            fullness
        });
        assert_eq!(seen, [Roomy, Filling, Filling, Short, Full, Full, Short, Short, Filling, Filling, Roomy]);
    }

    #[test]
    fn neither_the_log_nor_other_programs_files_make_a_disk_full() {
        assert_eq!(Roomy.after(DiskUse { own: 80 * GB, log: 30 * GB, free: 20 * GB }, 10), Roomy);
        assert_eq!(Roomy.after(DiskUse { own: GB / 100, log: 0, free: GB / 10 }, 10), Roomy);
        assert_eq!(Roomy.after(DiskUse { own: GB, log: GB / 2, free: GB / 4 }, 10), Roomy);
        assert_eq!(Roomy.after(DiskUse { own: GB, log: 0, free: GB / 4 }, 10), Short);
        assert_eq!(Full.after(DiskUse { own: GB, log: 0, free: 0 }, 0), Roomy);
    }

    #[test]
    fn a_shard_refuses_only_if_its_holders_with_room_are_no_majority() {
        for (full, dark, refuses) in
            [(2, 0, false), (3, 0, true), (1, 1, false), (2, 1, true), (1, 2, true), (0, 3, false)]
        {
            let mut map = cluster(2, 2);
            (0..full).for_each(|region| map.set_fullness(node(region, 0), Short));
            let is_in_reach = |node: NodeId| node.region.index() < 5 - dark;
            let lacking = |shard, limit| map.room().lacking(&map, Shard(shard), limit, is_in_reach).len();
            assert_eq!(lacking(0, Short), if refuses { full } else { 0 }, "{full} full, {dark} dark");
            assert_eq!((lacking(0, Full), lacking(1, Short)), (0, 0));
            (0..full).for_each(|region| map.set_fullness(node(region, 0), Roomy));
            assert!(map.sections.is_empty());
        }
    }

    #[test]
    fn a_filling_node_takes_only_shards_that_lack_a_replica_and_a_full_one_takes_none() {
        let (region, heir) = (RegionId::new(0), node(0, 1));
        let claims = |order: Command| {
            [Roomy, Filling, Short, Full].map(|fullness| {
                let mut map = cluster(1, 1);
                let nodes = enrol(&mut map, &[region], 1..2);
                [&Command::Add { nodes }, &order].into_iter().for_each(|it| map.obey(it).unwrap());
                map.set_fullness(heir, fullness);
                (map.claimable(heir).len(), map.shards_without_room(heir))
            })
        };
        assert_eq!(claims(Command::Drain { nodes: vec![name(region, 0)] }), [(1, 0), (0, 1), (0, 1), (0, 1)]);
        assert_eq!(claims(Command::Rebuild { node: name(region, 0) }), [(1, 0), (1, 0), (1, 0), (0, 1)]);
    }
}
