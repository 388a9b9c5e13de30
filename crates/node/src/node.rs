//! A running node, as the client port and the command line see it.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use parking_lot::RwLock;
use quorate_admission::Class;
use quorate_cluster::ClusterMap;
use quorate_entity::Stamp;
use quorate_protocol::{GroupId, NodeId, Quorum, RegionSet, ReplicaStatus, Shard, Table};
use quorate_storage::Store;
use quorate_transport::handshake::{Accepted, Purpose};
use quorate_transport::rpc::{self, Responder};
use quorate_worker::{AttemptError, PerWorker, Workers};
use tokio::runtime::Handle;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout, timeout_at};

use crate::clock::Clock;
use crate::peer_rpc::{ControlRequest, Service, failure};
use crate::{Config, Error, Membership, Router, disk};

/// How long a stopping node goes on taking calls. It is enough for peers to hear that the node has resigned, and for
/// short transactions to commit.
const FAREWELL: Duration = Duration::from_secs(1);
/// How long it then waits for the calls in progress.
const MAX_DRAIN: Duration = Duration::from_millis(4500);
const CATCH_UP_STALLED: Duration = Duration::from_secs(5);
const LOOK_EVERY: Duration = Duration::from_millis(50);

type Handler = Arc<dyn Fn(Bytes, NodeId) -> BoxFuture<'static, Bytes> + Send + Sync>;

/// The parts of a running node. It lives as long as the process, and any thread may use it.
pub struct Node {
    config: Arc<Config>,
    store: Arc<Store>,
    clock: Arc<Clock>,
    workers: Workers,
    routers: PerWorker<Router>,
    membership: Arc<Membership>,
    /// The runtime of the control plane.
    control: Handle,
    handlers: RwLock<HashMap<Service, Handler>>,
    /// The client port takes no new calls.
    is_closed: AtomicBool,
    /// It waits no longer for the calls in progress.
    drain_ended: Notify,
    dismissal: Notify,
}

impl Node {
    pub(crate) fn new(
        config: Arc<Config>,
        store: Arc<Store>,
        clock: Arc<Clock>,
        workers: Workers,
        routers: PerWorker<Router>,
        membership: Arc<Membership>,
    ) -> Arc<Node> {
        let (control, (handlers, is_closed, drain_ended)) = (Handle::current(), Default::default());
        Arc::new(Node {
            config,
            store,
            clock,
            workers,
            routers,
            membership,
            control,
            handlers,
            is_closed,
            drain_ended,
            dismissal: Notify::new(),
        })
    }

    /// The configuration that it was started with.
    pub fn config(&self) -> &Config {
        &self.config
    }

    /// How many regions the cluster has.
    pub fn quorum(&self) -> Quorum {
        self.config.cluster.quorum()
    }

    /// Its number in the cluster's map.
    pub fn id(&self) -> NodeId {
        self.workers.options().me
    }

    /// Its data.
    pub fn store(&self) -> &Arc<Store> {
        &self.store
    }

    /// Its workers.
    pub fn workers(&self) -> &Workers {
        &self.workers
    }

    /// Each worker's router.
    pub fn routers(&self) -> &PerWorker<Router> {
        &self.routers
    }

    /// Its part in the cluster: the map, the operator's orders, and whether it is ready.
    pub fn membership(&self) -> &Arc<Membership> {
        &self.membership
    }

    /// The runtime for everything that is not a client's read or write.
    pub fn control(&self) -> &Handle {
        &self.control
    }

    /// The members and their shards, as this node last heard.
    pub fn map(&self) -> Arc<ClusterMap> {
        self.membership.map()
    }

    /// The shard that holds a group.
    pub fn shard_of(&self, group: GroupId) -> Shard {
        group.shard(self.config.cluster.shards)
    }

    /// Microseconds since 1970, by the regions' median, plus the cluster's [offset](quorate_entity::Offsets). A correction may move it backwards.
    /// It may be wrong, so anything that reaches a log uses [`Node::confirmed_stamp`] instead.
    pub fn stamp(&self) -> u64 {
        self.clock.wall.read()
    }

    /// By how much [`Node::stamp`] is ahead of the time that a majority of the regions' clocks has reached.
    pub(crate) fn clock_lead(&self) -> u64 {
        self.clock.wall.lead()
    }

    /// [`Node::stamp`], if a majority of the regions has confirmed the clock recently.
    pub fn stamp_if_confirmed(&self) -> Option<u64> {
        self.clock.wall.confirmed()
    }

    /// A recent time that is not in the future, whatever a minority of clocks shows. It is for replies: a close takes a [`Stamp`].
    pub fn surely_passed(&self) -> Option<u64> {
        self.clock.wall.surely_passed()
    }

    /// For how long the cluster has been running, in microseconds, whatever wall clocks have shown. A transaction's
    /// beginning is given in this time. Ask for it after [`Node::confirmed_stamp`] has succeeded.
    pub fn running_time(&self) -> u64 {
        self.clock.wall.running_time()
    }

    /// A stamp for closing a time, or for a change of the map. It fails if no majority of the
    /// regions has confirmed this node's clock recently, and none does so within two seconds.
    pub async fn confirmed_stamp(&self, deadline: Instant) -> Result<Stamp, Error> {
        self.clock.confirmed_stamp(deadline).await
    }

    /// [`Node::confirmed_stamp`] for a client's commit, or for a time that a client is told of. It waits for a rise of the offset that is due.
    pub async fn stamp_to_use(&self, deadline: Instant) -> Result<Stamp, Error> {
        self.clock.stamp_to_use(deadline).await
    }

    /// Waits up to two seconds for something that the next exchange with a majority will bring.
    pub async fn wait_briefly_for<T>(&self, look: impl Fn() -> Option<T>, deadline: Instant) -> Option<T> {
        self.clock.stalls.wait(look, deadline).await
    }

    /// The same, but a node that knows itself to be cut off does not wait.
    pub async fn wait_unless_cut_off<T>(&self, look: impl Fn() -> Option<T>, deadline: Instant) -> Option<T> {
        self.clock.stalls.wait_unless_cut_off(look, deadline).await
    }

    /// Ends when a stopping node waits no longer for its calls, shortly before it closes their connections. It is for
    /// a call that has just passed [`Node::check_open`].
    pub fn end_of_drain(&self) -> impl Future<Output = ()> {
        self.drain_ended.notified()
    }

    /// Fails once the node is about to stop, and takes no new calls.
    pub fn check_open(&self) -> Result<(), Error> {
        match self.is_closed.load(Relaxed) {
            true => Err(Error::Unavailable { why: format!("{} is stopping", self.config.name), sent: false }),
            false => Ok(()),
        }
    }

    /// How many requests of one of the workers' admission classes are in progress, and how many are waiting.
    pub async fn count_requests(&self, class: Class) -> (usize, usize) {
        let each =
            self.workers.each().call_all(move |worker| async move { worker.admission().counts(class) }).await;
        each.into_iter().fold((0, 0), |all, one| (all.0 + one.0, all.1 + one.1))
    }

    /// Asks a service of any node, this one too. It fails within about half a second if that node is dead or paused.
    pub async fn call(
        &self,
        to: NodeId,
        service: Service,
        request: Bytes,
        deadline: Instant,
    ) -> Result<Bytes, Error> {
        let call = async {
            match to == self.id() {
                true => self.call_here(service, request, to).await,
                false => self.membership.ask(to, ControlRequest::Call(service, request), deadline).await,
            }
        };
        let answer = timeout_at(deadline.into(), call).await.map_err(|_| Error::Deadline { sent: true })?;
        answer.map_err(|error| Error::Unavailable {
            why: format!("{} does not answer", self.membership.name_of(to)),
            sent: error.may_take_effect(),
        })
    }

    /// Registers what answers [`Node::call`]s. The handler is told which node asks, as the handshake has proven it.
    pub fn handle<F>(&self, service: Service, handler: impl Fn(Bytes, NodeId) -> F + Send + Sync + 'static)
    where
        F: Future<Output = Bytes> + Send + 'static,
    {
        self.handlers.write().insert(service, Arc::new(move |request, from| handler(request, from).boxed()));
    }

    async fn call_here(&self, service: Service, request: Bytes, from: NodeId) -> Result<Bytes, AttemptError> {
        let handler = self.handlers.read().get(&service).cloned().ok_or(AttemptError::Elsewhere)?;
        Ok(handler(request, from).await)
    }

    /// Hands a connection that has passed the handshake to the thread that serves its purpose.
    pub(crate) fn accept(self: &Arc<Self>, accepted: Accepted) {
        // The handshake has checked the number, for every purpose that needs one.
        let (peer, node) = (accepted.from.membership.map(|membership| membership.id), self.clone());
        match (&accepted.purpose, peer) {
            (&Purpose::Stream(partition), Some(peer)) => {
                self.workers.accept_link(partition, peer, None, accepted.connection)
            }
            (&Purpose::Bulk { partition, session }, Some(peer)) => {
                self.workers.accept_link(partition, peer, Some(session), accepted.connection)
            }
            (&Purpose::Requests(partition), Some(peer)) => {
                let worker = self.workers.options().worker_named(partition);
                self.routers.post(worker, move |router| router.accept(peer, accepted.connection))
            }
            (Purpose::Control, Some(peer)) => {
                let answer = move |request, responder| {
                    drop(tokio::spawn(node.clone().answer(peer, request, responder)))
                };
                self.control.spawn(rpc::serve(accepted.connection, answer));
            }
            _ => drop(self.control.spawn(self.membership.clone().accept(accepted))),
        }
    }

    async fn answer(self: Arc<Self>, from: NodeId, request: ControlRequest, responder: Responder) {
        let deadline = responder.deadline;
        match request {
            _ if Instant::now() >= deadline => responder.send(failure(AttemptError::Elsewhere)),
            ControlRequest::Call(service, request) => {
                responder.send(self.call_here(service, request, from).await)
            }
            request => self.membership.answer(request, responder).await,
        }
    }

    /// The status of this node's replica of a shard, if it has one.
    pub async fn replica_status(&self, shard: Shard) -> Option<ReplicaStatus> {
        self.workers.on_shard(shard, move |driver| driver.look(|host, _| host.status(shard))).await
    }

    /// The holders of a shard's replicas as far as this node knows, and whether it has found that another disk has
    /// held its own. Both are of one moment.
    pub async fn known_holders(&self, shard: Shard) -> (Table, bool) {
        let look = move |driver: &quorate_worker::Driver| {
            driver.look(|host, _| {
                (host.table(shard).unwrap_or(host.quorum().each(|_| None)), host.has_been_doubled_in(shard))
            })
        };
        self.workers.on_shard(shard, look).await
    }

    /// The shards whose replicas here are in good standing, each with the holders that its replica knows of.
    pub async fn shards_in_good_standing(&self) -> BTreeMap<Shard, Table> {
        let shards = self.config.cluster.shards;
        let look = move |driver: &quorate_worker::Driver| {
            driver.look(|host, _| {
                let good = (0..shards).map(Shard).filter(|&it| host.status(it) == Some(ReplicaStatus::Good));
                Vec::from_iter(good.filter_map(|it| Some((it, host.table(it)?))))
            })
        };
        self.workers.on_all(look).await.into_iter().flatten().collect()
    }

    /// Whether any replica is in good standing. None is after a reboot, or on an empty or old disk, until it has recovered.
    pub async fn is_in_good_standing_anywhere(&self) -> bool {
        let shards = self.config.cluster.shards;
        let has_good_replica = move |driver: &quorate_worker::Driver| {
            driver.look(|host, _| {
                (0..shards).any(|shard| host.status(Shard(shard)) == Some(ReplicaStatus::Good))
            })
        };
        self.workers.on_all(has_good_replica).await.contains(&true)
    }

    /// The shards in which the witnesses of a farewell with one of these marks have shown that the replica was no older copy.
    pub async fn borne_out(&self, marks: &BTreeSet<u64>) -> BTreeSet<Shard> {
        let marks = Arc::new(marks.clone());
        let look = move |driver: &quorate_worker::Driver| driver.look(|host, _| host.borne_out(&marks));
        self.workers.on_all(look).await.into_iter().flatten().collect()
    }

    /// With catch-up turned off, nothing fetches a stale group until it is used. This uses all of a
    /// shard's, and returns when they are current, or when this node has stopped getting anywhere.
    pub async fn use_stale_groups(&self, shard: Shard) {
        let (mut stale, mut moved) = (0, Instant::now());
        let step = move |driver: &quorate_worker::Driver| {
            driver.act(|host, _| host.catch_up(shard).then(|| host.stale_groups()))
        };
        // Shards take turns at the window, so this one may have to wait while others move.
        while self.config.settings().catch_up_window == 0
            && moved.elapsed() < CATCH_UP_STALLED
            && let Some(left) = self.workers.on_shard(shard, step).await
        {
            if left != stale {
                (stale, moved) = (left, Instant::now());
            }
            sleep(LOOK_EVERY).await;
        }
    }

    /// Has the group's replicas compare their histories, and repair whichever copy a majority contradicts.
    pub async fn compare_replicas(&self, group: GroupId) {
        let shard = self.shard_of(group);
        self.workers.on_shard(shard, move |driver| driver.act(|host, now| host.compare(now, group))).await
    }

    /// See [`Host::overrule`](quorate_protocol::Host::overrule).
    pub async fn overrule(&self, group: GroupId, time: u64) -> Option<u64> {
        let shard = self.shard_of(group);
        self.workers
            .on_shard(shard, move |driver| driver.act(|host, now| host.overrule(now, group, time)))
            .await
    }

    /// See [`Host::overruled`](quorate_protocol::Host::overruled).
    pub async fn overruled(&self, group: GroupId, number: u64) -> Option<RegionSet> {
        let shard = self.shard_of(group);
        self.workers.on_shard(shard, move |driver| driver.look(|host, _| host.overruled(group, number))).await
    }

    /// Runs `work`, which may wait for the disk, after all the work that was given before it. The work is done even
    /// if the caller stops waiting. The thread does nothing but store the map, the tokens and the time.
    pub async fn on_storing_thread<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        disk::on_storing_thread(work).await
    }

    /// Stores something that this node must never forget without knowing it, such as a revocation. The
    /// freshness counter covers it when this returns, which [`Store::set_local`] alone does not ensure.
    /// It blocks, so it is for [`Node::on_storing_thread`].
    pub fn remember(&self, name: &str, value: &[u8]) -> quorate_storage::Result<()> {
        self.store.set_local(name, value)?;
        self.control.block_on(self.workers.advance_counter())
    }

    /// The space of the data folder's file system, if there is one.
    pub async fn disk_space(&self) -> Option<quorate_storage::DiskSpace> {
        let data = self.config.data.clone();
        tokio::task::spawn_blocking(move || quorate_storage::DiskSpace::of(&data)).await.ok()?.ok()
    }

    /// Fails `/readyz` while it serves as usual, so that a load balancer stops sending connections before the node stops.
    pub async fn give_notice(&self) {
        let notice = self.config.stop_notice();
        if notice.is_zero() {
            return;
        }
        tracing::info!(
            "stopping in {} s, so that load balancers notice. A second signal skips that",
            notice.as_secs()
        );
        self.membership.give_notice();
        sleep(notice.saturating_sub(FAREWELL)).await;
        self.dismissal.notify_one();
        sleep(FAREWELL).await;
    }

    /// Returns when the clients that are still connected should be asked to connect elsewhere.
    pub async fn dismissal(&self) {
        self.dismissal.notified().await
    }

    /// Gives up leases, passes requests to other regions for a moment, then refuses new ones, and
    /// returns once those in progress are answered. `is_reboot` says whether the machine is going down too.
    pub async fn stop(&self, is_reboot: impl Fn() -> bool) {
        if self.quorum() != Quorum::ONE {
            self.workers.resign().await;
            sleep(FAREWELL).await;
        }
        self.drain().await;
        // A counter that outlives a reboot proves the disk by itself, and then a farewell could only delay the return.
        if self.config.durable_counter_dir.is_none() {
            let _ = timeout(FAREWELL, self.workers.bid_farewell(is_reboot())).await;
        }
        // The log then says what the last entries did, so the next start notices if they do anything else.
        let _ = timeout(FAREWELL, self.workers.advance_counter()).await;
    }

    /// Refuses new calls, and returns once those in progress are answered, or have been told to give up.
    pub async fn drain(&self) {
        self.is_closed.store(true, Relaxed);
        let drained = async {
            while self.count_requests(Class::Call).await.0 + self.count_requests(Class::Forwarded).await.0 > 0
            {
                sleep(Duration::from_millis(1)).await;
            }
        };
        let _ = timeout(MAX_DRAIN, drained).await;
        self.drain_ended.notify_waiters();
    }

    /// Returns when the disk has failed and looks usable again. Only a new process can use it:
    /// after a failed sync, nothing that this one believes about the files can be trusted.
    pub async fn needs_restart(&self) {
        self.workers.failure().wait().await;
        disk::wait_for_room(&self.config.data).await;
    }
}
