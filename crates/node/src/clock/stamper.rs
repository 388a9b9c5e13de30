//! Making a node's [stamps](Stamp), without waiting for other nodes.

use std::sync::Arc;

use quorate_cluster::{Clocks, Directory};
use quorate_entity::{Horizon, Offsets, Stamp};
use quorate_protocol::Quorum;
use quorate_protocol::version::Feature;

use super::{WallClock, now};
use crate::dates::{Date, Dates};
use crate::informed::Informed;

/// All that a stamp is made of.
pub struct Stamper {
    pub wall: WallClock,
    pub dates: Dates,
    pub informed: Informed,
    pub(super) directory: Arc<Directory>,
}

impl Stamper {
    pub(super) fn new(quorum: Quorum, dates: Dates, directory: Arc<Directory>) -> Stamper {
        let wall = WallClock { directory: Some(directory.clone()), ..WallClock::new(quorum) };
        Stamper { wall, dates, informed: Informed::new(quorum), directory }
    }

    /// The node is about to adopt a map with these offsets.
    pub fn expect_offsets(&self, offsets: &Offsets) {
        if offsets.present() > self.directory.offsets().present()
            && offsets.may_add_to_a_wrong_date(self.wall.time())
        {
            self.informed.doubt(now());
        }
    }

    /// The date that a stamp would be made of. Storing a doubtful one would bring a needless rise.
    pub fn date(&self) -> Option<Date> {
        self.wall.confirmed_date().filter(|_| !self.informed.is_in_doubt())
    }

    /// What the clocks that have been heard lately show, if the time is confirmed.
    pub fn showing(&self) -> Option<Clocks> {
        self.wall.showing(&self.dates)
    }

    pub(super) fn has_dates(&self) -> bool {
        self.directory.map().allows(Feature::VersionOffsets)
    }

    /// Makes every stamp of this node, if its clock is confirmed. If the date `counts` as used, it is stored first.
    pub(super) async fn make_stamp(&self, counts: bool) -> Option<Stamp> {
        loop {
            {
                // The offsets are read first, since a doubt begins before they change.
                let offsets = self.directory.offsets();
                let time = self.wall.confirmed_time().filter(|_| !self.informed.is_in_doubt())?;
                let under = |horizon: Horizon| horizon.stamp(&offsets, time, self.wall.lead());
                match under(self.dates.horizon()) {
                    None if counts && self.has_dates() => {}
                    stamp => return stamp.or_else(|| under(Horizon::NONE)),
                }
            }
            Box::pin(self.dates.save(self.date()?, 0)).await;
        }
    }

    /// A stamp for the node's own closes, unless it would have to wait for other regions. A single node counts only the dates that its
    /// clients have used, or each start under a wrong date would raise the offset.
    pub async fn stamp_if_confirmed(&self) -> Option<Stamp> {
        self.make_stamp(self.wall.quorum != Quorum::ONE).await
    }
}
