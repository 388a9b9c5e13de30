//! Whether a worker keeps up well enough to lead groups and to hold leases.
//!
//! That is judged by how long its work waits. How busy it is says little, since its batches grow with its load.

use std::time::{Duration, Instant};

use quorate_admission::Load;
use quorate_protocol::{LinkLoad, Vigour};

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

/// How long its peers' messages wait for a worker's time. That is the part of the delay which all its links have in common.
pub(crate) fn lag(links: &LinkLoad) -> Duration {
    links.delays.into_iter().flatten().min().filter(|_| links.is_saturated).unwrap_or_default()
}

/// Judges one worker by its recent past.
#[derive(Default)]
pub(crate) struct Stamina {
    overloaded_for: Duration,
    failing_until: Option<Instant>,
    /// The mean of its waits over about a second, as a part of what it can bear.
    strain: f64,
    occupied: f64,
    /// The thread's wait for cores so far.
    waited: Duration,
}

impl Stamina {
    /// Takes in the last span, of which the thread was `busy` for that part and `asleep` for so long, and for how long it has `waited`
    /// for cores in all. Returns the part of the span in which it had work and no core.
    pub fn waiting(&mut self, span: Duration, busy: f64, asleep: Duration, waited: Duration) -> f64 {
        let waiting =
            waited.saturating_sub(std::mem::replace(&mut self.waited, waited)).div_duration_f64(span);
        // The kernel counts the time that a hypervisor takes away neither as work nor as a wait.
        waiting.max(1.0 - busy - asleep.div_duration_f64(span))
    }

    /// Takes in the last span, of which the thread has worked or waited for that part. Returns whether it is saturated.
    pub fn saturation(&mut self, span: Duration, occupied: f64) -> bool {
        self.occupied += (occupied - self.occupied) * span.div_duration_f64(OCCUPIED_OVER).min(1.0);
        self.occupied > SATURATED_ABOVE
    }

    /// Takes in the last span of the worker's time.
    pub fn judge(&mut self, now: Instant, span: Duration, load: &Load, do_others_have_room: bool) -> Vigour {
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
