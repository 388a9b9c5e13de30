//! How a transaction begins, and how it ends other than by committing.

use bytes::Bytes;
use quorate_entity::pb;
use quorate_entity::pb::transaction_options::Mode;
use quorate_worker::uptime;
use tonic::Status;

use super::fence::Patience;
use super::{Call, errors};
use crate::auth::Access;
use crate::transaction::{Handle, Open, TxnStatus, unguessable};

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
        if !read_only {
            self.stamp().await?;
        }
        let begun = self.node.running_time();
        let partition = self.router.worker().first_partition();
        let (handle, bytes) =
            Handle::issue(self.database, self.node.id(), partition, begun, read_only, unguessable());
        self.transactions.borrow_mut().begin(handle.id, self.tenant, uptime());
        Ok((handle, bytes))
    }

    /// Ends a transaction, if it is open here.
    pub(super) fn close(&self, handle: Handle, status: TxnStatus) -> bool {
        let open = self.transactions.borrow_mut().close(handle.id, status);
        open.inspect(|open| self.drop_snapshot(open)).is_some()
    }

    /// Lets go of the snapshot of a transaction that has ended.
    pub(super) fn drop_snapshot(&self, open: &Open) {
        if let Some(snapshot) = open.held.snapshot {
            self.router.drop_snapshot(snapshot);
        }
    }

    /// How the transaction ended, if this worker knows.
    pub(super) fn status(&self, handle: Handle) -> Option<TxnStatus> {
        self.transactions.borrow_mut().status(handle.id)
    }

    /// How a read-write transaction that is not open here has ended, which the logs are made to decide if need be.
    /// It is [`TxnStatus::Sent`] only if they have forgotten.
    async fn fate(&self, handle: Handle, patience: Patience) -> Result<TxnStatus, Status> {
        if matches!(self.status(handle), None | Some(TxnStatus::Sent)) {
            self.settle(handle, None, 0, patience).await?;
        }
        Ok(self.status(handle).unwrap_or(TxnStatus::Sent))
    }

    /// Clients run a transaction again if this succeeds, so it does only for one that never commits. Its errors reach
    /// them as [`Method::failure`](super::Method::failure) says.
    pub(super) async fn rollback(&self) -> Result<pb::RollbackResponse, Status> {
        let handle = self.handle.expect("a rollback names a transaction");
        if self.close(handle, TxnStatus::RolledBack) || handle.read_only {
            return Ok(pb::RollbackResponse {});
        }
        match self.fate(handle, Patience::ToTheDeadline).await? {
            TxnStatus::Refused | TxnStatus::Abandoned | TxnStatus::RolledBack => Ok(pb::RollbackResponse {}),
            TxnStatus::Committed => Err(Status::unknown(
                "the transaction has committed, so it cannot be rolled back. Do not run it again.",
            )),
            TxnStatus::Sent => Err(errors::forgotten()),
        }
    }

    /// Why a read cannot be made in a transaction that is not open here.
    pub(super) async fn refuse_read(&self, handle: Handle) -> Status {
        let status = match self.status(handle) {
            Some(status) => status,
            None if handle.read_only => TxnStatus::Abandoned,
            None => match self.fate(handle, Patience::Brief).await {
                Ok(status) => status,
                Err(failure) => {
                    let advice = "the node that held this transaction is out of reach, or no longer knows it, and no \
                                  majority could say how it has ended. Nothing was read. Try again.";
                    return Status::new(failure.code(), advice);
                }
            },
        };
        match status {
            TxnStatus::Sent | TxnStatus::Committed => errors::ended("asked to commit"),
            TxnStatus::RolledBack => errors::ended("rolled back"),
            TxnStatus::Refused | TxnStatus::Abandoned => errors::not_open(),
        }
    }
}
