//! Starting a node: finding out who it is and what its disk is worth, and setting it going.

use std::io::{self, ErrorKind};
use std::sync::Arc;
use std::time::{Duration, Instant};

use quorate_cluster::{ClusterMap, Directory};
use quorate_protocol::{NodeId, Quorum};
use quorate_storage::{IDENTITY, Store};
use quorate_transport::handshake::Transport;
use quorate_transport::peers::Peers;
use quorate_transport::{identity, listen, outwait};
use quorate_worker::{Counter, Workers};
use tokio::runtime::{Builder, Runtime};

use crate::clock::Clock;
use crate::membership::{self, Home, Origin, Parts, Presumption, Provenance, RETIRED};
use crate::reachability::Reachability;
use crate::stalled::Stalls;
use crate::{ClusterConfig, Config, Membership, Node, Refused, Router, StartError, Waiting, disk, notices};

const POLL_EVERY: Duration = Duration::from_millis(10);
/// The name under which a store records which node it belongs to.
const OWNER: &str = "owner";
/// The most threads for the control plane's work that may block. Clients' requests never use these threads.
const BLOCKING_THREADS: usize = 32;
const MAX_WAIT_FOR_CLOCKS: Duration = Duration::from_secs(2);
const MAX_WAIT_FOR_VERDICTS: Duration = Duration::from_secs(2);
const RETRY_EVERY: Duration = Duration::from_millis(500);

/// The runtime of the control plane, on which a node must be started. It has one thread.
pub fn control_runtime() -> io::Result<Runtime> {
    let mut runtime = Builder::new_multi_thread();
    runtime.worker_threads(1).max_blocking_threads(BLOCKING_THREADS).thread_name("quorate-control");
    runtime.enable_all().build()
}

pub(crate) fn note_accepting(ending: Result<(), &std::io::Error>) {
    quorate_turn::chores::note("accepting peers", ending);
}

impl Node {
    /// Starts the node, in the same way at its first start, at a restart and on an empty disk. With
    /// an empty disk it waits until a cluster says who it is, and reports that in `waiting`. The error
    /// may be a [`Refused`]. It must be called on the [`control_runtime`].
    pub async fn start(config: Config, waiting: &Waiting) -> Result<Arc<Node>, StartError> {
        quorate_storage::check_user(&config.data)?;
        membership::outwait_old_cluster(&config, waiting).await?;
        let mut counter = lock_counter(&config, waiting).await?;
        let listener = (!config.is_standalone).then(|| listen(config.peer_listen)).transpose();
        let listener = listener.map_err(|error| format!("cannot listen for peers: {error}"))?;
        check_label(&config)?;
        let (store, mut saved) = disk::open(&config).await?;
        let (config, store) = (Arc::new(config), Arc::new(store));
        let verdicts = counter.judge(&mut saved)?;
        check_owner(store.local(OWNER)?.as_deref(), &config)?;
        membership::heed_departure(&store, &config, &mut saved)?;
        let origin = Origin::load(&store, &config)?;
        store.scrub_every(std::time::Duration::from_secs(config.scrub_every_s as u64));
        store.erase_within(Duration::from_secs(config.erase_within_s.get() as u64));

        let (ticket, arrival) = (membership::draw_ticket(&store)?, Home::new_arrival(&config));
        let map = match membership::load_map(&store, config.cluster.shards)? {
            Some(map) => map,
            None => {
                let (map, known) = match &listener {
                    Some(listener) => {
                        membership::await_membership(&config, listener, ticket, arrival, waiting).await?
                    }
                    None => (membership::create_alone(&config, ticket)?, Default::default()),
                };
                store.set_local(OWNER, owner(&config).as_bytes())?;
                membership::save_addresses(&store, &known)?;
                map
            }
        };
        // The label only repeats what the store holds, so a bad one is no reason to keep a sound store out of use.
        if !config.is_in_memory()
            && let Err(error) = quorate_storage::write_label(&config.data, owner(&config).as_bytes())
        {
            tracing::warn!(%error, "cannot write the store's label");
        }
        crate::backup::keep_log(&store, &map);
        let id = settle_identity(&store, &config, &map)?;
        membership::forget_earlier_cluster(&mut counter, &map, id, ticket, &saved)?;
        let shards = membership::shards_to_found(&map, id, ticket, &saved);
        crate::backup::restore_shards(&store, &config, &map, shards, waiting).await?;
        membership::found_replicas(&store, &mut counter, &map, id, ticket, &mut saved)?;
        let has_served = origin.judge(&store, &config, &mut saved, &verdicts)?;
        // A read of several groups may need the states of a moment ago.
        store.keep_history(Duration::from_secs(config.history_s.clamp(10, 3600) as u64));
        let presumption = Presumption::load(&store, id.region, &saved, &verdicts)?;
        let provenance = Provenance::load(&store, &saved, &presumption)?;
        let mut known = membership::load_addresses(&store)?;
        let home = Home::load(&store, &config, &saved, known.1.remove(&id), arrival, has_served)?;

        let me = identity::MemberInfo { cluster: map.creation.cluster, id, arrival: home.arrival() };
        let (directory, reachability) = (Directory::new(map), Arc::<Reachability>::default());
        let peers = Peers::new(directory.clone(), known);
        peers.see_moves(membership::load_moves(&store)?);
        peers.set_has_served(has_served);
        membership::load_salvage_order(&store)?.into_iter().for_each(|it| peers.expect_an_epoch_after(it));
        let transport = Arc::new(Transport::new(config.transport_options(), Some((me, peers.clone())))?);
        let options = config.worker_options(id);
        let workers =
            Workers::start(options, (store.clone(), saved), counter, directory.clone(), transport.clone())?;
        let clock = Clock::start(
            config.cluster.quorum(),
            config.name.clone(),
            Stalls { workers: workers.clone(), reachability: reachability.clone() },
            store.clone(),
            directory.clone(),
        )?;
        let own = Arc::downgrade(&clock);
        workers.go_by(move || own.upgrade().map_or(0, |it| it.wall.read()));
        let routers = workers.each().derive({
            let parts = (config.clone(), directory.clone(), reachability.clone(), transport.clone());
            let (floors, clock) = (Arc::new(quorate_route::Floors::new(id)), clock.clone());
            move |worker, _| {
                let (config, directory, reachability, transport) = parts.clone();
                Router::start(
                    worker,
                    config,
                    directory,
                    reachability,
                    floors.clone(),
                    transport,
                    clock.clone(),
                )
            }
        });
        tokio::spawn(crate::memory::keep_within(
            config.memory().mib,
            config.store_cache_mib(),
            Arc::downgrade(&store),
        ));
        tokio::spawn(notices::keep_logging(workers.clone(), directory.clone()));
        let parts = Parts {
            id,
            config: config.clone(),
            store: store.clone(),
            clock: clock.clone(),
            workers: workers.clone(),
            routers: routers.clone(),
            transport: transport.clone(),
            directory,
            reachability,
            presumption,
            provenance,
            peers,
        };
        let node = Node::new(config, store, clock, workers, routers, Membership::start(parts, home));
        let accepting = node.clone();
        if let Some(listener) = listener {
            tokio::spawn(async move {
                transport.listen(&listener, move |accepted| accepting.accept(accepted), note_accepting).await
            });
        }
        Ok(node)
    }

    /// Gives the other regions a moment to confirm this node's clock, or to refuse the node. It must have returned before
    /// the node serves clients.
    pub async fn await_welcome(&self) -> Result<(), Refused> {
        let (clock, peers) = self.membership().clock_and_peers();
        tokio::select! {
            biased;
            refused = self.membership().refused() => Err(refused),
            _ = async { tokio::join!(await_confirmed_time(clock), await_verdicts(peers, self.id())) } => Ok(()),
        }
    }
}

/// Stores the map and whose store this is, and returns this node's number, unless the node has been retired.
fn settle_identity(store: &Store, config: &Config, map: &ClusterMap) -> Result<NodeId, StartError> {
    if store.local(IDENTITY)?.is_none() {
        let identity = format!("{} (creation {:032x})", owner(config), map.creation.cluster);
        store.set_local(IDENTITY, identity.as_bytes())?;
    }
    membership::save_map(store, map)?;
    let id = map.named(&config.name).ok_or("this node is not in the cluster's map")?.id;
    if map.is_retired(id) || store.local(RETIRED)?.is_some() {
        return Err(Refused::for_good(quorate_cluster::retirement_notice(&config.name)).into());
    }
    Ok(id)
}

/// A node refuses writes until its clock is confirmed, so it waits a moment for the other regions' before it serves.
async fn await_confirmed_time(clock: &Clock) {
    let give_up = Instant::now() + MAX_WAIT_FOR_CLOCKS;
    while !clock.wall.is_settled() {
        if Instant::now() >= give_up {
            return tracing::warn!("too few regions answer, so this node refuses writes until more do");
        }
        tokio::time::sleep(POLL_EVERY).await;
    }
    clock.outwait_rise(give_up).await;
}

/// The old machines of nodes that have moved may make a majority among themselves. So a node gives every region a
/// moment to refuse it before it serves.
async fn await_verdicts(peers: &Peers, me: NodeId) {
    let give_up = Instant::now() + MAX_WAIT_FOR_VERDICTS;
    while !peers.quorum().others(me.region).all(|region| peers.has_tried(region)) && Instant::now() < give_up
    {
        tokio::time::sleep(POLL_EVERY).await;
    }
}

/// Waits while `counter_dir` is full. It is not on the data folder's disk, so the operator is told which to free.
async fn lock_counter(config: &Config, waiting: &Waiting) -> io::Result<Counter> {
    if config.cluster.quorum() == Quorum::ONE {
        return Counter::unsaved(config.cluster.partitions);
    }
    loop {
        match outwait(|| {
            let ClusterConfig { id, partitions, .. } = &config.cluster;
            let counter = Counter::lock(&config.counter_dir, id, &config.name, *partitions)?;
            match &config.durable_counter_dir {
                Some(dir) => {
                    let address = config.own_addresses().into_iter().next().unwrap_or_default();
                    counter.keep_durably(dir, &address, &Home::place(config))
                }
                None => Ok(counter),
            }
        }) {
            Err(error) if matches!(error.kind(), ErrorKind::StorageFull | ErrorKind::QuotaExceeded) => {
                let why = format!("its `counter_dir` is full, and it will start when there is room: {error}");
                if waiting.send_replace(Some(why.clone())).is_none() {
                    tracing::error!("this node cannot start: {why}");
                }
                tokio::time::sleep(RETRY_EVERY).await;
            }
            result => return result.inspect(|_| _ = waiting.send_replace(None)),
        }
    }
}

/// Refuses a data folder of another user or another node. It changes nothing.
pub fn check_folder(config: &Config) -> Result<(), StartError> {
    quorate_storage::check_user(&config.data)?;
    let label = quorate_storage::read_label(&config.data);
    check_owner(label.as_deref(), config)
}

/// A folder that another process has locked is left to the store, which says so and changes nothing either.
fn check_label(config: &Config) -> Result<(), StartError> {
    let checked = check_owner(quorate_storage::read_label(&config.data).as_deref(), config);
    let is_in_use = || std::fs::File::open(&config.data).is_ok_and(|folder| folder.try_lock().is_err());
    if checked.is_err() && is_in_use() { Ok(()) } else { checked }
}

/// Voting with another node's disk would count that disk twice. A folder has no owner until its node
/// has joined, so a name that the cluster refused can be corrected. Opening a store rewrites its files, so the owner is
/// also on its label, which is read first.
fn check_owner(recorded: Option<&[u8]>, config: &Config) -> Result<(), StartError> {
    let me = owner(config);
    match recorded.map(String::from_utf8_lossy) {
        Some(owner) if owner != me && config.is_standalone => Err(format!(
            "{} belongs to {owner}. Start that with `quorate node`, or choose another --dir",
            config.data.display()
        )
        .into()),
        Some(owner) if owner != me => Err(format!(
            "{} belongs to {owner}, and this is {me}. Correct the configuration, or give this node its own \
                 data folder",
            config.data.display()
        )
        .into()),
        _ => Ok(()),
    }
}

/// The settings that a data folder is bound to. A region's place in the list is its number, so the order counts.
fn owner(config: &Config) -> String {
    let (cluster, regions) = (&config.cluster.id, config.cluster.regions.join(", "));
    format!(
        "node {} in region {} of cluster {cluster} with the regions [{regions}]",
        config.name, config.region
    )
}
