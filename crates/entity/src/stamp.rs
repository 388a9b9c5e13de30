//! The stamps that commits and closes take.
//!
//! A stamp from a wrong date stays in versions and floors, and the [offset](Offsets) rises above it only if its node remembers that it
//! has used that date. So a [`Stamp`] is made by [`Horizon::stamp`] alone, which needs the date to have been stored.

use std::cell::Cell;

use crate::Offsets;

/// The present as a version, by a clock that a majority has confirmed, and which its node will remember.
#[derive(Clone, Copy, Debug)]
pub struct Stamp {
    version: u64,
    offset: u64,
    /// The version from which that offset holds.
    risen_at: u64,
    lead: u64,
}

/// The highest stamp that a node would remember after a crash.
#[derive(Clone, Copy)]
pub struct Horizon(pub u64);

impl Horizon {
    /// That of a node which need not remember the date, because no rise could follow from it.
    pub const NONE: Horizon = Horizon(u64::MAX);

    /// The stamp of a clock that shows `time`, and has this `lead` over what a majority of all clocks show, unless that is beyond the horizon.
    pub fn stamp(self, offsets: &Offsets, time: u64, lead: u64) -> Option<Stamp> {
        let (version, offset, risen_at) = (offsets.stamp(time), offsets.present(), offsets.risen_at());
        (version <= self.0).then_some(Stamp { version, offset, risen_at, lead })
    }
}

impl Stamp {
    /// The least version of a commit that takes it.
    pub fn version(self) -> u64 {
        self.version
    }

    /// The offset that it was made under.
    pub fn offset(self) -> u64 {
        self.offset
    }

    /// The version from which that offset holds. All later stamps are above it, whatever the clocks show.
    pub fn risen_at(self) -> u64 {
        self.risen_at
    }

    /// The time to close. With regions out of reach, a minority can put a confirmed clock ahead, and all later versions would follow it.
    pub fn surely_passed(self) -> u64 {
        self.version.saturating_sub(self.lead)
    }

    /// The same, but no lower than this version, which an earlier commit has.
    #[must_use]
    pub fn at_least(self, version: u64) -> Stamp {
        Stamp { version: self.version.max(version), ..self }
    }
}

/// The offset by which one run of a commit has dated its entities.
#[derive(Default)]
pub struct Dating {
    first: Cell<Option<u64>>,
    has_changed: Cell<bool>,
}

impl Dating {
    /// The run has taken this stamp.
    pub fn note(&self, stamp: Stamp) {
        self.has_changed.update(|was| was || self.first.get().is_some_and(|it| it != stamp.offset));
        self.first.update(|first| first.or(Some(stamp.offset)));
    }

    /// The offsets by which its reply must be dated, if those are not the `present` ones. A floor or an earlier write can lift its version
    /// over a rise that has come since its stamp, and its entities then have that version less the old offset for their time.
    /// A run whose stamps differ has committed nothing itself.
    pub fn outdated(&self, present: &Offsets) -> Option<Offsets> {
        let offset = self.first.get().filter(|&it| it < present.present() && !self.has_changed.get())?;
        Some(present.up_to(offset))
    }
}
