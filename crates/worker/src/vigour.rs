//! Whether a worker keeps up well enough to lead groups and to hold leases.

use std::time::{Duration, Instant};

use quorate_protocol::Vigour;

/// A shorter overload is cheaper to sit out than to hand every group over for.
const OVERLOAD_TOLERATED: Duration = Duration::from_secs(1);
/// A worker that has stood still for this long has been replaced as a leader already.
const PAUSE: Duration = Duration::from_millis(1200);
/// Whatever starves or pauses a node usually does so again, and each relapse makes other regions' writes wait for its lease.
const CONVALESCENCE: Duration = Duration::from_secs(6);
/// A worker that is busy for more than this part of its time has no room for another region's work.
const ROOM_BELOW: f64 = 0.7;
/// One that works or waits for a core for more than this part is saturated.
const SATURATED_ABOVE: f64 = 0.8;
/// That part is a mean over about so long.
const OCCUPIED_OVER: Duration = Duration::from_millis(200);

/// Judges one worker by its recent past.
#[derive(Default)]
pub(crate) struct Stamina {
    overloaded_for: Duration,
    failing_until: Option<Instant>,
    busy: f64,
    occupied: f64,
    /// The thread's wait for cores so far.
    waited: Duration,
}

impl Stamina {
    /// Takes in for how long the thread has `waited` for cores in all, and returns that part of the last span.
    pub fn waiting(&mut self, span: Duration, waited: Duration) -> f64 {
        waited.saturating_sub(std::mem::replace(&mut self.waited, waited)).div_duration_f64(span)
    }

    /// Takes in the last span, of which the thread has worked or waited for that part. Returns whether it is saturated.
    pub fn saturation(&mut self, span: Duration, occupied: f64) -> bool {
        self.occupied += (occupied - self.occupied) * span.div_duration_f64(OCCUPIED_OVER).min(1.0);
        self.occupied > SATURATED_ABOVE
    }

    /// Takes in the last span of the worker's time, of which it was `busy` for that part.
    pub fn judge(&mut self, now: Instant, span: Duration, busy: f64, is_overloaded: bool) -> Vigour {
        self.busy += (busy - self.busy) * span.as_secs_f64().min(1.0);
        self.overloaded_for = match is_overloaded {
            true => (self.overloaded_for + span).min(OVERLOAD_TOLERATED),
            false => self.overloaded_for.saturating_sub(span / 2),
        };
        if span >= PAUSE || self.overloaded_for >= OVERLOAD_TOLERATED {
            self.failing_until = Some(now + CONVALESCENCE);
        }
        if self.failing_until.is_some_and(|until| now < until) {
            Vigour::Failing
        } else if self.busy > ROOM_BELOW
            || self.occupied > SATURATED_ABOVE
            || self.overloaded_for > OVERLOAD_TOLERATED / 4
        {
            Vigour::Stretched
        } else {
            Vigour::HasRoom
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lasting_overload_or_a_pause_is_remembered_for_longer_than_the_time_to_the_next() {
        let (mut stamina, mut now) = (Stamina::default(), Instant::now());
        let mut after = |(spans, millis, is_overloaded): (u32, u64, bool)| {
            let span = Duration::from_millis(millis);
            (0..spans).fold(Vigour::HasRoom, |_, _| {
                now += span;
                stamina.judge(now, span, 0.2, is_overloaded)
            })
        };
        let (calm, pause) = ((80, 50, false), (1, 2000, false));
        use Vigour::{Failing, HasRoom, Stretched};
        assert_eq!([(10, 50, true), calm, (20, 50, true)].map(&mut after), [Stretched, HasRoom, Failing]);
        assert_eq!(
            [calm, calm, pause, calm, calm].map(&mut after),
            [Failing, HasRoom, Failing, Failing, HasRoom]
        );
    }
}
