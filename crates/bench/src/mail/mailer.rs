//! One worker's mail clients: sends operations, and files each latency under its populations.

use std::cell::{Cell, RefCell};
use std::collections::hash_map::Entry;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use quorate_lab::Region;
use rustc_hash::FxHashMap;
use tokio::task::JoinSet;

use super::USERS_FOR_EACH_WRITE;
use super::data::Data;
use super::history::History;
use super::ledger::{Ledger, Sight, Verdict};
use super::users::{Kind, Popularity, Users};
use crate::client::Reading;
use crate::client::request::upsert;
use crate::load::{Count, Due, Measure, Phase, Worker, dice};

/// One in this many remote writes is read back at the user's home, if another process plays it.
const PROBE_EVERY: u32 = 50;
/// One in this many reads in a faulty region is repeated as a snapshot read.
const SNAPSHOT_EVERY: u32 = 20;
const ORPHANED_AFTER: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug)]
pub struct Operation {
    pub user: u32,
    pub origin: Region,
    pub kind: Kind,
}

impl Operation {
    fn measure(&self) -> Measure {
        if self.kind.is_write() { Measure::Write } else { Measure::Read }
    }
}

/// How an operation went. `None` is a failure.
pub struct Timing {
    pub whole: Option<Duration>,
    pub commit: Option<Duration>,
    /// No other write to the mailbox was in flight.
    alone: bool,
    longest_call: Option<Duration>,
    was_aborted: bool,
}

pub struct Mailer {
    pub worker: Rc<Worker>,
    pub data: Arc<Data>,
    pub(super) history: Option<Arc<History>>,
    fresh: bool,
    /// By the user's place in this worker's slice. Sized at once, since growing would stall the load.
    /// A read keeps the ledger as it was when it began; a change meanwhile copies it.
    ledgers: RefCell<Vec<Option<Rc<Ledger>>>>,
    blank: Rc<Ledger>,
    /// Who wrote first to a user of a faulty region, by the user and the start of the fault.
    stand_ins: RefCell<FxHashMap<(u32, Duration), Region>>,
    pub(super) last_delivery: Cell<i64>,
}

impl Mailer {
    pub fn new(
        worker: Rc<Worker>,
        data: Arc<Data>,
        fresh: bool,
        history: Option<Arc<History>>,
    ) -> Rc<Mailer> {
        let ledgers = RefCell::new(vec![None; worker.share.slice().place(data.users.count) as usize + 5]);
        Rc::new(Mailer {
            worker,
            data,
            history,
            fresh,
            ledgers,
            blank: Rc::default(),
            stand_ins: RefCell::default(),
            last_delivery: Cell::new(0),
        })
    }

    /// Offers the `mail` workload. Each process draws its slice's traffic from all regions and
    /// drops the others', which leaves a Poisson process of the right rate.
    pub async fn offer(self: Rc<Self>) -> Result<()> {
        let (worker, users) = (&self.worker, self.data.users);
        let slice = worker.share.slice();
        let by_rate = |phase: &Phase| Popularity::new(users.count, phase.writes.max(phase.reads / 8.0));
        let popularity: Vec<_> = worker.schedule.phases.iter().map(by_rate).collect();
        let run = (!self.fresh).then_some(worker.clock.unix_start);
        let thread = slice.index + slice.count * worker.home.map_or(0, |it| it.index() as u32);
        let random = dice((users.seed, thread, &worker.origins, run));
        let threads = slice.count * worker.sharers();
        let rate = |phase: &Phase| phase.mail_rate() / f64::from(threads);
        let arrive = |due: Due, random: &mut fastrand::Rng| {
            let phase = &worker.schedule.phases[due.phase];
            let draw = random.f64() * phase.mail_rate();
            let kind = if draw < phase.writes { Kind::some_write(random) } else { Kind::some_read(random) };
            let kind =
                if kind.is_delivery() && self.data.numbered_deliveries { Kind::DeliverAtOnce } else { kind };
            let Some(user) = popularity[due.phase].pick(slice, worker.home, random) else { return };
            let origin = users.origin(user, kind, random);
            match worker.origins.contains(&origin) && worker.client.position(user).is_some() {
                true if draw >= phase.writes + phase.reads => self.launch_large(due, user, origin),
                true => self.launch(due, Operation { user, origin, kind }, None),
                false => {}
            }
        };
        worker.offer(random, rate, arrive).await
    }

    /// Keeps `in_flight` reads of `home`'s users in flight, until the first phase without reads. Users are
    /// as popular as they are in `mail` at the rate that goes with their number.
    pub async fn keep_reading(self: Rc<Self>, home: Region, in_flight: u32) -> Result<()> {
        let (count, slice) = (self.data.users.count, self.worker.share.slice());
        let popularity = Popularity::new(count, f64::from(count) / USERS_FOR_EACH_WRITE);
        tokio::time::sleep_until(self.worker.clock.start.into()).await;
        let mut readers = JoinSet::new();
        for reader in 0..in_flight {
            let (mailer, mut random) = (self.clone(), dice((self.data.users.seed, slice.index, reader)));
            readers.spawn_local(async move {
                let has_reads = |due: &Due| mailer.worker.schedule.phases[due.phase].reads > 0.0;
                while let Some(due) = mailer.worker.due_now().filter(has_reads) {
                    if let Some(user) = popularity.pick(slice, Some(home), &mut random) {
                        let kind = Kind::some_read(&mut random);
                        mailer.perform(due, Operation { user, origin: home, kind }).await;
                    }
                }
            });
        }
        readers.join_all().await;
        Ok(())
    }

    /// Its latency is filed under `also` too.
    pub fn launch(self: &Rc<Self>, due: Due, operation: Operation, also: Option<Measure>) {
        let mailer = self.clone();
        self.worker.launch(due, operation.measure(), operation.origin, async move {
            let timing = mailer.perform(due, operation).await;
            if let Some(measure) = also {
                mailer.worker.record.borrow_mut().time(due, measure, operation.origin, timing.whole);
            }
            if operation.kind.is_write() && timing.whole.is_some() {
                mailer.maybe_probe(due, operation);
            }
        });
        let faulty = self.worker.schedule.phases[due.phase].faulty == Some(operation.origin);
        if faulty && operation.kind == Kind::State && fastrand::u32(..SNAPSHOT_EVERY) == 0 {
            self.launch_aside(due, Measure::Snapshot, operation, Reading::Snapshot);
        }
    }

    fn launch_large(self: &Rc<Self>, due: Due, user: u32, origin: Region) {
        let mailer = self.clone();
        self.worker.launch(due, Measure::LargeWrite, origin, async move {
            let mut session = mailer.worker.session(origin, user, due);
            let answer = session.commit_at_once(vec![upsert(mailer.data.attachment(user))]).await;
            mailer.worker.note_setbacks(due, origin, &session);
            let latency = answer.ok().map(|_| due.at.elapsed());
            mailer.worker.record.borrow_mut().time(due, Measure::LargeWrite, origin, latency);
        });
    }

    /// The home's own process never hears of this write, so only we can tell if the home is stale.
    fn maybe_probe(self: &Rc<Self>, due: Due, write: Operation) {
        let home = Users::home(write.user);
        let unseen = !self.worker.origins.contains(&home) && self.worker.client.reaches(home);
        if unseen && fastrand::u32(..PROBE_EVERY) == 0 {
            let due = Due { at: std::time::Instant::now(), ..due };
            self.launch_aside(due, Measure::Probe, Operation { origin: home, ..write }, Reading::Current);
        }
    }

    fn launch_aside(self: &Rc<Self>, due: Due, measure: Measure, read: Operation, reading: Reading) {
        let mailer = self.clone();
        self.worker.launch(due, measure, read.origin, async move {
            let mut session = mailer.worker.session(read.origin, read.user, due);
            let answered = mailer.read_state(&mut session, read, reading).await;
            mailer.worker.record.borrow_mut().time(
                due,
                measure,
                read.origin,
                answered.ok().map(|()| due.at.elapsed()),
            );
        });
    }

    pub async fn perform(&self, due: Due, operation: Operation) -> Timing {
        let Operation { user, origin, kind } = operation;
        let mut session = self.worker.session(origin, user, due);
        let ended_before = self.ledger(user).writes_ended;
        let succeeded = if kind.is_write() {
            self.amend(user, |ledger| ledger.writes_begun += 1);
            // Boxed, so that reads need not be as large as writes.
            let written = Box::pin(self.write(&mut session, operation)).await;
            self.amend(user, |ledger| ledger.writes_ended += 1);
            written.is_ok()
        } else {
            self.read(&mut session, operation, due).await.is_ok()
        };
        let timing = Timing {
            whole: succeeded.then(|| due.at.elapsed()),
            commit: succeeded.then_some(session.commit_took),
            alone: self.ledger(user).writes_begun - ended_before == u32::from(kind.is_write()),
            longest_call: succeeded.then_some(session.longest_call),
            was_aborted: session.aborts > 0,
        };
        self.worker.note_setbacks(due, origin, &session);
        self.worker.record.borrow_mut().count(
            due,
            Count::DataBytes,
            origin,
            u64::from(succeeded) * session.commit_bytes,
        );
        self.file(due, operation, &timing);
        self.file_if_orphan(due, operation, &timing);
        timing
    }

    fn file(&self, due: Due, operation: Operation, timing: &Timing) {
        let Operation { user, origin, kind } = operation;
        let (users, home) = (&self.data.users, Users::home(user));
        let phase @ &Phase { faulty, .. } = &self.worker.schedule.phases[due.phase];
        let (at_home, alone) = (origin == home, timing.alone);
        let bystander = faulty.is_some_and(|faulty| origin != faulty && !users.has_device_in(user, faulty))
            || phase.victims.as_ref().is_some_and(|victims| !victims[user as usize]);
        let mut record = self.worker.record.borrow_mut();
        let mut file = |applies: bool, measure, latency| {
            if applies {
                record.time(due, measure, origin, latency);
            }
        };
        file(true, operation.measure(), timing.whole);
        file(true, Measure::LongestCall, timing.longest_call);
        file(bystander, Measure::LongestCallBystander, timing.longest_call);
        if !kind.is_write() {
            file(true, if at_home { Measure::ReadHome } else { Measure::ReadRemote }, timing.whole);
            file(at_home && alone, Measure::ReadHomeAlone, timing.whole);
            return file(bystander, Measure::ReadBystander, timing.whole);
        }
        let floor = self.worker.client.geography.floor(origin, home, phase.lost_to(home));
        let excess = |latency: Option<Duration>| latency.map(|latency| latency.saturating_sub(floor));
        let settled = at_home && alone && users.locality && users.second_region(user).is_none();
        let remote = !at_home && alone && Some(home) != faulty;
        file(true, if at_home { Measure::WriteHome } else { Measure::WriteRemote }, timing.whole);
        file(bystander, Measure::WriteBystander, timing.whole);
        file(!timing.was_aborted, Measure::WriteNeverAborted, timing.whole);
        file(settled && kind != Kind::DeliverAtOnce, Measure::ModifySettled, timing.whole);
        file(settled && kind != Kind::DeliverAtOnce, Measure::ModifySettledExcess, excess(timing.whole));
        file(true, Measure::Commit, timing.commit);
        file(at_home && alone, Measure::CommitHomeAlone, timing.commit);
        file(at_home && alone, Measure::CommitHomeAloneExcess, excess(timing.commit));
        file(settled, Measure::CommitSettledExcess, excess(timing.commit));
        file(remote, Measure::CommitRemoteAlone, timing.commit);
        file(remote, Measure::CommitRemoteAloneExcess, excess(timing.commit));
    }

    /// The region that writes first to a group of a faulty region takes it over. So the floor of that
    /// commit is the region's own, and a later one's is by way of it.
    fn file_if_orphan(&self, due: Due, Operation { user, origin, kind }: Operation, timing: &Timing) {
        let (schedule, home) = (&self.worker.schedule, Users::home(user));
        if !kind.is_write() || schedule.phases[due.phase].faulty != Some(home) || origin == home {
            return;
        }
        let faulty_for = schedule.faulty_for(due);
        let (measure, least) = match self.stand_ins.borrow_mut().entry((user, due.since_start - faulty_for)) {
            Entry::Occupied(leader) => (
                Measure::CommitOrphanLaterExcess,
                self.worker.client.geography.floor(origin, *leader.get(), Some(home)),
            ),
            Entry::Vacant(first) => {
                first.insert(origin);
                (
                    Measure::CommitOrphanFirstExcess,
                    2 * self.worker.client.geography.floor(origin, origin, Some(home)),
                )
            }
        };
        if timing.alone && faulty_for >= ORPHANED_AFTER {
            let excess = timing.commit.map(|latency| latency.saturating_sub(least));
            self.worker.record.borrow_mut().time(due, measure, origin, excess);
        }
    }

    pub(super) fn ledger(&self, user: u32) -> Rc<Ledger> {
        let place = self.worker.share.slice().place(user) as usize;
        self.ledgers.borrow()[place].as_ref().unwrap_or(&self.blank).clone()
    }

    pub(super) fn amend<T>(&self, user: u32, change: impl FnOnce(&mut Ledger) -> T) -> T {
        let place = self.worker.share.slice().place(user) as usize;
        change(Rc::make_mut(self.ledgers.borrow_mut()[place].get_or_insert_default()))
    }

    pub(super) fn sight(&self, user: u32) -> Sight {
        let regions = Region::ALL.map(|region| self.worker.origins.contains(&region));
        let elsewhere =
            |region: Region| !regions[region.index()] && self.data.users.has_device_in(user, region);
        Sight {
            regions,
            from_the_start: self.fresh,
            all_changes: self.fresh && !Region::ALL.into_iter().any(elsewhere),
        }
    }

    pub(super) fn judge(&self, user: u32, region: Region, verdict: Verdict) {
        if let Err(fault) = verdict {
            let (id, second) = (u64::from(user) + 1, self.worker.clock.second());
            self.worker
                .record
                .borrow_mut()
                .wrong(format!("User {id}, in {region}, at second {second}: {fault}"));
        }
    }
}
