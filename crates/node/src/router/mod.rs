//! Takes a worker's reads and commits to a replica that can answer them, and serves those of other nodes.

mod bookmark;
mod changes;
mod courier;
mod cuts;
mod gather;
mod peers;
mod scatter;
mod server;
mod unfinished;
mod watch;

use std::cell::OnceCell;
use std::ops::Deref;
use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::future::LocalBoxFuture;
use quorate_admission::{Class, Priority, Rejected, Request};
use quorate_cluster::Directory;
use quorate_entity::Format;
use quorate_entity::Outcome;
use quorate_protocol::version::Feature;
use quorate_protocol::{NodeId, ReadStamp};
use quorate_route::{Floors, ROUTE_TIMEOUT, WriteLife};
use quorate_transport::handshake::{Purpose, Transport};
use quorate_transport::rpc::Client;
use quorate_worker::{AttemptError, CommitRequest, Permit, SnapshotId, Worker, uptime};
use tokio::task::spawn_local;
use tokio::time::timeout_at;

use crate::clock::Clock;
use crate::peer_rpc::WorkerRequest;
use crate::reachability::{NO_MAJORITY, Reachability};
use crate::{Config, Error};
pub use bookmark::Bookmark;
pub use changes::FeedError;
pub use cuts::{Cut, RECENT_MICROS};
use peers::Peers;
pub use scatter::{Gathered, PageSize};
pub use watch::{Watch, WatchError};

const KEEP_WARM_EVERY: Duration = Duration::from_secs(2);

type TransactionHandler =
    Box<dyn Fn(Bytes, quorate_protocol::Instant, ReadStamp) -> LocalBoxFuture<'static, Bytes>>;

/// One worker's way to every group, wherever its replicas are.
pub struct Router {
    routes: quorate_route::Router<Peers>,
    transactions: OnceCell<TransactionHandler>,
    clock: Arc<Clock>,
    couriers: courier::Couriers,
    hearing: watch::Hearing,
}

impl Deref for Router {
    type Target = quorate_route::Router<Peers>;

    fn deref(&self) -> &Self::Target {
        &self.routes
    }
}

impl Router {
    /// The newest format of transactions that the cluster's version allows.
    pub fn format_of_writes(&self) -> Format {
        let map = self.replicas().directory.map();
        if map.allows(Feature::TransactionFormat7) {
            Format::Seven
        } else if map.allows(Feature::TransactionFormat6) {
            Format::Six
        } else {
            Format::Five
        }
    }

    /// How the cluster's versions stand to the time.
    pub fn offsets(&self) -> impl std::ops::Deref<Target = Arc<quorate_entity::Offsets>> + use<> {
        self.replicas().directory.offsets()
    }

    pub(crate) fn start(
        worker: Rc<Worker>,
        config: Arc<Config>,
        directory: Arc<Directory>,
        reachability: Arc<Reachability>,
        floors: Arc<Floors>,
        transport: Arc<Transport>,
        clock: Arc<Clock>,
    ) -> Rc<Router> {
        let me = worker.options().me;
        let client =
            Client::new(me, Purpose::Requests(worker.first_partition()), transport, directory.clone());
        let peers = Peers { me, worker, config, directory, reachability, client };
        let router = Rc::new(Router {
            routes: quorate_route::Router::new(peers, floors),
            transactions: OnceCell::new(),
            clock,
            couriers: Default::default(),
            hearing: Default::default(),
        });
        spawn_local(router.clone().keep_connections_warm());
        spawn_local(router.clone().keep_finishing());
        if router.worker().index() == 0 {
            spawn_local(router.clone().keep_closing());
        }
        router
    }

    /// Stays connected to the nodes that share this worker's shards, since requests go there when this node cannot
    /// serve them.
    async fn keep_connections_warm(self: Rc<Self>) {
        loop {
            self.worker().peers().await.for_each(|peer| self.replicas().client.keep_warm(peer));
            tokio::time::sleep(KEEP_WARM_EVERY).await;
        }
    }

    /// The worker that this router belongs to.
    pub fn worker(&self) -> &Rc<Worker> {
        &self.replicas().worker
    }

    /// Has a transaction decided. It may be dropped at any time, after which the transaction may still commit.
    /// But it gets its slot by the `deadline`, and within [`WRITE_LIFE`] of being sent, or not at all.
    pub async fn commit(&self, request: CommitRequest, deadline: Instant) -> Result<Outcome, Error> {
        self.commit_for_client(request, true, deadline, async { WriteLife::begin(|| deadline) }).await
    }

    /// The same, for a client whose cancellation may be lying unread. `life` is awaited when nothing else is left to wait for.
    /// Unless it `waits` for locks, its outcome may be [`Outcome::Blocked`].
    pub async fn commit_for_client(
        &self,
        request: CommitRequest,
        waits: bool,
        deadline: Instant,
        life: impl Future<Output = WriteLife>,
    ) -> Result<Outcome, Error> {
        let (tenant, bytes) = (request.txn.tenant, request.txn.body.len());
        let (is_large, mut _permit) = (bytes > self.worker().options().protocol.large_entry, None);
        if is_large {
            // It was paced as it came in, and waits only for room.
            let request = Request::new(Class::Upload, tenant).holding(bytes).with(Priority::Prepaid);
            let permit = self.admit_unless_cut_off(request.by(deadline));
            _permit = Some(
                Box::pin(permit).await?.ok_or(Error::Unavailable { why: NO_MAJORITY.into(), sent: false })?,
            );
        }
        self.routes.commit(&request, is_large, waits, life.await).await.map_err(|error| match error {
            // Commits that cannot be decided have taken the replica's room, so trying again soon would not help.
            Error::Overloaded { rejected, sent, .. }
                if rejected.class == Class::LargeCommit && self.replicas().reachability.is_cut_off() =>
            {
                Error::Unavailable { why: NO_MAJORITY.into(), sent }
            }
            error => error,
        })
    }

    /// Waits for admission, but returns `None` if no majority is in reach. A large request must not wait then,
    /// because routing needs nearly all of the five seconds within which its client should hear.
    pub async fn admit_unless_cut_off(&self, request: Request) -> Result<Option<Permit>, Error> {
        tokio::select! {
            biased;
            permit = self.worker().admission().admit(request) => permit.map(Some).map_err(|why| self.refusal(why)),
            () = self.replicas().reachability.cut_off() => Ok(None),
        }
    }

    /// Lets a transaction's snapshot go, and fails unless it was still kept. A node drops the snapshots of a copy that it
    /// finds wrong, and a commit is checked only by versions. So only this keeps what was read from such a copy out of the log.
    pub async fn take_snapshot(&self, snapshot: SnapshotId, deadline: Instant) -> Result<(), Error> {
        let was_kept = if snapshot.node == self.replicas().me {
            self.worker().take_snapshot(snapshot).await
        } else {
            let deadline = deadline.min(Instant::now() + ROUTE_TIMEOUT);
            let question = WorkerRequest::TakeSnapshot(snapshot);
            let asking =
                timeout_at(deadline.into(), question.ask(&self.replicas().client, snapshot.node, deadline));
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
        self.replicas().directory.member(to)?;
        let (size, question) = (question.len(), WorkerRequest::Transaction(question));
        let _waiting = quorate_trace::wait(quorate_trace::Wait::Peer);
        let asking = self.replicas().client.call_until(to, &question, size, expires);
        let answer: Result<Bytes, AttemptError> =
            tokio::time::timeout(expires.since(uptime()), asking).await.ok()?.ok()?;
        answer.ok()
    }

    /// Registers what answers [`Router::ask_about_transaction`]. The handler is told when the question expires on this node's boot clock, and its stamp.
    pub fn answer_about_transactions(
        &self,
        handler: impl Fn(Bytes, quorate_protocol::Instant, ReadStamp) -> LocalBoxFuture<'static, Bytes> + 'static,
    ) {
        assert!(self.transactions.set(Box::new(handler)).is_ok(), "a worker has one table of transactions");
    }

    /// The error for a request that this node's own admission control has refused.
    pub fn refusal(&self, rejected: Rejected) -> Error {
        self.refusal_by(self.replicas().me, rejected, false)
    }
}
