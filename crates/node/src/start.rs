//! Starting a node: finding out who it is and what its disk is worth, and setting it going.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use quorate_protocol::{Host, NodeId};
use quorate_storage::{IDENTITY, Store};
use tokio::net::{TcpListener, TcpSocket};
use tokio::sync::watch;

use crate::admission::{Gate, WaitingGate};
use crate::clock::{self, WallClock};
use crate::cluster::{self, Directory, Home, Ticket};
use crate::debts::Neighbours;
use crate::driver::{Counter, Driver};
use crate::net::calls::Calls;
use crate::net::handshake::Transport;
use crate::net::identity::{Membership, Refusal};
use crate::net::links::Links;
use crate::net::peers::Peers;
use crate::pacer::Pacer;
use crate::pools::Pools;
use crate::porters::Porters;
use crate::spill::Spillway;
use crate::{Config, Crew, Node, disk};

const OWNER: &str = "owner";
/// Marks a store whose node has been told of its retirement. A retired node is given no newer map.
const RETIRED: &str = "retired";
/// Half of what a link may queue.
const MAX_BYTES_COMMITTING: usize = 64 << 20;
/// What a link's bulk connections carry in a round trip. The protocol's time-outs do not see a queue
/// there, so it would take a long one for a loss, and send everything again.
const MAX_BYTES_IN_BULK: u32 = 12 << 20;
/// One project may use all of that, so this much more is kept for the others.
const BULK_FOR_OTHERS: u32 = 4 << 20;
/// Large commits wait where they came in, and at their seat only for less than would make routing try another.
const LONGEST_WAIT_TO_ROUTE: Duration = Duration::from_millis(3500);
const LONGEST_WAIT_FOR_BULK: Duration = Duration::from_millis(700);
const LONGEST_WAIT_FOR_CLOCKS: Duration = Duration::from_secs(2);
/// A graceful stop takes no longer.
const LONGEST_HANDOVER: Duration = Duration::from_secs(6);
const POLL_EVERY: Duration = Duration::from_millis(10);
const HOUSEKEEPING_EVERY: Duration = Duration::from_millis(500);

pub type StartError = Box<dyn std::error::Error + Send + Sync>;

/// What a node that cannot serve yet is waiting for, in words for its operator.
pub type Waiting = watch::Sender<Option<String>>;

/// The cluster will not have this process. Simply trying again would be useless or harmful: a copy
/// that kept trying would take the original's place at the original's next restart.
#[derive(Debug, thiserror::Error)]
#[error("{why}")]
pub struct Refused {
    /// The reason, in words for an operator.
    pub why: String,
    /// The node was refused as a copy, although its folder is where it last served. So it may be
    /// the original, and should wait in [`await_vacancy`](crate::await_vacancy).
    pub may_return: bool,
}

impl Refused {
    /// A refusal that lasts until an operator restarts the node.
    pub fn for_good(why: impl ToString) -> Refused {
        Refused { why: why.to_string(), may_return: false }
    }
}

impl Node {
    /// Starts the node, in the same way at its first start, at a restart and on an empty disk. With
    /// an empty disk it waits until a cluster says who it is, and reports that in `waiting`. The error
    /// may be a [`Refused`]. Must be called on the crew's runtime.
    pub async fn start(config: Config, crew: Arc<Crew>, waiting: &Waiting) -> Result<Arc<Node>, StartError> {
        let counter = lock_counter(&config, waiting).await?;
        let listener =
            listen(config.peer_listen).map_err(|error| format!("cannot listen for peers: {error}"))?;
        let (store, mut saved) = disk::open(&config).await?;
        let store = Arc::new(store);
        saved.counter = counter.read();
        // A crash between a sync and its raise leaves the counter behind votes that we may now send.
        if saved.counter.is_some_and(|old| old.life == saved.stamp.life && old.seq < saved.stamp.seq) {
            counter.raise(saved.stamp)?;
        }
        check_owner(&store, &config)?;

        let ticket = Ticket::draw(&store)?;
        let map = match Directory::load(&store, config.cluster.shards)? {
            Some(map) => map,
            None => {
                let (map, addresses) = cluster::await_membership(&config, &listener, ticket, waiting).await?;
                store.set_local(OWNER, owner(&config).as_bytes())?;
                cluster::save_addresses(&store, &(addresses, Default::default()))?;
                map
            }
        };
        if store.local(IDENTITY)?.is_none() {
            let identity = format!("{} (creation {:032x})", owner(&config), map.creation.cluster);
            store.set_local(IDENTITY, identity.as_bytes())?;
        }
        Directory::save(&store, &map)?;
        let id = map.named(&config.name).ok_or("this node is not in the cluster's map")?.id;
        if map.is_retired(id) || store.local(RETIRED)?.is_some() {
            return Err(Refused::for_good(Refusal::Retired { name: config.name }).into());
        }
        cluster::found_seats(&store, &counter, &map, id, ticket, &mut saved)?;
        let home = Home::load(&store, &config, &saved)?;

        let membership = Membership { cluster: map.creation.cluster, id, arrival: home.arrival(&config) };
        let directory = Directory::new(map);
        let peers = Peers::new(directory.clone(), cluster::load_addresses(&store)?);
        let transport = Arc::new(Transport::new(&config, Some((membership, peers.clone())))?);
        let host = Host::new(config.settings(), id, saved, rand::random(), clock::now());
        let neighbours = Neighbours::new(crew.beat.clone(), config.runtime_threads());
        let driver = Driver::new(host, store.clone(), crew.beat.clone(), neighbours, config.cluster.shards);
        driver.start(counter, config.runtime_threads())?;
        let node = Node::assemble(config, id, crew, driver, transport, directory, peers, home)?;
        let pacing = node.clone();
        std::thread::Builder::new().name("quorate-pacer".into()).spawn(move || pacing.pace())?;
        node.spawn_tasks(listener);
        // A transaction that a wrong clock has stamped as old would be answered "outcome unknown".
        let clocks_compared = async {
            while !node.clock.is_settled() {
                tokio::time::sleep(POLL_EVERY).await;
            }
        };
        tokio::select! {
            biased;
            refused = node.refused() => return Err(refused.into()),
            _ = tokio::time::timeout(LONGEST_WAIT_FOR_CLOCKS, clocks_compared) => {}
        }
        if !node.clock.is_settled() {
            tracing::warn!("too few regions answer, so this node refuses writes until more do");
        }
        Ok(node)
    }

    /// Returns when the cluster has refused this process, as a retired node or as a copy of a running
    /// one. The caller must then stop serving. A retirement is remembered, and refuses later starts too.
    pub async fn refused(&self) -> Refused {
        let refusal = self.peers.expelled().await;
        if matches!(refusal, Refusal::Retired { .. })
            && let Err(error) = tokio::task::block_in_place(|| self.store.set_local(RETIRED, b"yes"))
        {
            tracing::warn!(%error, "cannot record this node's retirement on its disk");
        }
        let may_return = matches!(&refusal, Refusal::Duplicate { address, .. }
            if self.home.lock().may_be_original(&self.config, address));
        Refused { why: refusal.to_string(), may_return }
    }

    #[allow(clippy::too_many_arguments, reason = "it only gathers the parts that `start` has made")]
    fn assemble(
        config: Config,
        id: NodeId,
        crew: Arc<Crew>,
        driver: Arc<Driver>,
        transport: Arc<Transport>,
        directory: Arc<Directory>,
        peers: Arc<Peers>,
        home: Home,
    ) -> io::Result<Arc<Node>> {
        let large =
            |patience| WaitingGate::new(MAX_BYTES_IN_BULK + BULK_FOR_OTHERS, MAX_BYTES_IN_BULK, patience);
        let gate = |requests| Gate::for_each_project(requests, config.max_request_mib << 20);
        Ok(Arc::new(Node {
            id,
            clock: WallClock::new(),
            links: Links::new(id, config.stream_copies, transport.clone(), directory.clone(), driver.clone()),
            calls: Calls::new(id, transport.clone(), directory.clone()),
            clients: gate(config.max_requests),
            forwarded: gate(config.max_requests),
            stalled: gate(config.max_requests.div_ceil(4)),
            committing: Gate::new(usize::MAX, MAX_BYTES_COMMITTING),
            committing_large: large(LONGEST_WAIT_FOR_BULK),
            routing_large: large(LONGEST_WAIT_TO_ROUTE),
            large_entry: config.settings().large_entry,
            spillway: Spillway::new(),
            pacer: Pacer::new(&config),
            pins: Default::default(),
            pools: Pools::start(driver.neighbours.clone())?,
            porters: Porters::hire()?,
            distances: Default::default(),
            is_cut_off: Default::default(),
            handlers: Default::default(),
            changing_map: Default::default(),
            stopping: false.into(),
            closed: false.into(),
            config,
            crew,
            store: driver.store.clone(),
            driver,
            directory,
            transport,
            peers,
            home: home.into(),
        }))
    }

    fn spawn_tasks(self: &Arc<Self>, listener: TcpListener) {
        let (node, transport) = (self.clone(), self.transport.clone());
        tokio::spawn(async move { transport.listen(&listener, move |accepted| node.accept(accepted)).await });
        let node = self.clone();
        self.crew.spawn(async move { node.pacer.reads.turn().await }).detach();
        tokio::spawn(self.clone().keep_seats());
        tokio::spawn(self.links.clone().maintain());
        tokio::spawn(self.clone().remember_time());
        tokio::spawn(self.clone().gossip());
        tokio::spawn(self.clone().seek_readings());
        tokio::spawn(self.clone().delete_kept_stores_when_recovered());
        tokio::spawn(self.clone().keep_addresses());
        tokio::spawn(self.clone().settle_in());
        let [shortest, longest] = [self.config.shortest_beat_us, self.config.longest_beat_us]
            .map(|micros| Duration::from_micros(micros as u64));
        tokio::spawn(self.crew.beat.clone().follow_load(shortest, longest));
        let node = self.clone();
        tokio::spawn(async move {
            loop {
                tokio::time::sleep(HOUSEKEEPING_EVERY).await;
                node.log_notices();
                node.pins.expire();
            }
        });
    }
}

/// Waits while `counter_dir` is full. It is not on the data folder's disk, so the operator is told which to free.
async fn lock_counter(config: &Config, waiting: &Waiting) -> io::Result<Counter> {
    loop {
        match outwait(|| Counter::lock(&config.counter_dir, &config.cluster.id, &config.name)) {
            Err(error) if matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded) => {
                let why = format!("its `counter_dir` is full, and it will start when there is room: {error}");
                if waiting.send_replace(Some(why.clone())).is_none() {
                    tracing::error!("this node cannot start: {why}");
                }
                tokio::time::sleep(HOUSEKEEPING_EVERY).await;
            }
            result => return result.inspect(|_| _ = waiting.send_replace(None)),
        }
    }
}

/// With a long backlog, for when a whole region connects at once.
pub fn listen(address: SocketAddr) -> io::Result<TcpListener> {
    let listener = outwait(|| {
        let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        socket.listen(4096)
    });
    listener.map_err(|error| io::Error::other(format!("{address}: {error}")))
}

/// Takes something that the process before this one may hold for a moment longer.
fn outwait<T>(take: impl Fn() -> io::Result<T>) -> io::Result<T> {
    let began = Instant::now();
    let is_held = |error: &io::Error| matches!(error.kind(), ErrorKind::AddrInUse | ErrorKind::ResourceBusy);
    loop {
        match take() {
            Err(error) if is_held(&error) && began.elapsed() < LONGEST_HANDOVER => {
                std::thread::sleep(POLL_EVERY)
            }
            result => return result,
        }
    }
}

/// Voting with another node's disk would count that disk twice. A folder has no owner until its node
/// has joined, so a name that the cluster refused can be corrected.
fn check_owner(store: &Store, config: &Config) -> Result<(), StartError> {
    let me = owner(config);
    match store.local(OWNER)?.as_deref().map(String::from_utf8_lossy) {
        Some(owner) if owner != me => Err(format!(
            "{} belongs to {owner}, and this is {me}. Correct the configuration, or give this node its own \
                 data folder",
            config.data.display()
        )
        .into()),
        _ => Ok(()),
    }
}

/// The settings that a data folder is bound to. A region's place in the list is its seat, so the order counts.
fn owner(config: &Config) -> String {
    let (cluster, regions) = (&config.cluster.id, config.cluster.regions.join(", "));
    format!(
        "node {} in region {} of cluster {cluster} with the regions [{regions}]",
        config.name, config.region
    )
}
