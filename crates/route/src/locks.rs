//! Reads and commits that meet the intent of a transaction over several groups. They wait for it, and settle it if that takes long.

use std::sync::Arc;
use std::time::{Duration, Instant};

use quorate_entity::{Check, Heed, Holder, Outcome, Read};
use quorate_protocol::{GroupId, Txn};
use quorate_txn::spanning::{Logs, settle};

use crate::{
    CommitRequest, Consistency, Error, ROUTE_TIMEOUT, ReadRequest, ReadResult, Replicas, Router, SnapshotUse,
    WriteLife,
};

/// A read waits this long for one intent. That is enough for a commit from the farthest region, and ends before the read is hedged.
pub const WAIT_FOR_INTENT: Duration = Duration::from_millis(900);
/// A small commit waits for one in this many of the intents that it meets, and is otherwise sent again at once. If it always
/// waited, the next Lock would always come first from a region that is nearer to the group's leader.
const WAIT_EVERY: usize = 4;

/// The logs, for the steps that free a group. They must be sent by this time.
///
/// No project is charged for those, since a refusal would keep the group locked. The Locks have paid.
pub struct Settler<'a, R>(pub &'a Router<R>, pub Instant);

impl<R: Replicas> Logs for Settler<'_, R> {
    type Error = Error;

    async fn send(&self, group: GroupId, txn: Txn) -> Result<Outcome, Error> {
        let request = CommitRequest { origin: None, group, txn, is_prepaid: true, max_result_bytes: 0 };
        self.0.propose(&request, false, WriteLife::begin(|| self.1)).await
    }
}

/// The error of a request that has failed while it was held up. Only the caller's own `deadline` is reported as such.
fn held_up(error: Error, deadline: Instant, sent: bool) -> Error {
    const LOCKED: &str = "transactions over several groups have kept this one locked";
    match error {
        Error::Deadline { .. } if Instant::now() >= deadline => Error::Deadline { sent },
        Error::Deadline { .. } => Error::Unavailable { why: LOCKED.into(), sent },
        Error::Unavailable { why, .. } => Error::Unavailable { why: format!("{LOCKED}, and {why}"), sent },
        Error::Overloaded { node, rejected, .. } => Error::Overloaded { node, rejected, sent },
        error => error,
    }
}

impl<R: Replicas> Router<R> {
    /// Waits until a group no longer has this transaction's intent. It is false after [`WAIT_FOR_INTENT`].
    pub async fn await_release(
        &self,
        group: GroupId,
        holder: Holder,
        deadline: Instant,
    ) -> Result<bool, Error> {
        let read = Read::check(holder.tenant, group, Check::of_version(Heed::WaitFor(holder.txn)));
        match self
            .read(ReadRequest::new(group, Consistency::Current, SnapshotUse::None, read), deadline)
            .await
        {
            Err(Error::Locked(_)) => Ok(false),
            answer => answer.map(|_| true),
        }
    }

    /// Goes on with a read that has waited for an intent in vain.
    pub(crate) async fn read_behind(
        &self,
        holder: Holder,
        request: &Arc<ReadRequest>,
        deadline: Instant,
    ) -> Result<ReadResult, Error> {
        if let Heed::Report(_) | Heed::WaitFor(_) = request.read.heed() {
            return Err(Error::Locked(holder));
        }
        let _waiting = quorate_trace::wait(quorate_trace::Wait::Lock);
        let give_up = deadline.min(Instant::now() + ROUTE_TIMEOUT - WAIT_FOR_INTENT);
        let (tenant, shard) = (request.read.tenant(), self.replicas.shard_of(request.group));
        let failed = |error| held_up(error, deadline, false);
        settle(&Settler(self, give_up), holder, request.group).await.map_err(failed)?;
        let request = &Arc::new(request.with(|it| it.behind = Some(holder.txn)));
        let attempt = |node, is_overflow, deadline| self.read_once(node, request, is_overflow, deadline);
        self.route(tenant, shard, false, give_up, attempt).await.map_err(failed)
    }

    /// Sends a commit that has met an intent again, within its `life`. One copy's answer says nothing of a hedge's, so a
    /// failure always leaves it in doubt.
    pub(crate) async fn commit_behind(
        &self,
        mut holder: Holder,
        request: &CommitRequest,
        is_large: bool,
        life: WriteLife,
    ) -> Result<Outcome, Error> {
        let _waiting = quorate_trace::wait(quorate_trace::Wait::Lock);
        let (rest, mut tries) = (WriteLife::received(life.expires()), 0usize);
        let failed = |error| held_up(error, life.deadline(), true);
        loop {
            if (is_large || tries.is_multiple_of(WAIT_EVERY))
                && !self.await_release(request.group, holder, rest.deadline()).await.map_err(failed)?
            {
                settle(&Settler(self, rest.deadline()), holder, request.group).await.map_err(failed)?;
            }
            (holder, tries) = match self.propose(request, is_large, rest).await.map_err(failed)? {
                Outcome::Blocked(holder) => (holder, tries + 1),
                outcome => return Ok(outcome),
            };
        }
    }
}
