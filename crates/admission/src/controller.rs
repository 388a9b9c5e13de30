//! All classes together, and how the load moves their limits.

use std::time::{Duration, Instant};

use quorate_protocol::{LinkState, Tenant};

use crate::adaptive::{Adaptive, Level};
use crate::budget::{Amount, Budget, HELD_PER_FREE};
use crate::gate::{Decided, Gate};
use crate::links::LinkWindow;
use crate::load::{CROWDED, STRAINED};
use crate::retries::Refusals;
use crate::{Class, Decision, Grant, Limit, Load, Priority, Rejected, Request, Settings, TASK_BYTES};

/// What an ordinary call is reckoned to take of a worker's time. Further work for a call counts as so many more calls.
pub const WORK_PER_CALL: Duration = Duration::from_micros(25);
/// Connections get their share of at most this much work in a turn, so that they delay votes only so long.
const MAX_SHARED_WORK: Duration = Duration::from_millis(100);
/// A round is reckoned to take at least so many microseconds, since cheap rounds may be followed by costly ones.
const MIN_ROUND: f64 = 200.0;
/// A worker is overloaded while a call or a commit has waited this long.
const LATE_AFTER: Duration = Duration::from_millis(100);
/// A project's long applies are behind, or far behind, while this much waits, and the first has waited for a second.
const BEHIND: Amount = Amount { requests: 16, bytes: 16 << 20 };
const FAR_BEHIND: Amount = Amount { requests: 512, bytes: 64 << 20 };

/// Admission control for one worker, or for the classes that the whole node shares.
///
/// `W` is whatever the caller needs in order to answer a request that has had to wait. After every call that
/// takes `&mut self`, the caller must answer those in [`Controller::take_decided`].
pub struct Controller<W> {
    gates: Vec<Gate<W>>,
    /// For each class of connections: the microseconds that its rounds have taken in this turn, and that one takes lately.
    rounds: Vec<(u64, f64)>,
    decided: Decided<W>,
    catch_up: Level,
    demand: Level,
    link_window: LinkWindow,
    refusals: Refusals,
    ticked: Instant,
    expired: Instant,
    adjusted: Instant,
}

/// How many stale groups a node should fetch at a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CatchUpWindows {
    /// In the background.
    pub catch_up: usize,
    /// For clients.
    pub demand: usize,
}

/// How far a project's expensive entries are behind. They cannot be refused, so this is the reason to refuse its next commits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Backlog {
    /// It has none to speak of.
    None,
    /// A commit that would wait behind it should be refused.
    Some,
    /// It threatens the node's memory, so whatever might add to it must be refused.
    Large,
}

impl<W> Controller<W> {
    /// A controller with nothing in progress.
    pub fn new(settings: &Settings, now: Instant) -> Controller<W> {
        let window = |min: usize, calm: usize, max: usize, gives_way_at| {
            let [min, calm, max] = [min.min(max), calm.min(max), max].map(|groups| groups as f64);
            Level::new(Adaptive { min, calm, max, gives_way_at })
        };
        Controller {
            gates: Class::ALL.iter().map(|&class| Gate::new(class, class.rules(settings), now)).collect(),
            rounds: vec![(0, 0.0); Class::ALL.len()],
            decided: Vec::new(),
            // A replica that fetched groups more slowly than they are written would never catch up. But 512 can fill a core.
            catch_up: window((128 * settings.workers).min(512), 2048, settings.catch_up_window, STRAINED),
            demand: window(16, usize::MAX, settings.demand_window, CROWDED),
            link_window: LinkWindow::default(),
            refusals: Refusals::new(now),
            ticked: now,
            expired: now,
            adjusted: now,
        }
    }

    fn gate(&self, class: Class) -> &Gate<W> {
        &self.gates[class as usize]
    }

    /// Decides whether some work may start. `waiter` is called if it has to wait.
    pub fn admit(&mut self, now: Instant, request: Request, waiter: impl FnOnce() -> W) -> Decision {
        self.gates[request.class as usize].admit(now, request, waiter, &mut self.decided)
    }

    /// Takes note that a call with this hash has failed in a way that may bring it back, if work is waiting.
    pub fn note_refused(&mut self, now: Instant, hash: impl FnOnce() -> u64) {
        if self.waiting(Class::Call) + self.waiting(Class::Commit) > 0 {
            self.refusals.note(now, hash());
        }
    }

    /// Whether a call with this hash is such a one's return. It must then pass [`Class::Commit`] as a [`Priority::Retry`] first.
    pub fn is_retry(&mut self, hash: impl FnOnce() -> u64) -> bool {
        self.refusals.take(hash)
    }

    /// Starts some work if it need not wait.
    pub fn try_admit(&mut self, now: Instant, request: Request) -> Option<Grant> {
        self.gates[request.class as usize].try_start(now, &request).ok()
    }

    /// Ends some work, which makes room for the next.
    pub fn release(&mut self, now: Instant, grant: Grant) {
        let gate = &mut self.gates[grant.class as usize];
        gate.limits.budget.give_back(grant.tenant, grant.amount);
        if gate.rules.waits_for(Limit::Bytes) || gate.limits.window.is_some() {
            gate.serve(now, &mut self.decided);
        }
    }

    /// Counts more bytes that some work has come to hold, if they fit.
    pub fn grow(&mut self, grant: &mut Grant, bytes: usize) -> Result<(), Rejected> {
        self.extend(grant, Amount { requests: 0, bytes }, HELD_PER_FREE)
    }

    /// For work that has `parts`, such as one for each group. Returns how many it may do at once, and counts
    /// each of those as a request with its task. They leave room for the project's ordinary requests.
    /// Work that has got less than it wanted should ask again as it goes on.
    pub fn widen(&mut self, grant: &mut Grant, parts: usize) -> usize {
        let max = self.gates[grant.class as usize].limits.budget.max.requests;
        let mut more = parts.min(max / 4).saturating_sub(grant.amount.requests);
        while more > 0 && self.extend(grant, Amount { requests: more, bytes: more * TASK_BYTES }, 1).is_err()
        {
            more /= 4;
        }
        grant.amount.requests
    }

    fn extend(&mut self, grant: &mut Grant, more: Amount, per_free: usize) -> Result<(), Rejected> {
        let budget = &mut self.gates[grant.class as usize].limits.budget;
        budget
            .check(grant.tenant, grant.amount, more, per_free)
            .map_err(|it| Rejected::new(grant.class, it))?;
        budget.take(grant.tenant, more);
        grant.amount += more;
        Ok(())
    }

    /// Counts the request's cost, which was not known when its work was admitted.
    pub fn charge(&mut self, now: Instant, request: Request) {
        let gate = &mut self.gates[request.class as usize];
        if gate.rules.share_of_turn.is_some() {
            let (took, usual) = &mut self.rounds[request.class as usize];
            *took += request.cost;
            *usual += (request.cost as f64 - *usual) / 8.0;
        }
        gate.charge(now, &request);
    }

    /// The projects whose long applies are behind.
    pub fn backlogs(&self, now: Instant) -> impl Iterator<Item = (Tenant, Backlog)> {
        let heads = self.gate(Class::LongApply).queue.heads();
        heads.filter(move |(first, _)| now > first.since + Duration::from_secs(1)).filter_map(
            |(first, all)| {
                let reaches = |least: Amount| all.requests >= least.requests || all.bytes >= least.bytes;
                let backlog = if reaches(FAR_BEHIND) { Backlog::Large } else { Backlog::Some };
                reaches(BEHIND).then_some((first.request.tenant, backlog))
            },
        )
    }

    /// The requests that have stopped waiting, with their answers.
    pub fn take_decided(&mut self) -> Vec<(W, Result<Grant, Rejected>)> {
        std::mem::take(&mut self.decided)
    }

    /// Whether that class needs the worker to look at its sockets, and then to call [`Controller::next_turn`].
    pub fn wants_turn(&self, class: Class) -> bool {
        let Gate { rules, limits, queue, .. } = self.gate(class);
        // A turn makes no memory free.
        let could_start = |first: &Request| limits.check(self.ticked, first) != Err(Limit::Bytes);
        rules.per_turn.is_some_and(|full| {
            limits.left_in_turn < full / 2
                || (queue.len() > 0 && queue.heads().any(|(first, _)| could_start(&first.request)))
        })
    }

    /// Begins a turn. While connections wait to be read, it has half the usual number of calls. Otherwise an overload would build
    /// up in the sockets, where every call would be late and none could be refused.
    pub fn next_turn(&mut self, now: Instant) {
        let is_reading = self.waiting(Class::Connection) + self.waiting(Class::HeavyConnection) > 0;
        for gate in &mut self.gates {
            let Some(full) = gate.rules.per_turn else { continue };
            gate.limits.left_in_turn = if is_reading && gate.class == Class::Call { full / 2 } else { full };
            gate.serve(now, &mut self.decided);
        }
    }

    /// Follows [`Controller::next_turn`], with the processor time for which the worker has `worked` in the last turn.
    ///
    /// A class's rounds usually start one by one, and each then waits behind all else that the worker has to do. If that
    /// is much, a class would get one round in a turn, however long the turn is (bug 965). So as many start together as
    /// make up the class's share of the other work, or a sixth of that while only [`Priority::Bulk`] waits. Calls get about
    /// as much time as all that was no round.
    pub fn share_turn(&mut self, now: Instant, worked: Duration) {
        let rounds = Duration::from_micros(self.rounds.iter().map(|(took, _)| took).sum());
        // A longer queue shows that shedding commits is not enough, and that work may then be the reads' own.
        if self.link_window.fullness() < 2.0 {
            let (calls, work) = (&mut self.gates[Class::Call as usize], worked.saturating_sub(rounds));
            calls.limits.left_in_turn += work.min(MAX_SHARED_WORK / 5).div_duration_f64(WORK_PER_CALL) as i64;
            calls.serve(now, &mut self.decided);
        }
        for (gate, (took, usual)) in self.gates.iter_mut().zip(&mut self.rounds) {
            let Some(share) = gate.rules.share_of_turn else { continue };
            let other_work = worked.saturating_sub(Duration::from_micros(std::mem::take(took)));
            let is_bulk = gate.queue.heads().all(|(first, _)| first.request.priority == Priority::Bulk);
            let share = if is_bulk { share / 6.0 } else { share };
            let time = share * other_work.min(MAX_SHARED_WORK).as_micros() as f64;
            let together = (time / usual.max(MIN_ROUND)) as usize;
            if together > 1 {
                gate.limits.budget.max.requests = Amount::with_room_for_others(together);
                gate.serve(now, &mut self.decided);
                gate.limits.budget.max = gate.rules.max_in_progress;
            }
        }
    }

    /// Starts and refuses what is due. While any request waits, it should be called every few milliseconds.
    pub fn tick(&mut self, now: Instant) {
        self.ticked = now;
        self.refusals.age(now);
        self.gates.iter_mut().for_each(|gate| gate.tick(now, &mut self.decided));
        if now >= self.expired + LATE_AFTER / 5 {
            self.expired = now;
            self.gates.iter_mut().for_each(|gate| gate.expire(now, &mut self.decided));
        }
    }

    /// Forgets the waiting requests whose callers have left. A client could otherwise pile up any number of them, and those
    /// that come later would be refused for a queue that is not there.
    pub fn remove_abandoned(&mut self, has_left: impl Fn(&W) -> bool) {
        self.gates.iter_mut().for_each(|gate| drop(gate.queue.remove(|waiter| has_left(&waiter.token))));
    }

    /// Moves the adaptive limits. On a busy node it should be called about twenty times a second.
    pub fn adjust(&mut self, now: Instant, load: &Load) {
        let elapsed = now.saturating_duration_since(std::mem::replace(&mut self.adjusted, now));
        let (elapsed, pressure) = (elapsed.max(Duration::from_millis(1)), load.pressure());
        for Gate { limits, queue, .. } in &mut self.gates {
            let Some(rate) = &mut limits.rate else { continue };
            let has_waiters = queue.heads().any(|(first, _)| first.request.priority != Priority::Prepaid);
            rate.adjust(now, pressure, has_waiters, elapsed);
        }
        let may_widen = load.is_catching_up && !self.is_overloaded();
        self.catch_up.adjust(load.pressure_on_catch_up(), self.catch_up.value(), may_widen, elapsed);
        // Full links do not count. Another region's answers would take them too, and a stale group takes them only once.
        self.demand.adjust(pressure, self.demand.value(), false, elapsed);

        let commits = &mut self.gates[Class::Commit as usize];
        let demand = commits.take_demand(now);
        self.link_window.adjust(load, commits.limits.budget.held.bytes, demand, elapsed);
        commits.limits.window = self.link_window.bytes();
        commits.window_is_for = if self.link_window.is_for_cores() { Limit::Turn } else { Limit::Links };
        // One large commit would keep hundreds of ordinary ones off the links.
        let must_give_way = load.links.is_bulk_late || load.commits_wait_for_links;
        // While only the cores are full they go one at a time, or every burst of ordinary commits would fail them.
        let is_for_cores = self.link_window.is_for_cores();
        self.gates[Class::LargeCommit as usize].limits.window = must_give_way.then_some(is_for_cores.into());
    }

    /// How much room the links to a majority have.
    pub fn link_state(&self) -> LinkState {
        self.link_window.state()
    }

    /// Whether ordinary commits are waiting for room in their window.
    pub fn do_commits_wait_for_links(&self) -> bool {
        self.link_window.bytes().is_some() && self.waiting(Class::Commit) > 0
    }

    /// Whether the links limit commits, small or large.
    pub fn are_links_full(&self) -> bool {
        self.link_state() == LinkState::Full || self.gate(Class::LargeCommit).limits.window.is_some()
    }

    /// As the node's queues begin to stand, work gives way in this order: catching up in the background, then
    /// fetching for clients, whom other regions can serve, and only then the clients' commits.
    pub fn catch_up_windows(&self) -> CatchUpWindows {
        let [catch_up, demand] = [&self.catch_up, &self.demand].map(|level| level.value() as usize);
        CatchUpWindows { catch_up, demand }
    }

    /// Whether calls or commits are late for want of this worker's time.
    pub fn is_overloaded(&self) -> bool {
        // A connection's own flood delays only itself, and must not cost the other clients their leases (bug 2140).
        let is_late =
            |class| self.late(class).any(|priority| matches!(priority, Priority::Normal | Priority::Prepaid));
        is_late(Class::Call) || (self.link_window.is_for_cores() && is_late(Class::Commit))
    }

    /// The priority of each flow of that class whose first request has waited for long.
    pub(crate) fn late(&self, class: Class) -> impl Iterator<Item = Priority> {
        let firsts = self.gate(class).queue.heads().map(|(first, _)| first);
        firsts.filter(|it| self.ticked >= it.since + LATE_AFTER).map(|it| it.request.priority)
    }

    /// How many requests of that class have been admitted and have not ended.
    pub fn in_progress(&self, class: Class) -> usize {
        self.gate(class).limits.budget.held.requests
    }

    /// How much is in progress in that class, as a part of the most that one project may have.
    pub fn fullness(&self, class: Class) -> f64 {
        let Budget { held, max, .. } = &self.gate(class).limits.budget;
        let of_all = (held.requests as f64 / max.requests as f64).max(held.bytes as f64 / max.bytes as f64);
        of_all * (1.0 + 1.0 / HELD_PER_FREE as f64)
    }

    /// How many requests of that class are waiting.
    pub fn waiting(&self, class: Class) -> usize {
        self.gate(class).queue.len()
    }

    /// Whether any request is waiting.
    pub fn has_waiters(&self) -> bool {
        self.gates.iter().any(|gate| gate.queue.len() > 0)
    }
}
