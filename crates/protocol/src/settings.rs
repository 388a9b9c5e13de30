//! What an operator or a test may tune. None of it changes an answer.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Which seats may answer a group's current reads without a WAN message.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum ReaderPolicy {
    /// Those that read it enough to be worth waiting for.
    #[default]
    Adaptive,
    /// All five, so that every write waits for the farthest.
    All,
    /// None: every current read takes a barrier, and nothing depends on a clock.
    None,
}

#[derive(Clone, Debug)]
pub struct Settings {
    /// Fixed when the cluster is created.
    pub shards: u16,
    pub readers: ReaderPolicy,
    /// How long a grant lasts, and so the longest that a write waits for a reader. At most 1 s.
    pub lease: Duration,
    pub ping_every: Duration,
    /// A peer whose newest pong answers a ping older than this is unhealthy, as is a disk this slow.
    pub suspect_after: Duration,
    /// A read or a commit that has waited this long is answered `Unavailable`.
    pub patience: Duration,
    /// Settled groups that stay in memory, with what is known of who uses them.
    pub cached_groups: usize,
    /// With this many groups under way, a node takes on no more for its peers.
    pub busy_groups: usize,
    /// Slots that a leader keeps in flight in one group.
    pub pipeline: u64,
    /// Transactions in one entry.
    pub batch: usize,
    /// Transactions that may wait in one group, before more are shed.
    pub queue: usize,
    /// An entry of more bytes travels apart from the stream.
    pub large_entry: usize,
    /// Groups in one page of a summary or an inventory.
    pub page: usize,
    /// Bytes a second that this node may fetch in the background.
    pub catch_up_budget: u64,
    /// Stale groups that are caught up at a time. With 0, only those that are used.
    pub catch_up_window: usize,
    /// Stale groups that are fetched for clients at a time. Requests for more go to other regions.
    pub demand_window: usize,
}

impl Default for Settings {
    fn default() -> Settings {
        Settings {
            shards: 256,
            readers: ReaderPolicy::default(),
            lease: Duration::from_millis(500),
            ping_every: Duration::from_millis(50),
            suspect_after: Duration::from_millis(350),
            patience: Duration::from_secs(4),
            cached_groups: 131_072,
            busy_groups: 24_576,
            pipeline: 64,
            batch: 256,
            queue: 2048,
            large_entry: 64 << 10,
            page: 4096,
            catch_up_budget: 75_000_000,
            catch_up_window: 8192,
            demand_window: 512,
        }
    }
}
