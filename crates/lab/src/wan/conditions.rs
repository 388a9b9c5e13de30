//! The network faults in force, and what they mean for the path from one region to another.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{MAX_REGIONS, Region};

/// Arrays are indexed by region. The default is a healthy network.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Conditions {
    pub dark: [bool; MAX_REGIONS],
    /// Added to each of the region's round trips, half in each direction.
    pub slow_ms: [u32; MAX_REGIONS],
    /// By sender, then receiver.
    pub cut: [[bool; MAX_REGIONS]; MAX_REGIONS],
    pub loss_percent: f64,
    pub cap_mbit: [Option<f64>; MAX_REGIONS],
}

/// One direction between two regions.
#[derive(Clone, Copy, Debug)]
pub struct Path {
    pub open: bool,
    /// One way. The way back takes as long.
    pub delay: Duration,
    /// The chance that a packet is lost.
    pub loss: f64,
    /// In bytes a second: the sender's uplink, and the receiver's downlink.
    pub caps: [Option<f64>; 2],
}

impl Conditions {
    /// One end may be the `gateway` of its region. Darkness cuts off a region's nodes, and not its users.
    pub(super) fn path(&self, from: Region, to: Region, gateway: Option<Region>) -> Path {
        let (a, b) = (from.index(), to.index());
        let is_dark = |region: Region| self.dark[region.index()] && gateway != Some(region);
        let extra = Duration::from_millis(u64::from(self.slow_ms[a]) + u64::from(self.slow_ms[b]));
        Path {
            open: !(is_dark(from) || is_dark(to) || self.cut[a][b] || self.loss_percent >= 100.0),
            delay: (from.round_trip(to) + extra) / 2,
            loss: self.loss_percent / 100.0,
            caps: [a, b].map(|region| self.cap_mbit[region].map(|mbit| mbit * 125_000.0)),
        }
    }
}
