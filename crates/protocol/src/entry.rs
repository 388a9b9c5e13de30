//! What a slot holds. The protocol orders transactions, and never looks inside one.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::context::Random;
use crate::{Ballot, RegionSet, Slot};

/// Stands for a project wherever a node shares its time or memory among projects. The default is the cluster
/// itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Tenant(pub u64);

/// The identity of a transaction. It stays the same however often the transaction is sent again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TxnId(pub [u8; 16]);

impl TxnId {
    /// The id of one step of a transaction that takes several in one log. Copies are merged by id, so each needs its own.
    #[must_use]
    pub fn step(mut self, number: u8) -> TxnId {
        self.0[0] ^= number;
        self
    }

    /// The id under which this group decides the transaction, if another group has referred it there.
    #[must_use]
    pub fn referred_to(mut self, group: crate::GroupId) -> TxnId {
        (1..8).for_each(|place| self.0[place] ^= group.0[place]);
        self
    }

    /// Whether it is an id of that transaction, or of one of its steps.
    pub fn belongs_to(self, txn: TxnId) -> bool {
        self.0[8..] == txn.0[8..]
    }
}

/// A transaction, as the log carries it.
///
/// A transaction may reach the log more than once. Whoever applies it must give every copy after the first no
/// effect, and the first one's outcome.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Txn {
    /// The id that all copies of the transaction share.
    pub id: TxnId,
    /// The project that is charged for applying it.
    pub tenant: Tenant,
    /// Everything that the transaction may write, whether or not it commits. A read of anything else need not
    /// wait for it.
    pub writes: Footprint,
    /// The transaction itself, which only the [`Disk`](crate::Disk) can interpret.
    pub body: Bytes,
}

impl Txn {
    /// The project whose entities it writes. One that writes none, such as a cancellation, may be charged to any.
    pub fn owner(&self) -> Option<Tenant> {
        (self.tenant != Tenant::default() && self.writes != Footprint::of([])).then_some(self.tenant)
    }
}

/// The value of a slot. The default is a no-op.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "EncodedEntry", into = "EncodedEntry")]
pub struct Entry {
    /// The transactions, in the order in which they are decided.
    pub txns: Arc<[Txn]>,
    /// The group's lease regions from the next slot on, if they change.
    pub lease_regions: Option<RegionSet>,
    /// Where the entry was first proposed. A leader gives one to every entry that has transactions, or that it
    /// was asked to fill a slot with. A later leader that proposes the entry again leaves it as it is.
    pub origin: Option<Origin>,
    /// Its first leader's [floor](crate::Host::floor). The transactions get higher versions than this, unless an intent has
    /// fixed theirs. It is zero in an entry without an origin.
    pub floor: u64,
}

/// An entry as it is stored and sent. One without a floor has the encoding of versions 11 and 12.
#[derive(Serialize, Deserialize)]
struct EncodedEntry {
    txns: Arc<[Txn]>,
    lease_regions: Option<RegionSet>,
    origin: EncodedOrigin,
}

/// The first two variants are encoded as an `Option` is.
#[derive(Serialize, Deserialize)]
enum EncodedOrigin {
    None,
    Some(Origin),
    WithFloor(Origin, u64),
}

impl From<Entry> for EncodedEntry {
    fn from(Entry { txns, lease_regions, origin, floor }: Entry) -> EncodedEntry {
        let origin = match origin {
            None => EncodedOrigin::None,
            Some(origin) if floor == 0 => EncodedOrigin::Some(origin),
            Some(origin) => EncodedOrigin::WithFloor(origin, floor),
        };
        EncodedEntry { txns, lease_regions, origin }
    }
}

impl From<EncodedEntry> for Entry {
    fn from(EncodedEntry { txns, lease_regions, origin }: EncodedEntry) -> Entry {
        let (origin, floor) = match origin {
            EncodedOrigin::None => (None, 0),
            EncodedOrigin::Some(origin) => (Some(origin), 0),
            EncodedOrigin::WithFloor(origin, floor) => (Some(origin), floor),
        };
        Entry { txns, lease_regions, origin, floor }
    }
}

/// The place that an entry's first leader meant it to have. See [`Head::admits`](crate::Head::admits).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Origin {
    /// That leader's ballot. Together with the slot, it names the entry.
    pub ballot: Ballot,
    /// What that leader had in all the slots before.
    pub follows: Lineage,
}

/// A hash of which entries a log has, up to some slot. The default is that of the empty log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Lineage([u8; 8]);

impl Lineage {
    /// The lineage once `slot` has that entry. Entries without an origin all count as the same, and change nothing.
    pub(crate) fn after(self, slot: Slot, entry: &Entry) -> Lineage {
        let Some(Origin { ballot: Ballot { round, region, incarnation, .. }, .. }) = entry.origin else {
            return self;
        };
        let join = |high: u32, low: u32| u64::from(high) << 32 | u64::from(low);
        let name = [slot.0, join(round, region.index() as u32), join(incarnation.counter, incarnation.nonce)];
        let mix = |hash: u64, word: u64| Random(hash ^ word).draw();
        Lineage(name.into_iter().fold(u64::from_le_bytes(self.0), mix).to_le_bytes())
    }
}

impl Entry {
    /// Whether it may give a version of at most `time`.
    pub fn is_below(&self, time: u64) -> bool {
        self.floor < time && !self.txns.is_empty()
    }

    /// About how many bytes it takes on the wire.
    pub fn size(&self) -> usize {
        self.txns.iter().map(|txn| txn.body.len() + 48).sum()
    }
}

/// Hashes of the things that are read or written. A collision only makes a read wait.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Footprint {
    /// Just the things with these hashes.
    Only(SmallVec<[u32; 4]>),
    /// Anything in the group.
    Everything,
}

impl Footprint {
    /// Longer lists become `Everything`, which keeps `overlaps` cheap.
    const MOST: usize = 64;

    /// The footprint of the things with these hashes.
    pub fn of(hashes: impl IntoIterator<Item = u32>) -> Footprint {
        let mut hashes: SmallVec<_> = hashes.into_iter().collect();
        hashes.sort_unstable();
        hashes.dedup();
        if hashes.len() > Self::MOST { Footprint::Everything } else { Footprint::Only(hashes) }
    }

    /// The footprint of the things in either.
    #[must_use]
    pub fn with(&self, other: &Footprint) -> Footprint {
        match (self, other) {
            (Footprint::Only(ours), Footprint::Only(theirs)) => {
                Footprint::of(ours.iter().chain(theirs).copied())
            }
            _ => Footprint::Everything,
        }
    }

    /// Whether it may have the thing with this hash.
    pub fn includes(&self, hash: u32) -> bool {
        !matches!(self, Footprint::Only(hashes) if !hashes.contains(&hash))
    }

    /// Whether the two footprints may have something in common.
    pub fn overlaps(&self, other: &Footprint) -> bool {
        match (self, other) {
            (Footprint::Only(ours), Footprint::Only(theirs)) => ours.iter().any(|hash| theirs.contains(hash)),
            _ => true,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_projects_write_shows_whose_group_it_is() {
        let owner = |tenant, writes| {
            Txn { id: TxnId([0; 16]), tenant: Tenant(tenant), writes, body: Bytes::new() }.owner()
        };
        assert_eq!([owner(7, Footprint::of([1])), owner(7, Footprint::Everything)], [Some(Tenant(7)); 2]);
        assert_eq!([owner(7, Footprint::of([])), owner(0, Footprint::Everything)], [None; 2]);
    }
}
