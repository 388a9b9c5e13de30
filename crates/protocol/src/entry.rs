//! What a slot holds. The protocol orders transactions, and never looks inside one.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::RegionSet;

/// Stands for a project wherever a node shares its time or memory among projects. The default is the cluster
/// itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Tenant(pub u64);

/// The identity of a transaction. It stays the same however often the transaction is sent again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TxnId(pub [u8; 16]);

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

/// The value of a slot. The default is a no-op.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Entry {
    /// The transactions, in the order in which they are decided.
    pub txns: Arc<[Txn]>,
    /// The group's lease regions from the next slot on, if they change.
    pub lease_regions: Option<RegionSet>,
}

impl Entry {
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

    /// Whether the two footprints may have something in common.
    pub fn overlaps(&self, other: &Footprint) -> bool {
        match (self, other) {
            (Footprint::Only(ours), Footprint::Only(theirs)) => ours.iter().any(|hash| theirs.contains(hash)),
            _ => true,
        }
    }
}
