//! The two clocks that stamp transactions.
//!
//! Update times follow the *wall clock*, and so do versions, at the cluster's [offset](quorate_entity::Offsets). A stamp from the future stays in a group's versions, so a node
//! stamps transactions only with a time that a majority of the regions has confirmed recently. See
//! journal/network/a-stamp-needs-a-majority.md.
//!
//! A transaction's age, by which groups forget outcomes, follows the *running time*: for how long the cluster has had
//! a majority. A group refuses whatever is older than something that it has forgotten, so that time must not go back
//! when wrong wall clocks are put right. Only boot clocks advance it, and each node takes the highest that it has heard
//! or stored.

#[cfg(test)]
mod simulation;
mod stamper;

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicI64, AtomicU64};
use std::time::Duration;

use parking_lot::Mutex;
use quorate_cluster::{Clocks, Directory, Reckoning, at_the_least};
use quorate_entity::{Offsets, Stamp};
use quorate_protocol::{Instant, PerRegion, Quorum, RegionId};
use quorate_storage::Store;
use serde::{Deserialize, Serialize};
#[cfg(not(test))]
use {quorate_transport::micros_since_1970, quorate_worker::boot_clock as now};

#[cfg(test)]
use self::simulation::{micros_since_1970, now};
use self::stamper::Stamper;
use crate::dates::{Date, Dates};
use crate::stalled::Stalls;
use crate::{Error, disk};

/// Smaller differences are mostly the network's, and following them would only add jitter.
const TOLERATED_SKEW_US: i64 = 500_000;
/// Clocks that are this close count as agreeing.
const AGREEMENT_US: i64 = 120_000_000;
/// How long another region's reading counts, and how long a confirmation lasts.
const VALID_FOR_US: u64 = 30_000_000;
/// An exchange that took longer was interrupted by a pause or by a jump of the clock, and is ignored.
const MAX_EXCHANGE_US: u64 = 5_000_000;
/// How long a node that has no confirmed time waits for more regions, if those it has heard disagree.
const WAIT_FOR_MORE_US: u64 = 3_000_000;
/// Both times are stored whenever the running time has gone on by this much. That is as far as it can fall back when all
/// nodes restart, and groups keep outcomes for far longer. The wall time is evidence against slow clocks after a restart.
const STORE_EVERY_US: u64 = 20_000_000;
const STORED_AS: &str = "time";
/// How often a node looks whether it has a time to store.
const LOOK_EVERY: Duration = Duration::from_millis(200);
/// After the clocks have been put right, commits wait this long for the offset to rise.
const MAX_WAIT_FOR_RISE: Duration = Duration::from_secs(6);
const LOOK_FOR_RISE_EVERY: Duration = Duration::from_millis(20);

/// What a node tells its peers about the time, in microseconds since 1970.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Reading {
    /// The node's vote on the time: see [`WallClock::own_vote`].
    system: u64,
    /// What its system clock shows, whether or not it votes with that.
    shown: u64,
    /// The time that the node stamps with, if a majority has confirmed one.
    confirmed: Option<u64>,
    /// The running time, in microseconds since the cluster was created, unless the node has yet to learn it.
    running: Option<u64>,
}

/// Microseconds since 1970. It runs with the boot clock, so setting the system's clock moves nothing by
/// itself: each region's system clock has one vote on the correction.
pub struct WallClock {
    at_boot: u64,
    quorum: Quorum,
    /// It has the offset that stamps add to the time.
    directory: Option<Arc<Directory>>,
    state: Mutex<State>,
    /// Copies of those three fields of the state, which requests read without its lock. Zero stands for never.
    correction: AtomicI64,
    running_offset: AtomicI64,
    confirmed_at: AtomicU64,
    lead: AtomicU64,
}

struct State {
    /// The latest reading from each other region.
    samples: PerRegion<Option<Sample>>,
    correction: i64,
    confirmed_at: Option<Instant>,
    /// The offset of the last time on which a majority's clocks agreed, or until then of the one that was stored before
    /// this process started. The truth is not earlier. Unlike a confirmation, it outlasts an outage.
    remembered: Option<i64>,
    /// Since when a majority has been heard, without a confirmed time.
    undecided_since: Option<Instant>,
    /// The running time less [`ticking_until`], once it has been stored or heard, or the cluster is taken to be new.
    running_offset: Option<i64>,
    /// Since when a majority has been heard, none of which knew the running time.
    ignorant_since: Option<Instant>,
}

/// A peer's [`Reading`], as offsets from this node's clock before its correction.
#[derive(Clone, Copy)]
struct Sample {
    taken: Instant,
    system: i64,
    shown: i64,
    confirmed: Option<i64>,
    /// What its system clock showed, as it has told that.
    told: u64,
}

/// A moment that seems to lie in the future is not recent: the clock has jumped backwards since.
fn is_within(limit: u64, moment: Instant, now: Instant) -> bool {
    now.0.checked_sub(moment.0).is_some_and(|age| age <= limit)
}

/// The running time stands still at a node whose confirmation has lapsed. So a boot clock that jumps cannot make the
/// whole cluster forget its outcomes.
fn ticking_until(confirmed_at: Instant, now: Instant) -> u64 {
    now.0.min(confirmed_at.0.saturating_add(VALID_FOR_US))
}

impl State {
    fn running_time(&self, now: Instant) -> Option<u64> {
        Some(
            ticking_until(self.confirmed_at.unwrap_or_default(), now)
                .saturating_add_signed(self.running_offset?),
        )
    }

    fn set_running_time(&mut self, running: u64, now: Instant) {
        let ticked = ticking_until(self.confirmed_at.unwrap_or_default(), now);
        self.running_offset = Some(running.wrapping_sub(ticked) as i64);
    }

    /// Whether the running time may begin at zero, now that a majority knows none. Those may be empty nodes of an old
    /// cluster, so the other regions are given a moment.
    fn is_cluster_new(&mut self, now: Instant) -> bool {
        self.samples.iter().flatten().count() + 1 == self.samples.len()
            || !is_within(WAIT_FOR_MORE_US, *self.ignorant_since.get_or_insert(now), now)
    }

    fn lead(&self, now: Instant) -> u64 {
        let recent = self.samples.iter().flatten().filter(|it| is_within(VALID_FOR_US, it.taken, now));
        let mut offsets = Vec::from_iter(recent.map(|it| it.system).chain([self.correction]));
        offsets.sort_unstable();
        let reached = offsets.iter().nth_back(self.samples.quorum().majority() - 1);
        reached.map_or(0, |&it| self.correction.saturating_sub(it).clamp(0, AGREEMENT_US) as u64)
    }

    fn confirmed_correction(&self, now: Instant) -> Option<i64> {
        self.confirmed_at.filter(|&moment| is_within(VALID_FOR_US, moment, now)).map(|_| self.correction)
    }

    /// The correction that the recent samples justify, if they come from a majority of the regions.
    /// `own` is this node's vote, and `shown` the offset of its system clock.
    fn vote(&mut self, own: i64, shown: i64, now: Instant) -> Option<i64> {
        let quorum = self.samples.quorum();
        let recent =
            self.samples.iter().flatten().filter(|sample| is_within(VALID_FOR_US, sample.taken, now));
        let mut offsets: Vec<i64> = recent.clone().map(|sample| sample.shown).chain([shown]).collect();
        offsets.sort_unstable();
        // What the clocks of all regions show is the time, even if most had to jump forwards to show it.
        if offsets.len() < quorum.count()
            || offsets[offsets.len() - 1].saturating_sub(offsets[0]) > AGREEMENT_US
        {
            offsets = recent.clone().map(|sample| sample.system).chain([own]).collect();
            offsets.sort_unstable();
        }
        // Every majority includes a right clock. So some right clock shows `low` or more, and some `high` or less.
        let (high, low) = (*offsets.get(quorum.spare())?, offsets[offsets.len() - quorum.majority()]);
        let offset = if high.saturating_sub(low) <= AGREEMENT_US {
            let median = 0.clamp(offsets[(offsets.len() - 1) / 2], offsets[offsets.len() / 2]);
            self.remembered = Some(median);
            median
        } else {
            // The clocks in reach disagree, and most of them may be wrong. Of the times that are
            // known not to be in the future, the latest is the nearest to the truth.
            let confirmed =
                recent.filter_map(|sample| sample.confirmed).chain(self.confirmed_correction(now)).max();
            if confirmed.is_none()
                && is_within(WAIT_FOR_MORE_US, *self.undecided_since.get_or_insert(now), now)
            {
                return None;
            }
            confirmed.into_iter().chain(self.remembered).fold(low, i64::max).min(high)
        };
        self.undecided_since = None;
        Some(if (-TOLERATED_SKEW_US..=TOLERATED_SKEW_US).contains(&offset) { 0 } else { offset })
    }
}

impl WallClock {
    /// Reads the system's clock. The result is not confirmed until other regions have been heard.
    pub fn new(quorum: Quorum) -> WallClock {
        let state = Mutex::new(State {
            samples: quorum.each(|_| None),
            correction: 0,
            confirmed_at: None,
            remembered: None,
            undecided_since: None,
            running_offset: None,
            ignorant_since: None,
        });
        let (correction, lead, running_offset, confirmed_at) = Default::default();
        let at_boot = micros_since_1970().saturating_sub(now().0);
        WallClock { at_boot, quorum, directory: None, state, correction, lead, running_offset, confirmed_at }
    }

    /// Goes on from the times that the node had stored.
    fn resume(&self, [wall, running]: [u64; 2], now: Instant) {
        let mut state = self.state.lock();
        state.remembered = Some(self.offset(wall, now));
        state.set_running_time(running, now);
    }

    /// The running time. It is the cluster's only once the node's clock has been confirmed.
    pub fn running_time(&self) -> u64 {
        let confirmed_at = Instant(self.confirmed_at.load(SeqCst));
        ticking_until(confirmed_at, now()).saturating_add_signed(self.running_offset.load(SeqCst))
    }

    fn offset(&self, time: u64, at: Instant) -> i64 {
        time.wrapping_sub(self.at_boot + at.0) as i64
    }

    /// The best estimate of the time, whether or not it is confirmed.
    pub fn time(&self) -> u64 {
        (self.at_boot + now().0).saturating_add_signed(self.correction.load(SeqCst))
    }

    /// The stamp for that time. Versions, floors and closed times are all counted like this.
    pub fn read(&self) -> u64 {
        self.stamp_for(self.time())
    }

    fn stamp_for(&self, time: u64) -> u64 {
        self.directory.as_ref().map_or(time, |it| it.offsets().stamp(time))
    }

    /// The date under these offsets, whether or not it is confirmed.
    pub fn date_under(&self, offsets: &Offsets) -> Date {
        let (time, running) = (self.time(), self.running_time());
        Date { time, offset: offsets.present(), stamp: offsets.stamp(time), running, uptime: now().0 }
    }

    /// This node's answer to a peer that asks for the time.
    pub fn reading(&self) -> Reading {
        let state = self.state.lock();
        let system = (self.at_boot + now().0).saturating_add_signed(self.own_vote(&state));
        Reading {
            system,
            shown: micros_since_1970(),
            confirmed: self.confirmed_time(),
            running: state.running_time(now()),
        }
    }

    /// The offset of the system's clock, either as it is now or as it was at the start, whichever is nearer
    /// to the time that the node goes by. So putting a wrong clock right helps, and a right one that jumps ahead does no harm.
    /// A clock that has been set back always counts, since the time that the node goes by may be ahead, and only that does lasting harm.
    fn own_vote(&self, state: &State) -> i64 {
        let current = self.offset(micros_since_1970(), now());
        let is_nearer = current.abs_diff(state.correction) < state.correction.unsigned_abs();
        if is_nearer || current < 0 || state.confirmed_at.is_none() { current } else { 0 }
    }

    /// The stamp, if a majority of the regions has confirmed the time recently.
    pub fn confirmed(&self) -> Option<u64> {
        self.confirmed_time().map(|time| self.stamp_for(time))
    }

    /// The same, with all that it is made of.
    pub fn confirmed_date(&self) -> Option<Date> {
        self.confirmed_time().and(self.directory.as_ref()).map(|it| self.date_under(&it.offsets()))
    }

    fn confirmed_time(&self) -> Option<u64> {
        let confirmed_at = Instant(self.confirmed_at.load(SeqCst));
        let is_recent = confirmed_at.0 > 0 && is_within(VALID_FOR_US, confirmed_at, now());
        // A cluster of one region is its own majority.
        (is_recent || self.quorum == Quorum::ONE).then(|| self.time())
    }

    /// The same, but no later than what a majority of all clocks show. With regions out of reach, a minority can put the confirmed time ahead.
    pub fn surely_passed(&self) -> Option<u64> {
        self.confirmed().map(|time| time.saturating_sub(self.lead()))
    }

    /// By how much this clock is ahead of the time that a majority of the regions' clocks has reached.
    pub fn lead(&self) -> u64 {
        self.lead.load(SeqCst)
    }

    /// The least that each other region's clock shows by now, if it has been heard lately.
    fn shown_by_others(&self) -> PerRegion<Option<u64>> {
        let (state, now) = (self.state.lock(), now());
        self.quorum.each(|region| {
            let sample = state.samples[region.index()].filter(|it| is_within(VALID_FOR_US, it.taken, now))?;
            Some(sample.told.saturating_add(at_the_least(now.0 - sample.taken.0)))
        })
    }

    /// The same, with this node's clock for its `own` region.
    pub fn shown_by_regions(&self, own: RegionId) -> PerRegion<Option<u64>> {
        let mut shown = self.shown_by_others();
        shown[own.index()] = Some(micros_since_1970());
        shown
    }

    /// What the clocks that have been heard lately show, if the time is confirmed.
    fn showing(&self, dates: &Dates) -> Option<Clocks> {
        let (date, others, own) = (self.confirmed_time()?, self.shown_by_others(), micros_since_1970());
        let mut shown = Vec::from_iter(others.iter().flatten().copied().chain([own]));
        shown.sort_unstable();
        Some(Clocks {
            date,
            slowest: shown[0],
            second_slowest: *shown.get(1).unwrap_or(&own),
            is_slowest_within_a_leap: dates.is_within_a_leap(shown[0], self.running_time()),
            fastest: shown[shown.len() - 1],
            are_all_heard: shown.len() == self.quorum.count(),
            is_alone: self.quorum == Quorum::ONE,
            // It is read last, so that a pause of the process only makes the clocks seem slower.
            running: self.running_time(),
        })
    }

    /// Whether a majority of the regions has confirmed the time recently.
    pub fn is_settled(&self) -> bool {
        self.confirmed().is_some()
    }

    /// Takes note of another region's reading, which was requested at the start of `exchange` and
    /// received at its end.
    pub fn observe(&self, region: RegionId, theirs: Reading, exchange: RangeInclusive<Instant>) {
        let (asked, received) = exchange.into_inner();
        if !is_within(MAX_EXCHANGE_US, asked, received) {
            return;
        }
        let mut state = self.state.lock();
        // The peer read its clock at an unknown moment of the exchange. Our clock is moved only as far
        // as that proves necessary, so an answer that was delayed moves nothing.
        let [system, shown] = [theirs.system, theirs.shown]
            .map(|time| state.correction.max(self.offset(time, received)).min(self.offset(time, asked)));
        let confirmed = theirs.confirmed.map(|time| self.offset(time, received));
        state.samples[region.index()] =
            Some(Sample { taken: received, system, shown, confirmed, told: theirs.shown });
        self.decide(&mut state, theirs.running, received);
    }

    /// Confirms the time, if the samples allow that. `running` is the running time that a peer has told of.
    fn decide(&self, state: &mut State, running: Option<u64>, received: Instant) {
        let vote = state.vote(self.own_vote(state), self.offset(micros_since_1970(), now()), received);
        let known = state.running_time(received).max(running);
        let Some(running) = known.or_else(|| (vote.is_some() && state.is_cluster_new(received)).then_some(0))
        else {
            return;
        };
        if let Some(correction) = vote {
            (state.correction, state.confirmed_at) = (correction, Some(received));
        }
        state.set_running_time(running, received);
        // In this order, a reader that finds the time confirmed never applies an older offset.
        self.lead.store(state.lead(received), SeqCst);
        self.correction.store(state.correction, SeqCst);
        self.running_offset.store(state.running_offset.unwrap_or_default(), SeqCst);
        self.confirmed_at.store(state.confirmed_at.unwrap_or_default().0, SeqCst);
    }
}

/// A node's [`WallClock`], and the waiting for its confirmation.
pub struct Clock {
    stamper: Stamper,
    /// How far this node has proved the time by which entities expire.
    pub reckoning: Mutex<Reckoning>,
    node_name: String,
    pub stalls: Stalls,
}

impl std::ops::Deref for Clock {
    type Target = Stamper;

    fn deref(&self) -> &Stamper {
        &self.stamper
    }
}

impl Clock {
    /// Recalls the times that this node last stored, and from then on keeps storing them.
    pub fn start(
        quorum: Quorum,
        node_name: String,
        stalls: Stalls,
        store: Arc<Store>,
        directory: Arc<Directory>,
    ) -> quorate_storage::Result<Arc<Clock>> {
        let stamper = Stamper::new(quorum, Dates::load(store.clone())?, directory);
        let clock = Arc::new(Clock { stamper, reckoning: Mutex::default(), node_name, stalls });
        if let Some(times) = store.local_value(STORED_AS)? {
            clock.wall.resume(times, now());
        }
        tokio::spawn(clock.clone().keep_storing(store));
        if quorum == Quorum::ONE {
            // No reading will ever come, and the running time would stand still.
            let own = clock.clone();
            let confirm = move || own.wall.decide(&mut own.wall.state.lock(), None, now());
            confirm();
            tokio::spawn(async move {
                loop {
                    tokio::time::sleep(Duration::from_micros(VALID_FOR_US / 10)).await;
                    confirm();
                }
            });
        }
        Ok(clock)
    }

    async fn keep_storing(self: Arc<Self>, store: Arc<Store>) {
        let mut due = 0;
        loop {
            if let Some(wall) = self.wall.confirmed_time()
                && let running = self.wall.running_time()
                && running >= due
            {
                let (store, times) =
                    (store.clone(), postcard::to_stdvec(&[wall, running]).expect("a vector grows"));
                let stored = disk::on_storing_thread(move || store.set_local(STORED_AS, &times)).await;
                quorate_turn::chores::note("saving the time", stored);
                due = running + STORE_EVERY_US;
            }
            tokio::time::sleep(LOOK_EVERY).await;
        }
    }

    /// The same once the clock is confirmed, and a stamp `is_due`.
    async fn await_stamp(
        &self,
        counts: bool,
        is_due: impl Fn() -> bool,
        deadline: std::time::Instant,
    ) -> Result<Stamp, Error> {
        loop {
            if let Some(stamp) = self.make_stamp(counts).await.filter(|_| is_due()) {
                return Ok(stamp);
            }
            self.confirm_once(|| is_due() && !self.informed.is_in_doubt(), deadline).await?;
        }
    }

    /// See [`Node::confirmed_stamp`](crate::Node::confirmed_stamp).
    pub async fn confirmed_stamp(&self, deadline: std::time::Instant) -> Result<Stamp, Error> {
        self.await_stamp(self.wall.quorum != Quorum::ONE, || true, deadline).await
    }

    /// See [`Node::stamp_to_use`](crate::Node::stamp_to_use).
    pub async fn stamp_to_use(&self, deadline: std::time::Instant) -> Result<Stamp, Error> {
        let knows_offset = || self.informed.is_recent(now()) || !self.has_dates();
        let mut has_waited = false;
        loop {
            let stamp = self.await_stamp(true, knows_offset, deadline).await?;
            if self.has_notice_of_rise() {
                Box::pin(self.outwait_notice(deadline)).await?;
            } else if !has_waited && self.dates.is_behind(stamp) {
                Box::pin(self.outwait_rise(deadline)).await;
                has_waited = true;
            } else if stamp.offset() == self.directory.offsets().present() {
                return Ok(stamp);
            }
        }
    }

    fn has_notice_of_rise(&self) -> bool {
        self.directory.has_notice_of_rise(self.wall.running_time())
    }

    async fn outwait_notice(&self, deadline: std::time::Instant) -> Result<(), Error> {
        while self.has_notice_of_rise() {
            if std::time::Instant::now() >= deadline {
                let why =
                    "the clocks have been put right, and versions are about to rise above the wrong date";
                return Err(Error::Unavailable { why: why.into(), sent: false });
            }
            tokio::time::sleep(LOOK_FOR_RISE_EVERY).await;
        }
        Ok(())
    }

    /// If the clocks have just been put right, waits for the offset to rise. It gives up soon, since the map's shard may be down.
    pub async fn outwait_rise(&self, deadline: std::time::Instant) {
        while let Some(date) = self.wall.confirmed_date()
            && self.dates.lead_over(date).is_some_and(|(_, known_for)| known_for < MAX_WAIT_FOR_RISE)
            && std::time::Instant::now() < deadline
        {
            tokio::time::sleep(LOOK_FOR_RISE_EVERY).await;
        }
    }

    async fn confirm_once(
        &self,
        is_due: impl Fn() -> bool,
        deadline: std::time::Instant,
    ) -> Result<(), Error> {
        let look = || (is_due() && self.wall.is_settled()).then_some(());
        self.stalls.wait_unless_cut_off(look, deadline).await.ok_or_else(|| Error::Unavailable {
            why: format!("no majority of the regions has confirmed the clock of {} recently", self.node_name),
            sent: false,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SECOND: u64 = 1_000_000;
    const HOUR: i64 = 3_600_000_000;
    const START: Instant = Instant(1_000_000 * SECOND);

    fn later(seconds: u64) -> Instant {
        Instant(START.0 + seconds * SECOND)
    }

    /// Lets the clock hear the first few other regions, whose clocks are so many hours ahead of it.
    fn hear(clock: &WallClock, others: &[i64], at: Instant) {
        for (region, hours) in Quorum::FIVE.each(|region| region)[1..].iter().zip(others) {
            let system = (clock.at_boot + at.0).saturating_add_signed(hours * HOUR);
            clock.observe(
                *region,
                Reading { system, shown: system, confirmed: None, running: Some(0) },
                at..=at,
            );
        }
    }

    fn hours_of_correction(clock: &WallClock, at: Instant) -> Option<i64> {
        let correction = clock.state.lock().confirmed_correction(at)?;
        Some((correction as f64 / HOUR as f64).round() as i64)
    }

    fn after_hearing(others: &[i64]) -> Option<i64> {
        let clock = WallClock::new(Quorum::FIVE);
        hear(&clock, others, START);
        hear(&clock, others, later(4));
        hours_of_correction(&clock, later(4))
    }

    fn running_seconds(clock: &WallClock, at: Instant) -> Option<u64> {
        clock.state.lock().running_time(at).map(|time| time / SECOND)
    }

    #[test]
    fn the_running_time_follows_neither_wall_clocks_nor_a_jump_of_the_boot_clock() {
        let clock = WallClock::new(Quorum::FIVE);
        clock.resume([clock.at_boot + START.0, 500 * SECOND], START);
        for (second, hours) in [(0, 0), (10, 9000), (20, -9000), (30, 0)] {
            hear(&clock, &[hours; 4], later(second));
            assert_eq!(running_seconds(&clock, later(second)), Some(500 + second));
        }
        let next_year = later(365 * 86_400);
        hear(&clock, &[0; 4], next_year);
        assert_eq!(running_seconds(&clock, next_year), Some(560));
    }

    #[test]
    fn empty_nodes_take_the_running_time_of_a_late_region_or_else_begin_it() {
        for (late, expected) in [(Some(500 * SECOND), 500), (None, 0)] {
            let clock = WallClock::new(Quorum::FIVE);
            let tell = |region: usize, running, at: Instant| {
                let system = clock.at_boot + at.0;
                let reading = Reading { system, shown: system, confirmed: None, running };
                clock.observe(RegionId::new(region), reading, at..=at);
            };
            (1..Quorum::FIVE.majority()).for_each(|region| tell(region, None, START));
            assert_eq!(hours_of_correction(&clock, START), None);
            tell(Quorum::FIVE.majority(), late, later(4));
            assert_eq!(hours_of_correction(&clock, later(4)), Some(0));
            assert_eq!(running_seconds(&clock, later(4)), Some(expected));
        }
    }

    #[test]
    fn only_a_majority_moves_the_clock() {
        assert_eq!(after_hearing(&[5]), None);
        assert_eq!(after_hearing(&[5, 5, 0]), Some(0));
        assert_eq!(after_hearing(&[5, 5, 0, 0]), Some(0));
        assert_eq!(after_hearing(&[-5, -5, -5, 9]), Some(-5));
    }

    /// Every region's clock is slow, right or fast, in every combination that leaves a majority right.
    #[test]
    fn a_minority_of_wrong_clocks_never_confirms_a_time_in_the_future() {
        for combination in 0..3_usize.pow(Quorum::FIVE.count() as u32) {
            let error = |region| (combination / 3_usize.pow(region as u32) % 3) as i64 - 1;
            let errors: Vec<i64> = (0..Quorum::FIVE.count()).map(error).collect();
            if errors.iter().filter(|&&error| error == 0).count() < Quorum::FIVE.majority() {
                continue;
            }
            for heard in Quorum::FIVE.majority()..=Quorum::FIVE.count() {
                let others: Vec<i64> = errors[1..heard].iter().map(|error| error - errors[0]).collect();
                let left = errors[0] + after_hearing(&others).expect("a majority was heard");
                assert!(
                    left == 0 || (left < 0 && heard < Quorum::FIVE.count()),
                    "{errors:?}, of which {heard} were heard"
                );
            }
        }
    }

    #[test]
    fn a_confirmed_time_outlasts_the_right_clocks_that_confirmed_it() {
        for wrong in [-5, 5] {
            let clock = WallClock::new(Quorum::FIVE);
            hear(&clock, &[wrong, wrong, 0, 0], START);
            (1..100).for_each(|second| hear(&clock, &[wrong, wrong], later(second)));
            assert_eq!(hours_of_correction(&clock, later(100)), Some(0));
        }
    }

    #[test]
    fn a_slow_node_in_a_bare_majority_takes_its_peers_confirmed_time() {
        let clock = WallClock::new(Quorum::FIVE);
        let right = clock.at_boot + START.0 + 7 * HOUR as u64;
        for region in &Quorum::FIVE.each(|region| region)[1..Quorum::FIVE.majority()] {
            clock.observe(
                *region,
                Reading { system: right, shown: right, confirmed: Some(right), running: Some(0) },
                START..=START,
            );
        }
        assert_eq!(hours_of_correction(&clock, START), Some(7));
    }

    #[test]
    fn a_jump_in_either_direction_ends_the_confirmation() {
        for jumped in [later(365 * 86_400), Instant(SECOND)] {
            let clock = WallClock::new(Quorum::FIVE);
            hear(&clock, &[0, 0, 0, 0], START);
            hear(&clock, &[0], jumped);
            assert_eq!(hours_of_correction(&clock, jumped), None);
        }
    }

    #[test]
    fn answers_that_waited_out_a_pause_do_not_move_the_clock() {
        let clock = WallClock::new(Quorum::FIVE);
        hear(&clock, &[0, 0, 0, 0], START);
        for pause in [1, 3, 20] {
            let system = clock.at_boot + START.0;
            let reading = Reading { system, shown: system, confirmed: None, running: Some(0) };
            Quorum::FIVE.each(|region| region)[1..]
                .iter()
                .for_each(|region| clock.observe(*region, reading, START..=later(pause)));
            assert_eq!(clock.state.lock().correction, 0);
        }
    }

    #[test]
    fn slow_clocks_are_outvoted_by_a_late_region_or_else_by_the_stored_time() {
        let clock = WallClock::new(Quorum::FIVE);
        hear(&clock, &[-6, -3], START);
        assert_eq!(hours_of_correction(&clock, START), None);
        hear(&clock, &[-6, -3, 0, 0], later(1));
        assert_eq!(hours_of_correction(&clock, later(1)), Some(0));

        let clock = WallClock::new(Quorum::FIVE);
        clock.state.lock().remembered = Some(-HOUR / 60);
        [START, later(4)].into_iter().for_each(|at| hear(&clock, &[-6, -3], at));
        assert_eq!(clock.state.lock().correction, -HOUR / 60);
    }

    /// Otherwise each node that once started with a wrong clock would vote wrongly until its next start.
    #[test]
    fn a_system_clock_that_has_been_put_right_votes_rightly() {
        let mut clock = WallClock::new(Quorum::FIVE);
        clock.at_boot += 5 * HOUR as u64;
        hear(&clock, &[-5, -5, -5, -5], START);
        hear(&clock, &[0, 0, -5, -5], START);
        assert_eq!(hours_of_correction(&clock, START), Some(-5));
    }

    /// Three regions started with fast clocks. This one is put right, and the other two are not.
    #[test]
    fn a_clock_that_is_set_back_ends_a_majority_of_fast_ones() {
        let mut clock = WallClock::new(Quorum::FIVE);
        hear(&clock, &[0, 0, -5, -5], START);
        clock.at_boot += 5 * HOUR as u64;
        hear(&clock, &[0, 0, -5, -5], START);
        assert_eq!(hours_of_correction(&clock, START), Some(-5));
    }

    #[test]
    fn a_time_that_was_stored_under_fast_clocks_does_not_back_one_fast_clock_later() {
        let clock = WallClock::new(Quorum::FIVE);
        clock.state.lock().remembered = Some(5 * HOUR);
        hear(&clock, &[0, 0, 0, 0], START);
        (1..100).for_each(|second| hear(&clock, &[5, 0], later(second)));
        assert_eq!(hours_of_correction(&clock, later(100)), Some(0));
    }

    /// The node is alone for a minute. Then it hears two regions that were alone too, and one's clock has jumped back.
    #[test]
    fn one_clock_that_jumps_back_during_an_outage_does_not_move_the_stamps() {
        for stored in [None, Some(-2 * HOUR)] {
            let clock = WallClock::new(Quorum::FIVE);
            clock.state.lock().remembered = stored;
            hear(&clock, &[0, 0, 0, 0], START);
            (60..70).for_each(|second| hear(&clock, &[-5, 0], later(second)));
            assert_eq!(hours_of_correction(&clock, later(70)), Some(0));
        }
    }

    /// Three clocks were fast. One of them goes dark, together with a right one, and then another is put right.
    #[test]
    #[should_panic(expected = "known issue 923:")]
    fn known_issue_923_one_fast_clock_does_not_keep_up_the_time_of_a_fast_majority() {
        let clock = WallClock::new(Quorum::FIVE);
        hear(&clock, &[5, 5, 5, 0], START);
        (1..60).for_each(|second| hear(&clock, &[5, 5], later(second)));
        (60..200).for_each(|second| hear(&clock, &[5, 0], later(second)));
        let ahead = hours_of_correction(&clock, later(200));
        assert!(ahead.is_none_or(|hours| hours <= 0), "known issue 923: stamps are {ahead:?} hours ahead");
    }

    #[test]
    fn a_system_clock_that_is_spoiled_after_the_start_does_not_vote() {
        let mut clock = WallClock::new(Quorum::FIVE);
        hear(&clock, &[0, 0, 0, 0], START);
        clock.at_boot -= 5 * HOUR as u64;
        hear(&clock, &[5, 5, 0, 0], START);
        assert_eq!(hours_of_correction(&clock, START), Some(0));
    }
}
