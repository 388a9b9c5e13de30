//! The one report of a worker's load, which its partitions and its gateways are given.
//!
//! Whether a worker keeps up well enough to lead groups and to hold leases is judged by how long its work waits. How busy it is
//! says little, since its batches grow with its load.

use std::time::{Duration, Instant};

use quorate_protocol::{LinkLoad, LinkState, Vigour};

use crate::{CatchUpWindows, Class, Controller, Load};

/// A worker with this [`lag`] cannot keep up. Gateways have begun to spare it at less.
const MOST_LAG: Duration = Duration::from_millis(50);
/// A shorter overload is cheaper to sit out than to hand every group over for. Gateways take a second to spare a worker.
const OVERLOAD_TOLERATED: Duration = Duration::from_secs(2);
/// A worker that has stood still for this long has been replaced as a leader already.
const PAUSE: Duration = Duration::from_millis(1200);
/// Whatever starves or pauses a node usually does so again, and each relapse makes other regions' writes wait for its lease.
const CONVALESCENCE: Duration = Duration::from_secs(6);
/// A worker has room for another region's work while its waits are below this part of what it can bear.
const ROOM_BELOW: f64 = 0.5;
/// One that has work to do for more than this part of the time is saturated.
const SATURATED_ABOVE: f64 = 0.8;
/// That part is a mean over about so long.
const OCCUPIED_OVER: Duration = Duration::from_millis(200);

/// What a worker has measured in the last span of its time.
#[derive(Clone, Copy, Debug, Default)]
pub struct Span {
    /// Its length.
    pub length: Duration,
    /// The part of it in which the thread has worked.
    pub busy: f64,
    /// For how long the thread has slept in it.
    pub asleep: Duration,
    /// For how long the thread has waited for cores, in all its life.
    pub waited: Duration,
    /// Whether a majority of the other regions could take on its work.
    pub do_others_have_room: bool,
    /// The delays in its queues.
    pub load: Load,
}

/// How a worker is.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Condition {
    /// Whether its thread is hardly ever idle.
    pub is_saturated: bool,
    /// Whether it keeps up.
    pub vigour: Vigour,
    /// How much room its links to a majority have.
    pub link_state: LinkState,
    /// How many stale groups it should fetch at a time.
    pub windows: CatchUpWindows,
    /// How long its peers' messages wait for its time.
    pub lag: Duration,
    /// As [`Controller::is_overloaded`].
    pub is_overloaded: bool,
    /// As [`Controller::are_links_full`].
    pub are_links_full: bool,
    /// Whether its commits are waiting for long, for whatever reason.
    pub are_commits_late: bool,
}

impl Condition {
    /// The condition of a worker that has this controller, as far as that knows.
    pub fn of<W>(controller: &Controller<W>) -> Condition {
        Condition {
            is_saturated: false,
            vigour: Vigour::HasRoom,
            link_state: controller.link_state(),
            windows: controller.catch_up_windows(),
            lag: Duration::ZERO,
            is_overloaded: controller.is_overloaded(),
            are_links_full: controller.are_links_full(),
            are_commits_late: controller.late(Class::Commit).next().is_some(),
        }
    }
}

/// How long its peers' messages wait for a worker's time. That is the part of the delay which all its links have in common.
fn lag(links: &LinkLoad) -> Duration {
    links.delays.into_iter().flatten().min().filter(|_| links.is_saturated).unwrap_or_default()
}

/// Judges one worker by its recent past.
#[derive(Default)]
pub struct Stamina {
    overloaded_for: Duration,
    failing_until: Option<Instant>,
    /// The mean of its waits over about a second, as a part of what it can bear.
    strain: f64,
    occupied: f64,
    /// The thread's wait for cores so far.
    waited: Duration,
}

impl Stamina {
    /// Takes in a span, and moves the controller's limits by it. It also notes in the span's load how occupied the worker is.
    pub fn report<W>(&mut self, now: Instant, span: &mut Span, controller: &mut Controller<W>) -> Condition {
        let Span { length, busy, asleep, waited, do_others_have_room, ref mut load } = *span;
        let waiting = self.waiting(length, busy, asleep, waited);
        let is_saturated = self.saturation(length, busy + waiting);
        (load.links.is_saturated, load.idle) = (is_saturated, 1.0 - self.occupied);
        controller.adjust(now, load);
        let vigour = self.judge(now, length, load, do_others_have_room);
        Condition { is_saturated, vigour, lag: lag(&load.links), ..Condition::of(controller) }
    }

    /// Takes in the last span, of which the thread was `busy` for that part and `asleep` for so long, and for how long it has `waited`
    /// for cores in all. Returns the part of the span in which it had work and no core.
    fn waiting(&mut self, span: Duration, busy: f64, asleep: Duration, waited: Duration) -> f64 {
        let waiting =
            waited.saturating_sub(std::mem::replace(&mut self.waited, waited)).div_duration_f64(span);
        // The kernel counts the time that a hypervisor takes away neither as work nor as a wait.
        waiting.max(1.0 - busy - asleep.div_duration_f64(span))
    }

    /// Takes in the last span, of which the thread has worked or waited for that part. Returns whether it is saturated.
    fn saturation(&mut self, span: Duration, occupied: f64) -> bool {
        self.occupied += (occupied - self.occupied) * span.div_duration_f64(OCCUPIED_OVER).min(1.0);
        self.occupied > SATURATED_ABOVE
    }

    /// Takes in the last span of the worker's time.
    fn judge(&mut self, now: Instant, span: Duration, load: &Load, do_others_have_room: bool) -> Vigour {
        let strain = lag(&load.links).div_duration_f64(MOST_LAG).max(load.pressure()).min(1.0);
        self.strain += (strain - self.strain) * span.as_secs_f64().min(1.0);
        // When all are overloaded none is failing. Otherwise the last to convalesce would stand aside once it is over.
        let may_fail = do_others_have_room || self.failing_until.is_some_and(|until| now < until);
        self.overloaded_for = match strain >= 1.0 && may_fail {
            true => (self.overloaded_for + span).min(OVERLOAD_TOLERATED),
            false => self.overloaded_for.saturating_sub(span / 2),
        };
        if span >= PAUSE || self.overloaded_for >= OVERLOAD_TOLERATED {
            self.failing_until = Some(now + CONVALESCENCE);
        }
        if self.failing_until.is_some_and(|until| now < until) {
            Vigour::Failing
        } else if self.strain > ROOM_BELOW {
            Vigour::Stretched
        } else {
            Vigour::HasRoom
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn saturated(delays_ms: [u64; 2]) -> Load {
        let delays = std::array::from_fn(|region| delays_ms.get(region).copied().map(Duration::from_millis));
        Load { links: LinkLoad { delays, is_saturated: true, ..LinkLoad::default() }, ..Load::default() }
    }

    #[test]
    fn one_span_of_a_full_core_moves_the_limits_and_all_of_the_report() {
        let (began, length) = (Instant::now(), Duration::from_millis(250));
        let mut load = saturated([200, 200]);
        (load.links.needed, load.links.is_saturated) = (2, false);
        let controller = &mut Controller::<()>::new(&crate::Settings::default(), began);
        let mut span = Span { length, busy: 1.0, load, ..Span::default() };
        let report = Stamina::default().report(began + length, &mut span, controller);
        assert!(report.is_saturated && report.link_state == LinkState::Full && report.are_links_full);
        assert_eq!(report.lag, Duration::from_millis(200));
    }

    #[test]
    fn a_thread_that_neither_works_nor_sleeps_is_waiting() {
        let second = Duration::from_secs(1);
        let waiting = |asleep| Stamina::default().waiting(second, 0.5, asleep, second / 8);
        assert_eq!([second / 2, Duration::ZERO].map(waiting), [0.125, 0.5]);
    }

    #[test]
    fn a_lasting_overload_or_a_pause_is_remembered_for_longer_than_the_time_to_the_next() {
        let (mut stamina, mut now) = (Stamina::default(), Instant::now());
        let mut after = |(spans, millis, is_overloaded): (u32, u64, bool)| {
            let span = Duration::from_millis(millis);
            (0..spans).fold(Vigour::HasRoom, |_, _| {
                now += span;
                stamina.judge(now, span, &saturated([200, if is_overloaded { 80 } else { 2 }]), true)
            })
        };
        let (calm, pause) = ((80, 50, false), (1, 2000, false));
        use Vigour::{Failing, HasRoom, Stretched};
        assert_eq!([(16, 50, true), calm, (40, 50, true)].map(&mut after), [Stretched, HasRoom, Failing]);
        assert_eq!(
            [calm, calm, pause, calm, calm].map(&mut after),
            [Failing, HasRoom, Failing, Failing, HasRoom]
        );
    }
}
