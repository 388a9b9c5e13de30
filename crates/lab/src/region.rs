//! The emulated regions and the distances between them.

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
    /// The south of the United States, in a demo of seven regions
    UsSouth,
    /// The north of Europe, in a demo of seven regions
    EuNorth,
}

/// The most regions that a demo can have.
pub const MAX_REGIONS: usize = 7;

const ROUND_TRIPS_MS: [[u64; MAX_REGIONS]; MAX_REGIONS] = [
    [0, 30, 65, 70, 95, 35, 90],
    [30, 0, 40, 95, 120, 30, 115],
    [65, 40, 0, 125, 150, 45, 145],
    [70, 95, 125, 0, 35, 100, 30],
    [95, 120, 150, 35, 0, 125, 30],
    [35, 30, 45, 100, 125, 0, 120],
    [90, 115, 145, 30, 30, 120, 0],
];

impl Region {
    /// The regions of the usual demo, and those in which the benchmarks' users live.
    pub const ALL: [Region; 5] = [Self::UsEast, Self::UsCentral, Self::UsWest, Self::EuWest, Self::EuEast];

    /// The regions of the largest demo. A smaller one has the first few.
    pub const SEVEN: [Region; MAX_REGIONS] = [
        Self::UsEast,
        Self::UsCentral,
        Self::UsWest,
        Self::EuWest,
        Self::EuEast,
        Self::UsSouth,
        Self::EuNorth,
    ];

    /// The regions of a demo whose nodes are in these.
    pub fn of_demo(nodes: impl Iterator<Item = Region>) -> &'static [Region] {
        &Region::SEVEN[..nodes.max().map_or(0, |last| last.index() + 1)]
    }

    /// Its place in [`Region::SEVEN`].
    pub fn index(self) -> usize {
        self as usize
    }

    /// The region's name in configurations and on the command line.
    pub fn name(self) -> &'static str {
        ["us-east", "us-central", "us-west", "eu-west", "eu-east", "us-south", "eu-north"][self.index()]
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
