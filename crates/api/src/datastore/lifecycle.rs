//! How a transaction begins, and how it ends other than by committing.

use bytes::Bytes;
use quorate_entity::pb::transaction_options::Mode;
use quorate_entity::{Commit, Outcome, pb};
use quorate_node::Error;
use quorate_protocol::{GroupId, Txn};
use quorate_worker::{CommitRequest, uptime};
use tonic::Status;

use super::{Call, errors};
use crate::auth::Access;
use crate::transaction::{Handle, Open, TxnStatus};

/// How far ahead of ours another node's stamps may be, in microseconds. A stamp from the far future
/// would make a group forget the outcomes that it keeps.
const MAX_SKEW: u64 = 60_000_000;

/// The advice for a commit whose outcome is not known.
pub const MAY_STILL_COMMIT: &str =
    "The write may still commit. Send the same commit again; it applies at most once.";

/// Whether the options ask for a read-only transaction.
pub fn is_read_only(options: pb::TransactionOptions) -> Result<bool, Status> {
    match options.mode {
        Some(Mode::ReadOnly(only)) if only.read_time.is_some() => Err(errors::read_time()),
        mode => Ok(matches!(mode, Some(Mode::ReadOnly(_)))),
    }
}

impl Call<'_> {
    /// Opens a transaction with this worker as its home, and returns it with the bytes by which its client names it.
    pub(super) async fn begin(&self, options: pb::TransactionOptions) -> Result<(Handle, Bytes), Status> {
        // A reader's transactions are read-only, because any other kind may put a cancellation in a log.
        let read_only =
            is_read_only(options)? || self.pass.is_some_and(|pass| pass.grant.access < Access::Write);
        let begun = if read_only { self.node.stamp() } else { self.stamp().await? };
        let partition = self.router.worker().first_partition();
        let (handle, bytes) = Handle::issue(self.database, self.node.id(), partition, begun, read_only);
        self.transactions.borrow_mut().begin(handle.id, self.tenant, uptime())?;
        Ok((handle, bytes))
    }

    /// Ends a transaction, if it is open here.
    pub(super) fn close(&self, handle: Handle, status: TxnStatus) -> bool {
        let open = self.transactions.borrow_mut().close(handle.id, status);
        open.inspect(|open| self.drop_snapshot(open)).is_some()
    }

    /// Lets go of the snapshot of a transaction that has ended.
    pub(super) fn drop_snapshot(&self, open: &Open) {
        if let Some(snapshot) = open.snapshot {
            self.router.drop_snapshot(snapshot);
        }
    }

    /// How the transaction ended, if this worker knows.
    pub(super) fn status(&self, handle: Handle) -> Option<TxnStatus> {
        self.transactions.borrow_mut().status(handle.id)
    }

    /// Clients run a transaction again if this succeeds, so it does only for one that never commits.
    pub(super) async fn rollback(&self) -> Result<pb::RollbackResponse, Status> {
        let handle = self.handle.expect("a rollback names a transaction");
        if self.close(handle, TxnStatus::RolledBack) || handle.read_only {
            return Ok(pb::RollbackResponse {});
        }
        let committed = match self.status(handle) {
            Some(TxnStatus::Refused(_) | TxnStatus::Abandoned | TxnStatus::RolledBack) => false,
            Some(TxnStatus::Finished) => true,
            Some(TxnStatus::Sent(group)) => match self.settle(handle, group, 0).await? {
                Outcome::Committed(_) => true,
                Outcome::Forgotten => return Err(cannot_tell()),
                _ => false,
            },
            None => return Err(cannot_tell()),
        };
        if committed { Err(errors::ended("committed")) } else { Ok(pb::RollbackResponse {}) }
    }

    /// Asks one group's log about a transaction. If that log has not seen it, it never will take it.
    /// Another group's log still might. `results` is how many bytes of its results are wanted.
    pub(super) async fn cancel(
        &self,
        handle: Handle,
        group: GroupId,
        results: usize,
    ) -> Result<Outcome, Status> {
        let unknown = |error| errors::failed(error, MAY_STILL_COMMIT);
        if handle.begun > self.node.confirmed_stamp(self.deadline).await.map_err(unknown)? + MAX_SKEW {
            let why = "by this node's clock, the transaction has not begun yet".into();
            return Err(unknown(Error::Unavailable { why, sent: true }));
        }
        let txn = Txn { tenant: self.tenant, ..Commit::cancel(handle.id, handle.begun).into_txn() };
        let request = CommitRequest { group, txn, is_prepaid: false, max_result_bytes: results };
        self.router.commit(request, self.deadline).await.map_err(unknown)
    }

    /// Decides for good a transaction that is not open here, and whose commit is for `group`.
    pub(super) async fn settle(
        &self,
        handle: Handle,
        group: GroupId,
        results: usize,
    ) -> Result<Outcome, Status> {
        let outcome = self.cancel(handle, group, results).await?;
        // Any other outcome shows that the home has sent its one commit, and to this group.
        if matches!(outcome, Outcome::Cancelled) && self.status(handle).is_none() {
            self.raise_fence(handle).await?;
        }
        self.learn(handle, group, &outcome);
        Ok(outcome)
    }

    /// Records what a group's log has said of the transaction.
    pub(super) fn learn(&self, handle: Handle, group: GroupId, outcome: &Outcome) {
        let status = match outcome {
            Outcome::Committed(_) | Outcome::Forgotten => TxnStatus::Sent(group),
            _ => TxnStatus::Refused(group),
        };
        self.transactions.borrow_mut().record(handle.id, status);
    }

    /// Why a read cannot be made in a transaction that is not open here.
    pub(super) async fn refuse_read(&self, handle: Handle, group: GroupId) -> Status {
        match self.status(handle) {
            Some(TxnStatus::Sent(_) | TxnStatus::Finished) => errors::ended("asked to commit"),
            Some(TxnStatus::RolledBack) => errors::ended("rolled back"),
            Some(TxnStatus::Refused(_) | TxnStatus::Abandoned) => errors::not_open(),
            None if handle.read_only => errors::not_open(),
            // The home has restarted, so the transaction never opens again, and waiting would not help. Its
            // commit may have been sent before. This log knows only of its own group, so no status is recorded.
            None if handle.home == self.node.id() => match self.cancel(handle, group, 0).await {
                Ok(Outcome::Committed(_) | Outcome::Forgotten) => errors::ended("asked to commit"),
                Ok(_) => errors::not_open(),
                Err(status) => status,
            },
            None => Status::unavailable(
                "the node that holds this transaction is out of reach. This call did nothing. Try again, or \
                 run the transaction again if you have not sent its commit.",
            ),
        }
    }
}

/// Not `UNAVAILABLE`: clients would ask again for as long as the home is away.
fn cannot_tell() -> Status {
    Status::failed_precondition(
        "the node that held this transaction is out of reach, or no longer knows it. If you never sent its commit, \
         nothing was written. If you did, send the same commit again to learn the outcome.",
    )
}
