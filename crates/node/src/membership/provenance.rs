//! How often there has been reason to take this node's disk for an older copy.
//!
//! A recovery brings only the replicas up to date, and so hides an older copy from whoever keeps other things on the
//! disk. Each doubt is therefore counted, durably, before the recovery can end.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use quorate_protocol::Saved;
use quorate_storage::{Result, Store};

const STORED_AS: &str = "doubts";

/// What a node knows of its disk's past.
pub struct Provenance {
    doubts: AtomicU64,
    /// Whether this start has added a doubt.
    pub has_started_in_doubt: bool,
    /// The random mark of each farewell that was open at this start. An orderly stop can leave one, which keeps its
    /// replica out of good standing until the witnesses have answered.
    pub farewells: BTreeSet<u64>,
}

impl Provenance {
    /// Reads the count, and adds this start unless the freshness counter proves the disk current.
    pub(crate) fn load(store: &Store, saved: &[Saved]) -> Result<Provenance> {
        let stored = store.local(STORED_AS)?.and_then(|bytes| bytes[..].try_into().ok());
        let replicas = saved.iter().flat_map(|saved| &saved.replicas);
        let provenance = Provenance {
            doubts: stored.map_or(0, u64::from_le_bytes).into(),
            has_started_in_doubt: !saved.iter().any(|saved| saved.is_fresh() && saved.stamp.life != 0),
            farewells: replicas.filter_map(|(_, replica)| Some(replica.farewell?.token)).collect(),
        };
        if provenance.has_started_in_doubt {
            provenance.doubt(store)?;
        }
        Ok(provenance)
    }

    /// How often the node has started without that proof, or has found that another disk had served in its name.
    pub fn doubts(&self) -> u64 {
        self.doubts.load(Relaxed)
    }

    pub(super) fn doubt(&self, store: &Store) -> Result<()> {
        store.set_local(STORED_AS, &(self.doubts.fetch_add(1, Relaxed) + 1).to_le_bytes())
    }
}
