//! A node's public face.

use std::borrow::Cow;
use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use parking_lot::{Mutex, RwLock};
use quorate_entity::{Outcome, Read, Reply};
use quorate_protocol::{
    GroupId, MAJORITY, NodeId, REGIONS, RegionId, ReplicaStatus, Report, Shard, Tenant, Txn,
};
use quorate_storage::Store;
use tokio::sync::watch;
use tokio::time::{sleep, timeout, timeout_at};

use crate::admission::{Gate, Room, WaitingGate};
use crate::clock::WallClock;
use crate::cluster::{Directory, Home};
use crate::driver::Driver;
use crate::net::calls::Calls;
use crate::net::handshake::Transport;
use crate::net::links::Links;
use crate::net::peers::Peers;
use crate::pacer::Pacer;
use crate::pins::Pins;
use crate::pools::Pools;
use crate::porters::Porters;
use crate::questions::Question;
use crate::request::AttemptError;
use crate::spill::{Plea, Spillway};
use crate::{ClusterMap, Config, Consistency, Crew, Error, Fare, Permit, Pin, Pinning, Service, disk};

/// Long enough for peers to hear that we have resigned, and for short transactions to commit.
const FAREWELL: Duration = Duration::from_secs(1);
const LONGEST_DRAIN: Duration = Duration::from_millis(4500);
const NO_MAJORITY: &str = "no majority of the regions is in reach";

type Handler = Arc<dyn Fn(Bytes, Instant) -> BoxFuture<'static, Bytes> + Send + Sync>;

/// It lives as long as the process.
pub struct Node {
    pub(crate) config: Config,
    pub(crate) id: NodeId,
    pub(crate) crew: Arc<Crew>,
    pub(crate) clock: WallClock,
    pub(crate) store: Arc<Store>,
    pub(crate) driver: Arc<Driver>,
    pub(crate) directory: Arc<Directory>,
    pub(crate) links: Arc<Links>,
    pub(crate) calls: Arc<Calls>,
    pub(crate) transport: Arc<Transport>,
    pub(crate) peers: Arc<Peers>,
    /// Where this disk was when the node was last ready.
    pub(crate) home: Mutex<Home>,
    pub(crate) pins: Pins,
    pub(crate) pools: Pools,
    pub(crate) porters: Porters,
    pub(crate) pacer: Pacer,
    pub(crate) spillway: Spillway,
    /// Commits at this node's own seats, each of which may be in all its links' queues.
    pub(crate) committing: Arc<Gate>,
    /// Those of more than `large_entry` bytes are counted apart, so that they keep no small one out.
    pub(crate) committing_large: WaitingGate,
    /// Those from its own clients, wherever their seats are.
    pub(crate) routing_large: WaitingGate,
    pub(crate) large_entry: usize,
    /// Clients' requests. Those from other nodes are counted apart, so that two busy nodes cannot
    /// fill up with requests that wait for each other.
    pub(crate) clients: Arc<Gate>,
    pub(crate) forwarded: Arc<Gate>,
    pub(crate) stalled: Arc<Gate>,
    /// The round trip to each region that answered the latest gossip.
    pub(crate) distances: Mutex<[Option<Duration>; REGIONS]>,
    /// Whether a majority of the regions was out of reach then.
    pub(crate) is_cut_off: watch::Sender<bool>,
    pub(crate) handlers: RwLock<HashMap<Service, Handler>>,
    /// Changes from one node take turns, instead of aborting each other.
    pub(crate) changing_map: tokio::sync::Mutex<()>,
    /// Its seats take no new work. Then, once it is closed, neither does its client port.
    pub(crate) stopping: AtomicBool,
    pub(crate) closed: AtomicBool,
}

impl Node {
    pub fn config(&self) -> &Config {
        &self.config
    }

    pub fn id(&self) -> NodeId {
        self.id
    }

    pub fn store(&self) -> &Arc<Store> {
        &self.store
    }

    /// The members and their shards, as this node last heard.
    pub fn map(&self) -> Arc<ClusterMap> {
        self.directory.map()
    }

    pub fn shard_of(&self, group: GroupId) -> Shard {
        group.shard(self.config.cluster.shards)
    }

    /// Where the tasks that serve clients run.
    pub fn crew(&self) -> &Arc<Crew> {
        &self.crew
    }

    /// Microseconds since 1970, by the regions' median. A correction may move it backwards.
    /// It may be wrong, so anything that reaches a log uses [`Node::confirmed_stamp`] instead.
    pub fn stamp(&self) -> u64 {
        self.clock.read()
    }

    /// Call once for each client request, with its size, and hold the permit until it is answered.
    pub fn admit(&self, tenant: Tenant, bytes: usize) -> Result<Permit, Error> {
        if self.closed.load(Relaxed) {
            return Err(Error::Unavailable { why: format!("{} is stopping", self.config.name), sent: false });
        }
        self.pools.neighbours.note(tenant);
        self.clients.admit(tenant, bytes).ok_or_else(|| self.overloaded(self.id, false))
    }

    /// Clients' requests that have been admitted and not answered.
    pub fn requests_in_progress(&self) -> usize {
        self.clients.in_progress()
    }

    /// May be dropped at any time.
    pub async fn read(
        &self,
        group: GroupId,
        how: Consistency,
        pinning: Pinning,
        read: Read,
        deadline: Instant,
    ) -> Result<(Reply, Option<Pin>), Error> {
        let read = &read;
        let attempt = |node, plea, deadline| async move {
            if node == self.id {
                return self.read_here(group, how, pinning, read, deadline).await;
            }
            let question = Question::Read { group, how, pinning, read: Cow::Borrowed(read), plea };
            let (reply, pin) = self.ask(node, question, deadline).await?;
            Ok((self.count_reply(read, reply)?, pin))
        };
        let Pinning::Reuse(pin) = pinning else {
            return self.route(read.tenant(), self.shard_of(group), false, deadline, attempt).await;
        };
        match timeout_at(deadline.into(), attempt(pin.node, Plea::Plain, deadline)).await {
            Ok(Err(AttemptError::Overloaded | AttemptError::Shed)) => Err(self.overloaded(pin.node, false)),
            Ok(Err(AttemptError::OverShare)) => Err(self.over_share(pin.node, false)),
            Ok(Err(AttemptError::TooMuchWork)) => Err(Error::too_much_work()),
            Ok(result) => result.map_err(|_| Error::PinLost),
            Err(_) => Err(Error::Deadline { sent: false }),
        }
    }

    /// May be dropped at any time, after which the transaction may still commit.
    /// The outcome may lack those of its mutations' results that take more than `results` bytes.
    pub async fn commit(
        &self,
        group: GroupId,
        txn: Txn,
        fare: Fare,
        results: usize,
        deadline: Instant,
    ) -> Result<Outcome, Error> {
        let txn = &txn;
        let (is_large, mut _room) = (txn.body.len() > self.large_entry, None);
        if is_large {
            _room = Some(Box::pin(self.await_room_to_route(txn.tenant, txn.body.len(), deadline)).await?);
        }
        let attempt = |node, plea, deadline| async move {
            if node == self.id {
                return self.commit_here(group, txn.clone(), fare, results).await;
            }
            self.ask(node, Question::Commit { group, txn: txn.clone(), fare, results, plea }, deadline).await
        };
        let outcome: Bytes =
            self.route(txn.tenant, self.shard_of(group), is_large, deadline, attempt).await?;
        Outcome::decode(&outcome).map_err(|error| Error::Unavailable { why: error.to_string(), sent: true })
    }

    async fn await_room_to_route(
        &self,
        tenant: Tenant,
        bytes: usize,
        deadline: Instant,
    ) -> Result<Room, Error> {
        tokio::select! {
            biased;
            room = timeout_at(deadline.into(), self.routing_large.admit(tenant, bytes)) => {
                room.ok().flatten().ok_or_else(|| match self.pools.neighbours.has_others(tenant) {
                    true => self.over_share(self.id, false),
                    false => self.overloaded(self.id, false),
                })
            }
            () = self.cut_off() => Err(Error::Unavailable { why: NO_MAJORITY.into(), sent: false }),
        }
    }

    /// Ends while no majority is in reach. Large requests then wait for no turn: routing needs
    /// nearly all of the five seconds within which their clients should hear.
    pub(crate) async fn cut_off(&self) {
        _ = self.is_cut_off.subscribe().wait_for(|&is_cut_off| is_cut_off).await;
    }

    /// Lets a snapshot go before it expires.
    pub fn unpin(&self, pin: Pin) {
        if pin.node == self.id {
            return self.pins.release(pin.id);
        }
        self.calls.tell(pin.node, &Question::Unpin(pin.id));
    }

    /// Asks any node, this one too. Fails within about half a second if that node is dead or paused.
    pub async fn call(
        &self,
        to: NodeId,
        service: Service,
        request: Bytes,
        deadline: Instant,
    ) -> Result<Bytes, Error> {
        let call = async {
            match self.directory.member(to) {
                _ if to == self.id => self.call_here(service, request, deadline).await,
                Some(_) => self.ask(to, Question::Call(service, request), deadline).await,
                None => Err(AttemptError::Unreachable { sent: false }),
            }
        };
        match timeout_at(deadline.into(), call).await.map_err(|_| Error::Deadline { sent: true })? {
            Ok(answer) => Ok(answer),
            Err(AttemptError::Overloaded) => Err(self.overloaded(to, false)),
            Err(miss) => Err(Error::Unavailable {
                why: format!("{} does not answer", self.directory.name(to)),
                sent: miss == AttemptError::Unreachable { sent: true },
            }),
        }
    }

    /// Registers what answers [`Node::call`]s. The handler is given the caller's deadline.
    pub fn handle<F>(&self, service: Service, handler: impl Fn(Bytes, Instant) -> F + Send + Sync + 'static)
    where
        F: Future<Output = Bytes> + Send + 'static,
    {
        self.handlers
            .write()
            .insert(service, Arc::new(move |request, deadline| handler(request, deadline).boxed()));
    }

    pub(crate) async fn call_here(
        &self,
        service: Service,
        request: Bytes,
        deadline: Instant,
    ) -> Result<Bytes, AttemptError> {
        let handler = self.handlers.read().get(&service).cloned().ok_or(AttemptError::Elsewhere)?;
        Ok(handler(request, deadline).await)
    }

    pub fn report(&self) -> Report {
        self.driver.act(|host, now| {
            host.tick(now);
            host.report(now)
        })
    }

    /// `None` if this node has no seat in the shard.
    pub fn standing(&self, shard: Shard) -> Option<ReplicaStatus> {
        self.driver.look(|host, _| host.standing(shard))
    }

    /// Whether any seat is in good standing. None is after a reboot, or on an empty or old disk, until it has recovered.
    pub fn is_in_good_standing_anywhere(&self) -> bool {
        let mut shards = self.map().shards();
        self.driver.look(|host, _| shards.any(|shard| host.standing(shard) == Some(ReplicaStatus::Good)))
    }

    /// An operator's word that this node's disk is intact. Returns how many seats that concerned,
    /// or the evidence that the operator is mistaken.
    pub fn vouch(&self) -> Result<usize, String> {
        self.note_if_doubled();
        self.home.lock().check_vouch(&self.config)?;
        tracing::warn!("an operator vouches that this disk holds every vote that it ever sent");
        Ok(self.driver.act(|host, now| host.vouch(now)))
    }

    /// `Ok` when all its seats are in good standing and a majority is in reach; otherwise why not.
    pub fn readiness(&self) -> Result<(), String> {
        self.check_ready().map_err(|why| match self.peers.complaint() {
            Some(complaint) => format!("{why}; {complaint}"),
            None => why,
        })
    }

    fn check_ready(&self) -> Result<(), String> {
        if let Some(error) = &*self.driver.failure().borrow() {
            return Err(error.to_string());
        }
        if self.stopping.load(Relaxed) {
            return Err("the node is stopping".into());
        }
        let seats: HashMap<Shard, _> =
            self.report().seats.into_iter().map(|seat| (seat.shard, seat)).collect();
        let map = self.map();
        for shard in
            map.shards().filter(|&shard| map.place(shard, self.id.region).is_settled_at(self.id.number))
        {
            let Some(seat) = seats.get(&shard).filter(|seat| seat.standing == ReplicaStatus::Good) else {
                let why = seats.get(&shard).and_then(|seat| seat.waiting_for.as_deref());
                return Err(format!("shard {} is recovering: {}", shard.0, why.unwrap_or("copying")));
            };
            if seat.good_peers.without(self.id.region).count() + 1 < MAJORITY {
                return Err(format!("shard {} has no majority in reach", shard.0));
            }
        }
        if self.reaches_majority() && self.clock.is_settled() { Ok(()) } else { Err(NO_MAJORITY.into()) }
    }

    pub(crate) fn reaches_majority(&self) -> bool {
        RegionId::ALL.into_iter().filter(|&seat| self.distance(seat) < Duration::MAX).count() >= MAJORITY
    }

    /// The round trip to a region, or the longest duration if it is out of reach.
    pub(crate) fn distance(&self, region: RegionId) -> Duration {
        if region == self.id.region {
            return Duration::ZERO;
        }
        let linked = self.driver.look(|host, now| host.round_trip(now, region));
        linked.or_else(|| self.distances.lock()[region.index()]).unwrap_or(Duration::MAX)
    }

    /// Gives up leases, passes requests to other regions for a moment, then refuses new ones, and
    /// returns once those in progress are answered.
    pub async fn stop(&self) {
        self.stopping.store(true, Relaxed);
        self.driver.act(|host, now| host.resign(now));
        sleep(FAREWELL).await;
        self.closed.store(true, Relaxed);
        let drained = async {
            while self.clients.in_progress() + self.forwarded.in_progress() > 0 {
                sleep(Duration::from_millis(1)).await;
            }
        };
        let _ = timeout(LONGEST_DRAIN, drained).await;
    }

    /// Returns when the disk has failed and looks usable again. Only a new process can use it:
    /// after a failed sync, nothing that this one believes about the files can be trusted.
    pub async fn needs_restart(&self) {
        let _ = self.driver.failure().wait_for(Option::is_some).await;
        disk::wait_for_room(&self.config.data).await;
    }
}
