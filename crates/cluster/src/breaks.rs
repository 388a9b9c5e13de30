//! When an operator has last taken writes back: in a shard by a salvage, and in a group by choosing a copy.
//!
//! Nothing in a group tells which of its earlier versions were given up then. So a query of changes doubts all of them.

use std::collections::BTreeMap;

use quorate_protocol::{GroupId, Salvage, Shard};
use serde::{Deserialize, Serialize};

use crate::{ClusterMap, Expiry, SYSTEM_GROUP};

const SECTION: &str = "breaks";
/// An older choice counts for its group's whole shard, so that the map stays small.
const MAX_CHOICES: usize = 1024;
/// Confirmed clocks differ by no more microseconds than this.
const MAX_SKEW: u64 = 120_000_000;

/// A section of the map. Its times are in microseconds, as versions are.
#[derive(Default, Serialize, Deserialize)]
pub struct Breaks {
    /// The name of each shard's last salvage, and a time after that.
    salvages: BTreeMap<Shard, (Option<u64>, u64)>,
    choices: BTreeMap<GroupId, u64>,
}

impl Breaks {
    /// Whether the time of a shard's salvage has yet to be noted.
    pub fn lack(&self, shard: Shard, salvage: Salvage) -> bool {
        self.salvages.get(&shard).is_none_or(|&(name, _)| name != Some(salvage.name))
    }

    /// Whether a salvage in this shard may have taken back what a client has seen up to the version `known`.
    pub fn has_salvage_after(&self, shard: Shard, known: u64) -> bool {
        self.salvages.get(&shard).is_some_and(|&(_, time)| known < time)
    }

    /// The groups in which a choice may have done that.
    pub fn choices_after(&self, known: u64) -> impl Iterator<Item = GroupId> {
        self.choices.iter().filter(move |&(_, &time)| known < time).map(|(&group, _)| group)
    }

    /// Whether a client that has seen a group at the version `known` may have seen writes that its `present` version lacks.
    /// `salvage` is the last that the shard's replica knows of. It knows that before it serves, and the map only later.
    ///
    /// A version that is far ahead of `now` may be above the time of any salvage, so that no time tells.
    pub fn doubt(
        &self,
        (shard, salvage): (Shard, Option<Salvage>),
        group: GroupId,
        known: u64,
        (present, now): (u64, u64),
    ) -> bool {
        let is_ahead = known > now.saturating_add(MAX_SKEW);
        let precedes_salvage = salvage.is_some_and(|it| is_ahead || self.lack(shard, it))
            || self.has_salvage_after(shard, known);
        // A salvage leaves a prefix of the log, but two copies can differ at the same version.
        (precedes_salvage && known != present) || self.choices.get(&group).is_some_and(|&time| known < time)
    }
}

impl ClusterMap {
    /// The writes that operators have taken back, unless this release cannot read the section.
    pub fn breaks(&self) -> Option<Breaks> {
        self.sections.get(SECTION).map_or(Some(Breaks::default()), |bytes| postcard::from_bytes(bytes).ok())
    }

    /// Notes that these salvages had ended by `now`, unless they have been noted.
    ///
    /// A salvage of the map's own shard pauses expiry, since it may have brought back a policy that was removed or paused.
    pub fn note_salvages(&mut self, salvages: &[(Shard, Salvage)], now: u64) -> Result<(), String> {
        let (own, policies) = (SYSTEM_GROUP.shard(self.places.len() as u16), self.expiry().policies);
        let is_new =
            |&(shard, salvage): &_| shard == own && self.breaks().is_some_and(|it| it.lack(shard, salvage));
        if !policies.0.is_empty() && salvages.iter().any(is_new) {
            self.set_expiry(&Expiry { policies: policies.paused(), anchor: None });
        }
        self.change_breaks(|breaks| {
            for &(shard, salvage) in salvages {
                if breaks.lack(shard, salvage) {
                    let noted = breaks.salvages.entry(shard).or_default();
                    *noted = (Some(salvage.name), noted.1.max(now));
                }
            }
        })
    }

    /// Notes that a copy of a group is being chosen.
    pub fn note_choice(&mut self, group: GroupId, now: u64) -> Result<(), String> {
        let shards = self.places.len() as u16;
        self.change_breaks(|Breaks { salvages, choices }| {
            let time = choices.entry(group).or_default();
            *time = now.max(*time);
            let oldest = choices.iter().map(|(&group, &time)| (time, group)).min();
            if let Some((time, group)) = oldest.filter(|_| choices.len() > MAX_CHOICES) {
                let (_, of_shard) = salvages.entry(group.shard(shards)).or_default();
                *of_shard = time.max(*of_shard);
                choices.remove(&group);
            }
        })
    }

    fn change_breaks(&mut self, change: impl FnOnce(&mut Breaks)) -> Result<(), String> {
        let mut breaks = self
            .breaks()
            .ok_or("the map's record of salvages is damaged, or was written by a newer release")?;
        change(&mut breaks);
        self.sections.insert(SECTION.into(), postcard::to_stdvec(&breaks).expect("it serializes"));
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug 3055.
    #[test]
    fn only_versions_from_before_a_break_are_doubted() {
        let (mut map, group) = (crate::testing::cluster(1, 1), GroupId([1; 16]));
        let doubts = |map: &ClusterMap, salvage| {
            [(5, 5), (5, 30), (20, 30)].map(|(known, present)| {
                map.breaks().unwrap().doubt((Shard(0), salvage), group, known, (present, 30))
            })
        };
        let salvage = Salvage { number: 1, name: 7 };
        assert_eq!([doubts(&map, None), doubts(&map, Some(salvage))], [[false; 3], [false, true, true]]);
        for now in [10, 25] {
            map.note_salvages(&[(Shard(0), salvage)], now).unwrap();
        }
        assert_eq!(doubts(&map, Some(salvage)), [false, true, false]);
        let ahead = |salvage, present| {
            map.breaks().unwrap().doubt((Shard(0), salvage), group, 2 * MAX_SKEW, (present, 30))
        };
        assert!(ahead(Some(salvage), 3 * MAX_SKEW));
        assert!(!ahead(Some(salvage), 2 * MAX_SKEW) && !ahead(None, 3 * MAX_SKEW));
        map.note_choice(GroupId([2; 16]), 40).unwrap();
        map.note_choice(group, 15).unwrap();
        assert_eq!(doubts(&map, Some(salvage)), [true, true, false]);
    }
}
