//! Which regions this node can reach, as gossip has last found.

use std::time::Duration;

use parking_lot::Mutex;
use quorate_protocol::{MAX_REGIONS, RegionId};
use tokio::sync::watch;

/// What a node says when it is cut off.
pub const NO_MAJORITY: &str = "no majority of the regions is in reach";

/// Gossip writes it, and routers read it when their first choice has failed.
#[derive(Default)]
pub struct Reachability {
    round_trips: Mutex<[Option<Duration>; MAX_REGIONS]>,
    is_cut_off: watch::Sender<bool>,
}

impl Reachability {
    /// The round trip to a region, if it answered the latest gossip.
    pub fn round_trip(&self, region: RegionId) -> Option<Duration> {
        self.round_trips.lock()[region.index()]
    }

    pub fn set_round_trips(&self, round_trips: [Option<Duration>; MAX_REGIONS]) {
        *self.round_trips.lock() = round_trips;
    }

    pub fn set_cut_off(&self, is_cut_off: bool) {
        self.is_cut_off.send_replace(is_cut_off);
    }

    /// Whether no majority of the regions is in reach.
    pub fn is_cut_off(&self) -> bool {
        *self.is_cut_off.borrow()
    }

    /// Ends while no majority of the regions is in reach.
    pub async fn cut_off(&self) {
        _ = self.is_cut_off.subscribe().wait_for(|&is_cut_off| is_cut_off).await;
    }
}
