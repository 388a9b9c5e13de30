//! What a store is opened with, and the limits that follow from that.

use std::sync::OnceLock;
use std::time::Duration;

pub const MIB: usize = 1 << 20;

/// How a store is opened.
#[derive(Clone, Debug)]
pub struct Options {
    /// The cluster's number of shards. A folder that was made with another is refused.
    pub shards: u16,
    /// The cluster's number of partitions, which is fixed in the same way.
    pub partitions: u16,
    /// Holds group records, and all blocks, indexes and filters. Changes that wait for a checkpoint usually take
    /// up to half as much again. A cache of under 8 MB is for tests, and makes the vote log as small too.
    pub cache_bytes: usize,
}

/// When checkpoints are taken, and how large the vote log's files are.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Limits {
    /// A checkpoint is due when the changes in memory take this many bytes.
    pub changed_bytes: u64,
    /// It is also due when executing them again at a restart might take this long, on one thread.
    pub work: Duration,
    /// How many threads' worth of that work a restart is counted on to do at once.
    pub replay_speedup: u32,
    /// And it is due when this much has been logged, or less if the store is small.
    pub replayed_bytes: u64,
    /// How many bytes of changed rows views may keep alive after their checkpoint.
    pub pinned_bytes: u64,
    /// How much the results of one partition's forecasts may take.
    pub forecast_bytes: u64,
    /// The size of a store's first segments.
    pub min_segment_bytes: u64,
    /// Fewer rows than this are not worth a hurried pass of the sweep.
    pub min_hurried_bytes: u64,
    /// A step of a conversion writes about this much, unless the store is large.
    pub converted_bytes: u64,
    /// The most that the log may keep while no peer is behind.
    pub history_bytes: u64,
}

impl Limits {
    pub fn new(options: &Options) -> Limits {
        let (cache, mib) = (options.cache_bytes as u64, MIB as u64);
        let changed_bytes = changed_bytes(options.cache_bytes);
        let replay_speedup = cores().min(4) as u32;
        Limits {
            changed_bytes,
            work: Duration::from_millis(1500) * replay_speedup,
            replay_speedup,
            replayed_bytes: (4 * changed_bytes).min(128 * mib),
            pinned_bytes: (4 * changed_bytes).clamp(128 * mib, 256 * mib),
            forecast_bytes: (changed_bytes.min(64 * mib) / u64::from(options.partitions)).max(4 * mib),
            min_segment_bytes: (cache / 16).next_power_of_two().clamp(mib / 32, mib / 2),
            min_hurried_bytes: (cache / 32).clamp(mib / 2, 16 * mib),
            converted_bytes: (cache / 8).clamp(2 * mib, 32 * mib),
            history_bytes: if cache < 8 * mib { cache / 2 } else { u64::MAX },
        }
    }
}

/// The larger a checkpoint is, the more writes share each compaction of level 0, and the more often a record changes twice in it.
pub fn changed_bytes(cache_bytes: usize) -> u64 {
    // A write takes about twice its size in memory, because of its undo rows.
    (cache_bytes / 8).max((cache_bytes / 4).min(3 * MIB)).clamp(MIB / 16, 256 * MIB) as u64
}

/// How many cores the process had when it first asked.
pub fn cores() -> usize {
    static CORES: OnceLock<usize> = OnceLock::new();
    *CORES.get_or_init(|| std::thread::available_parallelism().map_or(1, usize::from))
}
