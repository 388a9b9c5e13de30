//! The one list of versions. A version stands for all that nodes may store and send while their cluster is at it.
//!
//! The numbers only rise, and none is used twice. `docs/formats.md` says how to add one.
//!
//! | Version | What it has added |
//! |---|---|
//! | 11 | The formats of the first release |
//! | 12 | The cluster version itself, format 3 of the map, and format 5 of transactions |
//! | 13 | Versions in the checks of queries, scans of outboxes, and the heads of restored groups that are empty |
//! | 14 | Each [`Feature`] up to [`Feature::GlobalIndexes`] |
//! | 15 | The later ones |

use std::ops::RangeInclusive;
use std::sync::LazyLock;

use serde::{Deserialize, Serialize};

/// The version of the first release. Every later release opens the stores of this version and of all since.
pub const FIRST: u32 = 11;
/// The oldest version at which this release can run. It raises an older store to this when it opens it.
pub const OLDEST: u32 = 13;
/// The version of this release.
const NEWEST: u32 = 15;

/// Something that nodes store, send or do only once their cluster has been upgraded, because an earlier release does not know it.
/// They stand in the order of their versions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Feature {
    /// Transactions of format 6, and the rows that only they write.
    TransactionFormat6,
    /// A majority saves a reserve before a time that is ahead of the date is closed.
    FloorReserve,
    /// Stores keep large values in their tables, and compress the last level with zstd.
    PackedTables,
    /// The map holds no key and no credentials of the backup.
    SecretsInFiles,
    /// The cursor of an unfinished batch records the rest of its request.
    LongerCursors,
    /// Nodes ask each other for a group's marks, and for the transactions that it has shared with other groups.
    ReadsOfMarksAndSharedCommits,
    /// A node refuses the direct commits that a client library may send twice.
    DirectCommitsAreGuarded,
    /// Pages and the blocks of a backup are compressed with zstd.
    ZstdPagesAndBackups,
    /// Nodes ask each other who makes their load.
    Top,
    /// The map has offsets between versions and the time, and a node stores the dates that it has used.
    VersionOffsets,
    /// Nodes ask each other for the changes of a shard.
    Feed,
    /// Nodes ask each other for the sizes of their shards.
    Statistics,
    /// The map has the nodes' weights, and the shards that are pinned to them.
    PlacementPreferences,
    /// A backup has files that a later key has sealed.
    BackupKeyChanges,
    /// The map has policies for expiry, and groups have their indexes.
    Expiry,
    /// Groups and stores have the declared indexes for queries without an ancestor.
    GlobalIndexes,
    /// A request for a turn names the round trip to its client.
    DistantTurns,
    /// The map gives notice before the offset rises.
    NoticeOfRise,
    /// A node stores the leaps of its clock that it has witnessed.
    WitnessedLeaps,
    /// An export reads at a version, and not at a date.
    ExactExports,
    /// The digest of a group that has been given up says so.
    MarkedGiveUps,
    /// A store notes the groups that may have left keys in an index over all groups.
    NotesOfStrays,
    /// Transactions of format 7.
    TransactionFormat7,
    /// A replica that asks for a list of all groups sends a sketch of its own.
    Sketches,
}

impl Feature {
    /// Whether a cluster at this version may use it.
    pub fn is_allowed_at(self, cluster_version: u32) -> bool {
        cluster_version >= if self <= Feature::GlobalIndexes { 14 } else { 15 }
    }
}

/// Stands in a variant of a message that no supported version sends, so that the later variants keep their numbers.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Retired {}

/// With this variable in its environment, a process stands in for the next release, so that tests can upgrade a cluster.
/// Only such a process opens the stores of that cluster afterwards.
pub const TRIAL_VARIABLE: &str = "QUORATE_TEST_AS_NEXT_RELEASE";

/// The versions at which this process can run.
pub fn supported() -> RangeInclusive<u32> {
    static IS_TRIAL: LazyLock<bool> = LazyLock::new(|| std::env::var_os(TRIAL_VARIABLE).is_some());
    OLDEST..=NEWEST + u32::from(*IS_TRIAL)
}
