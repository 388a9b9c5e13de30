//! The five emulated regions and the distances between them.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

/// One of the demo's regions. Regions are configuration to a node; only the lab has fixed ones.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, clap::ValueEnum,
)]
#[serde(rename_all = "kebab-case")]
pub enum Region {
    /// The east of the United States
    UsEast,
    /// The middle of the United States
    UsCentral,
    /// The west of the United States
    UsWest,
    /// The west of Europe
    EuWest,
    /// The east of Europe
    EuEast,
}

const ROUND_TRIPS_MS: [[u64; 5]; 5] = [
    [0, 30, 65, 70, 95],
    [30, 0, 40, 95, 120],
    [65, 40, 0, 125, 150],
    [70, 95, 125, 0, 35],
    [95, 120, 150, 35, 0],
];

impl Region {
    /// Every region, in the order of their numbers.
    pub const ALL: [Region; 5] = [Self::UsEast, Self::UsCentral, Self::UsWest, Self::EuWest, Self::EuEast];

    /// Its place in [`Region::ALL`].
    pub fn index(self) -> usize {
        self as usize
    }

    /// The region's name in configurations and on the command line.
    pub fn name(self) -> &'static str {
        ["us-east", "us-central", "us-west", "eu-west", "eu-east"][self.index()]
    }

    /// The round trip when nothing is wrong.
    pub fn round_trip(self, other: Region) -> Duration {
        Duration::from_millis(ROUND_TRIPS_MS[self.index()][other.index()])
    }
}

impl fmt::Display for Region {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.name())
    }
}
