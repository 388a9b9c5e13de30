//! Lets any node settle a transaction for good, without its home.
//!
//! A cancellation in one group's log says nothing about other groups, and a transaction's id does not name the group
//! that it will write. So each read-write transaction has a *fence*, which is a hidden group that its id determines.
//! The first record of the transaction in that group's log is final, and is one of three:
//!
//! - The home's *referral*, which names the one group whose log decides the transaction. The home sends its commit
//!   only to that group, and only once it knows that the referral came first. If the transaction comes to span groups and
//!   has another primary, that group's first record is a second referral, to the primary.
//! - The home's commit itself, if the transaction has neither read nor written any group.
//! - Anybody's cancellation, after which the transaction commits nowhere.
//!
//! See journal/bugs/bug-123-a-committed-transaction-is-rolled-back.md.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use quorate_call::errors;
use quorate_entity::{Commit, Outcome};
use quorate_node::{Error, STOPPED};
use quorate_protocol::{GroupId, NodeId, Txn, TxnId};
use quorate_txn::spanning::settle_listed;
use quorate_txn::{Fate, Issuer};
use quorate_worker::CommitRequest;
use tokio_util::task::AbortOnDropHandle;
use tonic::Status;

use super::{Call, PAUSE_AFTER_REFUSAL};
use crate::transaction::{Handle, Referral};

/// How many hidden groups hold the fences of one project at one home. Homes share none, so each is led from nearby.
const GROUPS: u8 = 8;
/// One that a referral has found stopped gets no new transactions for this long.
const AVOID_STOPPED_FOR: Duration = Duration::from_secs(600);

/// How far ahead of ours another node's stamps may be, in microseconds. A stamp from the far future
/// would make a group forget the outcomes that it keeps.
const MAX_SKEW: u64 = 60_000_000;

/// A referral can outlive the call that has sent it. The router gives up before this time is over.
const REFERRAL_TIMEOUT: Duration = Duration::from_secs(10);

/// For so long a read or a commit sends its cancellation again while there is no room for it. Its client can ask again.
const MAX_WAIT_FOR_ROOM: Duration = Duration::from_secs(4);
/// The pause after a refusal doubles up to this, so that thousands of cancellations do not keep the worker busy.
const MAX_PAUSE: Duration = Duration::from_millis(800);

thread_local! {
    /// When this worker last found each of these hidden groups stopped. Its node need not hold them.
    static FOUND_STOPPED: RefCell<BTreeMap<GroupId, Instant>> = RefCell::default();
}

/// How long a cancellation waits for room in its log.
#[derive(Clone, Copy, PartialEq)]
pub enum Patience {
    /// For [`MAX_WAIT_FOR_ROOM`].
    Brief,
    /// For a `Rollback`, after whose failure no client goes on.
    ToTheDeadline,
}

impl Call<'_> {
    /// The hidden group that holds a transaction's fence. Projects share none, and no key hashes to one.
    fn fence_group(&self, handle: Handle, home: NodeId) -> GroupId {
        let (mut hasher, mut id) = (blake3::Hasher::new_derive_key("quorate fence"), [0; 16]);
        hasher
            .update(&[handle.id.0[0] % GROUPS, home.region.index() as u8])
            .update(&u64::from(home.number).to_le_bytes())
            .update(self.database[0].as_bytes())
            .finalize_xof()
            .fill(&mut id);
        GroupId(id)
    }

    /// The fence of a transaction that this node has begun.
    pub(super) fn own_fence(&self, handle: Handle) -> GroupId {
        self.fence_group(handle, self.node.id())
    }

    /// Whether a new transaction had better get another id, since its fence is known to be stopped.
    pub(super) fn has_stopped_fence(&self, handle: Handle) -> bool {
        let fence = self.own_fence(handle);
        let found = FOUND_STOPPED.with_borrow(|found| found.get(&fence).copied());
        found.is_some_and(|at| at.elapsed() < AVOID_STOPPED_FOR) || self.node.store().is_stopped(fence)
    }

    /// Sends the referral of a transaction that is open here, and does not wait. The first read does this, so that
    /// it overlaps with the reads and the program's work, and gives other writers the least time to come between. It
    /// `is_prepaid` if the transaction has been admitted at its group already, so that a refusal would waste that.
    pub(super) fn refer(&self, handle: Handle, group: GroupId, is_prepaid: bool) -> Referral {
        let txn = Txn { tenant: self.tenant, ..Commit::refer(handle.id, handle.begun, group).into_txn() };
        let request = CommitRequest {
            group: self.own_fence(handle),
            txn,
            is_prepaid,
            max_result_bytes: 0,
            origin: None,
        };
        let (router, deadline) = (self.router.clone(), Instant::now() + REFERRAL_TIMEOUT);
        let fence = request.group;
        AbortOnDropHandle::new(tokio::task::spawn_local(async move {
            let outcome = router.commit(request, deadline).await;
            if matches!(&outcome, Err(Error::Unavailable { why, .. }) if why == STOPPED) {
                FOUND_STOPPED.with_borrow_mut(|found| found.insert(fence, Instant::now()));
            }
            outcome
        }))
    }

    /// The home's side. Unless this succeeds, the home must never send the transaction's commit.
    pub(super) async fn pass_fence(
        &self,
        handle: Handle,
        group: GroupId,
        earlier: Option<Referral>,
    ) -> Result<(), Status> {
        let has_read = earlier.is_some();
        let outcome = async {
            if let Some(earlier) = earlier {
                // A failure of some time ago says nothing about now, and nor does the refusal of new work.
                let is_old = earlier.is_finished();
                match earlier.await.expect("only dropping a referral ends it") {
                    Err(error) if is_old || matches!(error, Error::Overloaded { .. }) => {}
                    answer => return answer,
                }
            }
            self.refer(handle, group, has_read).await.expect("only dropping a referral ends it")
        };
        let outcome = tokio::time::timeout_at(self.deadline.into(), outcome).await;
        match outcome.unwrap_or(Err(Error::Deadline { sent: false })) {
            Ok(Outcome::Referred(to)) if to == group => Ok(()),
            Ok(_) => Err(errors::aborted("the transaction was cancelled while its node was out of reach")),
            Err(error) => Err(errors::failed(error, "Nothing was written. Run the transaction again.")),
        }
    }

    /// Any node's side. Decides for good a transaction that is not open here: unless its commit has reached its log
    /// already, it never will. `written` is the group for which the caller's commit is, and `results` is how many
    /// bytes of its results are wanted.
    pub(super) async fn settle(
        &self,
        handle: Handle,
        written: Option<GroupId>,
        results: usize,
        patience: Patience,
    ) -> Result<Outcome, Status> {
        let Issuer::Node { home, .. } = handle.issuer else {
            // Only its gateway knows its primary. So a cancellation in the group that this call writes proves nothing.
            let group = written.ok_or_else(errors::of_another_gateway)?;
            let outcome = self.cancel_listed(handle, group, results, patience).await?;
            return Some(outcome)
                .filter(|it| Fate::of(it) == Fate::Committed)
                .ok_or_else(errors::of_another_gateway);
        };
        let name = (handle.id, handle.begun);
        let mut outcome =
            match (self.cancel(name, self.fence_group(handle, home), 0, patience).await?, written) {
                (Outcome::Referred(group), _) => self.cancel(name, group, results, patience).await?,
                // A quiet group remembers for longer than a fence does. But if it has never seen the transaction, that
                // may have committed in another group.
                (Outcome::Forgotten, Some(group)) => {
                    match self.cancel(name, group, results, patience).await? {
                        Outcome::Cancelled => Outcome::Forgotten,
                        outcome => outcome,
                    }
                }
                (outcome, _) => outcome,
            };
        if let Outcome::Referred(primary) = outcome {
            outcome = self.cancel(name, primary, results, patience).await?;
        }
        self.learn(handle, &outcome);
        Ok(outcome)
    }

    /// Asks the group that a gateway has listed about its transaction, and then the primary if that group refers to one.
    pub(super) async fn cancel_listed(
        &self,
        handle: Handle,
        listed: GroupId,
        results: usize,
        patience: Patience,
    ) -> Result<Outcome, Status> {
        let cancel = async |group, id| self.cancel((id, handle.begun), group, results, patience).await;
        settle_listed(listed, handle.id, cancel).await
    }

    /// Asks one group's log about a transaction. If that log has not seen it, it never will take it.
    async fn cancel(
        &self,
        (id, begun): (TxnId, u64),
        group: GroupId,
        results: usize,
        patience: Patience,
    ) -> Result<Outcome, Status> {
        let unknown = |error| errors::failed(error, errors::MAY_STILL_COMMIT);
        self.node.confirmed_stamp(self.deadline).await.map_err(unknown)?;
        if begun > self.node.running_time() + MAX_SKEW {
            return Err(unknown(Error::Unavailable { why: errors::NOT_BEGUN.into(), sent: true }));
        }
        let txn = Txn { tenant: self.tenant, ..Commit::cancel(id, begun).into_txn() };
        let mut request =
            CommitRequest { group, txn, is_prepaid: false, max_result_bytes: results, origin: None };
        let give_up = match patience {
            Patience::Brief => self.deadline.min(Instant::now() + MAX_WAIT_FOR_ROOM),
            Patience::ToTheDeadline => self.deadline,
        };
        let mut pause = PAUSE_AFTER_REFUSAL;
        loop {
            let error = match self.router.commit(request.clone(), self.deadline).await {
                Ok(outcome) => return Ok(outcome),
                Err(error) => error,
            };
            // Shedding this would leave a client in doubt, although a majority can tell. A search that is slow is shed too.
            let is_shed = match error {
                Error::Overloaded { .. } => true,
                Error::Unavailable { .. } => patience == Patience::ToTheDeadline && !self.router.is_cut_off(),
                _ => false,
            };
            if !is_shed || Instant::now() + pause >= give_up {
                return Err(unknown(error));
            }
            tokio::time::sleep(pause).await;
            (request.is_prepaid, pause) = (true, MAX_PAUSE.min(2 * pause));
        }
    }

    /// Records what the log that decides the transaction has said.
    pub(super) fn learn(&self, handle: Handle, outcome: &Outcome) {
        if let Some(status) = Fate::of(outcome).status() {
            self.transactions.borrow_mut().record(handle.id, status);
        }
    }
}
