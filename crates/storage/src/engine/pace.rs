//! Spreads checkpoints and compactions evenly over time.
//!
//! At full speed they come in bursts of several cores, which hold up the workers of a node that has time enough on average. So each
//! kind of job has an allowance, which all its threads share, and rests whenever it is ahead of that. The allowance grows as the job
//! falls behind, so pacing never makes a write wait. `journal/storage/the-steady-state.md` has the figures.
//!
//! A compaction's new tables take room beside the old ones until it ends. It gives up rather than take the last of the disk, which
//! [the log and the checkpoints need](super::headroom).

use std::cell::Cell;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use quorate_bad_blocks::Course;
pub use quorate_bad_blocks::Job;

use super::headroom::Headroom;

/// The usual allowance is this share of the cores, and at least so much of one.
const SHARE_OF_CORES: f64 = 1.0 / 16.0;
const LEAST_CORES: f64 = 0.2;
/// Less work than this is not worth a wake-up.
const LEAST_WORK: Duration = Duration::from_millis(2);
/// No rest is longer, so that a new allowance soon takes effect.
const MAX_REST: Duration = Duration::from_millis(100);

/// The allowances of one store. They are unlimited until a slack is set.
#[derive(Default)]
pub struct Pacer {
    /// By [`Job`].
    allowances: [Mutex<Allowance>; 2],
    pub headroom: Arc<Headroom>,
}

#[derive(Default)]
struct Allowance {
    /// The time over which each second of work is spread.
    stretch: f64,
    /// When the work so far will have been paid for.
    paid_at: Option<Instant>,
    /// The job is more than late.
    is_urgent: bool,
}

impl Allowance {
    /// How long a thread must rest that has just done so much work.
    fn charge(&mut self, now: Instant, work: Duration) -> Duration {
        let began = now.checked_sub(work).unwrap_or(now);
        let paid_at = self.paid_at.map_or(began, |at| at.max(began)) + work.mul_f64(self.stretch);
        self.paid_at.insert(paid_at.min(now + MAX_REST)).saturating_duration_since(now)
    }
}

impl Pacer {
    /// Says how far a job is from being late. With 1 it has the usual allowance, and with 0 it never rests. Below that
    /// it is urgent.
    pub fn set_slack(&self, job: Job, slack: f64) {
        let usual = (crate::limits::cores() as f64 * SHARE_OF_CORES).max(LEAST_CORES);
        let mut allowance = self.allowances[job as usize].lock();
        (allowance.stretch, allowance.is_urgent) = (slack.clamp(0.0, 1.0) / usual, slack < 0.0);
    }

    /// Whether a job is so far behind that it must not give way to clients, and that bulk work should wait for it.
    pub fn is_urgent(&self, job: Job) -> bool {
        self.allowances[job as usize].lock().is_urgent
    }

    /// How a job is to go on with its next write.
    pub fn course(&self, job: Job) -> Course {
        match job {
            Job::Compaction if self.headroom.stops_compactions() => Course::GiveUp,
            _ if self.is_urgent(job) => Course::Urgent,
            _ => Course::Usual,
        }
    }

    /// Pays for what this thread has done since its last rest. It must hold no lock that clients wait for.
    pub fn rest(&self, job: Job) {
        thread_local!(static CHARGED: Cell<Duration> = const { Cell::new(Duration::ZERO) });
        let work = cpu_time::ThreadTime::now().as_duration().saturating_sub(CHARGED.get());
        if work >= LEAST_WORK {
            CHARGED.set(CHARGED.get() + work);
            let rest = self.allowances[job as usize].lock().charge(Instant::now(), work);
            std::thread::sleep(rest);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The cores that so many threads use together.
    fn cores_used(threads: usize, stretch: f64) -> f64 {
        let (began, mut allowance) = (Instant::now(), Allowance { stretch, ..Allowance::default() });
        let mut wakes_at = vec![began; threads];
        for _ in 0..3000 {
            let first = wakes_at.iter_mut().min().unwrap();
            *first += LEAST_WORK + allowance.charge(*first + LEAST_WORK, LEAST_WORK);
        }
        ((3000 * LEAST_WORK).div_duration_f64(wakes_at[0] - began) * 100.0).round() / 100.0
    }

    #[test]
    fn threads_share_one_allowance() {
        let used =
            [(1, 2.0), (3, 2.0), (1, 0.5), (3, 0.5), (3, 0.0)].map(|(n, stretch)| cores_used(n, stretch));
        assert_eq!(used, [0.5, 0.5, 1.0, 2.0, 3.0]);
    }
}
