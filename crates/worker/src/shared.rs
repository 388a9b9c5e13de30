//! All that a node's workers have in common. An ordinary request only reads it.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, AtomicUsize};
use std::time::Duration;

use parking_lot::Mutex;
use quorate_admission::Load;
use quorate_cluster::Directory;
use quorate_protocol::{GroupId, NodeId, Partition, Settings};
use quorate_storage::Store;
use quorate_transport::Copies;
use quorate_transport::handshake::Transport;

use crate::admission::ControllerCell;
use crate::group_commit::GroupCommit;
use crate::spread::Spread;
use crate::{Failure, Owners, Pool};

/// Quick work that has waited this long is worth another thread.
const MAX_QUICK_WAIT: Duration = Duration::from_micros(400);

/// How a node's workers are set up.
pub struct Options {
    /// The node's own number.
    pub me: NodeId,
    /// The number of partitions, which is the same on all nodes.
    pub partitions: u16,
    /// The protocol's settings, with the limits of the whole node. Each partition gets its share of those.
    pub protocol: Settings,
    /// The settings of admission control. They include the number of workers, which is at most `partitions`.
    pub admission: quorate_admission::Settings,
    /// The partitions fold onto no fewer workers than this.
    pub min_workers: usize,
    /// When links send copies of their votes.
    pub copies: Copies,
    /// The shortest and the longest batch window.
    pub batch_window: RangeInclusive<Duration>,
}

impl Options {
    /// The partition that holds a group.
    pub fn partition_of(&self, group: GroupId) -> Partition {
        group.shard(self.protocol.shards).partition(self.partitions)
    }

    /// The worker that a partition's number stands for in a transaction's id, or at the start of a connection. It owns
    /// that partition while all workers are active.
    pub fn worker_named(&self, partition: Partition) -> usize {
        partition.index() % self.admission.workers
    }

    /// One partition's share of a limit that is meant for the whole node.
    pub(crate) fn share(&self, of_node: usize) -> usize {
        of_node.div_ceil(self.partitions.into())
    }
}

/// The parts of a node that all its workers use.
pub struct Shared {
    pub options: Options,
    pub store: Arc<Store>,
    pub directory: Arc<Directory>,
    pub transport: Arc<Transport>,
    pub pools: Pools,
    pub owners: Owners,
    pub(crate) spread: Mutex<Spread>,
    /// [`Spread::active`], without a lock.
    pub active_workers: AtomicUsize,
    /// Each partition's links.
    pub(crate) links: Vec<Mutex<crate::links::Live>>,
    pub group_commit: GroupCommit,
    pub failure: Failure,
    pub(crate) gatherer: crate::gather::Gatherer,
    /// For each shard, whether it has been read since [`crate::Worker::keep_closed`] last looked.
    pub(crate) was_read: Vec<AtomicBool>,
    pub(crate) lowest_floor: AtomicU64,
    /// See [`crate::Workers::go_by`].
    pub(crate) clock: std::sync::OnceLock<Box<dyn Fn() -> u64 + Send + Sync>>,
    pub(crate) feeds: crate::watch::Feeds,
    /// The node's replicas take no new work, because it is about to stop.
    pub is_stopping: AtomicBool,
    /// The admission classes that are counted for the whole node.
    pub admission: Arc<ControllerCell>,
    /// What each worker last measured.
    pub loads: Vec<Mutex<Load>>,
    /// [`Load::cpu`], in percent.
    pub cpu_percent: AtomicU32,
    /// The memory of the views of confirmed states that the store has made. The snapshots have that much less.
    pub made_bytes: Arc<AtomicU64>,
}

/// The background pools. They are apart so that no kind of work waits behind a slower kind.
pub struct Pools {
    /// Short reads that are not cached.
    pub reads: Pool,
    /// The protocol's jobs that a client may be waiting for: loading groups and applying entries.
    pub jobs: Pool,
    /// The same for catch-up and recovery.
    pub bulk: Pool,
    /// Expensive applies.
    pub long_jobs: Pool,
    /// Clients' other expensive work. At a low priority it would miss every deadline while other processes keep the
    /// cores busy, so it is admission control alone that keeps it from crowding out the workers.
    pub expensive: Pool,
}

impl Pools {
    /// The pools of a node that has so many workers.
    pub fn new(workers: usize) -> Pools {
        Pools {
            reads: Pool::new("quorate-read", (4 * workers).max(16), MAX_QUICK_WAIT),
            jobs: Pool::new("quorate-job", (2 * workers).max(8), 3 * MAX_QUICK_WAIT),
            bulk: Pool::new("quorate-bulk", (2 * workers).min(4), 3 * MAX_QUICK_WAIT),
            // Admission control limits how many of these run at once.
            long_jobs: Pool::new("quorate-long", usize::MAX, Duration::ZERO),
            expensive: Pool::new("quorate-heavy", 32, Duration::ZERO),
        }
    }

    /// See [`Pool::check`].
    pub fn check(&self) {
        let Pools { reads, jobs, bulk, long_jobs, expensive } = self;
        [reads, jobs, bulk, long_jobs, expensive].into_iter().for_each(Pool::check);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn expensive_work_gets_a_fair_share_of_a_busy_core() {
        let niceness = || rustix::process::getpriority_process(Some(rustix::thread::gettid())).unwrap();
        assert_eq!(Pools::new(1).expensive.run(niceness).await, niceness());
    }
}
