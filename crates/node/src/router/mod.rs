//! Takes a worker's reads and commits to a replica that can answer them, and serves those of other nodes.

mod floors;
mod search;
mod server;

use std::cell::{Cell, OnceCell};
use std::rc::Rc;
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::future::LocalBoxFuture;
use quorate_admission::{Class, Rejected, Request};
use quorate_cluster::Directory;
use quorate_entity::{Outcome, Reply};
use quorate_protocol::{GroupId, NodeId, Shard};
use quorate_transport::handshake::{Purpose, Transport};
use quorate_transport::rpc::Client;
use quorate_worker::{
    AttemptError, CommitRequest, Consistency, Permit, ReadRequest, ReadResult, SnapshotId, SnapshotUse,
    Worker, attention, in_own_task, uptime,
};
use tokio::task::spawn_local;
use tokio::time::timeout_at;

use crate::peer_rpc::WorkerRequest;
use crate::reachability::{NO_MAJORITY, Reachability};
use crate::{Config, Error};
pub(crate) use floors::Floors;

const KEEP_WARM_EVERY: Duration = Duration::from_secs(2);

/// A write that has left its client's node gets its slot within this time, or never. If its call is cancelled, or that
/// node is lost, nothing else stops it. So this is most of the margin in `docs/guarantees.md`.
pub const WRITE_LIFE: Duration = search::ROUTE_TIMEOUT;

/// Begins the life of a write, and returns its shortened deadline and when it expires. The life is counted from before `shorten`
/// looks for an unread cancellation, so a pause of the thread is either seen by that, or is a part of the life (bug 1070).
fn begin_life(
    deadline: Instant,
    shorten: impl FnOnce(Instant) -> Instant,
) -> (Instant, quorate_protocol::Instant) {
    let began = uptime();
    let deadline = shorten(deadline);
    (deadline, began + WRITE_LIFE.min(deadline.saturating_duration_since(Instant::now())))
}

type TransactionHandler = Box<dyn Fn(Bytes, quorate_protocol::Instant) -> LocalBoxFuture<'static, Bytes>>;

/// One worker's way to every group, wherever its replicas are.
pub struct Router {
    me: NodeId,
    worker: Rc<Worker>,
    config: Arc<Config>,
    directory: Arc<Directory>,
    reachability: Arc<Reachability>,
    floors: Arc<Floors>,
    client: Arc<Client>,
    /// When another region last had no room for this worker's overflow.
    overflow_refused: Cell<Option<Instant>>,
    transactions: OnceCell<TransactionHandler>,
}

impl Router {
    pub(crate) fn start(
        worker: Rc<Worker>,
        config: Arc<Config>,
        directory: Arc<Directory>,
        reachability: Arc<Reachability>,
        floors: Arc<Floors>,
        transport: Arc<Transport>,
    ) -> Rc<Router> {
        LazyLock::force(&search::OVERFLOWED);
        let me = worker.options().me;
        let client = Client::new(
            me,
            Purpose::Requests(worker.first_partition()),
            quorate_worker::wake_for,
            transport,
            directory.clone(),
        );
        let (overflow_refused, transactions) = Default::default();
        let router = Rc::new(Router {
            me,
            worker,
            config,
            directory,
            reachability,
            floors,
            client,
            overflow_refused,
            transactions,
        });
        spawn_local(router.clone().keep_connections_warm());
        router
    }

    /// Stays connected to the nodes that share this worker's shards, since requests go there when this node cannot
    /// serve them.
    async fn keep_connections_warm(self: Rc<Self>) {
        loop {
            let peers = self.worker.drivers().flat_map(|driver| driver.look(|host, _| host.peers()));
            peers.for_each(|peer| self.client.keep_warm(peer));
            tokio::time::sleep(KEEP_WARM_EVERY).await;
        }
    }

    /// The worker that this router belongs to.
    pub fn worker(&self) -> &Rc<Worker> {
        &self.worker
    }

    /// Whether no majority of the regions is in reach.
    pub fn is_cut_off(&self) -> bool {
        self.reachability.is_cut_off()
    }

    fn shard_of(&self, group: GroupId) -> Shard {
        group.shard(self.config.cluster.shards)
    }

    /// Reads one group. It may be dropped at any time.
    pub async fn read(&self, request: ReadRequest, deadline: Instant) -> Result<ReadResult, Error> {
        let (tenant, request) = (request.read.tenant(), &Arc::new(request));
        let SnapshotUse::Reuse(snapshot) = request.snapshot else {
            let floor =
                (request.consistency == Consistency::Snapshot).then(|| self.floors.get(request.group));
            let attempt = |node, is_overflow, deadline| async move {
                match floor {
                    Some(floor) => {
                        Box::pin(self.read_from_floor(node, request, floor, is_overflow, deadline)).await
                    }
                    None => self.read_at(node, request, is_overflow, deadline).await,
                }
            };
            return self.route(tenant, self.shard_of(request.group), false, deadline, attempt).await;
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

    async fn read_at(
        &self,
        node: NodeId,
        request: &Arc<ReadRequest>,
        is_overflow: bool,
        deadline: Instant,
    ) -> Result<ReadResult, AttemptError> {
        // A bit may have flipped in the request or in the reply while either was waiting, here or at the other node.
        let checked = |result: ReadResult| {
            result.0.answers(&request.read).then_some(result).ok_or(AttemptError::Elsewhere)
        };
        if node == self.me {
            return self.worker.read(request, deadline).await.and_then(checked);
        }
        let question = WorkerRequest::Read { request: request.clone(), is_overflow };
        let (client, worker, tenant) = (self.client.clone(), self.worker.clone(), request.read.tenant());
        // The reply must be counted when it arrives, which may be seconds before its connection's task runs.
        let asking = async move {
            let (mut reply, snapshot): ReadResult = question.ask(&client, node, deadline).await?;
            reply.body = worker.count_reply(tenant, reply.body).await?;
            Ok((reply, snapshot))
        };
        Box::pin(in_own_task(asking)).await.and_then(checked)
    }

    /// Reads a later batch of a query, which must show one state together with the earlier ones. It comes from their
    /// `snapshot`, which a client has named, or from the present state of any replica, if their results are the same in
    /// that. The snapshot is tried first, unless `is_present_first`.
    ///
    /// It fails with [`Error::SnapshotLost`] if the snapshot is gone, and the results have changed.
    pub async fn read_later_batch(
        &self,
        request: ReadRequest,
        snapshot: Option<SnapshotId>,
        is_present_first: bool,
        deadline: Instant,
    ) -> Result<ReadResult, Error> {
        let request = request.with(|it| it.read = it.read.clone().in_one_state());
        let (give_up, mut failure) =
            (deadline.min(Instant::now() + search::ROUTE_TIMEOUT), Error::SnapshotLost);
        let out_of_time = || match give_up < deadline {
            true => Error::Unavailable {
                why: "the query's next batch could not be read in time".into(),
                sent: false,
            },
            false => Error::Deadline { sent: false },
        };
        let mut has_changed = false;
        if let Some(snapshot) = snapshot.filter(|snapshot| self.directory.member(snapshot.node).is_some()) {
            if is_present_first {
                // The snapshot needs no majority, so it must be left most of the time.
                let share = give_up.saturating_duration_since(Instant::now()) / 3;
                match self.read(request.clone(), Instant::now() + share).await {
                    Ok(answer) if !answer.0.is_other_state => {
                        self.drop_snapshot(snapshot);
                        return Ok(answer);
                    }
                    answer => has_changed = answer.is_ok(),
                }
            }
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
                    let holder = self.directory.name(snapshot.node);
                    let why = format!(
                        "{holder} holds the state that this query shows, and does not answer: if that lasts, run the query again"
                    );
                    failure = Error::Unavailable { why, sent: false };
                }
                _ => {}
            }
        }
        if has_changed {
            return Err(failure);
        }
        match self.read(request, give_up).await {
            Ok((Reply { is_other_state: true, .. }, _)) => Err(failure),
            // The earlier batches are too long to be read again in one request.
            Err(Error::Invalid(_)) => Err(failure),
            Err(Error::Deadline { .. }) => Err(out_of_time()),
            answer => answer,
        }
    }

    /// Has a transaction decided. It may be dropped at any time, after which the transaction may still commit.
    /// But it gets its slot by the `deadline`, and within [`WRITE_LIFE`] of being sent, or not at all.
    pub async fn commit(&self, request: CommitRequest, deadline: Instant) -> Result<Outcome, Error> {
        self.commit_for_client(request, deadline, |deadline| deadline).await
    }

    /// The same, for a client whose cancellation may be lying unread. `shorten` takes the time for which it may have off the
    /// deadline. Nothing may wait between that and the start of the write's life, or the wait would go uncounted (bug 1040).
    pub async fn commit_for_client(
        &self,
        request: CommitRequest,
        deadline: Instant,
        shorten: impl FnOnce(Instant) -> Instant,
    ) -> Result<Outcome, Error> {
        let (tenant, bytes, request) = (request.txn.tenant, request.txn.body.len(), &request);
        let (is_large, mut _permit) = (bytes > self.worker.options().protocol.large_entry, None);
        if is_large {
            let permit = self
                .admit_unless_cut_off(Request::new(Class::LargeRoute, tenant).holding(bytes).by(deadline));
            _permit = Some(
                Box::pin(permit).await?.ok_or(Error::Unavailable { why: NO_MAJORITY.into(), sent: false })?,
            );
        }
        // The call may have been cancelled while this thread was held up.
        attention::caught_up().await;
        let (deadline, expires) = begin_life(deadline, shorten);
        let attempt = |node, is_overflow, _| async move {
            if node == self.me {
                return self.worker.commit(request.clone(), expires).await;
            }
            WorkerRequest::Commit { request: request.clone(), is_overflow }
                .ask_until(&self.client, node, expires)
                .await
        };
        let routed = self.route(tenant, self.shard_of(request.group), is_large, deadline, attempt).await;
        let outcome: Bytes = routed.map_err(|error| match error {
            // Commits that cannot be decided have taken the replica's room, so trying again soon would not help.
            Error::Overloaded { rejected, sent, .. }
                if rejected.class == Class::LargeCommit && self.reachability.is_cut_off() =>
            {
                Error::Unavailable { why: NO_MAJORITY.into(), sent }
            }
            error => error,
        })?;
        Outcome::decode(&outcome).map_err(|error| Error::Unavailable { why: error.to_string(), sent: true })
    }

    /// Waits for admission, but returns `None` if no majority is in reach. A large request must not wait then,
    /// because routing needs nearly all of the five seconds within which its client should hear.
    pub async fn admit_unless_cut_off(&self, request: Request) -> Result<Option<Permit>, Error> {
        tokio::select! {
            biased;
            permit = self.worker.admission().admit(request) => permit.map(Some).map_err(|why| self.refusal(why)),
            () = self.reachability.cut_off() => Ok(None),
        }
    }

    /// Lets a snapshot go before it expires.
    pub fn drop_snapshot(&self, snapshot: SnapshotId) {
        match snapshot.node == self.me {
            true => self.worker.drop_snapshot(snapshot),
            false => self.client.tell(snapshot.node, &WorkerRequest::DropSnapshot(snapshot)),
        }
    }

    /// Lets a transaction's snapshot go, and fails unless it was still kept. A node drops the snapshots of a copy that it
    /// finds wrong, and a commit is checked only by versions. So only this keeps what was read from such a copy out of the log.
    pub async fn take_snapshot(&self, snapshot: SnapshotId, deadline: Instant) -> Result<(), Error> {
        let was_kept = if snapshot.node == self.me {
            self.worker.take_snapshot(snapshot).await
        } else {
            let deadline = deadline.min(Instant::now() + search::ROUTE_TIMEOUT);
            let question = WorkerRequest::TakeSnapshot(snapshot);
            let asking = timeout_at(deadline.into(), question.ask(&self.client, snapshot.node, deadline));
            Box::pin(asking).await == Ok(Ok(true))
        };
        was_kept.then_some(()).ok_or(Error::SnapshotLost)
    }

    /// Asks another node about a transaction. It fails within about half a second if that node is dead or paused.
    /// The question `expires` on the boot clock, which also runs while a machine is suspended.
    pub async fn ask_about_transaction(
        &self,
        to: NodeId,
        question: Bytes,
        expires: quorate_protocol::Instant,
    ) -> Option<Bytes> {
        self.directory.member(to)?;
        let question = WorkerRequest::Transaction(question);
        let asking = question.ask_until(&self.client, to, expires);
        tokio::time::timeout(expires.since(uptime()), asking).await.ok()?.ok()
    }

    /// Registers what answers [`Router::ask_about_transaction`]. The handler is told when the question expires on this node's boot clock.
    pub fn answer_about_transactions(
        &self,
        handler: impl Fn(Bytes, quorate_protocol::Instant) -> LocalBoxFuture<'static, Bytes> + 'static,
    ) {
        assert!(self.transactions.set(Box::new(handler)).is_ok(), "a worker has one table of transactions");
    }

    /// The error for a request that this node's own admission control has refused.
    pub fn refusal(&self, rejected: Rejected) -> Error {
        self.refusal_by(self.me, rejected, false)
    }

    fn refusal_by(&self, node: NodeId, rejected: Rejected, sent: bool) -> Error {
        Error::Overloaded { node: self.directory.name(node), rejected, sent }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug 1070.
    #[test]
    fn a_pause_after_the_last_look_for_a_cancellation_is_a_part_of_the_writes_life() {
        let mut looked = uptime();
        let (_, expires) = begin_life(Instant::now() + 100 * WRITE_LIFE, |deadline| {
            looked = uptime();
            std::thread::sleep(Duration::from_millis(10));
            deadline
        });
        assert!(expires <= looked + WRITE_LIFE);
    }
}
