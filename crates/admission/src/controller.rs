//! The state of all classes, and the decisions.

use std::time::{Duration, Instant};

use quorate_protocol::{LinkState, Tenant};

use crate::adaptive::{Adaptive, Level};
use crate::budget::{Amount, Budget, HELD_PER_FREE};
use crate::links::LinkWindow;
use crate::load::{CROWDED, OVERLOADED, STRAINED};
use crate::queue::{Part, Queue, Waiter};
use crate::quota::{Accounts, Neighbours, project_mark};
use crate::retries::{BacklogWindow, Refusals};
use crate::{Class, Decision, Grant, Limit, Load, Priority, Rejected, Request, Rules, Settings, TASK_BYTES};

/// While connections wait to be read, only this part of the usual number of calls starts in a turn. Otherwise an
/// overload would build up in the sockets, where every call would be late and none could be refused.
const CALLS_WHILE_READING: i64 = 2;
/// A busy worker's turns are long, so the slow classes of connections get this many times their usual part of each.
/// Otherwise new clients could hardly connect to it.
const SLOW_WHILE_BUSY: i64 = 5;
/// Connections get their share of at most this much work in a turn, so that they delay votes only so long.
const MAX_SHARED_WORK: Duration = Duration::from_millis(100);
/// One more call may start in a turn for each so much of that work. Otherwise reads would wait in a long turn of commits.
const WORK_PER_CALL: Duration = Duration::from_micros(25);
/// A round is reckoned to take at least so many microseconds, since cheap rounds may be followed by costly ones.
const MIN_ROUND: f64 = 200.0;
/// Calls that are held beyond their class's usual wait start at no more than this rate. Most of their cost comes
/// later and on other nodes, so an empty queue does not show that there is room for them.
const HELD_RATE: Adaptive =
    Adaptive { min: 500.0, calm: 2000.0, max: 50_000.0, gives_way_at: STRAINED, cut: 3.0 };
/// A class that holds requests refuses this many in a second, and one more for so many that it admits.
const REFUSALS_PER_SECOND: f64 = 500.0;
const ADMITTED_PER_REFUSAL: f64 = 32.0;
/// A longer time between ticks earns no more starts, so that they do not come in a burst.
const MAX_TICK: Duration = Duration::from_millis(20);
/// A project is behind in a class, or far behind, while this much of its work waits, and the first has waited this long.
const BEHIND: Amount = Amount { requests: 16, bytes: 16 << 20 };
const FAR_BEHIND: Amount = Amount { requests: 512, bytes: 64 << 20 };
const BEHIND_AFTER: Duration = Duration::from_secs(1);
/// A commit that waited behind a longer pause would probably be given up, and sent again.
const LONG_PAUSE: Duration = Duration::from_secs(2);
/// A project that owes more than this for its long applies is charged for no more.
const MAX_DEBT: Duration = Duration::from_secs(20);
/// What a long apply writes is flushed and compacted later, on other threads, so it is charged twice.
const MIN_SURCHARGE: f64 = 2.0;
/// An apply is written in one piece, and a longer write delays more votes, each for longer. So an apply is
/// charged once more for each so much time that it takes, up to the most.
const SURCHARGE_STEP: Duration = Duration::from_millis(25);
const MAX_SURCHARGE: f64 = 8.0;
/// A project's share of the disk is a quarter of the time, so at this rate its long applies keep one thread busy.
const CLEARANCE: f64 = 0.25;
/// A worker is overloaded for this long after a request has become late. What it still holds after that delays no new call.
const OVERLOADED_FOR: Duration = Duration::from_millis(250);
/// A transaction that begins under a window is promised so much of it, until its commit comes or this time has passed.
/// Otherwise each commit that ends would let all waiting transactions begin, only to have their commits refused.
const PROMISED_BYTES: usize = 3 << 10;
const PROMISED_FOR: Duration = Duration::from_millis(200);

/// Admission control for one worker, or for the classes that the whole node shares.
///
/// `W` is whatever the caller needs in order to answer a request that has had to wait. After every call that
/// takes `&mut self`, the caller must answer those in [`Controller::take_decided`].
pub struct Controller<W> {
    classes: Vec<ClassState<W>>,
    neighbours: Neighbours,
    decided: Vec<(W, Result<Grant, Rejected>)>,
    catch_up: Level,
    demand: Level,
    held_rate: Level,
    link_window: LinkWindow,
    refusals: Refusals,
    backlog: BacklogWindow,
    /// The pressure at the last adjustment.
    pressure: f64,
    ticked: Instant,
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

struct ClassState<W> {
    class: Class,
    rules: Rules,
    budget: Budget,
    accounts: Option<Accounts>,
    queue: Queue<W>,
    /// What may still start in this turn.
    left_in_turn: i64,
    /// For a class of connections: the microseconds that its rounds have taken in this turn, and that one takes lately.
    rounds_took: u64,
    usual_round: f64,
    /// How many of the requests that are held may be refused now.
    refusals_left: f64,
    /// How many of them may start before the next tick.
    held_starts_left: f64,
    /// Whether a request has found the window used up since the last adjustment.
    has_met_window: bool,
    /// What the window is for: the links, or the cores.
    window_is_for: Limit,
}

impl<W> Controller<W> {
    /// A controller with nothing in progress.
    pub fn new(settings: &Settings, now: Instant) -> Controller<W> {
        let window = |min: usize, calm: usize, max: usize, gives_way_at| {
            let [min, calm, max] = [min.min(max), calm.min(max), max].map(|groups| groups as f64);
            Level::new(Adaptive { min, calm, max, gives_way_at, cut: 3.0 })
        };
        Controller {
            classes: Class::ALL.iter().map(|&class| ClassState::new(class, class.rules(settings))).collect(),
            neighbours: Neighbours::default(),
            decided: Vec::new(),
            // A replica that fetched groups more slowly than they are written would never catch up.
            catch_up: window(512, 2048, settings.catch_up_window, STRAINED),
            demand: window(16, usize::MAX, settings.demand_window, CROWDED),
            held_rate: Level::new(HELD_RATE),
            link_window: LinkWindow::default(),
            refusals: Refusals::new(now),
            backlog: BacklogWindow::default(),
            pressure: 0.0,
            ticked: now,
            adjusted: now,
        }
    }

    /// Decides whether some work may start. `waiter` is called if it has to wait.
    pub fn admit(&mut self, now: Instant, request: Request, waiter: impl FnOnce() -> W) -> Decision {
        let (state, neighbours) = (&mut self.classes[request.class as usize], &self.neighbours);
        let limit = match state.check(now, &request, neighbours) {
            Ok(()) if !state.queue.has_ahead_of(&request) => {
                return Decision::Admitted(state.start(now, &request, neighbours));
            }
            Ok(()) => Limit::Queue,
            Err(limit) => limit,
        };
        state.has_met_window |= limit == Limit::Links;
        let longest = now + state.rules.max_hold.unwrap_or(state.rules.max_wait);
        let until = request.deadline.map_or(longest, |deadline| deadline.min(longest));
        if until <= now || !state.may_wait_for(limit) {
            return Decision::Rejected(state.refusal(now, &request, limit, neighbours));
        }
        state.queue.push(Waiter { request, since: now, until, token: waiter() });
        while let Some(excess) = state.queue.pop_excess(state.rules.max_waiting) {
            self.decided.push((excess.token, Err(Rejected::new(request.class, Limit::Queue))));
        }
        Decision::Queued
    }

    /// Takes note that a call with this hash has failed in a way that brings it back, if work is being shed.
    pub fn note_refused(&mut self, now: Instant, was_retry: bool, hash: impl FnOnce() -> u64) {
        if [Class::Call, Class::Commit, Class::Retry].iter().any(|&class| self.waiting(class) > 0) {
            self.refusals.note(now, hash(), if was_retry { Priority::Late } else { Priority::Normal });
            self.backlog.calm_for *= u32::from(was_retry);
        }
    }

    /// If a call with this hash is such a one's return, the priority with which it must wait in [`Class::Retry`] first.
    pub fn as_retry(&mut self, hash: impl FnOnce() -> u64) -> Option<Priority> {
        self.refusals.take(hash)
    }

    /// Ends some work, which makes room for the next.
    pub fn release(&mut self, now: Instant, grant: Grant) {
        let state = &mut self.classes[grant.class as usize];
        state.budget.give_back(grant.tenant, grant.amount);
        if state.rules.waits_for_room || state.budget.window.is_some() {
            state.serve(now, &self.neighbours, &mut self.decided);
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
        let max = self.classes[grant.class as usize].budget.max.requests;
        let mut more = parts.min(max / 4).saturating_sub(grant.amount.requests);
        while more > 0 && self.extend(grant, Amount { requests: more, bytes: more * TASK_BYTES }, 1).is_err()
        {
            more /= 4;
        }
        grant.amount.requests
    }

    fn extend(&mut self, grant: &mut Grant, more: Amount, per_free: usize) -> Result<(), Rejected> {
        let budget = &mut self.classes[grant.class as usize].budget;
        budget
            .check(grant.tenant, grant.amount, more, per_free)
            .map_err(|it| Rejected::new(grant.class, it))?;
        budget.take(grant.tenant, more);
        grant.amount += more;
        Ok(())
    }

    /// Counts a cost that was not known when the work was admitted.
    pub fn charge(&mut self, now: Instant, class: Class, tenant: Tenant, cost: u64) {
        self.classes[class as usize].charge(now, tenant, cost, &self.neighbours);
    }

    /// Counts the time that a long apply took. The pause that follows spares other projects' votes, and is no end in
    /// itself. So a project that is behind needs none while the node is at ease, nor does one that is far behind, and has all
    /// its commits refused, until the node is overloaded.
    pub fn charge_long_apply(&mut self, now: Instant, tenant: Tenant, took: Duration) {
        let class = Class::LongApply;
        // A replica that follows a quicker peer does not pause, and must not run up a debt of hours meanwhile.
        if self.debt(now, class, tenant) > Some(MAX_DEBT) {
            return;
        }
        let clears_backlog = (self.pressure < STRAINED && self.has_backlog(now, class, tenant))
            || (self.pressure < OVERLOADED && self.is_far_behind(now, class, tenant));
        let surcharge = (MIN_SURCHARGE + took.div_duration_f64(SURCHARGE_STEP)).min(MAX_SURCHARGE);
        let cost = took.mul_f64(if clears_backlog { CLEARANCE } else { surcharge });
        self.charge(now, class, tenant, cost.as_micros() as u64);
    }

    /// Takes a cost off a project's account.
    pub fn refund(&mut self, class: Class, tenant: Tenant, cost: u64) {
        self.classes[class as usize].accounts.iter_mut().for_each(|accounts| accounts.refund(tenant, cost));
    }

    /// How long a project's next request in that class would wait for its quota, if at all.
    pub fn debt(&self, now: Instant, class: Class, tenant: Tenant) -> Option<Duration> {
        self.classes[class as usize].accounts.as_ref()?.debt(now, tenant, &self.neighbours)
    }

    /// Whether a project has a backlog in that class, or a long pause before it. Where work cannot be refused, this is the
    /// reason to refuse what is sure to add to it. A group offers one entry at a time, so its backlog shows only as a pause.
    pub fn is_behind(&self, now: Instant, class: Class, tenant: Tenant) -> bool {
        self.has_backlog(now, class, tenant) || self.debt(now, class, tenant) > Some(LONG_PAUSE)
    }

    fn has_backlog(&self, now: Instant, class: Class, tenant: Tenant) -> bool {
        self.behind(now, class, BEHIND).any(|behind| behind == tenant)
    }

    /// Whether that backlog is so large that whatever might add to it must be refused.
    pub fn is_far_behind(&self, now: Instant, class: Class, tenant: Tenant) -> bool {
        self.behind(now, class, FAR_BEHIND).any(|behind| behind == tenant)
    }

    fn behind(&self, now: Instant, class: Class, least: Amount) -> impl Iterator<Item = Tenant> {
        let moment = now.checked_sub(BEHIND_AFTER).unwrap_or(now);
        self.classes[class as usize].queue.backlogged(least, moment)
    }

    /// The [marks](project_mark) of all projects that may have a debt in that class, or be behind. A caller that
    /// shares the controller publishes them, so that the ordinary requests of other projects need not lock it.
    pub fn marks(&self, now: Instant, class: Class) -> u64 {
        let of_accounts = self.classes[class as usize].accounts.as_ref().map_or(0, Accounts::marks);
        self.behind(now, class, BEHIND).fold(of_accounts, |marks, tenant| marks | project_mark(tenant))
    }

    /// Takes note that a project uses the node, unless that was known within `recently`. Returns whether it was news.
    pub fn note_project(&mut self, now: Instant, tenant: Tenant, recently: Duration) -> bool {
        self.neighbours.note(now, tenant, recently)
    }

    /// The requests that have stopped waiting, with their answers.
    pub fn take_decided(&mut self) -> Vec<(W, Result<Grant, Rejected>)> {
        std::mem::take(&mut self.decided)
    }

    /// Whether that class needs the worker to look at its sockets, and then to call [`Controller::next_turn`].
    pub fn wants_turn(&self, class: Class) -> bool {
        let state = &self.classes[class as usize];
        // What is held, or waits for a quota, is served by `tick`. Asking for turns meanwhile would keep the worker spinning.
        let has_waiters = state.queue.has_timely() && state.accounts.is_none();
        state.rules.per_turn.is_some_and(|full| state.left_in_turn < full as i64 / 2 || has_waiters)
    }

    /// Begins a turn.
    pub fn next_turn(&mut self, now: Instant) {
        let is_reading = self.waiting(Class::Connection) + self.waiting(Class::HeavyConnection) > 0;
        let is_busy = is_reading || self.waiting(Class::Call) > 0;
        for state in &mut self.classes {
            let Some(full) = state.rules.per_turn.map(|full| full as i64) else { continue };
            let must_give_way = is_reading && state.class == Class::Call;
            state.left_in_turn = if must_give_way { full / CALLS_WHILE_READING } else { full };
            if is_busy && state.accounts.is_some() {
                state.left_in_turn *= SLOW_WHILE_BUSY;
            }
            state.serve(now, &self.neighbours, &mut self.decided);
        }
    }

    /// Follows [`Controller::next_turn`], with the processor time for which the worker has `worked` in the last turn.
    ///
    /// A class's rounds usually start one by one, and each then waits behind all else that the worker has to do. If that
    /// is much, a class would get one round in a turn, however long the turn is (bug 965). So as many start together as
    /// make up the class's share of the other work. Calls get about as much time as all that was no round.
    pub fn share_turn(&mut self, now: Instant, worked: Duration) {
        let rounds = Duration::from_micros(self.classes.iter().map(|state| state.rounds_took).sum());
        // A longer queue shows that shedding commits is not enough, and that work may then be the reads' own.
        if self.link_window.fullness() < 2.0 {
            let calls = &mut self.classes[Class::Call as usize];
            calls.left_in_turn +=
                worked.saturating_sub(rounds).min(MAX_TICK).div_duration_f64(WORK_PER_CALL) as i64;
            calls.serve(now, &self.neighbours, &mut self.decided);
        }
        for state in &mut self.classes {
            let Some(share) = state.rules.share_of_turn else { continue };
            let own = Duration::from_micros(std::mem::take(&mut state.rounds_took));
            let other_work = worked.saturating_sub(own).min(MAX_SHARED_WORK);
            let together =
                (share * other_work.as_micros() as f64 / state.usual_round.max(MIN_ROUND)) as usize;
            if together > 1 {
                state.budget.max.requests = Amount::with_room_for_others(together);
                state.serve(now, &self.neighbours, &mut self.decided);
                state.budget.max = state.rules.max_in_progress;
            }
        }
    }

    /// Starts and refuses what is due. While any request waits, it should be called every few milliseconds.
    pub fn tick(&mut self, now: Instant) {
        let elapsed = now.saturating_duration_since(std::mem::replace(&mut self.ticked, now));
        self.refusals.age(now);
        let ClassState { budget, queue, .. } = &mut self.classes[Class::Commit as usize];
        while budget.promised.pop_front_if(|until| *until <= now).is_some() {}
        let room = self.backlog.bytes - (budget.held.bytes + budget.promised.len() * PROMISED_BYTES) as f64;
        let room = if queue.len() > 0 { 0.0 } else { room / PROMISED_BYTES as f64 };
        // A retry shows among the commits only a turn or two after it has started.
        self.classes[Class::Retry as usize].left_in_turn =
            (room * elapsed.min(MAX_TICK).div_duration_f64(2 * MAX_TICK)).ceil() as i64;
        for state in self.classes.iter_mut().filter(|state| state.queue.len() > 0) {
            state.refusals_left += REFUSALS_PER_SECOND * elapsed.as_secs_f64();
            state.held_starts_left = self.held_rate.value() * elapsed.min(MAX_TICK).as_secs_f64();
            state.queue.age(now, state.rules.late_after);
            state.serve(now, &self.neighbours, &mut self.decided);
            state.expire(now, &self.neighbours, &mut self.decided);
        }
    }

    /// Forgets the waiting requests whose callers have left. In a class whose requests wait until their deadlines,
    /// a client could otherwise pile up any number of them, and its project would be charged for each.
    pub fn remove_abandoned(&mut self, has_left: impl Fn(&W) -> bool) {
        self.classes.iter_mut().for_each(|state| state.queue.remove_abandoned(&has_left));
    }

    /// Moves the adaptive limits. On a busy node it should be called about twenty times a second.
    pub fn adjust(&mut self, now: Instant, load: &Load) {
        let elapsed = now.saturating_duration_since(std::mem::replace(&mut self.adjusted, now));
        let (elapsed, pressure) = (elapsed.max(Duration::from_millis(1)), load.pressure());
        (self.neighbours.cpu, self.pressure) = (load.cpu, pressure);
        for ClassState { accounts, queue, .. } in &mut self.classes {
            accounts.iter_mut().for_each(|accounts| accounts.adjust(now, pressure, queue.len() > 0, elapsed));
        }
        let holds_calls = self.classes[Class::Call as usize].queue.has_late();
        self.held_rate.adjust(pressure, self.held_rate.value(), holds_calls, elapsed);
        let may_widen = load.is_catching_up && !self.is_overloaded();
        self.catch_up.adjust(load.pressure_on_catch_up(), self.catch_up.value(), may_widen, elapsed);
        // Full links do not count. Another region's answers would take them too, and a stale group takes them only once.
        self.demand.adjust(pressure, self.demand.value(), false, elapsed);

        let commits = &mut self.classes[Class::Commit as usize];
        let is_binding = std::mem::take(&mut commits.has_met_window) || commits.queue.len() > 0;
        self.link_window.adjust(&load.links, commits.budget.held.bytes, is_binding, elapsed);
        commits.budget.window = self.link_window.bytes();
        commits.window_is_for = if self.link_window.is_for_cores() { Limit::Turn } else { Limit::Links };
        let fullness = self.link_window.fullness().max(Load { cpu: 0.0, ..*load }.pressure());
        let held = commits.budget.held.bytes;
        self.backlog.adjust(fullness, held, self.do_retries_wait(), elapsed);
        // One large commit would keep hundreds of ordinary ones off the links.
        let must_give_way = load.links.is_bulk_late || load.commits_wait_for_links;
        self.classes[Class::LargeCommit as usize].budget.window = must_give_way.then_some(0);
    }

    /// How much room the links to a majority have.
    pub fn link_state(&self) -> LinkState {
        self.link_window.state()
    }

    /// Whether ordinary commits or their retries are waiting for room on the links.
    pub fn do_commits_wait_for_links(&self) -> bool {
        self.link_window.bytes().is_some() && (self.waiting(Class::Commit) > 0 || self.do_retries_wait())
    }

    /// Whether the links limit commits, small or large.
    pub fn are_links_full(&self) -> bool {
        self.link_state() == LinkState::Full
            || self.classes[Class::LargeCommit as usize].budget.window.is_some()
    }

    /// As the node's queues begin to stand, work gives way in this order: catching up in the background, then
    /// fetching for clients, whom other regions can serve, and only then the clients' commits.
    pub fn catch_up_windows(&self) -> CatchUpWindows {
        let [catch_up, demand] = [&self.catch_up, &self.demand].map(|level| level.value() as usize);
        CatchUpWindows { catch_up, demand }
    }

    /// Whether new calls are waiting for longer than a turn, or commits are being held back.
    pub fn is_overloaded(&self) -> bool {
        let [calls, commits] = [Class::Call, Class::Commit].map(|class| &self.classes[class as usize]);
        // A flood delays only itself, and must not cost the other clients their leases (bug 2140).
        let is_behind = |queue: &Queue<W>| {
            queue.has_late_beside_bulk()
                && queue.fell_behind.is_some_and(|at| self.ticked < at + OVERLOADED_FOR)
        };
        is_behind(&calls.queue)
            || (commits.window_is_for == Limit::Turn && is_behind(&commits.queue))
            || commits.accounts.as_ref().is_some_and(|accounts| accounts.rate().is_finite())
    }

    /// Whether calls that have been refused once are waiting for room.
    pub fn do_retries_wait(&self) -> bool {
        self.waiting(Class::Retry) > 0
    }

    /// How many requests of that class have been admitted and have not ended.
    pub fn in_progress(&self, class: Class) -> usize {
        self.classes[class as usize].budget.held.requests
    }

    /// How much is in progress in that class, as a part of the most that one project may have.
    pub fn fullness(&self, class: Class) -> f64 {
        let Budget { held, max, .. } = &self.classes[class as usize].budget;
        let of_all = (held.requests as f64 / max.requests as f64).max(held.bytes as f64 / max.bytes as f64);
        of_all * (1.0 + 1.0 / HELD_PER_FREE as f64)
    }

    /// How many requests of that class are waiting.
    pub fn waiting(&self, class: Class) -> usize {
        self.classes[class as usize].queue.len()
    }

    /// Whether any request is waiting.
    pub fn has_waiters(&self) -> bool {
        self.classes.iter().any(|state| state.queue.len() > 0)
    }
}

impl<W> ClassState<W> {
    fn new(class: Class, rules: Rules) -> ClassState<W> {
        ClassState {
            class,
            budget: Budget::new(rules.max_in_progress),
            accounts: rules.quota.map(Accounts::new),
            queue: Queue::new(),
            left_in_turn: rules.per_turn.map_or(i64::MAX, |full| full as i64),
            rounds_took: 0,
            usual_round: 0.0,
            refusals_left: 0.0,
            held_starts_left: 0.0,
            has_met_window: false,
            window_is_for: Limit::Links,
            rules,
        }
    }

    /// The first limit that keeps a request from starting now.
    fn check(&self, now: Instant, request: &Request, neighbours: &Neighbours) -> Result<(), Limit> {
        check(&self.budget, self.accounts.as_ref(), self.left_in_turn, now, request, neighbours)
    }

    fn may_wait_for(&self, limit: Limit) -> bool {
        self.rules.waits_for_room || !matches!(limit, Limit::Requests | Limit::Bytes)
    }

    fn start(&mut self, now: Instant, request: &Request, neighbours: &Neighbours) -> Grant {
        let amount = self.budget.amount_of(request.bytes);
        self.budget.take(request.tenant, amount);
        if request.priority == Priority::Prepaid {
            self.budget.promised.pop_front();
        } else if request.bytes == 0 && self.budget.window.is_some() {
            self.budget.promised.push_back(now + PROMISED_FOR);
        }
        self.charge(now, request.tenant, request.cost, neighbours);
        self.refusals_left = (self.refusals_left + 1.0 / ADMITTED_PER_REFUSAL).min(REFUSALS_PER_SECOND);
        Grant { class: self.class, tenant: request.tenant, amount }
    }

    fn charge(&mut self, now: Instant, tenant: Tenant, cost: u64, neighbours: &Neighbours) {
        if self.rules.per_turn.is_some() || self.class == Class::Retry {
            self.left_in_turn -= cost as i64;
        }
        if self.rules.share_of_turn.is_some() && cost > 0 {
            self.rounds_took += cost;
            self.usual_round += (cost as f64 - self.usual_round) / 8.0;
        }
        self.accounts.iter_mut().for_each(|accounts| accounts.charge(now, tenant, cost, neighbours));
    }

    fn refusal(&self, now: Instant, request: &Request, limit: Limit, neighbours: &Neighbours) -> Rejected {
        // A queue that full links have caused must not send its requests over those links to other regions.
        let is_of_window = matches!(limit, Limit::Queue | Limit::Links) && self.budget.window.is_some();
        let limit = match self.class {
            Class::Retry => Limit::Turn,
            _ if is_of_window => self.window_is_for,
            _ => limit,
        };
        let usual = Rejected::new(self.class, limit);
        let debt = self.accounts.as_ref().and_then(|accounts| accounts.debt(now, request.tenant, neighbours));
        Rejected { retry_after: debt.unwrap_or_default().max(usual.retry_after), ..usual }
    }

    /// Decides the waiting requests that no longer have anything to wait for.
    fn serve(
        &mut self,
        now: Instant,
        neighbours: &Neighbours,
        decided: &mut Vec<(W, Result<Grant, Rejected>)>,
    ) {
        for part in [Part::Timely, self.rules.of_the_late] {
            while self.queue.len() > 0 {
                let ClassState { budget, accounts, left_in_turn, held_starts_left, rules, .. } = self;
                let held_after = rules.max_hold.filter(|_| part != Part::Timely).map(|_| rules.max_wait);
                let is_held = |since: Instant| held_after.is_some_and(|wait| now >= since + wait);
                let may_go = |waiter: &Waiter<W>| match check(
                    budget,
                    accounts.as_ref(),
                    *left_in_turn,
                    now,
                    &waiter.request,
                    neighbours,
                ) {
                    Ok(()) => *held_starts_left > 0.0 || !is_held(waiter.since),
                    Err(limit) => !rules.waits_for_room && matches!(limit, Limit::Requests | Limit::Bytes),
                };
                let Some(Waiter { request, since, until, token }) = self.queue.pop(part, may_go) else {
                    break;
                };
                self.held_starts_left -= f64::from(is_held(since));
                let answer = match self.check(now, &request, neighbours) {
                    Ok(()) if now < until => Ok(self.start(now, &request, neighbours)),
                    verdict => {
                        Err(self.refusal(now, &request, verdict.err().unwrap_or(Limit::Queue), neighbours))
                    }
                };
                decided.push((token, answer));
            }
        }
    }

    /// Refuses the requests that have waited for too long.
    fn expire(
        &mut self,
        now: Instant,
        neighbours: &Neighbours,
        decided: &mut Vec<(W, Result<Grant, Rejected>)>,
    ) {
        loop {
            let (may_refuse, max_wait) = (self.refusals_left >= 1.0, self.rules.max_wait);
            let is_due =
                |waiter: &Waiter<W>| now >= waiter.until || (may_refuse && now >= waiter.since + max_wait);
            let Some(Waiter { request, token, .. }) = self.queue.pop_hopeless(is_due) else { return };
            self.refusals_left = (self.refusals_left - 1.0).clamp(0.0, REFUSALS_PER_SECOND);
            let otherwise = if self.rules.per_turn.is_some() { Limit::Turn } else { Limit::Queue };
            let limit = self.check(now, &request, neighbours).err().unwrap_or(otherwise);
            decided.push((token, Err(self.refusal(now, &request, limit, neighbours))));
        }
    }
}

/// [`ClassState::check`], for a caller that has borrowed the class's queue.
fn check(
    budget: &Budget,
    accounts: Option<&Accounts>,
    left_in_turn: i64,
    now: Instant,
    request: &Request,
    neighbours: &Neighbours,
) -> Result<(), Limit> {
    if request.priority != Priority::Prepaid {
        if left_in_turn <= 0 {
            return Err(Limit::Turn);
        }
        if accounts.is_some_and(|accounts| accounts.debt(now, request.tenant, neighbours).is_some()) {
            return Err(Limit::Quota);
        }
    }
    // Transactions that have begun go first, or the links would carry the beginnings of many that never end.
    let room = |window: usize| match request.priority {
        Priority::Prepaid => 2 * window,
        _ => window.saturating_sub(budget.promised.len() * PROMISED_BYTES),
    };
    if request.tenant != Tenant::default() && budget.window.is_some_and(|it| budget.held.bytes >= room(it)) {
        return Err(Limit::Links);
    }
    budget.check(request.tenant, Amount::default(), budget.amount_of(request.bytes), HELD_PER_FREE)
}
