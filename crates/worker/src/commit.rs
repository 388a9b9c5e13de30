//! Commits at this node's own replicas, and what large ones cost their projects.

use std::rc::Rc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::future::LocalBoxFuture;
use quorate_admission::{Class, Limit, Priority, Rejected, Request};
use quorate_entity::Outcome;
use quorate_protocol::{Answer, GroupId, Partition, RegionId, Tenant, TxnId};
use quorate_route::{FREE_GROUPS, WriteLife};
use quorate_transport::deadline_by_boot_clock;
use tokio::time::sleep;

use crate::{AttemptError, CommitRequest, Worker, count_refusal};

/// A commit costs as much as this many bytes, on top of its own.
pub(crate) const FIXED_COST: u64 = 8 << 10;
/// What a commit holds in the protocol beside its body.
const FIXED_BYTES: usize = 2 << 10;
/// An aborted commit is answered after a random part of this time. Clients that lose together and retry at once would
/// stay in step, and then only every other round would have a winner.
const ABORT_JITTER: Duration = Duration::from_millis(40);
/// The commit of a project that is over its share is refused after this time. An instant refusal would only bring it
/// back sooner.
const REFUSE_AFTER: Duration = Duration::from_millis(150);

/// What all replicas together spend on one byte of a large commit: sending, logging, flushing and compacting it.
const NANOS_PER_BYTE: u64 = 200;
/// What all replicas together spend on one group of a commit that has many.
const MICROS_PER_GROUP: u64 = 2000;
/// Each small commit pays for this much of a large one, so that a busy project's few large writes never wait.
const BYTES_EARNED_BY_A_SMALL_COMMIT: usize = 2 << 10;
/// A part of a commit that waits for its share looks this often whether another part has been admitted.
const LOOK_FOR_TAB_EVERY: Duration = Duration::from_millis(20);

fn cost_of(bytes: usize) -> Duration {
    Duration::from_nanos(bytes as u64 * NANOS_PER_BYTE)
}

impl Worker {
    /// Puts a transaction in its group's log at this node's replica, on whichever worker owns the group, and returns
    /// the encoded outcome. It may be dropped at any time, after which the transaction may still commit, but only in
    /// a slot that it gets within its `life`.
    pub async fn commit(&self, request: CommitRequest, life: WriteLife) -> Result<Bytes, AttemptError> {
        let partition = self.options().partition_of(request.group);
        if self.driver(partition).is_here() {
            return self.commit_to_own_group(request, life).await;
        }
        self.pass_commit_on(partition, request, life).await
    }

    /// Unlike a read, a commit is never begun again. Its second try could be refused as if nothing had been done.
    fn pass_commit_on(
        &self,
        partition: Partition,
        request: CommitRequest,
        life: WriteLife,
    ) -> LocalBoxFuture<'static, Result<Bytes, AttemptError>> {
        let commit = move |worker: Rc<Worker>| async move { worker.commit(request, life).await };
        Box::pin(self.workers.call(self.shared.owners.of(partition), commit))
    }

    async fn commit_to_own_group(
        &self,
        request: CommitRequest,
        life: WriteLife,
    ) -> Result<Bytes, AttemptError> {
        let CommitRequest { group, txn, is_prepaid, max_result_bytes, origin } = request;
        let is_of_cluster = |region: &RegionId| region.index() < self.options().protocol.quorum.count();
        let origin = origin.filter(is_of_cluster).unwrap_or(self.options().me.region);
        // It has changed in some node's memory, or is of a later release. Each replica that took it would have to restart.
        if quorate_entity::unseal(&txn).is_none() || quorate_entity::later_format(&txn).is_some() {
            return Err(AttemptError::Elsewhere);
        }
        let (tenant, bytes, admission) = (txn.tenant, txn.body.len(), self.admission());
        if let Some(rejected) =
            self.over_share(tenant, group).filter(|_| group != quorate_cluster::SYSTEM_GROUP)
        {
            sleep(REFUSE_AFTER).await;
            return Err(count_refusal(rejected).into());
        }
        self.meters.borrow_mut().commits += 1;
        self.check_in_service()?;
        self.check_majority(group)?;
        // A large commit was paced as it came in. Its full cost would keep hundreds of small ones out.
        let large = self.options().protocol.large_entry;
        let small = Request::new(Class::Commit, tenant)
            .holding(FIXED_BYTES + if bytes > large { 0 } else { bytes })
            .costing(bytes.min(large) as u64 + if is_prepaid { 0 } else { FIXED_COST })
            .with(if is_prepaid { Priority::Prepaid } else { Priority::Normal });
        let mut permit = admission.admit(small).await?;
        if bytes > large {
            permit = admission.admit(Request::new(Class::LargeCommit, tenant).holding(bytes)).await?;
        }
        let (driver, writes) = (self.driver(self.options().partition_of(group)), txn.writes.clone());
        if !driver.is_here() {
            drop(permit);
            let request = CommitRequest { group, txn, is_prepaid, max_result_bytes, origin: Some(origin) };
            return self.pass_commit_on(driver.partition, request, life).await;
        }
        crate::costs::note_commit(self.options(), tenant, group, cost_of(bytes));
        match driver
            .ask(Some(permit), |host, now, ticket| {
                host.commit(now, ticket, group, txn, origin, deadline_by_boot_clock(life.expires()))
            })
            .await
        {
            Answer::Decided(outcome) => {
                let outcome = self.shorten(tenant, outcome, max_result_bytes.max(large));
                if let Ok(Outcome::Aborted { .. }) = Outcome::decode(&outcome) {
                    driver.tell(move |host, now| host.note_conflict(now, group, &writes));
                    sleep(ABORT_JITTER.mul_f64(rand::random())).await;
                }
                Ok(outcome)
            }
            refusal => Err(self.explain(group, refusal)),
        }
    }

    /// A chosen entry must be applied and answered, so the only way to bound what a project's entries cost is to
    /// refuse its next commits. While the backlog is small, that is only those which would wait behind it.
    fn over_share(&self, tenant: Tenant, group: GroupId) -> Option<Rejected> {
        let driver = self.driver(self.options().partition_of(group));
        let would_wait = || driver.look(|host, _| host.awaits_long_apply(group) && !host.is_outpaced(group));
        if self.admission().is_behind(Class::LongApply, tenant)
            && (would_wait() || self.admission().is_far_behind(Class::LongApply, tenant))
        {
            return Some(Rejected::new(Class::LongApply, Limit::Quota));
        }
        let retry_after = self.admission().debt(Class::LargeOutcome, tenant)?;
        Some(Rejected { class: Class::LargeOutcome, limit: Limit::Quota, retry_after })
    }

    /// Cuts an outcome's results to the `room` that its request has paid for. A rollback of a few bytes gets an
    /// outcome that can have megabytes, and every replica has read that, so the project is charged for the excess.
    fn shorten(&self, tenant: Tenant, outcome: Bytes, room: usize) -> Bytes {
        let Some(shorter) = Outcome::shorten(&outcome, room) else { return outcome };
        // Many calls can share one outcome, and must not keep their project waiting for minutes.
        if self.admission().debt(Class::LargeOutcome, tenant).is_none() {
            self.admission().charge(Class::LargeOutcome, tenant, cost_of(outcome.len() - shorter.len()));
        }
        shorter
    }

    /// Call it once before a commit of `bytes` to so many `groups` is stamped. A large or a wide one waits until its project is
    /// out of debt. It pays for both at once, since a second payment would wait for the debt of the first, and might never be made.
    /// For the same reason, of the calls that are each `part_of` one commit, only the first waits.
    pub async fn pay_for_commit(
        &self,
        tenant: Tenant,
        part_of: Option<TxnId>,
        (bytes, groups): (usize, usize),
        deadline: Instant,
    ) -> Result<(), Rejected> {
        let micros = |bytes| cost_of(bytes).as_micros() as u64;
        let bytes = if bytes > self.options().protocol.large_entry { bytes } else { 0 };
        let groups = if groups > FREE_GROUPS { groups } else { 0 };
        let cost = micros(bytes) + MICROS_PER_GROUP * groups as u64;
        if cost == 0 {
            self.admission().refund(Class::BulkWrite, tenant, micros(BYTES_EARNED_BY_A_SMALL_COMMIT));
            return Ok(());
        }
        let request = Request::new(Class::BulkWrite, tenant).holding(bytes).costing(cost);
        let on_tab = async {
            let Some(commit) = part_of else { return std::future::pending().await };
            while !self.shared.tabs.lock().add(tenant, commit, (bytes, groups)) {
                sleep(LOOK_FOR_TAB_EVERY).await;
            }
        };
        tokio::select! {
            biased;
            () = on_tab => self.admission().charge(Class::BulkWrite, tenant, Duration::from_micros(cost)),
            admitted = self.admission().admit(request.by(deadline)) => {
                admitted?;
                part_of.into_iter().for_each(|commit| self.shared.tabs.lock().open(tenant, commit, (bytes, groups)));
            }
        }
        // Every replica stores the commits of all regions. A flood would make each region overdraw at the same
        // moment, so a commit that overdraws goes at a random point of the time that it takes to pay for it.
        if let Some(debt) = self.admission().debt(Class::BulkWrite, tenant).filter(|_| bytes > 0) {
            sleep(debt.min(deadline.saturating_duration_since(Instant::now()) / 2).mul_f64(rand::random()))
                .await;
        }
        Ok(())
    }

    /// Waits for the admission of so many commits, which are then sent as prepaid.
    pub async fn prepay_commits(&self, tenant: Tenant, commits: usize) -> Result<(), Rejected> {
        self.admission()
            .admit(Request::new(Class::Commit, tenant).costing(FIXED_COST * commits as u64))
            .await
            .map(drop)
    }

    /// Call it before each group of a wide commit whose groups succeed or fail one by one. It waits until the project is out of debt.
    pub async fn pay_for_group(&self, tenant: Tenant, deadline: Instant) -> Result<(), Rejected> {
        let request = Request::new(Class::BulkWrite, tenant).costing(MICROS_PER_GROUP).by(deadline);
        self.admission().admit(request).await.map(drop)
    }
}
