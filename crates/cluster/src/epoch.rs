//! Epochs: the breaks in a cluster's history, and the order that they give its maps.
//!
//! Within an epoch, each map follows from the one before by a transaction. A salvage may lose the latest maps, and the lost
//! disks may turn up again with them. So maps are ordered by epoch first, and by number only within one.

use std::cmp::Ordering;

use serde::{Deserialize, Serialize};

use crate::ClusterMap;

/// How an epoch began. The number is a random name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Epoch {
    /// The salvage of this name has brought the map's shard back. Every member follows into this epoch.
    Salvaged(u64),
    /// Copies of the disks have become a cluster of their own. The originals may go on, so none of them follows.
    Apart(u64),
}

/// The epochs that a cluster has begun since it was created, the oldest first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Epochs(Vec<Epoch>);

impl Epochs {
    /// Whether this history has that epoch.
    pub fn has(&self, epoch: Epoch) -> bool {
        self.0.contains(&epoch)
    }

    /// Begins the epoch, unless it has been begun before.
    pub fn begin(&mut self, epoch: Epoch) {
        if !self.has(epoch) {
            self.0.push(epoch);
        }
    }

    /// Whether a node with this history may follow into `later`. One that `has_served` stays with the originals.
    pub fn may_become(&self, later: &Epochs, has_served: bool) -> bool {
        let is_apart = |epoch: &Epoch| matches!(epoch, Epoch::Apart(_));
        later.0.strip_prefix(self.0.as_slice()).is_some_and(|new| !(has_served && new.iter().any(is_apart)))
    }
}

/// A map's place in the cluster's history. Two versions have no order if neither's epoch descends from the other's.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MapVersion {
    /// As in [`ClusterMap::epochs`].
    pub epochs: Epochs,
    /// As in [`ClusterMap::version`].
    pub number: u64,
}

impl PartialOrd for MapVersion {
    fn partial_cmp(&self, other: &MapVersion) -> Option<Ordering> {
        let (ours, theirs) = (&self.epochs.0, &other.epochs.0);
        let are_related = ours.starts_with(theirs) || theirs.starts_with(ours);
        are_related.then(|| (ours.len(), self.number).cmp(&(theirs.len(), other.number)))
    }
}

impl ClusterMap {
    /// A random number that tells this cluster from every other, also from the one that it is a copy of.
    pub fn identity(&self) -> u128 {
        let apart = self.epochs.0.iter().map(|&epoch| if let Epoch::Apart(name) = epoch { name } else { 0 });
        apart.fold(self.creation.cluster, |identity, name| identity ^ u128::from(name))
    }

    /// What tells whether this map is newer than another.
    pub fn full_version(&self) -> MapVersion {
        MapVersion { epochs: self.epochs.clone(), number: self.version }
    }
}

#[cfg(test)]
mod tests {
    use super::Epoch::{Apart, Salvaged};
    use super::*;

    /// Bug 1016.
    #[test]
    fn no_number_makes_up_for_an_epoch() {
        let version = |epochs: &[Epoch], number| MapVersion { epochs: Epochs(epochs.into()), number };
        let present = version(&[Salvaged(2)], 5);
        assert!(version(&[], u64::MAX) < present && present < version(&[Salvaged(2)], 6));
        assert!(present < version(&[Salvaged(2), Salvaged(1)], 0));
        assert_eq!(present.partial_cmp(&version(&[Salvaged(1), Salvaged(3)], u64::MAX)), None);
    }

    #[test]
    fn only_a_folder_that_has_not_served_follows_copies() {
        let follows = |later: &[Epoch]| {
            [true, false]
                .map(|has_served| Epochs(vec![Apart(1)]).may_become(&Epochs(later.into()), has_served))
        };
        assert_eq!(follows(&[Apart(1), Salvaged(2)]), [true, true]);
        assert_eq!(follows(&[Apart(1), Apart(2), Salvaged(3)]), [false, true]);
        assert_eq!([follows(&[]), follows(&[Apart(2)])], [[false; 2]; 2]);
    }
}
