//! Watching the node's queues, and setting the throttles by them.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::runtime::Handle;

use crate::Node;
use crate::admission::Gate;
use crate::throttle::{StandingDelay, Throttle};

const TICK: Duration = Duration::from_millis(10);
const ADJUST_EVERY: Duration = Duration::from_millis(50);
const IDLE_TICK: Duration = Duration::from_millis(200);

/// Reads give way first. That also holds back transactions at their start, when least is wasted.
const RUNTIME_DELAY_FOR_READS: Duration = Duration::from_millis(10);
const RUNTIME_DELAY_FOR_COMMITS: Duration = Duration::from_millis(40);
const JOB_DELAY: Duration = Duration::from_millis(40);
/// Above any healthy disk's sync, and below what makes a node count as unwell.
const SYNC_DELAY: Duration = Duration::from_millis(100);
/// Bytes that wait for the links to a majority, beyond what the kernel has taken.
const LINK_BACKLOG: usize = 4 << 20;

const MOST_REFUSALS_HELD: usize = 65_536;
const LONGEST_HOLD: Duration = Duration::from_secs(10);
/// Time for a refusal to reach a client before it gives up by itself.
const DELIVERY: Duration = Duration::from_millis(100);

/// A commit costs as much as this many bytes, on top of its own.
pub const COMMIT_COST: u64 = 8 << 10;

pub struct Pacer {
    /// Counts reads.
    pub reads: Throttle,
    /// Counts bytes.
    pub commits: Throttle,
    runtime_delay: StandingDelay,
    /// When the next refusal may be sent.
    next_refusal: Mutex<Instant>,
    refusing: Arc<Gate>,
}

impl Default for Pacer {
    fn default() -> Pacer {
        Pacer {
            reads: Throttle::new(500.0),
            commits: Throttle::new(50.0 * COMMIT_COST as f64),
            runtime_delay: StandingDelay::default(),
            next_refusal: Mutex::new(Instant::now()),
            refusing: Gate::new(MOST_REFUSALS_HELD, 0),
        }
    }
}

impl Pacer {
    pub fn is_engaged(&self) -> bool {
        self.reads.is_engaged() || self.commits.is_engaged()
    }
}

impl Node {
    /// Call before sending a client a retryable error. A refusal costs about a sixth of an answer,
    /// so clients that retry could use the node up with refusals alone. While overloaded it therefore
    /// sends no more refusals than answers. Up to twice its capacity, that delays none of them.
    pub async fn pace_refusal(&self, deadline: Instant) {
        let pacer = &self.pacer;
        let Some(_held) = pacer.refusing.admit(0).filter(|_| pacer.is_engaged()) else { return };
        let spacing = Duration::from_secs_f64(1.0 / pacer.reads.throughput());
        let turn = {
            let (mut next, now) = (pacer.next_refusal.lock(), Instant::now());
            *next = (*next + spacing).clamp(now, now + LONGEST_HOLD);
            *next
        };
        tokio::time::sleep_until(turn.min(deadline - DELIVERY).into()).await;
    }

    /// Runs on a thread of its own, so that its probes join the back of the runtime's queue.
    pub(crate) fn pace(self: Arc<Self>, runtime: &Handle) {
        let Pacer { reads, commits, .. } = &self.pacer;
        let (mut ticked, mut adjusted) = (Instant::now(), Instant::now());
        loop {
            let is_busy = reads.is_busy() || commits.is_busy();
            std::thread::sleep(if is_busy { TICK } else { IDLE_TICK });
            let now = Instant::now();
            if is_busy {
                let node = self.clone();
                runtime.spawn(async move { node.pacer.runtime_delay.observe(now.elapsed()) });
            }
            if now >= adjusted + ADJUST_EVERY {
                self.adjust_throttles(now - std::mem::replace(&mut adjusted, now));
            }
            [reads, commits].iter().for_each(|throttle| throttle.release(now, now - ticked));
            ticked = now;
        }
    }

    fn adjust_throttles(&self, elapsed: Duration) {
        let (pacer, driver) = (&self.pacer, &self.driver);
        let was_engaged = pacer.is_engaged();
        let strain =
            |delay: Option<Duration>, tolerated| delay.map(|delay| delay.div_duration_f64(tolerated));
        let runtime = pacer.runtime_delay.take();
        pacer.reads.adjust(strain(runtime, RUNTIME_DELAY_FOR_READS), elapsed);

        let by_cpu = strain(runtime, RUNTIME_DELAY_FOR_COMMITS);
        let by_jobs = strain(driver.job_delay(), JOB_DELAY);
        let by_disk = strain(driver.sync_delay(), SYNC_DELAY);
        let by_links = driver.majority_backlog() as f64 / LINK_BACKLOG as f64;
        let worst = [by_jobs, by_disk].into_iter().flatten().fold(by_links, f64::max);
        pacer.commits.adjust(by_cpu.map(|by_cpu| by_cpu.max(worst)), elapsed);
        match (was_engaged, pacer.is_engaged()) {
            (false, true) => {
                tracing::warn!(?runtime, by_jobs, by_disk, by_links, "overloaded: holding requests back")
            }
            (true, false) => tracing::info!("no longer overloaded"),
            _ => {}
        }
    }
}
