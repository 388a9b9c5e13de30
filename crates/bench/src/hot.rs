//! The `hot` workload: one shared calendar, written and read from all five regions.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, Result};
use quorate_lab::Region;
use tonic::{Code, Status};

use crate::client::request::{self, Operator, Query, entity, indexed, integer, text};
use crate::client::{Reading, Session, pb};
use crate::load::{Clock, Count, Due, Generator, Measure, Record, Schedule, Worker, dice};

const HOME: Region = Region::EuEast;
const SLOT_MICROS: i64 = 15 * 60 * 1_000_000;
/// The events that a read asks for: the last acknowledged, and those that may be in flight.
const AGENDA: i64 = 20;
const TRIES_OF_A_BOOKING: usize = 3;
/// A delivery has the median sizes of `mail`.
const HEADERS_BYTES: usize = 250;
const BODY_BYTES: usize = 2048;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Style {
    /// Read the root, look for a clash, insert an event. No two want the same time.
    Events,
    /// The same, and in that transaction also put the event in a guest's own group, and count it. Every other booking has the
    /// guest's mutation first. Each is tried three times, as by Go's client.
    Bookings,
    /// Insert an event, with no read.
    Inserts,
    /// Add one to a counter, with no read.
    Increments,
    /// Insert a message that takes the counter's next number, and its body, with no read.
    Deliveries,
    /// Read the counter and write it back, so that any two conflict.
    Contended,
    /// The same, with every client in the region that has created the counter.
    ContendedAtHome,
}

#[derive(Clone, Copy, PartialEq)]
enum TxnStatus {
    Unknown,
    Committed,
    Aborted,
}

#[derive(Default)]
struct Knowledge {
    /// Of each write, numbered from 1.
    statuses: Vec<TxnStatus>,
    committed: i64,
    aborted: i64,
    /// The highest count that any answer has shown, or the last event that was acknowledged.
    highest: i64,
    /// The number that each delivery was told.
    told: Vec<(i64, i64)>,
}

struct Calendar {
    worker: Rc<Worker>,
    style: Style,
    root: pb::Key,
    known: RefCell<Knowledge>,
}

/// Creates a calendar, offers it the schedule's hot rates, and audits it.
pub async fn run(
    generator: &Generator,
    seed: u32,
    style: Style,
    schedule: &Schedule,
    clock: Clock,
) -> Result<Record> {
    // One thread knows of every write, and is fast enough for one group.
    let generator = Generator { threads: 1, ..generator.clone() };
    let job = move |worker| async move {
        let root = request::root(&format!("{seed:x}"), "Calendar", clock.unix_start.as_micros() as i64);
        let calendar = Rc::new(Calendar { worker, style, root, known: RefCell::default() });
        // From the region farthest from the others: a good place for the leader has to be found.
        let create = vec![request::upsert(calendar.counter(0))];
        let home = if style == Style::Deliveries { Region::UsCentral } else { HOME };
        calendar.worker.patient_session(home).put(create).await.context("cannot create the calendar")?;
        calendar.offer(seed).await?;
        calendar.worker.drain().await?;
        calendar.worker.note_audit(calendar.audit().await);
        Ok(())
    };
    generator.run(schedule, clock, job).await
}

impl Calendar {
    async fn offer(self: &Rc<Self>, seed: u32) -> Result<()> {
        let worker = &self.worker;
        let arrive = |due: Due, random: &mut fastrand::Rng| {
            let phase = &worker.schedule.phases[due.phase];
            let writes = random.f64() * (phase.hot_writes + phase.hot_reads) < phase.hot_writes;
            let (measure, origin) =
                (if writes { Measure::HotWrite } else { Measure::HotRead }, Region::ALL[random.usize(..5)]);
            let (origin, calendar) =
                (if self.style == Style::ContendedAtHome { HOME } else { origin }, self.clone());
            worker.launch(due, measure, origin, async move { calendar.perform(due, measure, origin).await });
        };
        worker.offer(dice((seed, self.style)), |phase| phase.hot_writes + phase.hot_reads, arrive).await
    }

    async fn perform(&self, due: Due, measure: Measure, origin: Region) {
        let mut session = self.worker.session(origin, 0, due);
        let outcome = match (measure, self.style) {
            (Measure::HotRead, Style::Events | Style::Bookings | Style::Inserts) => {
                self.read_agenda(&mut session).await
            }
            (Measure::HotRead, _) => self.read_counter(&mut session).await,
            _ => self.write(&mut session).await,
        };
        let timed = |took: Duration| outcome.is_ok().then_some(took);
        self.worker.note_setbacks(due, origin, &session);
        let mut record = self.worker.record.borrow_mut();
        record.time(due, measure, origin, timed(due.at.elapsed()));
        if measure == Measure::HotWrite {
            record.time(due, Measure::HotCommit, origin, timed(session.commit_took));
            record.count(due, Count::DataBytes, origin, u64::from(outcome.is_ok()) * session.commit_bytes);
        }
    }

    async fn write(&self, session: &mut Session<'_>) -> Result<(), Status> {
        self.known.borrow_mut().statuses.push(TxnStatus::Unknown);
        let (number, least) = (self.known.borrow().statuses.len(), self.least());
        let outcome = match self.style {
            Style::Events => session.transact(async |session| self.book(session, number as i64).await).await,
            Style::Bookings => {
                let mut outcome = self.book(session, number as i64).await;
                for _ in 1..TRIES_OF_A_BOOKING {
                    if outcome.as_ref().is_err_and(|why| why.code() == Code::Aborted) {
                        outcome = self.book(session, number as i64).await;
                    }
                }
                outcome
            }
            Style::Inserts => {
                session.resends = false;
                session.put(vec![self.new_event(number as i64)]).await.map(|_| number as i64)
            }
            Style::Increments => self.increment(session).await,
            Style::Deliveries => self.deliver(session, number as i64).await,
            Style::Contended | Style::ContendedAtHome => {
                session.transact(async |session| self.add_one(session).await).await
            }
        };
        if let Ok(reached) = outcome
            && !matches!(self.style, Style::Events | Style::Bookings | Style::Inserts)
        {
            self.check_count(least + 1, reached);
        }
        let known = &mut *self.known.borrow_mut();
        match &outcome {
            Ok(reached) => {
                (known.statuses[number - 1], known.highest) =
                    (TxnStatus::Committed, known.highest.max(*reached));
                known.committed += 1;
            }
            Err(status) if status.code() == Code::Aborted => {
                known.statuses[number - 1] = TxnStatus::Aborted;
                known.aborted += 1;
            }
            Err(_) => {}
        }
        outcome.map(drop)
    }

    async fn book(&self, session: &mut Session<'_>, number: i64) -> Result<i64, Status> {
        let transaction = session.begin().await?;
        session.lookup(vec![self.root.clone()], Reading::Within(transaction.clone())).await?;
        let clashes = session.query(self.events(number, 1), Reading::Within(transaction.clone())).await?;
        if clashes.rows().next().is_some() {
            self.wrong(format!(
                "the time of event {number} is taken, though its only writer has not committed"
            ));
        }
        let mut mutations = vec![self.new_event(number)];
        if self.style == Style::Bookings {
            mutations.push(request::increment(self.tally(), &["count"]));
            let invitation = entity(self.guest(number), [("start", start(number))]);
            mutations.insert(if number % 2 == 0 { 0 } else { mutations.len() }, request::upsert(invitation));
        }
        session.commit(transaction, mutations).await.map(|_| number)
    }

    fn tally(&self) -> pb::Key {
        request::child(self.root.clone(), "Tally", 1)
    }

    fn guest(&self, number: i64) -> pb::Key {
        request::root(&format!("guests-{}", self.worker.clock.unix_start.as_micros()), "Guest", number)
    }

    /// The calendar has these events. Its tally must count them, and just their guests must have been invited.
    async fn audit_guests(
        &self,
        session: &mut Session<'_>,
        events: &rustc_hash::FxHashSet<i64>,
    ) -> Result<()> {
        let (numbers, mut invited) =
            (Vec::from_iter(1..=self.known.borrow().statuses.len() as i64), Vec::new());
        for some in numbers.chunks(200) {
            let found = session
                .lookup(Vec::from_iter(some.iter().map(|&it| self.guest(it))), Reading::Current)
                .await?;
            invited.extend(found.rows().map(|row| row.root));
        }
        let tally = session.lookup(vec![self.tally()], Reading::Current).await?;
        let counted = tally.rows().next().map_or(0, |row| row.integer("count")) as usize;
        if [counted, invited.len()] != [events.len(); 2] || !invited.iter().all(|it| events.contains(it)) {
            self.wrong(format!(
                "it has {} events, a tally of {counted}, and {} guests",
                events.len(),
                invited.len()
            ));
        }
        Ok(())
    }

    fn new_event(&self, number: i64) -> pb::Mutation {
        let properties = [("start", indexed(start(number))), ("title", text("Planning, in the large room"))];
        request::insert(entity(request::child(self.root.clone(), "Event", number), properties))
    }

    async fn increment(&self, session: &mut Session<'_>) -> Result<i64, Status> {
        // It has no id, so a second copy would count again.
        session.resends = false;
        let committed =
            session.commit_at_once(vec![request::increment(self.root.clone(), &["count"])]).await?;
        Ok(committed.increments().next().unwrap_or(0))
    }

    async fn deliver(&self, session: &mut Session<'_>, id: i64) -> Result<i64, Status> {
        session.resends = false;
        let key = |kind| request::child(self.root.clone(), kind, id);
        let noise =
            |length| request::blob(std::iter::repeat_with(|| fastrand::u8(..)).take(length).collect());
        let message = [("uid", indexed(request::next_number("count"))), ("headers", noise(HEADERS_BYTES))];
        let both = [entity(key("Message"), message), entity(key("Body"), [("text", noise(BODY_BYTES))])];
        let uid =
            session.commit_at_once(both.map(request::insert).into()).await?.increments().next().unwrap_or(0);
        self.known.borrow_mut().told.push((id, uid));
        Ok(uid)
    }

    /// The messages must have the numbers from 1 to the counter, each once, and each the one that its sender was told.
    async fn audit_deliveries(&self, session: &mut Session<'_>) -> Result<()> {
        let read = async |session: &mut Session<'_>, within: Reading| {
            let root = session.lookup(vec![self.root.clone()], within.clone()).await?;
            let (all, mut uids) =
                (Query::new(self.root.clone(), "Message"), rustc_hash::FxHashMap::default());
            session.scan(all, within, |it| _ = uids.insert(it.id, it.integer("uid"))).await?;
            Ok((root.rows().next().map_or(-1, |row| row.integer("count")), uids))
        };
        let (count, uids) = session.read_only(read).await?;
        let mut sorted = Vec::from_iter(uids.values().copied());
        sorted.sort_unstable();
        if !sorted.into_iter().eq(1..=count) {
            self.wrong(format!("its {} messages do not have the numbers from 1 to {count}", uids.len()));
        }
        for &(id, told) in &self.known.borrow().told {
            match uids.get(&id) {
                Some(&uid) if uid == told => self.worker.record.borrow_mut().audited += 1,
                uid => self.wrong(format!("message {id} was told the number {told}, and has {uid:?}")),
            }
        }
        Ok(())
    }

    async fn add_one(&self, session: &mut Session<'_>) -> Result<i64, Status> {
        let transaction = session.begin().await?;
        let found = session.lookup(vec![self.root.clone()], Reading::Within(transaction.clone())).await?;
        let count = found.rows().next().map_or(0, |row| row.integer("count")) + 1;
        session.commit(transaction, vec![request::upsert(self.counter(count))]).await.map(|_| count)
    }

    async fn read_agenda(&self, session: &mut Session<'_>) -> Result<(), Status> {
        let number = self.known.borrow().highest;
        let agenda = session.query(self.events(number, AGENDA), Reading::Current).await?;
        if number > 0 && agenda.rows().all(|event| event.id != number) {
            self.wrong(format!("a current read lacks event {number}, which was acknowledged before it"));
        }
        Ok(())
    }

    async fn read_counter(&self, session: &mut Session<'_>) -> Result<(), Status> {
        let least = self.least();
        let found = session.lookup(vec![self.root.clone()], Reading::Current).await?;
        let count = found.rows().next().map_or(-1, |row| row.integer("count"));
        self.check_count(least, count);
        let known = &mut *self.known.borrow_mut();
        known.highest = known.highest.max(count);
        Ok(())
    }

    fn least(&self) -> i64 {
        let known = self.known.borrow();
        known.committed.max(known.highest)
    }

    fn check_count(&self, least: i64, count: i64) {
        let most = self.known.borrow().statuses.len() as i64 - self.known.borrow().aborted;
        if !(least..=most).contains(&count) {
            self.wrong(format!("the counter is {count}, but must be from {least} to {most}"));
        }
    }

    async fn audit(&self) -> Result<()> {
        let mut session = self.worker.patient_session(Region::UsEast);
        if self.style == Style::Deliveries {
            self.audit_deliveries(&mut session).await?;
        }
        if !matches!(self.style, Style::Events | Style::Bookings | Style::Inserts) {
            self.worker.record.borrow_mut().audited += 1;
            return Ok(self.read_counter(&mut session).await?);
        }
        let read = async |session: &mut Session<'_>, within| {
            let (all, mut present) =
                (Query::new(self.root.clone(), "Event"), rustc_hash::FxHashSet::default());
            session.scan(all, within, |event| _ = present.insert(event.id)).await.map(|()| present)
        };
        let present = session.read_only(read).await?;
        if self.style == Style::Bookings {
            self.audit_guests(&mut session, &present).await?;
        }
        for (number, status) in (1..).zip(&self.known.borrow().statuses) {
            match (status, present.contains(&number)) {
                (TxnStatus::Committed, false) => {
                    self.wrong(format!("event {number} was acknowledged, and is lost"))
                }
                (TxnStatus::Aborted, true) => self.wrong(format!("event {number} was aborted, and is there")),
                _ => self.worker.record.borrow_mut().audited += 1,
            }
        }
        Ok(())
    }

    fn counter(&self, count: i64) -> pb::Entity {
        entity(self.root.clone(), [("count", integer(count))])
    }

    fn events(&self, first: i64, count: i64) -> Query {
        Query::new(self.root.clone(), "Event")
            .filter("start", Operator::GreaterThanOrEqual, start(first))
            .filter("start", Operator::LessThan, start(first + count))
    }

    fn wrong(&self, what: String) {
        self.worker
            .record
            .borrow_mut()
            .wrong(format!("the hot group, at second {}: {what}", self.worker.clock.second()));
    }
}

fn start(number: i64) -> pb::Value {
    request::timestamp(number * SLOT_MICROS)
}
