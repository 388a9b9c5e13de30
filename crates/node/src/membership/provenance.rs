//! How often there has been reason to take this node's disk for an older copy.
//!
//! A recovery brings only the replicas up to date, and so hides an older copy from whoever keeps other things on the
//! disk. Each doubt is therefore counted, durably, before the recovery can end.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use quorate_protocol::Saved;
use quorate_storage::{Result, Store};

const STORED_AS: &str = "doubts";

/// What a node knows of its disk's past.
pub struct Provenance {
    doubts: AtomicU64,
    /// Whether the process before this one was stopped in a way that keeps a replica out of good standing until its
    /// witnesses have answered.
    pub has_bidden_farewell: bool,
}

impl Provenance {
    /// Reads the count, and adds this start unless the freshness counter proves the disk current.
    pub(crate) fn load(store: &Store, saved: &[Saved]) -> Result<Provenance> {
        let stored = store.local(STORED_AS)?.and_then(|bytes| bytes[..].try_into().ok());
        let mut replicas = saved.iter().flat_map(|saved| &saved.replicas);
        let provenance = Provenance {
            doubts: stored.map_or(0, u64::from_le_bytes).into(),
            has_bidden_farewell: replicas.any(|(_, replica)| replica.farewell.is_some()),
        };
        if !saved.iter().any(|saved| saved.is_fresh() && saved.stamp.life != 0) {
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
