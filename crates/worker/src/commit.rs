//! Commits at this node's own replicas.

use std::rc::Rc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::future::LocalBoxFuture;
use quorate_admission::{Backlog, Class, Limit, Priority, Rejected, Request};
use quorate_entity::Outcome;
use quorate_protocol::{Answer, GroupId, Partition, RegionId, Tenant};
use quorate_route::WriteLife;
use quorate_transport::deadline_by_boot_clock;
use tokio::time::sleep;

use crate::{AttemptError, CommitRequest, Worker, count_refusal};

/// A commit costs as much as this many bytes, on top of its own.
const FIXED_COST: u64 = 8 << 10;
/// What a commit holds in the protocol beside its body.
const FIXED_BYTES: usize = 2 << 10;
/// An aborted commit is answered after a random part of this time. Clients that lose together and retry at once would
/// stay in step, and then only every other round would have a winner.
const ABORT_JITTER: Duration = Duration::from_millis(40);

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
        if self.would_add_to_backlog(tenant, group) && group != quorate_cluster::SYSTEM_GROUP {
            return Err(count_refusal(Rejected::new(Class::LongApply, Limit::Quota)).into());
        }
        self.meters.borrow_mut().commits += 1;
        self.check_in_service()?;
        self.check_majority(group)?;
        // A large commit was paced as it came in. Its full cost would keep hundreds of small ones out.
        let large = self.options().protocol.large_entry;
        let small = Request::new(Class::Commit, tenant)
            .holding(FIXED_BYTES + if bytes > large { 0 } else { bytes })
            .costing(bytes.min(large) as u64 + if is_prepaid { 0 } else { FIXED_COST })
            .with(if is_prepaid { Priority::Prepaid } else { Priority::Normal })
            .by(life.deadline());
        let mut permit = admission.admit(small).await?;
        if bytes > large {
            let large = Request::new(Class::LargeCommit, tenant).holding(bytes).by(life.deadline());
            permit = admission.admit(large).await?;
        }
        let (driver, writes) = (self.driver(self.options().partition_of(group)), txn.writes.clone());
        if !driver.is_here() {
            drop(permit);
            let request = CommitRequest { group, txn, is_prepaid, max_result_bytes, origin: Some(origin) };
            return self.pass_commit_on(driver.partition, request, life).await;
        }
        crate::costs::note_commit(self.options(), tenant, group, bytes);
        match driver
            .ask(Some(permit), |host, now, ticket| {
                host.commit(now, ticket, group, txn, origin, deadline_by_boot_clock(life.expires()))
            })
            .await
        {
            Answer::Decided(outcome) => {
                // A rollback of a few bytes gets an outcome that can have megabytes.
                let outcome = Outcome::shorten(&outcome, max_result_bytes.max(large)).unwrap_or(outcome);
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
    fn would_add_to_backlog(&self, tenant: Tenant, group: GroupId) -> bool {
        let driver = self.driver(self.options().partition_of(group));
        match self.admission().backlog(tenant) {
            Backlog::None => false,
            Backlog::Some => driver.look(|host, _| host.awaits_long_apply(group) && !host.is_outpaced(group)),
            Backlog::Large => true,
        }
    }

    /// Waits for the admission of so many commits, which are then sent as prepaid. A refused commit wastes its transaction, so a
    /// transaction calls this before its first read.
    pub async fn prepay_commits(
        &self,
        tenant: Tenant,
        commits: usize,
        deadline: Instant,
    ) -> Result<(), Rejected> {
        let request = Request::new(Class::Commit, tenant).costing(FIXED_COST * commits as u64);
        self.admission().admit(request.by(deadline)).await.map(drop)
    }
}
