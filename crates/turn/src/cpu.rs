//! How full the machine's cores are.

use std::time::{Duration, Instant};

use rustix::thread::{CpuSet, sched_getaffinity};
use rustix::time::{ClockId, clock_gettime};

/// The pressure rises from 0 to 1 between these shares of the cores in use.
const AT_EASE: f64 = 0.55;
const PRESSED: f64 = 0.85;
/// A node that uses less of one core has nothing to batch or to give up, however busy its neighbours are.
const NEARLY_IDLE: f64 = 0.1;

/// The processor time that this thread has used.
pub fn thread_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

/// The time for which this thread has been ready to run, and has waited for a core.
pub fn thread_wait() -> Duration {
    let figures = std::fs::read_to_string("/proc/thread-self/schedstat").unwrap_or_default();
    Duration::from_nanos(figures.split(' ').nth(1).and_then(|nanos| nanos.parse().ok()).unwrap_or(0))
}

/// Measures the pressure on the cores that this process may use.
pub struct CpuMeter {
    cores: usize,
    last: Usage,
}

/// Times since some fixed moment.
struct Usage {
    at: Instant,
    ours: Duration,
    /// Ticks of the cores that this process may use: those that were not spare, and all.
    machine: (u64, u64),
}

impl Default for CpuMeter {
    fn default() -> CpuMeter {
        CpuMeter { cores: std::thread::available_parallelism().map_or(1, usize::from), last: Usage::now() }
    }
}

impl CpuMeter {
    /// The pressure since the last call: from 0 while the cores are at ease, to 1 once they are nearly full.
    pub fn pressure(&mut self) -> f64 {
        let before = std::mem::replace(&mut self.last, Usage::now());
        self.last.pressure_since(&before, self.cores)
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
/// Nice work, such as compaction, gives way to ours, so its ticks count as spare.
fn ticks(stat: &str, cores: &CpuSet) -> (u64, u64) {
    let of_core = |line: &str| {
        let mut words = line.strip_prefix("cpu")?.split(' ');
        words.next()?.parse().ok().filter(|&core| core < CpuSet::MAX_CPU && cores.is_set(core))?;
        let ticks: Vec<u64> = words.take(8).map_while(|word| word.parse().ok()).collect();
        let all: u64 = ticks.iter().sum();
        Some((all - ticks.get(1)? - ticks.get(3)? - ticks.get(4)?, all))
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
        let stat =
            "cpu  9 9 9 9 9 9 9 9 0 0\ncpu0 5 5 5 5 5 5 5 5 0 0\ncpu1 1 5 2 5 20 0 3 4 0 0\ncpu2 x\nintr 7\n";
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
