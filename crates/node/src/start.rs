//! Starting a node: finding out who it is and what its disk is worth, and setting it going.

use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use quorate_protocol::{Batch, Host, NodeId, Record, Saved, SeatRecord, Stamp};
use quorate_storage::Store;
use tokio::net::{TcpListener, TcpSocket};

use crate::admission::{Gate, WaitingGate};
use crate::clock::{self, WallClock};
use crate::cluster::{self, Directory, Witness};
use crate::driver::{Counter, Driver};
use crate::net::calls::Calls;
use crate::net::handshake::{Accepted, Purpose, Transport};
use crate::net::links::Links;
use crate::pacer::Pacer;
use crate::porters::Porters;
use crate::spill::Spillway;
use crate::{ClusterMap, Config, Crew, Node, disk};

const OWNER: &str = "owner";
/// Half of what a link may queue.
const MOST_BYTES_COMMITTING: usize = 64 << 20;
/// What a link's bulk connections carry in a round trip. The protocol's time-outs do not see a queue
/// there, so it would take a long one for a loss, and send everything again.
const MOST_BYTES_IN_BULK: u32 = 12 << 20;
/// Large commits wait where they came in, and at their seat only for less than would make routing try another.
const LONGEST_WAIT_TO_ROUTE: Duration = Duration::from_millis(3500);
const LONGEST_WAIT_FOR_BULK: Duration = Duration::from_millis(700);
const LONGEST_WAIT_FOR_CLOCKS: Duration = Duration::from_secs(2);
/// A graceful stop takes no longer.
const LONGEST_HANDOVER: Duration = Duration::from_secs(6);
const POLL_EVERY: Duration = Duration::from_millis(10);
const HOUSEKEEPING_EVERY: Duration = Duration::from_millis(500);

pub type StartError = Box<dyn std::error::Error + Send + Sync>;

impl Node {
    /// `create` counts only at a founder's very first start, and then waits for other founders.
    /// Must be called on the crew's runtime.
    pub async fn start(config: Config, crew: Arc<Crew>, create: bool) -> Result<Arc<Node>, StartError> {
        let counter = outwait(|| Counter::lock(&config.counter_dir, &config.cluster.id, &config.name))?;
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
        let witness = Witness::new(store.clone())?;

        let stored_map = Directory::load(&store, config.cluster.shards)?;
        let is_new = stored_map.is_none() && saved.counter.is_none();
        let (map, is_founding_map) = match stored_map {
            Some(map) => (map, false),
            None => match cluster::founding_map(&config)? {
                Some(map) => (map, true),
                None => (cluster::join(&config).await?, false),
            },
        };
        let id = map.named(&config.name).ok_or("this node is not in the cluster's map")?.id;
        let transport = Arc::new(Transport::new(&config, Some(id))?);
        let founding = create
            && is_new
            && is_founding_map
            && is_first_start(&witness, &transport, &listener, &map, id).await?;
        Directory::save(&store, &map)?;
        if founding {
            saved = found(&store, &counter, &map, id)?;
        } else if create {
            tracing::warn!("ignoring --create, which is only for a founder's very first start");
        }

        let host = Host::new(config.settings(), id, saved, rand::random(), clock::now());
        let driver = Driver::new(host, store.clone(), crew.beat.clone(), config.cluster.shards);
        driver.start(counter, config.runtime_threads())?;
        let node = Node::assemble(config, id, crew, driver, &transport, Directory::new(map), witness)?;
        let pacing = node.clone();
        std::thread::Builder::new().name("quorate-pacer".into()).spawn(move || pacing.pace())?;
        node.spawn_tasks(transport, listener);
        // A transaction that a wrong clock has stamped as old would be answered "outcome unknown".
        let began = Instant::now();
        while !node.clock.is_settled() && began.elapsed() < LONGEST_WAIT_FOR_CLOCKS {
            tokio::time::sleep(POLL_EVERY).await;
        }
        if !node.clock.is_settled() {
            tracing::warn!("too few regions answer, so this node refuses writes until more do");
        }
        Ok(node)
    }

    fn assemble(
        config: Config,
        id: NodeId,
        crew: Arc<Crew>,
        driver: Arc<Driver>,
        transport: &Arc<Transport>,
        directory: Arc<Directory>,
        witness: Arc<Witness>,
    ) -> io::Result<Arc<Node>> {
        let gate = |requests| Gate::new(requests, config.max_request_mib << 20);
        Ok(Arc::new(Node {
            id,
            clock: WallClock::new(),
            links: Links::new(id, config.stream_copies, transport.clone(), directory.clone(), driver.clone()),
            calls: Calls::new(id, transport.clone(), directory.clone()),
            clients: gate(config.max_requests),
            forwarded: gate(config.max_requests),
            stalled: gate(config.max_requests.div_ceil(4)),
            committing: Gate::new(usize::MAX, MOST_BYTES_COMMITTING),
            committing_large: WaitingGate::new(MOST_BYTES_IN_BULK, LONGEST_WAIT_FOR_BULK),
            routing_large: WaitingGate::new(MOST_BYTES_IN_BULK, LONGEST_WAIT_TO_ROUTE),
            large_entry: config.settings().large_entry,
            spillway: Spillway::new(),
            pacer: Pacer::new(&config),
            pins: Default::default(),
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
            witness,
        }))
    }

    fn spawn_tasks(self: &Arc<Self>, transport: Arc<Transport>, listener: TcpListener) {
        let node = self.clone();
        tokio::spawn(async move { transport.listen(&listener, move |accepted| node.accept(accepted)).await });
        let node = self.clone();
        self.crew.spawn(async move { node.pacer.reads.turn().await }).detach();
        tokio::spawn(self.clone().keep_seats());
        tokio::spawn(self.links.clone().maintain());
        tokio::spawn(self.clone().gossip());
        tokio::spawn(self.clone().delete_kept_stores_when_recovered());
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

/// Voting with another node's disk would count that disk twice.
fn check_owner(store: &Store, config: &Config) -> Result<(), StartError> {
    let me = format!("node {} in region {} of cluster {}", config.name, config.region, config.cluster.id);
    match store.local(OWNER)?.as_deref().map(String::from_utf8_lossy) {
        None => Ok(store.set_local(OWNER, me.as_bytes())?),
        Some(owner) if owner == me => Ok(()),
        Some(owner) => Err(format!("{} belongs to {owner}, and this is {me}", config.data.display()).into()),
    }
}

/// The other founders are starting too, and need our testimony as we need theirs.
async fn is_first_start(
    witness: &Arc<Witness>,
    transport: &Arc<Transport>,
    listener: &TcpListener,
    map: &ClusterMap,
    me: NodeId,
) -> Result<bool, String> {
    let ours = witness.clone();
    let testify = move |Accepted { connection, from, purpose }| {
        if let Purpose::Witness { attempt, founders } = purpose {
            tokio::spawn(ours.clone().testify(connection, from.name, attempt, founders));
        }
    };
    tokio::select! {
        biased;
        verdict = witness.may_found(transport, map, me.seat) => verdict,
        () = transport.listen(listener, testify) => unreachable!("listening never ends"),
    }
}

fn found(store: &Store, counter: &Counter, map: &ClusterMap, me: NodeId) -> Result<Saved, StartError> {
    let ours = map.shards().filter(|&shard| map.holders(shard).contains(&me));
    let seats: Vec<_> = ours.map(|shard| (shard, SeatRecord::founding(map.holders(shard)))).collect();
    let stamp = Stamp { life: rand::random(), ..Stamp::default() };
    let records = seats.iter().map(|(shard, seat)| Record::Seat(*shard, seat.clone())).collect();
    store.write(&[Batch { records, stamp }])?;
    counter.raise(stamp)?;
    tracing::info!(shards = seats.len(), "founded this node's seats");
    Ok(Saved { stamp, counter: Some(stamp), seats, unsettled: Vec::new() })
}
