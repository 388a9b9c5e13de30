//! The map's sections for the [`Offsets`] between versions and the time, and for the notice that comes before a rise.

use quorate_entity::Offsets;
use quorate_protocol::version::Feature;

use crate::ClusterMap;

const SECTION: &str = "offsets";
const NOTICE: &str = "notice of a rise";
/// A notice that no rise follows lapses after so many microseconds of the running time.
const NOTICE_LASTS: u64 = 30_000_000;

impl ClusterMap {
    /// How the cluster's versions stand to the time.
    pub fn offsets(&self) -> Offsets {
        self.sections.get(SECTION).and_then(|bytes| postcard::from_bytes(bytes).ok()).unwrap_or_default()
    }

    /// The running time at which notice of a rise was given, if that is still in force at this one. No commit is stamped meanwhile.
    pub fn notice_of_rise(&self, running: u64) -> Option<u64> {
        let given: u64 = postcard::from_bytes(self.sections.get(NOTICE)?).ok()?;
        (given.abs_diff(running) < NOTICE_LASTS).then_some(given)
    }

    /// Gives that notice at this running time, or with `None` takes it back.
    pub fn set_notice_of_rise(&mut self, running: Option<u64>) {
        match running.filter(|_| self.allows(Feature::NoticeOfRise)) {
            Some(it) => {
                self.sections.insert(NOTICE.into(), postcard::to_stdvec(&it).expect("it is a number"))
            }
            None => self.sections.remove(NOTICE),
        };
    }

    /// Replaces the offsets, if the cluster's version allows any.
    pub fn set_offsets(&mut self, offsets: &Offsets) {
        if !offsets.is_empty() && self.allows(Feature::VersionOffsets) {
            self.sections.insert(SECTION.into(), postcard::to_stdvec(offsets).expect("numbers serialize"));
        }
    }
}
