//! The map's section for the [`Offsets`] between versions and the time.

use quorate_entity::Offsets;
use quorate_protocol::version::Feature;

use crate::ClusterMap;

const SECTION: &str = "offsets";

impl ClusterMap {
    /// How the cluster's versions stand to the time.
    pub fn offsets(&self) -> Offsets {
        self.sections.get(SECTION).and_then(|bytes| postcard::from_bytes(bytes).ok()).unwrap_or_default()
    }

    /// Replaces those, if the cluster's version allows any.
    pub fn set_offsets(&mut self, offsets: &Offsets) {
        if !offsets.is_empty() && self.allows(Feature::VersionOffsets) {
            self.sections.insert(SECTION.into(), postcard::to_stdvec(offsets).expect("numbers serialize"));
        }
    }
}
