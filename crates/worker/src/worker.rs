//! One worker: what it owns, and what it does at the end of each turn.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use quorate_admission::{
    CatchUpWindows, Class, Condition, Load, Rejected, Request, Span, Stamina, StandingDelay,
};
use quorate_protocol::{
    Answer, GroupId, Host, LinkLoad, NodeId, Partition, RegionId, ReplicaStatus, Saved, Stop,
};
use tokio::task::{spawn_local, yield_now};
use tokio::time::{sleep, timeout};

use crate::admission::ControllerCell;
use crate::batch_window::Demand;
use crate::cpu::{thread_time, thread_wait};
use crate::driver::{Deferred, Luggage, Pending};
use crate::shared::Shared;
use crate::signal::Signal;
use crate::snapshots::Snapshots;
use crate::spread::load_of_memory;
use crate::{
    Admission, AttemptError, Driver, Options, PerWorker, Permit, batch_window, boot_clock, count_refusal,
};

/// How often waiting requests are looked at, limits are adjusted, and snapshots are expired.
pub(crate) const TICK: Duration = Duration::from_millis(5);
pub(crate) const ADJUST_EVERY: Duration = Duration::from_millis(50);
const EXPIRE_EVERY: Duration = Duration::from_secs(1);
/// A worker without partitions takes a turn this often, so that it can tell a pause from having nothing to do.
const VACANT_TURN_EVERY: Duration = Duration::from_millis(250);
const READS_MATTER_FOR: Duration = Duration::from_secs(1);

/// One worker's state. Only its own thread can use it.
pub struct Worker {
    index: usize,
    pub(crate) shared: Arc<Shared>,
    pub(crate) workers: PerWorker<Worker>,
    /// One for each of the node's partitions.
    drivers: Vec<Rc<Driver>>,
    admission: Admission,
    pub(crate) snapshots: Rc<RefCell<Snapshots>>,
    pub(crate) meters: RefCell<Meters>,
    pub(crate) lines: crate::intents::Lines,
}

/// What a worker measures in order to adjust its limits and its batch window.
pub(crate) struct Meters {
    turns: StandingDelay,
    pub jobs: StandingDelay,
    pub syncs: StandingDelay,
    /// The requests for this worker's own groups since the last adjustment.
    pub reads: usize,
    pub commits: usize,
    last_read: Option<Instant>,
    ticked: Instant,
    /// When the limits were last adjusted, and the thread's processor time then.
    adjusted: (Instant, Duration),
    /// Its wait for cores until then.
    waited: Duration,
    expired: Instant,
    stamina: Stamina,
    condition: Condition,
}

impl Worker {
    /// Makes the worker of this thread, and sets it going.
    pub(crate) fn start(
        index: usize,
        shared: Arc<Shared>,
        workers: PerWorker<Worker>,
        mut saved: BTreeMap<Partition, Saved>,
    ) -> Rc<Worker> {
        let (end_of_turn, now) = (Rc::<Signal>::default(), Instant::now());
        let admission =
            Admission { own: ControllerCell::new(&shared.options.admission), node: shared.admission.clone() };
        let snapshots = Rc::new(RefCell::new(Snapshots::new(
            shared.options.admission.workers,
            shared.options.admission.memory,
            shared.made_bytes.clone(),
        )));
        let driver = |partition| {
            let saved = saved.remove(&partition);
            Driver::new(partition, saved, shared.clone(), snapshots.clone(), end_of_turn.clone())
        };
        let drivers = Partition::all(shared.options.partitions).map(driver).collect();
        let (turns, jobs, syncs) = Default::default();
        let meters = Meters {
            turns,
            jobs,
            syncs,
            reads: 0,
            commits: 0,
            last_read: None,
            ticked: now,
            adjusted: (now, thread_time()),
            waited: thread_wait(),
            expired: now,
            stamina: Stamina::default(),
            condition: admission.own.look(Condition::of),
        };
        let (meters, lines) = (RefCell::new(meters), Default::default());
        let worker = Rc::new(Worker { index, shared, workers, drivers, admission, snapshots, meters, lines });
        worker.tell_hosts(worker.condition());
        spawn_local(worker.clone().run(end_of_turn));
        spawn_local(worker.clone().admit_in_turns());
        spawn_local(crate::attention::keep_watch());
        spawn_local(quorate_turn::pulse::keep());
        worker.drivers().for_each(|driver| worker.start_vigil(driver));
        worker
    }

    /// This worker's number.
    pub fn index(&self) -> usize {
        self.index
    }

    /// The partition whose number stands for this worker where others can see it.
    pub fn first_partition(&self) -> Partition {
        Partition(self.index as u16)
    }

    /// How the node's workers are set up.
    pub fn options(&self) -> &Options {
        &self.shared.options
    }

    /// This worker's admission control.
    pub fn admission(&self) -> &Admission {
        &self.admission
    }

    /// How this worker was when it last adjusted its limits.
    pub fn condition(&self) -> Condition {
        self.meters.borrow().condition
    }

    /// Whether a majority of the regions could take on the commits that this worker refuses.
    pub fn do_others_have_room(&self) -> bool {
        self.drivers()
            .any(|driver| driver.look(|host, _| host.do_others_have_room() && !host.are_cores_short()))
    }

    /// The drivers of the partitions that this worker owns now. None may be used after a wait.
    pub fn drivers(&self) -> impl Iterator<Item = &Rc<Driver>> {
        self.drivers.iter().filter(|driver| driver.is_here())
    }

    pub(crate) fn driver(&self, partition: Partition) -> &Rc<Driver> {
        &self.drivers[partition.index()]
    }

    /// The partitions that this worker owns while all are active.
    pub(crate) fn usual_partitions(&self) -> impl Iterator<Item = Partition> {
        Partition::all(self.options().partitions).filter(|&it| self.options().worker_named(it) == self.index)
    }

    /// The nodes that share the shards of those partitions.
    pub async fn peers(&self) -> impl Iterator<Item = NodeId> {
        let ask = |partition| self.shared.owners.ask(partition, |driver| driver.look(|host, _| host.peers()));
        join_all(self.usual_partitions().map(ask)).await.into_iter().flatten()
    }

    /// Sends away the partitions that belong to other workers, now that the number of active ones has changed.
    fn hand_over(&self) {
        let active = self.shared.active_workers.load(Relaxed);
        for driver in self.drivers() {
            let (partition, heir) = (driver.partition, driver.partition.index() % active);
            if heir != self.index {
                let luggage = driver.leave();
                self.workers.post(heir, move |worker| worker.take_over(partition, luggage));
                self.shared.owners.set(partition, heir);
            }
        }
    }

    fn take_over(self: Rc<Self>, partition: Partition, luggage: Luggage) {
        let driver = self.driver(partition);
        driver.arrive(luggage);
        self.tell_hosts(self.condition());
        self.start_vigil(driver);
        // The number may have changed again while the partition was on its way.
        self.hand_over();
    }

    /// The round trip to a region, if one of this worker's links can hear it.
    pub fn round_trip(&self, region: RegionId) -> Option<Duration> {
        self.drivers().filter_map(|driver| driver.look(|host, now| host.round_trip(now, region))).min()
    }

    /// Does a client's expensive work on a background thread, once its class admits it, and charges its project
    /// for the time. `work` is given a function that says whether the returned future has been dropped.
    pub async fn run_in_background<T: Send + 'static>(
        &self,
        request: Request,
        work: impl FnOnce(&dyn Fn() -> bool) -> T + Send + 'static,
    ) -> Result<T, Rejected> {
        self.run_with_permit(request, |is_abandoned, _| work(is_abandoned)).await
    }

    /// The same, for work that may exchange its permit for one of another class.
    pub(crate) async fn run_with_permit<T: Send + 'static>(
        &self,
        request: Request,
        work: impl FnOnce(&dyn Fn() -> bool, &RefCell<Permit>) -> T + Send + 'static,
    ) -> Result<T, Rejected> {
        let permit = RefCell::new(self.admission.admit(request).await?);
        let (sender, result) = tokio::sync::oneshot::channel();
        self.shared.pools.expensive.spawn(move || {
            let began = thread_time();
            let result = work(&|| sender.is_closed(), &permit);
            permit.borrow().charge(thread_time().saturating_sub(began));
            // The work counts as in progress until its result is taken, so that results cannot pile up.
            _ = sender.send((result, permit));
        });
        let _work = quorate_trace::wait(quorate_trace::Wait::Work);
        Ok(result.await.expect("a pool does all its work").0)
    }

    /// Does a further step of a large request that has been admitted, on a background thread.
    pub async fn continue_in_background<T: Send + 'static>(
        &self,
        step: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let _work = quorate_trace::wait(quorate_trace::Wait::Work);
        self.shared.pools.expensive.run(step).await
    }

    /// Fails if the node's replicas take no new work.
    pub(crate) fn check_in_service(&self) -> Result<(), AttemptError> {
        if self.shared.is_stopping.load(Relaxed) { Err(AttemptError::Elsewhere) } else { Ok(()) }
    }

    /// Fails if this node knows that the group has no majority in reach.
    pub(crate) fn check_majority(&self, group: GroupId) -> Result<(), AttemptError> {
        let silent = self.driver(self.options().partition_of(group)).look(|host, _| host.cut_off_in(group));
        silent.map_or(Ok(()), |silent| Err(AttemptError::CutOff { silent }))
    }

    /// Whether none of this worker's partitions is in touch with a majority.
    pub fn is_cut_off(&self) -> bool {
        self.drivers().all(|driver| driver.look(|host, _| host.cut_off_from().is_some()))
            && self.drivers().any(|driver| driver.look(|host, _| host.has_replica(ReplicaStatus::Good)))
    }

    /// What an answer of the protocol means that is neither a go-ahead nor an outcome.
    pub(crate) fn explain(&self, group: GroupId, refusal: Answer) -> AttemptError {
        let driver = self.driver(self.options().partition_of(group));
        match refusal {
            Answer::Elsewhere => {
                match driver.is_here().then(|| driver.look(|host, _| (host.stop(group), host.is_lost(group))))
                {
                    Some((Some(Stop::Undecided(_)), _) | (_, true)) => AttemptError::Stopped,
                    _ => AttemptError::Elsewhere,
                }
            }
            Answer::Shed => {
                count_refusal(Rejected::new(Class::Commit, quorate_admission::Limit::GroupQueue)).into()
            }
            Answer::Unavailable { silent } => AttemptError::Undecided { silent },
            Answer::Readable | Answer::Unconfirmed { .. } | Answer::Decided(_) => {
                unreachable!("a read was taken for a commit, or the reverse")
            }
        }
    }

    /// Ends turns until the disk fails, and then only keeps admission control going.
    async fn run(self: Rc<Self>, end_of_turn: Rc<Signal>) {
        tokio::select! {
            biased;
            () = self.end_turns(&end_of_turn) => {}
            _ = self.shared.failure.wait() => {}
        }
        loop {
            self.drivers().for_each(|driver| driver.abandon_requests());
            self.housekeep();
            sleep(ADJUST_EVERY).await;
        }
    }

    /// Runs after all else that was ready, whenever a partition has been active or its deadline has come. Hands
    /// the partitions' votes to the store, and their jobs to the pools.
    async fn end_turns(self: &Rc<Self>, end_of_turn: &Signal) {
        let mut deferred: Vec<Deferred> = self.drivers.iter().map(|_| Deferred::default()).collect();
        let (mut alarm, mut alarm_at) = (pin!(sleep(Duration::ZERO)), None);
        while !self.shared.failure.has_happened() {
            let (mut next, mut must_sync) = (None::<quorate_protocol::Instant>, false);
            let now = boot_clock();
            for (driver, deferred) in self.drivers.iter().zip(&mut deferred) {
                if !driver.is_here() {
                    self.send_in_batches(driver.partition(), std::mem::take(deferred).jobs);
                    continue;
                }
                let Pending { batch, jobs, deadline } = driver.end_turn(now);
                must_sync |= batch.map(|batch| self.shared.store.append(driver.partition(), batch)).is_some();
                self.dispatch(driver.partition(), jobs, deferred, now);
                next = [next, Some(deadline), deferred.due].into_iter().flatten().min();
            }
            if must_sync {
                self.shared.group_commit.request(batch_window::sync_interval());
            }
            end_of_turn.lower();
            self.housekeep();
            let next = next.unwrap_or(now + VACANT_TURN_EVERY);
            if alarm_at.replace(next) != Some(next) {
                alarm.as_mut().reset(tokio::time::Instant::now() + next.since(boot_clock()));
            }
            tokio::select! {
                biased;
                () = end_of_turn.raised() => {}
                () = &mut alarm => alarm_at = None,
            }
        }
    }

    /// Once a turn's share of clients' work has started, this lets the worker look at its sockets before any more
    /// does. So however many calls wait, votes and pings never stand behind more than one turn of them.
    async fn admit_in_turns(self: Rc<Self>) {
        let (cell, mut used_before) = (&self.admission.own, thread_time());
        loop {
            if cell.look(|controller| Class::ALL.iter().any(|&class| controller.wants_turn(class))) {
                let began = Instant::now();
                yield_now().await;
                self.meters.borrow_mut().turns.observe(began.elapsed());
                let used = thread_time();
                let worked = used.saturating_sub(std::mem::replace(&mut used_before, used));
                cell.act(|controller, now| {
                    controller.next_turn(now);
                    controller.share_turn(now, worked);
                });
            } else if cell.look(|controller| controller.has_waiters()) {
                _ = timeout(TICK, cell.needs_attention.notified()).await;
            } else {
                cell.needs_attention.notified().await;
                used_before = thread_time();
            }
            self.housekeep();
        }
    }

    /// Does what is due of the worker's periodic work. It needs no timer, so an idle worker is not woken for it.
    fn housekeep(&self) {
        let (now, meters) = (Instant::now(), &mut *self.meters.borrow_mut());
        if now >= meters.ticked + TICK / 2 {
            meters.ticked = now;
            self.admission.own.act(|controller, now| controller.tick(now));
            self.shared.pools.check();
        }
        if now >= meters.adjusted.0 + ADJUST_EVERY {
            self.adjust(meters, now);
            self.tell_hosts_of_room();
        }
        if now >= meters.expired + EXPIRE_EVERY {
            meters.expired = now;
            self.snapshots.borrow_mut().expire(now);
            self.drivers().for_each(|driver| driver.expire_earlier_views());
            self.drivers().for_each(|driver| driver.report_damage());
            for driver in self.drivers() {
                self.shared
                    .store
                    .set_log_needed(driver.partition, driver.look(|host, _| host.is_log_needed()));
            }
        }
    }

    fn adjust(&self, meters: &mut Meters, now: Instant) {
        meters.last_read = if meters.reads > 0 { Some(now) } else { meters.last_read };
        let (then, used_before) = std::mem::replace(&mut meters.adjusted, (now, thread_time()));
        let busy = meters.adjusted.1.saturating_sub(used_before).div_duration_f64(now - then);
        let cpu = f64::from(self.shared.cpu_percent.load(Relaxed)) / 100.0;
        let requests = std::mem::take(&mut meters.reads) + std::mem::take(&mut meters.commits);
        let (requests_per_second, workers) =
            (requests as f64 / (now - then).as_secs_f64(), self.shared.active_workers.load(Relaxed));
        let demand = Demand { busy, requests_per_second, workers, cpu };
        batch_window::adjust(&demand, &self.options().batch_window);

        let load = Load {
            turn: meters.turns.take(),
            jobs: meters.jobs.take(),
            sync: meters.syncs.take(),
            links: self
                .drivers()
                .map(|it| it.look(Host::link_load))
                .fold(LinkLoad::default(), LinkLoad::worse),
            commits_wait_for_links: self.admission.own.look(|it| it.do_commits_wait_for_links()),
            cpu,
            has_readers: meters.last_read.is_some_and(|read| now < read + READS_MATTER_FOR),
            is_catching_up: self.drivers().any(|driver| driver.look(|host, _| host.is_catching_up())),
            ..Load::default()
        };
        let mut span = Span {
            length: now - then,
            busy,
            asleep: batch_window::take_time_asleep(),
            waited: thread_wait(),
            do_others_have_room: self.drivers().any(|it| it.look(|host, _| host.do_others_have_room())),
            load,
        };
        let condition = self.admission.own.act(|controller, _| {
            controller.remove_abandoned(|waiter| waiter.is_closed());
            meters.stamina.report(now, &mut span, controller)
        });
        let (load, before) = (span.load, std::mem::replace(&mut meters.condition, condition));
        *self.shared.loads[self.index].lock() = load;
        if condition != (Condition { lag: condition.lag, ..before }) {
            self.tell_hosts(condition);
        }
        match (before.is_overloaded, condition.is_overloaded) {
            (false, true) => {
                tracing::warn!(worker = self.index, ?load, "overloaded: holding calls or commits back")
            }
            (true, false) => tracing::info!(worker = self.index, "no longer overloaded"),
            _ => {}
        }
        let is_calm = !condition.are_links_full
            && self.drivers().all(|driver| driver.look(|host, _| is_untroubled(host)));
        // A worker whose host takes its core away uses less processor time, and needs help all the more.
        let waited = span.waited.saturating_sub(std::mem::replace(&mut meters.waited, span.waited));
        let on_a_core = 1.0 - (span.asleep + waited).div_duration_f64(span.length);
        let load = Demand { busy: busy.max(on_a_core), ..demand }.load().max(load_of_memory(self.fullness()));
        self.report_load(now, now - then, is_calm.then_some(load), demand.part_of_longest_window());
    }

    /// How much it uses of the memory that each worker has for clients.
    fn fullness(&self) -> f64 {
        let classes = [Class::Call, Class::Forwarded, Class::Commit, Class::Stalled];
        let of_classes =
            self.admission.own.look(|controller| classes.map(|class| controller.fullness(class)));
        of_classes.into_iter().fold(self.snapshots.borrow().fullness(), f64::max)
    }

    fn report_load(&self, now: Instant, span: Duration, load: Option<f64>, window: f64) {
        let mut spread = self.shared.spread.lock();
        if self.index < spread.active() {
            spread.note_window(window);
        }
        spread.report(now, self.index, span, load);
        if self.shared.active_workers.swap(spread.active(), Relaxed) != spread.active() {
            tracing::debug!(workers = spread.active(), load, "the partitions move");
            (0..self.workers.workers())
                .for_each(|index| self.workers.post(index, |worker| worker.hand_over()));
        }
    }

    fn tell_hosts_of_room(&self) {
        let store = &self.shared.store;
        let room = store.room_for_copies();
        if self.drivers().filter(|driver| driver.act(|host, _| host.set_room_for_copies(room))).count() > 0 {
            store.note_waiting_copy();
        }
    }

    fn tell_hosts(&self, Condition { is_saturated, vigour, link_state, windows, .. }: Condition) {
        let CatchUpWindows { catch_up, demand } = windows;
        let [catch_up, demand] = [catch_up, demand].map(|window| self.options().share(window));
        for driver in self.drivers() {
            driver.act(|host, _| {
                host.set_saturated(is_saturated);
                host.set_link_state(link_state);
                host.set_vigour(vigour);
                host.set_windows(catch_up, demand);
            });
        }
    }
}

/// A partition without shards has no peers, and so is never well.
fn is_untroubled(host: &Host) -> bool {
    [false, true].into_iter().all(|blank| !host.has_replica(ReplicaStatus::Recovering { blank }))
        && (host.is_well() || !host.has_replica(ReplicaStatus::Good))
}
