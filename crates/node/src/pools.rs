//! Where each kind of expensive request runs, and how much of it one project may have on a shared node.
//! docs/compatibility.md states these limits.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use quorate_entity::{Commit, Outcome};
use quorate_protocol::{Tenant, Txn};
use tokio::time::timeout_at;

use crate::admission::{Gate, Permit};
use crate::debts::{Debts, Neighbours, Resource};
use crate::fair_pool::{FairPool, Staff};
use crate::{Error, Node};

const PREPARING: Staff = Staff { name: "quorate-parse", threads: 3, threads_per_tenant: 2, niceness: 10 };
const PACKING: Staff = Staff { name: "quorate-pack", threads: 2, threads_per_tenant: 1, niceness: 10 };
/// Many of these wait for the disk.
const MEDIUM_READS: Staff = Staff { name: "quorate-medium", threads: 8, threads_per_tenant: 6, niceness: 10 };
const LONG_READS: Staff = Staff { name: "quorate-scan", threads: 4, threads_per_tenant: 3, niceness: 19 };

/// On a shared node, a project may use this much time at once before it is held to its share.
const BURST: Duration = Duration::from_millis(500);
const LONG_READS_BURST: Duration = Duration::from_secs(2);
/// For work that has been paid for already.
const NO_LIMIT: Duration = Duration::from_secs(365 * 86_400);
/// A commit is packed after its token has been checked for the last time, so it must not wait for long.
const LONGEST_WAIT_TO_PACK: Duration = Duration::from_secs(3);

/// What all replicas together spend on one byte of a large commit: sending, logging, flushing and compacting it.
const NANOS_PER_COMMITTED_BYTE: u64 = 200;
/// What all replicas together spend on one group of a commit that has many.
const COST_PER_COMMITTED_GROUP: Duration = Duration::from_millis(2);
/// Each small commit pays for this much of a large one, so that a busy project's few large writes never wait.
const BYTES_EARNED_BY_A_SMALL_COMMIT: u64 = 2 << 10;
/// Of the large commits that wait for their projects' shares.
const MAX_WAITING_COMMIT_BYTES: usize = 64 << 20;

/// Smaller replies are bounded by the number of requests in progress.
const LARGE_REPLY: usize = 16 << 10;
/// Of the larger replies that wait to be joined with others, or to be sent to another node.
const MAX_REPLY_BYTES: usize = 128 << 20;

/// A node's pools, and the accounts of the expensive work that runs in none of them.
pub struct Pools {
    pub neighbours: Arc<Neighbours>,
    /// Decodes and checks requests that are large or intricate.
    preparing: FairPool,
    /// Encodes and compresses large commits.
    packing: FairPool,
    pub medium_reads: FairPool,
    pub long_reads: FairPool,
    /// What large commits, and those over many groups, cost the links and the stores of all replicas.
    large_commits: Debts,
    /// What it costs them to repeat large outcomes for requests that have no use for the results.
    large_outcomes: Debts,
    waiting_commits: Arc<Gate>,
    replies: Arc<Gate>,
}

impl Pools {
    /// Starts their threads, which sleep until they are needed.
    pub fn start(neighbours: Arc<Neighbours>) -> io::Result<Pools> {
        let debts = |burst| Debts::new(neighbours.clone(), Resource::Cores, burst);
        Ok(Pools {
            preparing: FairPool::start(&PREPARING, debts(BURST))?,
            packing: FairPool::start(&PACKING, debts(NO_LIMIT))?,
            medium_reads: FairPool::start(&MEDIUM_READS, debts(BURST))?,
            long_reads: FairPool::start(&LONG_READS, debts(LONG_READS_BURST))?,
            large_commits: Debts::new(neighbours.clone(), Resource::Store, BURST),
            large_outcomes: Debts::new(neighbours.clone(), Resource::Store, BURST),
            waiting_commits: Gate::new(usize::MAX, MAX_WAITING_COMMIT_BYTES),
            replies: Gate::new(usize::MAX, MAX_REPLY_BYTES),
            neighbours,
        })
    }

    /// Counts a reply's memory for as long as the result lives. `None` if there is no room for it.
    pub fn count_reply(&self, tenant: Tenant, body: Bytes) -> Option<Bytes> {
        struct Counted {
            body: Bytes,
            _permit: Permit,
        }

        impl AsRef<[u8]> for Counted {
            fn as_ref(&self) -> &[u8] {
                &self.body
            }
        }

        if body.len() <= LARGE_REPLY {
            return Some(body);
        }
        Some(Bytes::from_owner(Counted { _permit: self.replies.admit(tenant, body.len())?, body }))
    }
}

impl Node {
    /// Runs a long step in preparing a client's request, such as decoding it, away from the threads that serve
    /// sockets. The step holds `bytes` while it waits for its project's turn.
    pub async fn prepare<T: Send + 'static>(
        &self,
        tenant: Tenant,
        bytes: usize,
        deadline: Instant,
        step: impl FnOnce() -> T + Send + 'static,
    ) -> Result<T, Error> {
        self.pools
            .preparing
            .run(tenant, bytes, deadline, |_| step())
            .await
            .ok_or_else(|| self.over_share(self.id, false))
    }

    /// Turns a commit that holds `bytes` into a transaction, away from the threads that serve sockets.
    pub async fn pack(
        &self,
        tenant: Tenant,
        bytes: usize,
        deadline: Instant,
        commit: Commit,
    ) -> Result<Txn, Error> {
        let start_by = deadline.min(Instant::now() + LONGEST_WAIT_TO_PACK);
        let packed = self.pools.packing.run(tenant, bytes, start_by, |_| commit.into_txn()).await;
        packed.ok_or_else(|| self.over_share(self.id, false))
    }

    /// Call before a commit of `bytes` is stamped. A large one waits until its project is out of debt.
    pub async fn pay_for_commit(&self, tenant: Tenant, bytes: usize, deadline: Instant) -> Result<(), Error> {
        let (debts, cost) =
            (&self.pools.large_commits, |bytes| Duration::from_nanos(bytes * NANOS_PER_COMMITTED_BYTE));
        if bytes <= self.large_entry {
            debts.forgive(tenant, cost(BYTES_EARNED_BY_A_SMALL_COMMIT));
            return Ok(());
        }
        let _waiting =
            self.pools.waiting_commits.admit(tenant, bytes).ok_or_else(|| self.over_share(self.id, false))?;
        self.pay_to(debts, tenant, cost(bytes as u64), deadline).await?;
        // Every replica stores the commits of all five regions. A flood would make each region overdraw at the
        // same moment, so a commit that overdraws goes at a random point of the time that it takes to pay for it.
        if let Some(delay) = debts.delay(tenant) {
            let spread = delay.min(deadline.saturating_duration_since(Instant::now()) / 2);
            tokio::time::sleep(spread.mul_f64(rand::random())).await;
        }
        Ok(())
    }

    /// Cuts an outcome's results to the `room` that its request has paid for. A rollback of a few bytes gets an
    /// outcome that can have megabytes, and every replica has read that, so the project is charged for the excess.
    pub(crate) fn fit_outcome(&self, tenant: Tenant, outcome: Bytes, room: usize) -> Bytes {
        let Some(shorter) = Outcome::shorten(&outcome, room.max(self.large_entry)) else { return outcome };
        let excess = (outcome.len() - shorter.len()) as u64;
        // Many calls can share one outcome, and must not keep their project waiting for minutes.
        if !self.owes_for_outcomes(tenant) {
            self.pools.large_outcomes.charge(tenant, Duration::from_nanos(excess * NANOS_PER_COMMITTED_BYTE));
        }
        shorter
    }

    /// Whether the project has had its share of outcomes that were cut.
    pub(crate) fn owes_for_outcomes(&self, tenant: Tenant) -> bool {
        self.pools.large_outcomes.delay(tenant).is_some()
    }

    /// Call before each group of a commit that has many. Waits until the project is out of debt.
    pub async fn pay_for_group(&self, tenant: Tenant, deadline: Instant) -> Result<(), Error> {
        self.pay_to(&self.pools.large_commits, tenant, COST_PER_COMMITTED_GROUP, deadline).await
    }

    /// For one part of a read that has many, such as some of its groups. Waits until the project is out of
    /// debt, and then charges it with `work`.
    pub async fn pay(&self, tenant: Tenant, work: Duration, deadline: Instant) -> Result<(), Error> {
        self.pay_to(&self.pools.preparing.debts, tenant, work, deadline).await
    }

    async fn pay_to(
        &self,
        debts: &Debts,
        tenant: Tenant,
        work: Duration,
        deadline: Instant,
    ) -> Result<(), Error> {
        timeout_at(deadline.into(), debts.settled(tenant))
            .await
            .map_err(|_| self.over_share(self.id, false))?;
        debts.charge(tenant, work);
        Ok(())
    }
}
