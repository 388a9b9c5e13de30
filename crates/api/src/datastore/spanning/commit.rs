//! The commit of a transaction that spans groups.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Instant;

use futures_util::future::{try_join, try_join_all};
use quorate_call::errors;
use quorate_call::order::misfit;
use quorate_entity::{Check, Commit, Committed, Heed, Holder, Outcome, Read};
use quorate_node::{Error, Router};
use quorate_protocol::{GroupId, Txn, TxnId};
use quorate_route::{FREE_GROUPS, WRITE_LIFE};
use quorate_txn::spanning::{self, Checked, Claim, Committer, Failure, Logs, Plan, States};
use quorate_txn::{Fate, Reads, Step};
use quorate_worker::{CommitRequest, Consistency, Debt, ReadRequest, SnapshotUse, uptime};
use tonic::Status;

use crate::datastore::Call;
use crate::transaction::{Handle, Open, TxnStatus};

/// The node at which a commit runs.
struct Home<'a> {
    call: &'a Call<'a>,
    /// No step is sent later, so that the client hears within five seconds.
    end: Instant,
    /// About how many bytes the mutations hold.
    size: usize,
    /// A direct caller's transaction, until it has passed its fence.
    fence: Cell<Option<(Handle, Open)>>,
}

/// Has a transaction finished when its commit ends, in whatever way.
struct Finisher {
    router: Rc<Router>,
    holder: Holder,
    others: Vec<GroupId>,
    known: Option<Option<u64>>,
}

impl Drop for Finisher {
    fn drop(&mut self) {
        let (holder, others) = (self.holder, Some(std::mem::take(&mut self.others)));
        self.router.finish_later(Debt { group: holder.primary, holder, others }, self.known);
    }
}

impl Call<'_> {
    /// Whether the call's transaction is open here, and has read more than the one group that it has `written` can check.
    pub(in crate::datastore) fn has_read_beyond(&self, written: GroupId) -> bool {
        let mut table = self.transactions.borrow_mut();
        self.handle
            .and_then(|it| table.touch(self.key(it), uptime()))
            .is_some_and(|open| !open.can_be_checked_in(written))
    }

    /// Commits the transaction with this id, whose mutations hold about `size` bytes.
    pub(in crate::datastore) async fn commit_across(
        &self,
        id: TxnId,
        plan: Plan,
        size: usize,
    ) -> Result<Committed, Status> {
        let (fingerprint, errand) = (plan.fingerprint, self.caller.errand());
        let outcome = match (self.handle, errand) {
            (Some(handle), Some(errand)) => match &errand.step {
                Step::Settle(root) => self.settle_at(errand, handle, root, size).await?,
                Step::Commit { primary, .. } if self.group_of(primary)? != plan.primary => {
                    return Err(misfit());
                }
                Step::Commit { .. } | Step::Part => {
                    self.check_beginning(handle)?;
                    self.run_commit(id, plan, size, |fate| *errand.fate.lock() = fate).await?
                }
                _ => return Err(misfit()),
            },
            (Some(handle), None) => {
                let (primary, is_again) = (plan.primary, Cell::new(false));
                let note = |fate: Fate| match (fate, fate.status()) {
                    (Fate::NoHome, _) => is_again.set(true),
                    (Fate::Nothing, _) => self.transactions.borrow_mut().record(id, TxnStatus::Abandoned),
                    (_, Some(status)) => self.transactions.borrow_mut().record(id, status),
                    _ => {}
                };
                match self.run_commit(id, plan, size, note).await {
                    Err(_) if is_again.get() => self.commit_again(handle, Some(primary), size).await?,
                    outcome => outcome?,
                }
            }
            (None, _) => match self.run_commit(id, plan, size, drop).await? {
                Outcome::Forgotten => return Err(self.in_doubt(errors::forgotten())),
                outcome => outcome,
            },
        };
        errors::verdict_on(fingerprint, outcome)
    }

    /// Closes the transaction if it has a home, and runs its commit. From then on, `note` is told what is known of it.
    async fn run_commit(
        &self,
        id: TxnId,
        plan: Plan,
        size: usize,
        note: impl Fn(Fate),
    ) -> Result<Outcome, Status> {
        let at_home =
            self.handle.filter(|_| self.caller.errand().is_none_or(|errand| errand.ticket.is_some()));
        let mut open = match at_home.map(|handle| self.seal(handle)) {
            Some(None) => {
                note(Fate::NoHome);
                return Err(errors::not_open());
            }
            open => open.flatten(),
        };
        let reads = open.as_mut().map(|open| std::mem::take(&mut open.reads)).unwrap_or_default();
        self.get_ready(&plan, &reads, open.as_mut()).await.inspect_err(|_| note(Fate::Nothing))?;
        let _guards = open.as_mut().and_then(|open| open.held.kept.take());
        let fence = Cell::new(at_home.filter(|_| self.caller.errand().is_none()).zip(open));
        let home = Home { call: self, end: self.deadline.min(Instant::now() + WRITE_LIFE), size, fence };

        let holder =
            plan.holder(id, self.handle.map_or_else(|| self.node.running_time(), |it| it.begun), self.tenant);
        let mut finisher =
            Finisher { router: self.router.clone(), holder, others: plan.others(), known: None };
        note(Fate::Unknown);
        let senders = plan.senders();
        match spanning::commit(&home, holder, plan, reads).await {
            Ok(outcome) => {
                finisher.known = Some(outcome.version());
                if let Some(version) = outcome.version() {
                    senders.into_iter().for_each(|sender| self.router.deliver_later(sender, version));
                }
                note(Fate::of(&outcome));
                Ok(outcome)
            }
            Err(Failure { error, may_commit: false }) => {
                note(Fate::Nothing);
                Err(error)
            }
            Err(Failure { error, .. }) => Err(self.in_doubt(error)),
        }
    }

    /// Does all that may fail or wait before any group is locked.
    async fn get_ready(&self, plan: &Plan, reads: &Reads, open: Option<&mut Open>) -> Result<(), Status> {
        if let Some(open) = open {
            let later = open.held.kept.iter_mut().flat_map(|kept| kept.snapshots.drain(..)).map(|(_, it)| it);
            let taken = open
                .held
                .snapshot
                .into_iter()
                .chain(later)
                .map(|it| self.router.take_snapshot(it, self.deadline));
            try_join_all(taken).await.map_err(errors::failed_harmlessly)?;
        }
        plan.check_width(reads).map_err(errors::invalid)?;
        let worker = self.router.worker();
        if let Some(abort) =
            reads.groups.iter().find_map(|seen| worker.foresee_abort(seen.group, &seen.observed))
        {
            return errors::verdict(abort).map(drop);
        }
        // The refusal of one step would waste all the others.
        let admitted = worker.prepay_commits(self.tenant, FREE_GROUPS.min(plan.others().len() + 1)).await;
        admitted.map_err(|why| self.refusal(why))
    }
}

impl Home<'_> {
    /// Only the client's own deadline makes a call fail with that code.
    fn failed(&self, error: Error) -> Status {
        let is_early = matches!(error, Error::Deadline { .. }) && self.end < self.call.deadline;
        let error = if is_early { self.call.router.out_of_time() } else { error };
        errors::failed(error, "Nothing was written. Run the transaction again.")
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

impl Logs for Home<'_> {
    type Error = Status;

    async fn send(&self, group: GroupId, txn: Txn) -> Result<Outcome, Status> {
        self.call.router.commit(self.request(group, txn), self.end).await.map_err(|error| self.failed(error))
    }
}

impl States for Home<'_> {
    type Error = Status;

    async fn check(&self, claim: &Claim, heed: Heed) -> Result<Checked, Status> {
        self.call.check_claim(claim, heed, None, self.end).await.map_err(|error| self.failed(error))
    }

    async fn end_of_patience(&self) {
        tokio::time::sleep(super::PATIENCE).await
    }
}

impl Committer for Home<'_> {
    async fn stamp(&self) -> Result<u64, Status> {
        self.call.stamp().await
    }

    fn may_close(&self, version: u64) -> bool {
        self.call.router.may_close(version)
    }

    async fn close_early(&self, group: GroupId, version: u64) {
        let read = Read::check(self.call.tenant, group, Check::of_version(Heed::Wait));
        let request = ReadRequest::new(group, Consistency::At(version), SnapshotUse::None, read);
        _ = self.call.router.read(request, self.end).await;
    }

    async fn close_and_check(&self, claim: &Claim, heed: Heed, version: u64) -> Result<Checked, Status> {
        self.call.check_claim(claim, heed, Some(version), self.end).await.map_err(|error| self.failed(error))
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
        let sending =
            router.commit_for_client(self.request(group, txn), false, self.end, caller.begin_write(self.end));
        sending.await.map_err(|error| self.failed(error))
    }

    /// A gateway has listed the primary. A direct caller's fence names the group that was read first, which then names the primary.
    async fn lead_to(&self, primary: GroupId) -> Result<bool, Status> {
        let Some((handle, open)) = self.fence.take() else { return Ok(true) };
        let first = open.group.unwrap_or(primary);
        let onward = async {
            let referral = Commit::refer(handle.id, handle.begun, primary);
            Ok(first == primary || self.send(first, referral.into_txn()).await? == Outcome::Referred(primary))
        };
        Ok(try_join(self.call.pass_fence(handle, first, open.held.referral), onward).await?.1)
    }

    async fn await_release(&self, group: GroupId, holder: Holder) -> Result<bool, Status> {
        self.call.router.await_release(group, holder, self.end).await.map_err(|error| self.failed(error))
    }
}
