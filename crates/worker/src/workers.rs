//! All the workers of a node, as the node's other threads see them.

use std::io;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use futures_util::FutureExt;
use futures_util::future::join_all;
use quorate_admission::Load;
use quorate_cluster::Directory;
use quorate_protocol::{NodeId, Partition, Report, Saved, Shard};
use quorate_storage::Store;
use quorate_transport::frame::Connection;
use quorate_transport::handshake::Transport;
use tokio::time::timeout;

use crate::admission::ControllerCell;
use crate::cpu::CpuMeter;
use crate::group_commit::GroupCommit;
use crate::links::Links;
use crate::shared::{Pools, Shared};
use crate::spread::Spread;
use crate::worker::{ADJUST_EVERY, TICK};
use crate::{Admission, Counter, Driver, Failure, Options, Owners, PerWorker, Worker, event_loop};

const MEASURE_CPU_EVERY: Duration = Duration::from_millis(500);

/// A handle to a node's workers, which any thread may use. The workers last as long as the process.
#[derive(Clone)]
pub struct Workers {
    each: PerWorker<Worker>,
    shared: Arc<Shared>,
    admission: Admission,
    links: Arc<[Arc<Links>]>,
}

impl Workers {
    /// Starts the workers, each with what its partitions have `saved`. It must be called on a runtime, which then
    /// looks after the admission classes that the workers share.
    pub fn start(
        options: Options,
        (store, saved): (Arc<Store>, Vec<Saved>),
        counter: Counter,
        directory: Arc<Directory>,
        transport: Arc<Transport>,
    ) -> io::Result<Workers> {
        let (workers, (group_commit, sync_requests)) = (options.admission.workers, GroupCommit::new());
        assert!((1..=saved.len()).contains(&workers), "every worker has a partition");
        let each = PerWorker::vacant(event_loop::start(workers)?);
        let shared = Arc::new(Shared {
            was_read: (0..options.protocol.shards).map(|_| false.into()).collect(),
            owners: Owners::new(each.clone(), &options),
            spread: Spread::new(options.min_workers..=workers, Instant::now()).into(),
            active_workers: workers.into(),
            links: saved.iter().map(|_| Default::default()).collect(),
            pools: Pools::new(workers),
            admission: ControllerCell::new(&options.admission),
            loads: (0..workers).map(|_| Default::default()).collect(),
            failure: Failure::default(),
            gatherer: crate::gather::Gatherer::new(options.admission.memory),
            lowest_floor: 0.into(),
            clock: Default::default(),
            feeds: Default::default(),
            is_stopping: false.into(),
            cpu_percent: 0.into(),
            made_bytes: Arc::default(),
            options,
            store,
            directory,
            transport,
            group_commit,
        });
        let mut saved: Vec<_> = Partition::all(shared.options.partitions).zip(saved).collect();
        for index in 0..workers {
            let own = saved
                .extract_if(.., |(partition, _)| shared.options.worker_named(*partition) == index)
                .collect();
            let (shared, handle) = (shared.clone(), each.clone());
            each.install(index, move || Worker::start(index, shared, handle, own));
        }
        let admission = Admission { own: shared.admission.clone(), node: shared.admission.clone() };
        let links =
            Partition::all(shared.options.partitions).map(|it| Links::start(shared.clone(), it)).collect();
        let workers = Workers { each, shared: shared.clone(), admission, links };
        sync_requests.serve(shared.store.clone(), counter, move |synced, took| match synced {
            Ok(stamps) => stamps.into_iter().for_each(|(partition, stamp)| {
                shared.owners.run(partition, move |worker, driver| {
                    worker.meters.borrow_mut().syncs.observe(took);
                    driver.synced(stamp.seq);
                })
            }),
            Err(error) => shared.failure.report(error),
        })?;
        tokio::spawn(tend_shared_classes(workers.shared.clone()));
        Ok(workers)
    }

    /// Gives the workers the clock that shows the present as a version. It is the cluster's, since the machine's own may have been outvoted.
    pub fn go_by(&self, clock: impl Fn() -> u64 + Send + Sync + 'static) {
        assert!(self.shared.clock.set(Box::new(clock)).is_ok(), "a node has one clock");
    }

    /// The means of running code on each worker, and of giving each more state of its own.
    pub fn each(&self) -> &PerWorker<Worker> {
        &self.each
    }

    /// The means of running code at each partition.
    pub fn owners(&self) -> &Owners {
        &self.shared.owners
    }

    /// How many workers have partitions now. They are the first ones, and own the partitions in turn.
    pub fn active(&self) -> usize {
        self.shared.active_workers.load(Relaxed)
    }

    /// How the workers are set up.
    pub fn options(&self) -> &Options {
        &self.shared.options
    }

    /// Whether the disk has failed.
    pub fn failure(&self) -> &Failure {
        &self.shared.failure
    }

    /// Admission control for threads that are not workers. They may use only the classes of the whole node, and `Stalled`,
    /// of which they have one count together.
    pub fn admission(&self) -> &Admission {
        &self.admission
    }

    /// Acts on the partition that a shard belongs to.
    pub async fn on_shard<R: Send + 'static>(
        &self,
        shard: Shard,
        act: impl FnOnce(&Driver) -> R + Send + 'static,
    ) -> R {
        self.owners().ask(shard.partition(self.options().partitions), act).await
    }

    /// Acts on every partition, and returns the results in no particular order.
    pub async fn on_all<R: Send + 'static>(
        &self,
        act: impl Fn(&Driver) -> R + Clone + Send + 'static,
    ) -> Vec<R> {
        let partitions = Partition::all(self.options().partitions);
        let asked =
            Vec::from_iter(partitions.map(move |partition| self.owners().ask(partition, act.clone())));
        join_all(asked).await
    }

    /// Hands a connection that has passed the handshake to a partition's links: as a stream, or as a bulk
    /// connection of a session.
    pub fn accept_link(
        &self,
        partition: Partition,
        peer: NodeId,
        session: Option<u64>,
        connection: Connection,
    ) {
        if let Some(links) = self.links.get(partition.index()).cloned() {
            let task = match session {
                None => links.offer(peer, connection, false).boxed(),
                Some(session) => links.attach_bulk(peer, session, connection).boxed(),
            };
            self.owners().spawn(partition, task);
        }
    }

    /// What the protocol says of all partitions together.
    pub async fn report(&self) -> Report {
        let report = |driver: &Driver| {
            driver.act(|host, now| {
                host.tick(now);
                host.report(now)
            })
        };
        Report::merge(self.on_all(report).await)
    }

    /// Ends when the freshness counter covers all that has been written to the store so far. Every partition's
    /// stamp is advanced, so a disk that lacks any of it is known to be old by all of them.
    pub async fn advance_counter(&self) -> quorate_storage::Result<()> {
        let advance = |partition| {
            let advance =
                move |worker: Rc<Worker>| async move { worker.driver(partition).advance_counter().await };
            self.owners().call(partition, advance)
        };
        // All begin together, so that a slow disk's syncs do not add up.
        let advancing = Vec::from_iter(Partition::all(self.options().partitions).map(advance));
        tokio::select! {
            _ = join_all(advancing) => Ok(()),
            error = self.failure().wait() => Err(error),
        }
    }

    /// Before a graceful stop: the replicas take no new work, give up their leases, and let the peers take
    /// their groups over at once.
    pub async fn resign(&self) {
        self.shared.is_stopping.store(true, Relaxed);
        self.on_all(|driver| driver.act(|host, now| host.resign(now))).await;
    }

    /// The last step of a graceful stop: see [`Host::bid_farewell`](quorate_protocol::Host::bid_farewell). It ends
    /// when the peers have heard it.
    pub async fn bid_farewell(&self, is_reboot: bool) {
        self.on_all(move |driver| driver.act(|host, now| host.bid_farewell(now, is_reboot))).await;
        while self.on_all(|driver| driver.look(|host, _| host.is_farewell_heard())).await.contains(&false) {
            tokio::time::sleep(2 * TICK).await;
        }
    }

    /// Whether [`Workers::resign`] has been called.
    pub fn is_stopping(&self) -> bool {
        self.shared.is_stopping.load(Relaxed)
    }
}

/// Does for the admission classes of the whole node what each worker does for its own. It also measures the cores,
/// and notices if the store has failed.
async fn tend_shared_classes(shared: Arc<Shared>) {
    let (cell, mut meter) = (&shared.admission, CpuMeter::default());
    let [mut adjusted, mut measured] = [Instant::now(); 2];
    loop {
        cell.publish_backlogs();
        match cell.look(|controller| controller.has_waiters()) {
            true => tokio::time::sleep(2 * TICK).await,
            false => _ = timeout(MEASURE_CPU_EVERY, cell.needs_attention.notified()).await,
        }
        let now = Instant::now();
        if now >= measured + MEASURE_CPU_EVERY {
            measured = now;
            shared.cpu_percent.store((100.0 * meter.pressure()) as u32, Relaxed);
            crate::gather::expire(&shared, now);
            // Other threads write to the store too, and a node that holds no shard has no sync that would tell it.
            shared.store.check_writable().unwrap_or_else(|error| shared.failure.report(error));
        }
        cell.act(|controller, now| controller.tick(now));
        if now >= adjusted + ADJUST_EVERY {
            adjusted = now;
            let load = shared.loads.iter().fold(Load::default(), |worst, load| worst.worse(*load.lock()));
            cell.act(|controller, now| {
                controller.remove_abandoned(|waiter| waiter.is_closed());
                controller.adjust(now, &load);
            });
        }
    }
}
