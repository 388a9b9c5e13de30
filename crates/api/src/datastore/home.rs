//! A node's side of [`quorate_txn::home::commit`], which takes every decision. This connects it to the cluster.

use std::cell::Cell;
use std::time::{Duration, Instant};

use futures_util::future::{try_join, try_join_all};
use quorate_call::errors;
use quorate_entity::{Bustle, Check, Commit, Dating, Format, Heed, Holder, Outcome, Read, ReadSet, Stamp};
use quorate_node::Error;
use quorate_protocol::{GroupId, Tenant, Txn, TxnId};
use quorate_route::WRITE_LIFE;
use quorate_txn::home::{self, Writes};
use quorate_txn::spanning::{Checked, Claim, Committer, Failure, Logs, Plan, States};
use quorate_txn::{Fate, Reads, Step, id_of_check};
use quorate_worker::{CommitRequest, Consistency, Debt, ReadRequest, SnapshotUse};
use tonic::Status;

use super::Call;
use super::commit::Source;
use crate::transaction::{Handle, Held, Open, Referral, TxnStatus};

/// A copy in the node's own region answers sooner, even under load.
const MAX_WAIT_FOR_BUSTLE: Duration = Duration::from_millis(200);
const RUN_AGAIN: &str = "Nothing was written. Run the transaction again.";

/// Who has asked for a commit.
#[derive(Clone, Copy)]
pub(super) enum Way {
    /// A gateway, which knows the primary, and advises its client itself.
    Gateway(Handle),
    /// A client, for a transaction that this node has begun.
    Direct(Handle),
    /// A client that has no id for the commit. This node has given it one.
    Single(TxnId),
}

/// The node at which a commit runs.
struct Home<'a> {
    call: &'a Call<'a>,
    way: Way,
    began: Instant,
    /// No step of a transaction over several groups is sent later, so that the client hears within five seconds.
    end: Cell<Instant>,
    /// About how many bytes the mutations hold.
    size: usize,
    /// The group that the transaction has read first.
    first: Option<GroupId>,
    /// A direct caller's referral to that group.
    referral: Cell<Option<Referral>>,
    dating: Dating,
}

impl Call<'_> {
    /// Commits writes that hold about `size` bytes, for a transaction that has been sealed if it was `open` here.
    pub(super) async fn commit_at_home(
        &self,
        way: Way,
        mut open: Option<Open>,
        writes: Writes,
        size: usize,
    ) -> Result<Outcome, Failure<Status>> {
        let (first, referral) =
            open.as_mut().map(|it| (it.group, it.held.referral.take())).unwrap_or_default();
        let (began, end, referral) = (Instant::now(), self.deadline.into(), referral.into());
        let home = Home { call: self, way, began, end, size, first, referral, dating: Dating::default() };
        let outcome = home::commit(&home, open, writes).await?;
        self.outdated
            .borrow_mut()
            .extend(outcome.version().zip(home.dating.outdated(&self.router.offsets())));
        Ok(outcome)
    }
}

impl Home<'_> {
    /// Only the client's own deadline makes a call fail with that code.
    fn failed(&self, error: Error) -> Status {
        let is_early = matches!(error, Error::Deadline { .. }) && self.end.get() < self.call.deadline;
        errors::failed(if is_early { self.call.router.out_of_time() } else { error }, RUN_AGAIN)
    }

    fn request(&self, group: GroupId, txn: Txn) -> CommitRequest {
        CommitRequest {
            origin: self.call.origin(),
            group,
            txn: Txn { tenant: self.call.tenant, ..txn },
            is_prepaid: true,
            max_result_bytes: self.size,
        }
    }
}

impl home::Home for Home<'_> {
    type Held = Held;

    fn name(&self) -> (TxnId, u64, Tenant) {
        match self.way {
            Way::Gateway(handle)
                if self.call.caller.errand().is_some_and(|it| matches!(it.step, Step::Check(_))) =>
            {
                (id_of_check(handle.id), handle.begun, self.call.tenant)
            }
            Way::Gateway(handle) | Way::Direct(handle) => (handle.id, handle.begun, self.call.tenant),
            Way::Single(id) => (id, self.call.node.running_time(), self.call.tenant),
        }
    }

    fn fence(&self) -> Option<GroupId> {
        if let Way::Direct(handle) = self.way { Some(self.call.own_fence(handle)) } else { None }
    }

    fn note(&self, fate: Fate) {
        match (self.way, self.call.caller.errand()) {
            (Way::Gateway(_), Some(errand)) => *errand.fate.lock() = fate,
            (Way::Direct(handle), _) => {
                let status = fate.status().or((fate == Fate::Nothing).then_some(TxnStatus::Abandoned));
                status.inspect(|&status| self.call.transactions.borrow_mut().record(handle.id, status));
            }
            _ => {}
        }
    }

    /// A commit that is doomed takes no slot, and its client hears at once.
    async fn end_reads(
        &self,
        open: &Open,
        written: Option<GroupId>,
        observed: Option<&ReadSet>,
    ) -> Result<(), Status> {
        let Call { router, deadline, .. } = self.call;
        let foresee = |observed| open.group.and_then(|it| router.worker().foresee_abort(it, observed));
        let ended = match open.held.snapshot.zip(observed) {
            _ if written.is_some_and(|group| !open.can_be_checked_in(group)) => Err(errors::aborted(
                "the transaction has begun to read another group, or a version, during its commit",
            )),
            Some((snapshot, observed)) => match foresee(observed) {
                Some(abort) => errors::verdict(abort).map(drop),
                None => {
                    return router
                        .take_snapshot(snapshot, *deadline)
                        .await
                        .map_err(errors::failed_harmlessly);
                }
            },
            None => Ok(()),
        };
        self.call.drop_snapshot(open);
        ended
    }

    async fn get_ready(&self, open: Option<&mut Open>, plan: &Plan, reads: &Reads) -> Result<(), Status> {
        let Call { router, deadline, tenant, .. } = *self.call;
        if let Some(Open { held, .. }) = open {
            let later = held.kept.iter_mut().flat_map(|kept| kept.take_snapshots());
            let taken = held.snapshot.into_iter().chain(later).map(|it| router.take_snapshot(it, deadline));
            try_join_all(taken).await.map_err(errors::failed_harmlessly)?;
        }
        plan.check_width(reads).map_err(errors::invalid)?;
        let worker = router.worker();
        if let Some(abort) =
            reads.groups.iter().find_map(|seen| worker.foresee_abort(seen.group, &seen.observed))
        {
            return errors::verdict(abort).map(drop);
        }
        // The refusal of one step would waste all the others.
        let admitted = worker.prepay_commits(tenant, plan.others().len() + 1, deadline).await;
        self.end.set(deadline.min(Instant::now() + WRITE_LIFE));
        admitted.map_err(|why| self.call.refusal(why))
    }

    async fn send_whole(
        &self,
        group: GroupId,
        commit: Commit,
        read_bytes: usize,
    ) -> Result<Outcome, Failure<Status>> {
        if let Way::Gateway(handle) = self.way {
            self.call.check_beginning(handle).map_err(Failure::unsent)?;
        }
        let source = match self.way {
            Way::Single(_) => Source::SingleCall(self.call.caller.waited + self.began.elapsed()),
            _ if self.first.is_some() || self.fence().is_some_and(|it| it != group) => {
                Source::AdmittedTransaction
            }
            _ => Source::NewTransaction,
        };
        Box::pin(self.call.send(group, commit, self.size + read_bytes, source)).await.map_err(|error| {
            let may_commit = error.may_take_effect();
            let error = match (self.way, may_commit) {
                (Way::Direct(_), true) => errors::failed(error, errors::MAY_STILL_COMMIT),
                (Way::Direct(_), false) => errors::failed(error, RUN_AGAIN),
                (_, true) => errors::failed(error, ""),
                (_, false) => errors::failed_harmlessly(error),
            };
            Failure { error, may_commit }
        })
    }

    fn finish_later(&self, holder: Holder, others: Vec<GroupId>, known: Option<Option<u64>>) {
        self.call.router.finish_later(Debt { group: holder.primary, holder, others: Some(others) }, known);
    }

    fn deliver_later(&self, sender: GroupId, version: u64) {
        self.call.router.deliver_later(sender, version);
    }
}

impl Logs for Home<'_> {
    type Error = Status;

    async fn send(&self, group: GroupId, txn: Txn) -> Result<Outcome, Status> {
        self.call
            .router
            .commit(self.request(group, txn), self.end.get())
            .await
            .map_err(|error| self.failed(error))
    }
}

impl States for Home<'_> {
    type Error = Status;

    async fn check(&self, claim: &Claim, heed: Heed) -> Result<Checked, Status> {
        self.call.check_claim(claim, heed, None, self.end.get()).await.map_err(|error| self.failed(error))
    }

    async fn end_of_patience(&self) {
        tokio::time::sleep(super::spanning::PATIENCE).await
    }
}

impl Committer for Home<'_> {
    async fn stamp(&self) -> Result<Stamp, Status> {
        self.call.stamp().await.inspect(|&it| self.dating.note(it))
    }

    fn may_close(&self, version: u64) -> bool {
        self.call.router.may_close(version)
    }

    async fn close_early(&self, group: GroupId, version: u64) {
        let read = Read::check(self.call.tenant, group, Check::of_version(Heed::Wait));
        let request = ReadRequest::new(group, Consistency::At(version), SnapshotUse::None, read);
        _ = self.call.router.read(request, self.end.get()).await;
    }

    async fn close_and_check(&self, claim: &Claim, heed: Heed, version: u64) -> Result<Checked, Status> {
        self.call
            .check_claim(claim, heed, Some(version), self.end.get())
            .await
            .map_err(|error| self.failed(error))
    }

    /// A single region's backup closes no times, and relies on every participant's intent. Its locks last only milliseconds.
    fn may_finish(&self) -> bool {
        self.call.router.format_of_writes() >= Format::Six && self.call.router.keeps_times_closed()
    }

    async fn bustle(&self, group: GroupId) -> Bustle {
        let Call { router, node, tenant, .. } = *self.call;
        let read = Read::bustle(tenant, group, node.running_time());
        let request = ReadRequest::new(group, Consistency::Snapshot, SnapshotUse::None, read);
        match tokio::time::timeout(MAX_WAIT_FOR_BUSTLE, router.read(request, self.end.get())).await {
            Ok(Ok((reply, _))) => reply.bustle(),
            _ => Bustle::default(),
        }
    }

    fn is_listed(&self) -> bool {
        matches!(self.way, Way::Gateway(_))
    }

    async fn pack(&self, group: GroupId, step: Commit) -> Result<Txn, Status> {
        let step = step.in_format(self.call.router.format_of_writes()).dated_by(&self.call.router.offsets());
        // Many small steps would hold up the worker as one large one does.
        let packed =
            self.call.in_proportion(self.size.max(step.size()), move || step.into_checked_txn(group)).await;
        packed.ok_or_else(|| self.failed(Error::Unavailable { why: errors::BAD_MEMORY.into(), sent: false }))
    }

    async fn send_for_client(&self, group: GroupId, txn: Txn) -> Result<Outcome, Status> {
        let Call { router, caller, .. } = self.call;
        let sending = router.commit_for_client(
            self.request(group, txn),
            false,
            self.end.get(),
            caller.begin_write(self.end.get()),
        );
        sending.await.map_err(|error| self.failed(error))
    }

    /// A gateway has listed a group itself. A direct caller's fence names the group that was read first, which then names the primary.
    async fn lead_to(&self, primary: GroupId) -> Result<bool, Status> {
        let Way::Direct(handle) = self.way else { return Ok(true) };
        let first = self.first.unwrap_or(primary);
        let onward = async {
            let referral = Commit::refer(handle.id, handle.begun, primary);
            Ok(first == primary
                || Box::pin(self.send(first, referral.into_txn())).await? == Outcome::Referred(primary))
        };
        Ok(try_join(self.call.pass_fence(handle, first, self.referral.take()), onward).await?.1)
    }

    async fn await_release(&self, group: GroupId, holder: Holder) -> Result<bool, Status> {
        self.call
            .router
            .await_release(group, holder, self.end.get())
            .await
            .map_err(|error| self.failed(error))
    }
}
