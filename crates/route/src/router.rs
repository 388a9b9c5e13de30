//! Whole reads and commits, made of attempts at single replicas.

use std::cell::Cell;
use std::sync::{Arc, LazyLock};
use std::time::Instant;

use quorate_admission::Rejected;
use quorate_entity::{Outcome, Reply};
use quorate_protocol::NodeId;
use tokio::time::timeout_at;

use crate::{
    AttemptError, CommitRequest, Consistency, Error, Floors, ReadRequest, ReadResult, Replicas, SnapshotId,
    SnapshotUse, Vantage, WriteLife, search,
};

/// One thread's way to every group, wherever its replicas are.
pub struct Router<R> {
    pub(crate) replicas: R,
    /// What snapshot reads have shown through this process.
    pub floors: Arc<Floors>,
    /// When another region last had no room for this thread's overflow.
    pub(crate) overflow_refused: Cell<Option<Instant>>,
    /// When a node last refused a request because its links were full.
    pub(crate) links_refused: Cell<Option<Instant>>,
    pub(crate) budget: crate::RetryBudget,
}

impl<R: Vantage> Router<R> {
    /// The routers of one process share their `floors`.
    pub fn new(replicas: R, floors: Arc<Floors>) -> Router<R> {
        LazyLock::force(&search::OVERFLOWED);
        let budget = crate::RetryBudget::new(Instant::now());
        Router { replicas, floors, overflow_refused: Cell::new(None), links_refused: Cell::new(None), budget }
    }

    /// What the router chooses among.
    pub fn replicas(&self) -> &R {
        &self.replicas
    }

    /// Takes note of a request that has been answered without the router. It adds to the budget as any other does.
    pub fn note_answer(&self) {
        self.budget.note_answer();
    }

    /// Whether no majority of the regions is in reach.
    pub fn is_cut_off(&self) -> bool {
        self.replicas.is_cut_off()
    }

    /// The error for a request that a node's admission control has refused.
    pub fn refusal_by(&self, node: NodeId, rejected: Rejected, sent: bool) -> Error {
        Error::Overloaded { node: self.replicas.directory().name(node), rejected, sent }
    }
}

impl<R: Replicas> Router<R> {
    /// Reads one group. It may be dropped at any time.
    pub async fn read(&self, request: ReadRequest, deadline: Instant) -> Result<ReadResult, Error> {
        let (tenant, request) = (request.read.tenant(), &Arc::new(request));
        let SnapshotUse::Reuse(snapshot) = request.snapshot else {
            let attempt = |node, is_overflow, deadline| self.read_once(node, request, is_overflow, deadline);
            let holder = match self
                .route(tenant, self.replicas.shard_of(request.group), false, deadline, attempt)
                .await
            {
                Err(Error::Locked(holder)) => holder,
                result => return result,
            };
            return Box::pin(self.read_behind(holder, request, deadline)).await;
        };
        match Box::pin(timeout_at(deadline.into(), self.read_at(snapshot.node, request, false, deadline)))
            .await
        {
            Ok(Err(AttemptError::Refused(rejected))) => Err(self.refusal_by(snapshot.node, rejected, false)),
            Ok(Err(AttemptError::TooMuchWork)) => Err(Error::too_much_work()),
            Ok(result) => result.map_err(|_| Error::SnapshotLost),
            Err(_) => Err(Error::Deadline { sent: false }),
        }
    }

    pub(crate) async fn read_at(
        &self,
        node: NodeId,
        request: &Arc<ReadRequest>,
        is_overflow: bool,
        deadline: Instant,
    ) -> Result<ReadResult, AttemptError> {
        let result = self.replicas.read(node, request, is_overflow, deadline).await?;
        if matches!(request.consistency, Consistency::Snapshot | Consistency::Newest)
            || request.read.may_lag()
        {
            self.note_source(self.replicas.shard_of(request.group), node);
        }
        // A bit may have flipped in the request or in the reply while either was waiting, here or at the other node.
        result.0.answers(&request.read).then_some(result).ok_or(AttemptError::Elsewhere)
    }

    /// Reads a later batch of a query, by a read that refuses any state which does not fit the earlier ones. It comes from their
    /// `snapshot`, which a client has named, or from the present state of any replica, if their results are the same in
    /// that. The snapshot is tried first.
    ///
    /// It fails with [`Error::SnapshotLost`] if the snapshot is gone, and the results have changed.
    pub async fn read_later_batch(
        &self,
        request: ReadRequest,
        snapshot: Option<SnapshotId>,
        deadline: Instant,
    ) -> Result<ReadResult, Error> {
        let (give_up, mut failure) =
            (deadline.min(Instant::now() + search::ROUTE_TIMEOUT), Error::SnapshotLost);
        let out_of_time = || match give_up < deadline {
            true => Error::Unavailable {
                why: "the query's next batch could not be read in time".into(),
                sent: false,
            },
            false => Error::Deadline { sent: false },
        };
        if let Some(snapshot) =
            snapshot.filter(|snapshot| self.replicas.directory().member(snapshot.node).is_some())
        {
            let again = Arc::new(request.with(|it| it.snapshot = SnapshotUse::Reuse(snapshot)));
            let answer =
                timeout_at(give_up.into(), self.read_at(snapshot.node, &again, false, give_up)).await;
            match answer.map_err(|_| out_of_time())? {
                Ok(answer) if !answer.0.is_other_state => return Ok(answer),
                Err(AttemptError::Refused(rejected)) => {
                    return Err(self.refusal_by(snapshot.node, rejected, false));
                }
                Err(AttemptError::TooMuchWork) => return Err(Error::too_much_work()),
                Err(AttemptError::Unreachable { .. }) => {
                    let holder = self.replicas.directory().name(snapshot.node);
                    let why = format!(
                        "{holder} holds the state that this query shows, and does not answer: if that lasts, run the query again"
                    );
                    failure = Error::Unavailable { why, sent: false };
                }
                _ => {}
            }
        }
        match self.read(request, give_up).await {
            Ok((Reply { is_other_state: true, .. }, _)) => Err(failure),
            // The earlier batches are too long to be read again in one request.
            Err(Error::Invalid(_)) => Err(failure),
            Err(Error::Deadline { .. }) => Err(out_of_time()),
            answer => answer,
        }
    }

    /// Has a transaction decided. It may be dropped at any time, after which the transaction may still commit, but only
    /// within its `life`. One that `is_large` is hedged later. If it `waits` for locks, its outcome is never [`Outcome::Blocked`].
    pub async fn commit(
        &self,
        request: &CommitRequest,
        is_large: bool,
        waits: bool,
        life: WriteLife,
    ) -> Result<Outcome, Error> {
        let holder = match self.propose(request, is_large, life).await? {
            Outcome::Blocked(holder) if waits => holder,
            outcome => return Ok(outcome),
        };
        Box::pin(self.commit_behind(holder, request, is_large, life)).await
    }

    pub(crate) async fn propose(
        &self,
        request: &CommitRequest,
        is_large: bool,
        life: WriteLife,
    ) -> Result<Outcome, Error> {
        let attempt = |node, is_overflow, _| self.replicas.commit(node, request, is_overflow, life);
        let shard = self.replicas.shard_of(request.group);
        let outcome = self.route(request.txn.tenant, shard, is_large, life.deadline(), attempt).await?;
        Outcome::decode(&outcome).map_err(|error| Error::Unavailable { why: error.to_string(), sent: true })
    }

    /// Lets a snapshot go before it expires.
    pub fn drop_snapshot(&self, snapshot: SnapshotId) {
        self.replicas.drop_snapshot(snapshot)
    }
}
