//! Trades a little latency for CPU, but only while CPU is short.
//!
//! A packet, a sync and a wake-up each cost the same whether they carry one request or twenty. So on a
//! busy machine the threads work to a beat: each does all that has come, and then rests until the next.

use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use rustix::thread::{CpuSet, sched_getaffinity};
use rustix::time::{ClockId, clock_gettime};

const MEASURE_EVERY: Duration = Duration::from_millis(250);
/// The beat grows from nothing to its longest between these shares of the cores in use.
const AT_EASE: f64 = 0.55;
const PRESSED: f64 = 0.85;
/// A node that uses less of one core has nothing to batch, however busy its neighbours are.
const NEARLY_IDLE: f64 = 0.1;

#[derive(Default)]
pub struct Beat {
    micros: AtomicU32,
    pressure_percent: AtomicU32,
}

/// One thread's place in the beat.
pub struct Metronome {
    beat: Arc<Beat>,
    beats: u32,
    woke: Instant,
}

/// Times since some fixed moment.
struct Usage {
    at: Instant,
    ours: Duration,
    /// Ticks of the cores that this process may use: those that were not idle, and all.
    machine: (u64, u64),
}

impl Beat {
    pub fn length(&self) -> Duration {
        Duration::from_micros(self.micros.load(Relaxed).into())
    }

    /// Whether so many of the cores are in use that threads have begun to wait for them.
    pub fn is_pressed(&self) -> bool {
        self.pressure() > 0.5
    }

    /// From 0 while the cores are at ease, to 1 once they are nearly full.
    pub fn pressure(&self) -> f64 {
        f64::from(self.pressure_percent.load(Relaxed)) / 100.0
    }

    /// For a thread that works once in so many beats.
    pub fn metronome(self: &Arc<Self>, beats: u32) -> Metronome {
        Metronome { beat: self.clone(), beats, woke: Instant::now() }
    }

    /// Moves only part of the way each time, since a longer beat lowers the load that asked for it.
    pub async fn follow_load(self: Arc<Self>, shortest: Duration, longest: Duration) {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let mut before = Usage::now();
        loop {
            tokio::time::sleep(MEASURE_EVERY).await;
            let after = Usage::now();
            let pressure = after.pressure_since(&before, cores);
            self.pressure_percent.store((100.0 * pressure) as u32, Relaxed);
            let wanted = longest.mul_f64(pressure).max(shortest);
            let next = if wanted.is_zero() { self.length() / 4 } else { (self.length() + wanted) / 2 };
            self.micros.store(next.as_micros() as u32, Relaxed);
            before = after;
        }
    }
}

impl Metronome {
    /// Sleeps for what is left of the beat. Work that comes after a longer silence does not wait.
    pub fn rest(&mut self) {
        let length = self.beat.length() * self.beats;
        if !length.is_zero() {
            std::thread::sleep(length.saturating_sub(self.woke.elapsed()));
            self.woke = Instant::now();
        }
    }
}

impl Usage {
    fn now() -> Usage {
        let ours = clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default();
        let stat = std::fs::read_to_string("/proc/stat").unwrap_or_default();
        let machine = sched_getaffinity(None).map_or((0, 0), |cores| ticks(&stat, &cores));
        Usage { at: Instant::now(), ours, machine }
    }

    /// From 0 to 1. Under a container's quota the machine may look idle, so our own share counts too.
    fn pressure_since(&self, before: &Usage, cores: usize) -> f64 {
        let ours = self.ours.saturating_sub(before.ours).div_duration_f64(self.at - before.at);
        let (busy, all) = (
            self.machine.0.saturating_sub(before.machine.0),
            self.machine.1.saturating_sub(before.machine.1),
        );
        let used = (busy as f64 / all.max(1) as f64).max(ours / cores as f64);
        if ours < NEARLY_IDLE { 0.0 } else { ((used - AT_EASE) / (PRESSED - AT_EASE)).clamp(0.0, 1.0) }
    }
}

/// A core's line has its ticks as user, nice, system, idle, waiting for a disk, two kinds of interrupt, and stolen.
fn ticks(stat: &str, cores: &CpuSet) -> (u64, u64) {
    let of_core = |line: &str| {
        let mut words = line.strip_prefix("cpu")?.split(' ');
        words.next()?.parse().ok().filter(|&core| core < CpuSet::MAX_CPU && cores.is_set(core))?;
        let ticks: Vec<u64> = words.take(8).map_while(|word| word.parse().ok()).collect();
        let all: u64 = ticks.iter().sum();
        Some((all - ticks.get(3)? - ticks.get(4)?, all))
    };
    stat.lines().filter_map(of_core).fold((0, 0), |sum, core| (sum.0 + core.0, sum.1 + core.1))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_cores_that_we_may_use_are_counted() {
        let mut cores = CpuSet::new();
        cores.set(1);
        let stat = "cpu  9 9 9 9 9 9 9 9 0 0\ncpu0 5 5 5 5 5 5 5 5 0 0\ncpu1 1 0 2 10 20 0 3 4 0 0\ncpu2 x\nintr 7\n";
        assert_eq!(ticks(stat, &cores), (10, 40));
    }

    #[test]
    fn a_busy_machine_presses_only_a_node_that_has_work() {
        let before = Usage { at: Instant::now(), ours: Duration::ZERO, machine: (0, 0) };
        let pressure = |millis, busy| {
            let (at, ours) = (before.at + Duration::from_secs(1), Duration::from_millis(millis));
            Usage { at, ours, machine: (busy, 100) }.pressure_since(&before, 2)
        };
        assert_eq!(
            [pressure(20, 100), pressure(500, 30), pressure(500, 90), pressure(1900, 5)],
            [0.0, 0.0, 1.0, 1.0]
        );
    }
}
