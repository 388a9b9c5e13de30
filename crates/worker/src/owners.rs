//! Which worker has each partition, and how work finds it there.
//!
//! A partition moves between two events, as one letter with all its state (see `spread` for when). The protocol cannot tell,
//! and neither can the store or a peer. Only tasks can, since they stay behind. So whatever uses a [`Driver`] after a wait
//! goes through here, and is sent on, begun again, or taken along.

use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use futures_util::future::BoxFuture;
use quorate_protocol::Partition;
use tokio::sync::oneshot;
use tokio::task::spawn_local;

use crate::{Driver, Options, PerWorker, Worker};

/// The way to each partition, from any thread. What is sent to one may overtake what was sent before it moved.
#[derive(Clone)]
pub struct Owners {
    workers: PerWorker<Worker>,
    /// The worker that has each partition, or to which it is on its way.
    table: Arc<[AtomicUsize]>,
    moves: Arc<AtomicUsize>,
}

impl Owners {
    pub(crate) fn new(workers: PerWorker<Worker>, options: &Options) -> Owners {
        let table = Partition::all(options.partitions).map(|it| options.worker_named(it).into()).collect();
        Owners { workers, table, moves: Arc::default() }
    }

    /// The worker that has a partition just now, or to which it is on its way.
    pub fn of(&self, partition: Partition) -> usize {
        self.table[partition.index()].load(Relaxed)
    }

    /// It must be called in the turn that posts the partition. That letter leaves only afterwards, so the next move cannot be noted first.
    pub(crate) fn set(&self, partition: Partition, worker: usize) {
        self.table[partition.index()].store(worker, Relaxed);
        self.moves.fetch_add(1, Relaxed);
    }

    /// How often partitions have moved.
    pub fn moves(&self) -> usize {
        self.moves.load(Relaxed)
    }

    /// Has the partition's owner do something. If that is this thread, it is done at once.
    pub(crate) fn run(&self, partition: Partition, act: impl FnOnce(&Rc<Worker>, &Driver) + Send + 'static) {
        match PerWorker::<Worker>::try_own().filter(|worker| worker.driver(partition).is_here()) {
            Some(worker) => act(&worker, worker.driver(partition)),
            None => self.send_on(partition, act),
        }
    }

    fn send_on(&self, partition: Partition, act: impl FnOnce(&Rc<Worker>, &Driver) + Send + 'static) {
        self.workers.post(self.of(partition), move |worker| match worker.driver(partition) {
            driver if driver.is_here() => act(&worker, driver),
            _ => worker.shared.owners.send_on(partition, act),
        });
    }

    /// Acts on a partition once, and returns the result. That begins at once.
    pub fn ask<R: Send + 'static, A: FnOnce(&Driver) -> R + Send + 'static>(
        &self,
        partition: Partition,
        act: A,
    ) -> impl Future<Output = R> + Send + use<R, A> {
        let (sender, result) = oneshot::channel();
        self.run(partition, move |_, driver| _ = sender.send(act(driver)));
        async { result.await.expect("workers last as long as the process") }
    }

    /// Has the partition's owner run a future, and returns its result. If the partition moves meanwhile, the future is
    /// dropped, and its next owner begins again. Dropping the returned future ends the owner's too.
    pub async fn call<R: Send + 'static, F: Future<Output = R> + 'static>(
        &self,
        partition: Partition,
        start: impl FnOnce(Rc<Worker>) -> F + Clone + Send + 'static,
    ) -> R {
        loop {
            let start = start.clone();
            let attempt = move |worker: Rc<Worker>| async move {
                worker.driver(partition).while_here(pin!(async { start(worker.clone()).await })).await
            };
            if let Some(result) = self.workers.call(self.of(partition), attempt).await {
                return result;
            }
        }
    }

    /// Starts a task that moves with the partition, so that only its owner ever polls it.
    pub(crate) fn spawn(&self, partition: Partition, mut task: BoxFuture<'static, ()>) {
        self.run(partition, move |worker, _| {
            let worker = worker.clone();
            spawn_local(async move {
                if worker.driver(partition).while_here(&mut task).await.is_none() {
                    worker.shared.owners.spawn(partition, task);
                }
            });
        });
    }
}
