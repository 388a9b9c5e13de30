//! What an open transaction has been shown.

use std::collections::{BTreeMap, BTreeSet};

use quorate_entity::{Basis, Invalid, ReadSet};
use quorate_protocol::{Footprint, GroupId, Slot};

use crate::spanning::{Claim, Watch, check_width};

/// The most queries without an ancestor in one transaction. Each batch counts, and every later read checks them all.
const MAX_WATCHES: usize = 100;

/// All that a transaction has read.
#[derive(Clone, Default)]
pub struct Reads {
    /// One for each group, in the order in which they were first read.
    pub groups: Vec<Seen>,
    /// One for each batch of a query without an ancestor.
    pub watches: Vec<Watch>,
    /// With a `read_time`, the version at which each group has been read. A commit that was under way then may have applied since.
    pub versions: BTreeMap<GroupId, u64>,
    /// The groups whose present versions have been read as data, each with that version.
    pub claimed_versions: BTreeSet<(GroupId, u64)>,
}

/// What a transaction has read of one group.
#[derive(Clone)]
pub struct Seen {
    /// That group.
    pub group: GroupId,
    /// The slot after which the group was as it has been read. Provisional reads have none until they have been checked.
    pub slot: Option<Slot>,
    /// What the reads have looked at. A check outside the log goes by this.
    pub footprint: Footprint,
    /// What they have found, if the transaction may write. The log's check goes by this.
    pub observed: ReadSet,
}

impl From<Seen> for Reads {
    fn from(seen: Seen) -> Reads {
        Reads { groups: vec![seen], ..Reads::default() }
    }
}

impl Reads {
    /// A read with a `read_time`, which has shown this version of a group.
    pub fn of_the_past(group: GroupId, version: u64) -> Reads {
        Reads { versions: [(group, version)].into(), ..Reads::default() }
    }

    /// A read of the present, with the [version](quorate_entity::Read::version_in) that its answer is made of, if any.
    pub fn of_the_present(seen: Seen, version: Option<u64>) -> Reads {
        Reads { claimed_versions: version.map(|it| (seen.group, it)).into_iter().collect(), ..seen.into() }
    }

    /// Adds later reads. It fails if the transaction has read too much.
    pub fn merge(&mut self, later: Reads) -> Result<(), Invalid> {
        let is_new = |new: &&Seen| self.groups.iter().all(|old| old.group != new.group);
        check_width(self.groups.len() + later.groups.iter().filter(is_new).count())?;
        if self.watches.len() + later.watches.len() > MAX_WATCHES {
            return Err(Invalid::Argument(format!(
                "the transaction has read {MAX_WATCHES} batches of queries without an ancestor, which is the most: split it"
            )));
        }
        self.watches.extend(later.watches);
        self.versions.extend(later.versions);
        self.claimed_versions.extend(later.claimed_versions);
        for Seen { group, slot, footprint, observed } in later.groups {
            let place = self.groups.iter().position(|old| old.group == group).unwrap_or_else(|| {
                // Nearly every transaction has one group.
                self.groups.reserve_exact(usize::from(self.groups.is_empty()));
                self.groups.push(Seen {
                    group,
                    slot,
                    footprint: Footprint::of([]),
                    observed: ReadSet::default(),
                });
                self.groups.len() - 1
            });
            let old = &mut self.groups[place];
            old.observed.merge(observed)?;
            (old.slot, old.footprint) = (old.slot.min(slot), old.footprint.with(&footprint));
        }
        Ok(())
    }

    /// Takes note that all that has been read of a group was still so after this slot.
    pub fn renew(&mut self, group: GroupId, slot: Slot) {
        self.groups
            .iter_mut()
            .filter(|it| it.group == group)
            .for_each(|it| it.slot = it.slot.max(Some(slot)));
    }

    /// What must hold for the reads to be true still.
    pub fn claims(&self) -> Vec<Claim> {
        let of_group = |seen: &Seen| {
            let basis = seen.slot.map_or_else(|| Basis::provisional(&seen.observed), Basis::Slot);
            Claim::Group(seen.group, seen.footprint.clone(), basis)
        };
        let versions = self.claimed_versions.iter().map(|&(group, version)| Claim::Version(group, version));
        self.groups
            .iter()
            .map(of_group)
            .chain(versions)
            .chain(self.watches.iter().cloned().map(Claim::Query))
            .collect()
    }

    /// Takes out what the log of this group is to check.
    pub fn take_observed(&mut self, group: GroupId) -> ReadSet {
        let seen = self.groups.iter_mut().find(|seen| seen.group == group);
        seen.map(|seen| std::mem::take(&mut seen.observed)).unwrap_or_default()
    }

    /// The most memory that it holds.
    pub fn memory(&self) -> usize {
        let of_groups = self.groups.iter().map(|seen| 2 * size_of::<Seen>() + seen.observed.memory());
        of_groups
            .chain(self.watches.iter().map(|watch| size_of_val(&watch.parts[..]) + watch.cutoff.size()))
            .chain([2 * (self.versions.len() + self.claimed_versions.len()) * size_of::<(GroupId, u64)>()])
            .sum()
    }
}
