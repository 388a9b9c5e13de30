//! How often there has been reason to take this node's disk for an older copy.
//!
//! A recovery brings only the replicas up to date, and so hides an older copy from whoever keeps other things on the
//! disk. Each doubt is therefore counted, durably, before the recovery can end.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use quorate_protocol::Saved;
use quorate_storage::{Result, Store};
use serde::{Deserialize, Serialize};

use super::Presumption;

const STORED_AS: &str = "doubts";

/// What a node knows of its disk's past.
pub struct Provenance {
    doubts: AtomicU64,
    /// Whether a farewell was open at this start. An orderly stop can leave one, which keeps its replica out of good
    /// standing until the witnesses have answered. A `Presumption` counts as a farewell whose witness is the durable counter.
    pub has_bidden_farewell: bool,
    /// The latest doubts as of this start, if witnesses can end them or have done so.
    pub reboots: Option<Reboots>,
}

/// The starts in doubt that have followed one orderly stop, with no other doubt between them. They are stored in the same
/// write as the count, so that no kill can part the two.
#[derive(Clone, Serialize, Deserialize)]
pub struct Reboots {
    /// The count of doubts at the stop, and after the last of these starts.
    pub doubts: Range<u64>,
    /// The random marks of that stop's farewells which were still open at the last of these starts. Witnesses that had
    /// answered before it say nothing about the disk that it found.
    pub marks: BTreeSet<u64>,
}

impl Provenance {
    /// Reads the count, and adds this start unless the freshness counter proves the disk current.
    pub(crate) fn load(store: &Store, saved: &[Saved], presumption: &Presumption) -> Result<Provenance> {
        let stored = store.local_value(STORED_AS)?;
        let (mut doubts, mut reboots): (u64, Option<Reboots>) = stored.unwrap_or_default();
        let replicas = saved.iter().flat_map(|saved| &saved.replicas);
        let farewells = replicas.filter_map(|(_, replica)| Some(replica.farewell?.token));
        let marks = BTreeSet::from_iter(farewells.chain(presumption.is_open().then_some(presumption.mark)));
        let has_bidden_farewell = !marks.is_empty();
        if !saved.iter().any(|saved| saved.is_fresh() && saved.stamp.life != 0) {
            let at_stop =
                reboots.filter(|it| marks.is_subset(&it.marks)).map_or(doubts, |it| it.doubts.start);
            doubts += 1;
            reboots = has_bidden_farewell.then_some(Reboots { doubts: at_stop..doubts, marks });
            save(store, doubts, reboots.as_ref())?;
        }
        Ok(Provenance { doubts: doubts.into(), has_bidden_farewell, reboots })
    }

    /// How often the node has started without that proof, or has found that another disk had served in its name.
    pub fn doubts(&self) -> u64 {
        self.doubts.load(Relaxed)
    }

    pub(super) fn doubt(&self, store: &Store) -> Result<()> {
        save(store, self.doubts.fetch_add(1, Relaxed) + 1, None)
    }
}

fn save(store: &Store, doubts: u64, reboots: Option<&Reboots>) -> Result<()> {
    store.set_local(STORED_AS, &postcard::to_stdvec(&(doubts, reboots)).expect("numbers serialize"))
}
