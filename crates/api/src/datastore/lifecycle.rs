//! How a transaction begins, and how it ends other than by committing.

use bytes::Bytes;
use quorate_call::errors;
use quorate_call::options::is_read_only;
use quorate_entity::{Outcome, pb};
use quorate_protocol::TxnId;
use quorate_txn::home::Writes;
use quorate_txn::{Issuer, Terms, id_of_check};
use quorate_worker::uptime;
use tonic::Status;

use super::Call;
use super::fence::Patience;
use super::home::Way;
use crate::auth::Access;
use crate::transaction::{Handle, Open, TxnStatus, unguessable};

/// How many ids are tried for one whose fence is not stopped.
const MAX_DRAWS: usize = 64;

impl Call<'_> {
    /// Opens a transaction with this worker as its home, and returns it with the bytes by which its client names it.
    pub(super) async fn begin(&self, options: pb::TransactionOptions) -> Result<(Handle, Bytes), Status> {
        // A reader's transactions are read-only, because any other kind may put a cancellation in a log.
        let (read_only, read_time) =
            (is_read_only(&options) || self.is_reader(), quorate_call::options::of_transaction(&options)?);
        if let Some(time) = read_time {
            Box::pin(self.at_time(None, time)).await?;
        }
        if !read_only {
            self.settle_previous(&options).await?;
            self.stamp().await?;
        }
        let begun = self.node.running_time();
        let issuer = Issuer::Node { home: self.node.id(), partition: self.router.worker().first_partition() };
        let draw = || {
            Handle::new(self.database, Terms { issuer, begun, read_only, read_time, secret: unguessable() })
        };
        let is_usable = |&handle: &Handle| read_only || !self.has_stopped_fence(handle);
        let handle = std::iter::repeat_with(draw).take(MAX_DRAWS).find(is_usable).unwrap_or_else(draw);
        self.transactions.borrow_mut().begin(handle.id, self.tenant, uptime()).is_provisional =
            !read_only && self.reads_provisionally();
        Ok((handle, handle.to_bytes(self.database)))
    }

    /// Whether the caller's token asks for provisional reads.
    fn reads_provisionally(&self) -> bool {
        self.pass.is_some_and(|pass| pass.grant.reads_provisionally(false))
    }

    /// Whether the caller's token allows no writes.
    pub(super) fn is_reader(&self) -> bool {
        self.pass.is_some_and(|pass| pass.grant.access < Access::Write)
    }

    /// The transaction's key in this worker's table.
    pub(super) fn key(&self, handle: Handle) -> TxnId {
        self.caller
            .errand()
            .and_then(|errand| errand.ticket)
            .map_or(handle.id, |ticket| ticket.key(handle.id))
    }

    pub(super) fn is_open(&self, handle: Handle) -> bool {
        self.transactions.borrow_mut().touch(self.key(handle), uptime()).is_some()
    }

    /// Ends a transaction, if it is open here.
    pub(super) fn close(&self, handle: Handle, status: TxnStatus) -> bool {
        let open = self.transactions.borrow_mut().close(self.key(handle), status);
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
        let open = self.transactions.borrow_mut().close(self.key(handle), TxnStatus::RolledBack);
        if let Some(open) = open {
            if open.is_provisional && open.group.is_some() && !open.is_checked() {
                let record = |status| self.transactions.borrow_mut().record(handle.id, status);
                record(TxnStatus::Unconfirmed);
                Box::pin(self.check_reads(handle, open)).await?;
                record(TxnStatus::RolledBack);
            } else {
                self.drop_snapshot(&open);
            }
            return Ok(pb::RollbackResponse {});
        } else if handle.read_only {
            return Ok(pb::RollbackResponse {});
        }
        if self.transactions.borrow().has_lapsed(handle.id) {
            return Err(errors::reads_unconfirmed());
        }
        let known = self.status(handle);
        let was_told = known == Some(TxnStatus::Committed);
        match self.fate(handle, Patience::ToTheDeadline).await? {
            // Its reads are lost with its home, and no other call has told its program that it is aborted.
            TxnStatus::Abandoned if known.is_none() && self.reads_provisionally() => {
                self.transactions.borrow_mut().record(handle.id, TxnStatus::Unconfirmed);
                Err(errors::reads_unconfirmed())
            }
            TxnStatus::Refused | TxnStatus::Abandoned | TxnStatus::RolledBack => Ok(pb::RollbackResponse {}),
            TxnStatus::Unconfirmed => Err(errors::reads_unconfirmed()),
            TxnStatus::Committed if was_told => Err(errors::has_committed()),
            TxnStatus::Committed => Err(errors::turns_out_committed()),
            TxnStatus::Sent => Err(errors::forgotten()),
        }
    }

    /// Has the log check the provisional reads of a transaction that has been rolled back.
    async fn check_reads(&self, handle: Handle, open: Open) -> Result<(), Status> {
        let way = Way::Single(id_of_check(handle.id));
        match self.commit_at_home(way, Some(open), Writes::One(None, Vec::new()), 0).await {
            Ok(Outcome::Committed(_)) => Ok(()),
            _ => Err(errors::reads_unconfirmed()),
        }
    }

    /// Why a read cannot be made in a transaction that is not open here.
    pub(super) async fn refuse_read(&self, handle: Handle) -> Status {
        let status = match self.status(handle) {
            // The gateway knows whether it has sent a commit, and words the error itself.
            _ if self.caller.errand().is_some() => TxnStatus::Abandoned,
            Some(status) => status,
            None if handle.read_only => TxnStatus::Abandoned,
            None if matches!(handle.issuer, Issuer::Gateway { .. }) => return errors::of_another_gateway(),
            None => match Box::pin(self.fate(handle, Patience::Brief)).await {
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
            TxnStatus::RolledBack | TxnStatus::Unconfirmed => errors::ended("rolled back"),
            TxnStatus::Refused => errors::after_refusal(),
            TxnStatus::Abandoned => errors::not_open(),
        }
    }
}
