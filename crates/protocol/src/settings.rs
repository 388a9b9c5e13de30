//! What an operator or a test may tune. None of it changes an answer, as long as clocks keep running.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{ClockName, Quorum, Txn};

/// Which regions are a group's lease regions, and so may answer its current reads without a message to
/// another region.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum LeasePolicy {
    /// The regions that read the group often enough to be worth waiting for.
    #[default]
    Adaptive,
    /// All regions, so that every write waits for the farthest.
    ///
    /// If each request comes from any region, the mean read takes 3 ms instead of 40. It is not the default because it
    /// doubles the median write of users who stay at home. Choose it if clients roam. See journal/protocol/readers.md.
    All,
    /// No region. Every current read takes a barrier, and no answer depends on a clock.
    ///
    /// No write then waits for the lease of a region that has failed. It is not the default because the median read takes 70
    /// ms instead of 1, and a write twice as long. Choose it if clocks may run at a wrong rate. See
    /// journal/protocol/readers.md.
    None,
}

/// The limits and intervals of one host.
#[derive(Clone, Debug)]
pub struct Settings {
    /// The number of regions, which is fixed when the cluster is created.
    pub quorum: Quorum,
    /// The number of shards, which is fixed when the cluster is created.
    pub shards: u16,
    /// How each group's lease regions are chosen.
    pub lease_policy: LeasePolicy,
    /// Whether a lease also answers the current reads that no gateway or other node has stamped.
    ///
    /// That saves those who call a node directly a round trip to the nearest majority. It is off because a clock cannot show
    /// its own pause, so a paused virtual machine would answer stale for up to a second after it wakes. Turn it on only if
    /// nothing can stop the machine's clocks. See journal/bugs/bug-1400-a-stopped-clock.md.
    pub trusts_own_clock: bool,
    /// How many groups' first reads in a second make this region a lease region, beyond those that its reads under a lease earn.
    pub first_reads: u32,
    /// How many of the groups that it has lost while it was away a host takes back unasked. Of millions, most will not be used for hours.
    pub ousted_groups: usize,
    /// How long a grant lasts, and so the longest that a write waits for a lease region. At most 1 s.
    pub lease: Duration,
    /// The time between pings on a link, while no barrier needs one sooner.
    pub ping_every: Duration,
    /// A host that has had nothing to do for a second pings this many times less often, on the links that are
    /// short enough for that.
    pub idle_ping_factor: u32,
    /// A peer whose newest pong answers a ping older than this is unhealthy, as is a disk this slow.
    pub suspect_after: Duration,
    /// A read or a commit that has waited this long is answered `Unavailable`.
    pub request_timeout: Duration,
    /// How many idle groups stay in memory, with what is known of who uses them. That is kept for up to twice as many more.
    pub cached_groups: usize,
    /// With this many groups under way, a node takes on no more for its peers.
    pub busy_groups: usize,
    /// How many slots a leader keeps in flight in one group.
    pub pipeline: u64,
    /// How far beyond the slots that it knows to be decided a replica may propose. Safety needs the same figure at every
    /// node, so only tests change it.
    pub reach: u64,
    /// How many transactions one entry may have.
    pub batch: usize,
    /// How many transactions may wait in one group before more are shed.
    pub queue: usize,
    /// An entry of more bytes than this travels on the bulk lane.
    pub large_entry: usize,
    /// How many bytes of unreleased entries a replica holds in one group before it declines to vote. A leader
    /// keeps half of this in flight.
    pub held_bytes: usize,
    /// About how many such bytes the host holds in all the groups that are catching up. The released entries that
    /// wait to be applied may take half as many again.
    pub held_bytes_in_all: usize,
    /// How many groups one page of a summary or an inventory may have.
    pub page: usize,
    /// How many full pages of summaries the host asks for in 10 ms. Each costs a scan of the disk, and holds up
    /// the host for a moment, so the hosts of one node should divide this between them.
    pub summary_pages: usize,
    /// How many bytes a second this host may fetch in the background.
    pub catch_up_budget: u64,
    /// How many stale groups are caught up at a time. With 0, only the groups that are used catch up.
    pub catch_up_window: usize,
    /// How many stale groups are fetched for clients at a time. Requests for more go to other regions.
    pub demand_window: usize,
    /// How many large groups are compared with a peer's at a time, so that only what differs is fetched. Each takes up to
    /// 30 MB of memory. With 0, states are fetched whole.
    pub compared_groups: usize,
    /// Whether a transaction is still as it was made. One that has changed in memory is neither proposed nor forwarded.
    pub is_intact: fn(&Txn) -> bool,
    /// The name of the clock that the host is told the time by.
    pub clock: ClockName,
}

impl Default for Settings {
    fn default() -> Settings {
        Settings {
            quorum: Quorum::FIVE,
            shards: 256,
            lease_policy: LeasePolicy::default(),
            trusts_own_clock: false,
            first_reads: 50,
            ousted_groups: 4096,
            lease: Duration::from_millis(500),
            ping_every: Duration::from_millis(50),
            idle_ping_factor: 2,
            suspect_after: Duration::from_millis(350),
            request_timeout: Duration::from_secs(4),
            cached_groups: 131_072,
            busy_groups: 24_576,
            pipeline: 64,
            reach: 8192,
            batch: 256,
            queue: 2048,
            large_entry: 64 << 10,
            held_bytes: 16 << 20,
            held_bytes_in_all: 256 << 20,
            page: 4096,
            summary_pages: 6,
            catch_up_budget: 75_000_000,
            catch_up_window: 16_384,
            demand_window: 512,
            compared_groups: 16,
            is_intact: |_| true,
            clock: ClockName::default(),
        }
    }
}
