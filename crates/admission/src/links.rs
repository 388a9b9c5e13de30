//! The window of commits that full links, or full cores, can carry.
//!
//! The limit is on the bytes in progress, and not on a rate. Commits end at the pace of the links, so a window bounds
//! the queue before them even while the news of that queue is still on its way.
//!
//! All that can be measured is how far the round trip is above its shortest. A longer path, or one that loses packets, shows
//! in the same way, and shedding would not help. So a delay is *tolerated* if it came in a step and then stood still,
//! or if it stayed the same while the window was cut. `journal/network/full-links.md` has the trials.
//!
//! A ping waits behind a saturated worker's backlog just as it does behind a link's, and most of that backlog is commits too. So
//! the same window serves, with a shorter target: every read waits in that queue. See `journal/speed/commits-give-way-first.md`.

use std::ops::Range;
use std::time::Duration;

use quorate_protocol::{LinkState, MAX_REGIONS};

use crate::load::{Load, OVERLOADED};

/// The links are busy for some seconds after the queue to the best majority has been so many seconds long.
const BUSY: f64 = 0.005;
const BUSY_FOR: f64 = 3.0;
/// The links are full once the queue to the best majority is so many seconds long.
const FULL: f64 = 0.06;
/// The longest queue is then held at this. Most of what a region sends and receives is for other regions' commits, so it cannot
/// empty its queues alone.
const TARGET: f64 = 0.1;
/// While the workers are saturated, and for some seconds afterwards, this takes the place of both.
const TARGET_OF_CORES: f64 = 0.03;
const SATURATED_FOR: f64 = 1.0;
/// Retries get a shorter queue. Otherwise all calls would be as slow as in an overload, for as long as its backlog lasts.
const TARGET_OF_RETRIES: f64 = 0.012;
/// Those hold only for a thread that is hardly ever idle. A ping to one that is idle for this part of the time has not waited
/// for work, but for a core or a beat, which fewer commits would not change. Such a worker has the limits of links again.
const IDLE: Range<f64> = 0.05..0.2;
/// A worker that other programs starve gains nothing from a smaller window than this.
const MIN_BYTES_OF_CORES: f64 = 48e3;
/// Below this, a link has room.
const CALM: f64 = 0.02;
/// Once a majority has had room for so many seconds, the other regions' links are narrow, and no longer count.
const NARROW_AFTER: f64 = 2.0;
/// Nor does one with a queue of this length.
const HOPELESS: f64 = 2.0;
/// Links that were full for less than so many seconds in all have only had a hiccup.
const HICCUP: f64 = 0.5;
/// A window also ends when it has held nothing back for so many seconds.
const UNUSED_AFTER: f64 = 2.0;
/// The window moves by this many times a second of what would bring the queue to its target. Each change shows only a third of a
/// second later, so with more it would swing.
const GAIN: f64 = 2.0;
/// About how many seconds a commit takes without a queue.
const USUAL_COMMIT: f64 = 0.15;
/// About two commits with a message each.
const MIN_BYTES: f64 = 8e3;
/// The queue before a node that is coming back is mostly what it fetches for its readers. Fewer commits would not shorten it.
/// They may be the cause after all, so this floor falls to nothing as the queue to the majority reaches so many seconds.
const MIN_BYTES_COMING_BACK: f64 = 192e3;
const LONGEST_COMING_BACK: f64 = 0.8;
/// Every window that is used up grows by so many bytes a second, which evens out those of the nodes that share a link.
const GROWTH: f64 = 24e3;
/// A level delay that rises by this much at once may be a longer path. That comes in one step, or in two equal ones, one for each direction.
const STEP: f64 = 0.04;
/// Busy cores cause no rise this large from one ping to the next. So it may be a longer path, however uneven the delay has been.
const LEAP: f64 = 0.15;
/// If the delay changes in any other way within so many seconds, the step was the beginning of a queue.
const SETTLES_IN: f64 = 1.0;
/// A queue would have changed in so many seconds, and twice its own length.
const TEST_FOR: f64 = 2.0;
/// What has passed that test is trusted for so many seconds, in which the window grows back.
const TRUST_FOR: f64 = 8.0;
/// While commits wait, this part of what is tolerated is put to the test in each second.
const TOLERANCE_DECAY: f64 = 0.1;

/// Which commits have had to wait for the window.
#[derive(Clone, Copy, PartialEq)]
pub enum Demand {
    None,
    /// Only those that have been refused before.
    Retries,
    New,
}

/// The state of one worker's window. Times are in seconds.
#[derive(Default)]
pub struct LinkWindow {
    episode: Option<Episode>,
    stays_busy_for: f64,
    stays_saturated_for: f64,
    of_majority: f64,
    last_pressure: f64,
    paths: [Path; MAX_REGIONS],
}

/// A window that is in force.
struct Episode {
    bytes: f64,
    /// For how long the majority's links have been full in all, and for how long they have had room since.
    full_for: f64,
    calm_for: f64,
    /// For how long no commit has waited, and the queue has been short.
    unused_for: f64,
}

/// What is known of the delay to one region.
#[derive(Default)]
struct Path {
    delay: f64,
    /// Whether that has been measured, and is below the target.
    was_short: bool,
    tolerated: f64,
    /// For how much longer that is not put to the test again.
    trusted_for: f64,
    /// For how long the delay has been near what is tolerated.
    level_for: f64,
    step: Option<Step>,
    steady: Option<Steady>,
}

/// A step of the delay that has not settled.
struct Step {
    /// Its height, until a second has followed.
    rise: Option<f64>,
    tolerated_before: f64,
}

/// A long delay that has hardly changed, and the window when it began.
struct Steady {
    delay: f64,
    bytes: f64,
    age: f64,
}

impl LinkWindow {
    /// The bytes of commits that may be in progress, while the links are full.
    pub fn bytes(&self) -> Option<usize> {
        self.episode.as_ref().map(|episode| episode.bytes as usize)
    }

    /// The queue to the best majority, as a share of that at which the links or the cores are full.
    pub fn fullness(&self) -> f64 {
        self.of_majority / if self.stays_saturated_for > 0.0 { TARGET_OF_CORES } else { FULL }
    }

    /// Whether it is the cores that are full, and not the links.
    pub fn is_for_cores(&self) -> bool {
        self.episode.is_some() && self.stays_saturated_for > 0.0
    }

    pub fn state(&self) -> LinkState {
        match self.episode {
            // What spares the links would cost the cores more: it keeps replicas stale, and their reads away from other regions.
            Some(_) if !self.is_for_cores() || self.of_majority > TARGET => LinkState::Full,
            _ if self.stays_busy_for > 0.0 => LinkState::Busy,
            _ => LinkState::Free,
        }
    }

    /// `held` is the bytes in progress, and `demand` is that since the last call.
    pub fn adjust(&mut self, load: &Load, held: usize, demand: Demand, elapsed: Duration) {
        let is_binding = demand != Demand::None;
        let (pressure, idle, load) = (load.pressure(), load.idle, &load.links);
        let (seconds, mut queues) = (elapsed.as_secs_f64().min(0.25), vec![0.0]);
        let window = self.episode.as_ref().map(|episode| episode.bytes);
        for ((path, delay), is_saturated) in self.paths.iter_mut().zip(load.delays).zip(load.are_saturated) {
            let Some(delay) = delay else { continue };
            path.follow(delay.as_secs_f64(), self.episode.is_none() && !is_saturated, is_binding, seconds);
            if let Some((episode, before)) = self.episode.as_mut().zip(path.test(window, seconds)) {
                episode.bytes = episode.bytes.max(before);
            }
            queues.push(path.queue());
        }
        queues.sort_by(f64::total_cmp);
        // Nobody waits for a slower minority, which stands aside instead (bug 2550).
        let of_majority = queues.get(load.needed).copied().unwrap_or(0.0);
        // One long delay is a hiccup, so the smaller of the last two pressures counts.
        let pressure = pressure.min(std::mem::replace(&mut self.last_pressure, pressure));
        let are_peers_saturated = load.are_saturated.iter().filter(|&&it| it).count() > load.needed;
        let is_saturated = pressure > OVERLOADED || load.is_saturated || are_peers_saturated;
        let ease = match are_peers_saturated || pressure > OVERLOADED / 2.0 {
            true => 0.0,
            false => ((idle - IDLE.start) / (IDLE.end - IDLE.start)).clamp(0.0, 1.0),
        };
        let eased = |of_cores: f64, of_links: f64| of_cores + ease * (of_links - of_cores);
        let of_cores = if demand == Demand::Retries { TARGET_OF_RETRIES } else { TARGET_OF_CORES };
        self.of_majority = of_majority;
        self.stays_busy_for = if of_majority > BUSY { BUSY_FOR } else { self.stays_busy_for - seconds };
        self.stays_saturated_for =
            if is_saturated { SATURATED_FOR } else { self.stays_saturated_for - seconds };
        let (full, target, min_bytes) = match self.stays_saturated_for > 0.0 {
            true => (eased(TARGET_OF_CORES, FULL), eased(of_cores, TARGET), MIN_BYTES_OF_CORES),
            false if load.is_coming_back => (
                FULL,
                TARGET,
                MIN_BYTES.max(MIN_BYTES_COMING_BACK * (1.0 - of_majority / LONGEST_COMING_BACK)),
            ),
            false => (FULL, TARGET, MIN_BYTES),
        };
        // The worker's own turns, its pool and its disk are queues on a commit's way too.
        let of_majority = of_majority.max(pressure / OVERLOADED * TARGET_OF_CORES);
        if of_majority > full && self.episode.is_none() {
            // The queue has already swollen what is in progress.
            let bytes = held as f64 * (USUAL_COMMIT + full) / (USUAL_COMMIT + of_majority);
            self.episode = Some(Episode { bytes, full_for: 0.0, calm_for: 0.0, unused_for: 0.0 });
        }
        let Some(Episode { bytes, full_for, calm_for, unused_for }) = &mut self.episode else { return };
        *full_for += if of_majority > full { seconds } else { 0.0 };
        *calm_for = if of_majority < CALM * full / FULL { *calm_for + seconds } else { 0.0 };
        let is_over = *calm_for > full_for.min(NARROW_AFTER);
        let worst = queues.into_iter().rfind(|&queue| queue < HOPELESS && !is_over).unwrap_or(0.0);
        // A node that is far behind the others is catching up or sick, and they should not wait for it.
        let worst = if self.stays_saturated_for > 0.0 { 0.0 } else { worst };
        let queue = worst.max(of_majority);
        let factor = (GAIN * seconds * (target - queue) / (queue + USUAL_COMMIT)).exp();
        let may_grow = is_binding && queue < target;
        *bytes = min_bytes.max(if may_grow {
            *bytes * factor.powf(TARGET / target) + GROWTH * seconds
        } else {
            *bytes * factor.min(1.0)
        });
        *unused_for = if is_binding || of_majority > TARGET { 0.0 } else { *unused_for + seconds };
        if *unused_for > UNUSED_AFTER {
            let harmless = self.paths.iter_mut().filter(|path| path.queue() < TARGET);
            harmless.for_each(|path| path.tolerated = path.tolerated.max(path.delay - CALM));
            self.episode = None;
        } else if is_over && ((*full_for < HICCUP && !is_saturated) || !is_binding) {
            // After more than a hiccup, the commits that have piled up must not start all at once.
            self.episode = None;
        }
    }
}

impl Path {
    fn queue(&self) -> f64 {
        (self.delay - self.tolerated).max(0.0)
    }

    fn follow(&mut self, delay: f64, may_step: bool, is_binding: bool, seconds: f64) {
        let rise = delay - std::mem::replace(&mut self.delay, delay);
        let has_leapt = std::mem::replace(&mut self.was_short, delay < TARGET) && rise > LEAP;
        let is_near = |value: f64, expected: f64| (value - expected).abs() < STEP.max(expected / 4.0);
        let is_level = is_near(delay, self.tolerated);
        let was_level_for = std::mem::take(&mut self.level_for);
        self.trusted_for -= seconds;
        match &mut self.step {
            Some(_) if is_level => _ = self.step.take_if(|_| was_level_for > SETTLES_IN + delay),
            Some(step) if step.rise.is_some_and(|first| is_near(rise, first)) => {
                (self.tolerated, step.rise) = (delay, None)
            }
            Some(step) => (self.tolerated, self.step) = (step.tolerated_before, None),
            None if has_leapt || (may_step && was_level_for > SETTLES_IN / 2.0 && rise > STEP) => {
                self.step = Some(Step { rise: Some(rise), tolerated_before: self.tolerated });
                self.tolerated = delay;
                return;
            }
            None if delay < self.tolerated => self.tolerated -= (self.tolerated - delay) * seconds,
            None if is_binding && self.trusted_for <= 0.0 => {
                self.tolerated -= self.tolerated * TOLERANCE_DECAY * seconds
            }
            None => {}
        }
        self.level_for = if is_level { was_level_for + seconds } else { 0.0 };
    }

    /// Tolerates a delay that cutting the window by a third has not changed, and then returns the window from before.
    fn test(&mut self, window: Option<f64>, seconds: f64) -> Option<f64> {
        let (delay, is_tested) = (self.delay, window.is_some() && self.queue() > TARGET);
        self.steady
            .take_if(|steady| !is_tested || (delay - steady.delay).abs() > TARGET.min(steady.delay / 4.0));
        let bytes = window?;
        let steady = self.steady.get_or_insert(Steady { delay, bytes, age: 0.0 });
        steady.age += seconds;
        if steady.age < TEST_FOR + 2.0 * delay || bytes > (steady.bytes * 2.0 / 3.0).max(MIN_BYTES) {
            return None;
        }
        (self.tolerated, self.trusted_for, self.step) = (delay, TRUST_FOR, None);
        Some(steady.bytes)
    }
}
