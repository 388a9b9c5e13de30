//! What the replicas have said about one group, and what follows from it.

use std::collections::BTreeMap;

use quorate_protocol::{RegionId, RegionSet, Slot};
use quorate_storage::Checksum;

use super::replica::Sighting;

#[derive(Debug, PartialEq, Eq)]
pub enum Conclusion {
    /// Every replica was seen equal to another at some slot, and so on through all of them.
    Same,
    /// Each camp is of replicas that agree at `slot`. The largest comes first.
    Differs { slot: Slot, in_log: bool, camps: Vec<RegionSet> },
    /// No rows are known to differ, but these replicas had a wrong index.
    Misindexed(RegionSet),
    /// Some replica has not yet been seen at a slot that links it to the rest, or does not serve the group.
    Open,
}

#[derive(Default)]
pub struct Evidence {
    seen: Vec<(RegionId, Checksum)>,
    /// The replicas that could not read their copy, and have not shown a readable one since.
    pub damaged: RegionSet,
    /// The replicas that did not serve the group when they were last seen.
    pub stopped: RegionSet,
    /// The replicas at which an index did not match the entities.
    pub misindexed: RegionSet,
}

impl Evidence {
    pub fn note(&mut self, region: RegionId, Sighting { checksum, is_stopped, .. }: Sighting) {
        self.add(region, checksum);
        self.stopped = if is_stopped { self.stopped.with(region) } else { self.stopped.without(region) };
    }

    fn add(&mut self, region: RegionId, checksum: Checksum) {
        self.seen.push((region, checksum));
        self.damaged = self.damaged.without(region);
    }

    /// The furthest that a replica was seen to have applied.
    pub fn applied(&self, region: RegionId) -> Slot {
        self.seen.iter().filter(|(of, _)| *of == region).map(|(_, sum)| sum.applied).max().unwrap_or_default()
    }

    pub fn conclusion(&self, replicas: RegionSet) -> Conclusion {
        let mut slots = BTreeMap::<Slot, BTreeMap<(u64, u64), RegionSet>>::new();
        for &(region, Checksum { applied, log, rows }) in &self.seen {
            let camp = slots.entry(applied).or_default().entry((log, rows)).or_default();
            *camp = camp.with(region);
        }
        let witnesses =
            |camps: &BTreeMap<_, RegionSet>| camps.values().map(|camp| camp.count()).sum::<usize>();
        let disputed = slots.iter().filter(|(_, camps)| camps.len() > 1);
        if let Some((&slot, found)) = disputed.max_by_key(|(_, camps)| witnesses(camps)) {
            let in_log = found.keys().zip(found.keys().skip(1)).any(|(one, next)| one.0 != next.0);
            let mut camps: Vec<_> = found.values().copied().collect();
            camps.sort_by_key(|camp| std::cmp::Reverse(camp.count()));
            return Conclusion::Differs { slot, in_log, camps };
        }
        if self.misindexed != RegionSet::NONE {
            return Conclusion::Misindexed(self.misindexed);
        }
        let mut linked: RegionSet = replicas.iter().take(1).collect();
        for _ in replicas.iter() {
            for camp in slots.values().flat_map(BTreeMap::values) {
                if camp.iter().any(|region| linked.contains(region)) {
                    linked = linked.iter().chain(camp.iter()).collect();
                }
            }
        }
        if replicas.iter().all(|region| {
            linked.contains(region) && !self.damaged.contains(region) && !self.stopped.contains(region)
        }) {
            Conclusion::Same
        } else {
            Conclusion::Open
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each sighting is a region, a slot, and the hashes of its log and of its rows.
    fn conclude(sightings: &[(usize, u64, u64, u64)]) -> Conclusion {
        let mut evidence = Evidence::default();
        for &(region, slot, log, rows) in sightings {
            evidence.add(RegionId::new(region), Checksum { applied: Slot(slot), log, rows });
        }
        evidence.conclusion(regions(&[0, 1, 2]))
    }

    fn regions(numbers: &[usize]) -> RegionSet {
        numbers.iter().map(|&number| RegionId::new(number)).collect()
    }

    #[test]
    fn replicas_are_the_same_only_once_common_slots_link_them_all() {
        assert_eq!(conclude(&[(0, 9, 1, 1), (1, 9, 1, 1)]), Conclusion::Open);
        assert_eq!(conclude(&[(0, 9, 1, 1), (1, 9, 1, 1), (2, 7, 2, 2)]), Conclusion::Open);
        assert_eq!(conclude(&[(0, 9, 1, 1), (1, 9, 1, 1), (2, 7, 2, 2), (1, 7, 2, 2)]), Conclusion::Same);
    }

    #[test]
    fn equal_copies_do_not_pass_while_one_is_stopped_or_has_had_a_wrong_index() {
        let (mut evidence, all) = (Evidence::default(), regions(&[0, 1, 2]));
        let checksum = Checksum { applied: Slot(9), log: 1, rows: 1 };
        let sighting = |is_stopped| Sighting { group: Default::default(), checksum, is_stopped };
        all.iter().for_each(|region| evidence.note(region, sighting(region == RegionId::new(1))));
        assert_eq!(evidence.conclusion(all), Conclusion::Open);
        evidence.note(RegionId::new(1), sighting(false));
        assert_eq!(evidence.conclusion(all), Conclusion::Same);
        evidence.misindexed = regions(&[2]);
        assert_eq!(evidence.conclusion(all), Conclusion::Misindexed(regions(&[2])));
    }

    #[test]
    fn a_difference_at_any_slot_names_the_odd_one_out() {
        let differs = |in_log| Conclusion::Differs {
            slot: Slot(9),
            in_log,
            camps: vec![regions(&[0, 2]), regions(&[1])],
        };
        assert_eq!(conclude(&[(0, 9, 5, 5), (1, 9, 5, 4), (2, 9, 5, 5)]), differs(false));
        assert_eq!(conclude(&[(0, 9, 5, 5), (1, 9, 4, 5), (2, 9, 5, 5), (1, 8, 3, 3)]), differs(true));
    }
}
