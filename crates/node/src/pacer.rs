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
const RUNTIME_DELAY_FOR_READS: Duration = Duration::from_millis(20);
const RUNTIME_DELAY_FOR_COMMITS: Duration = Duration::from_millis(60);
const JOB_DELAY: Duration = Duration::from_millis(40);
/// Above any healthy disk's sync, and below what makes a node count as unwell.
const SYNC_DELAY: Duration = Duration::from_millis(100);
/// For what waits to go to a majority, beyond what the kernel has taken, at a nominal speed.
const LINK_DELAY: Duration = Duration::from_millis(100);
const LINK_BYTES_PER_SECOND: f64 = 40e6;

/// Catching up gives way before any client does: at this share of the delays above.
const CATCH_UP_SHARE: u32 = 8;
/// The window that it starts with, and what that gains in a second while the queues are short.
const NARROWEST_WINDOW: usize = 128;
const WINDOW_GROWTH: f64 = 2560.0;

const MOST_REFUSALS_HELD: usize = 65_536;
const LONGEST_TURN: Duration = Duration::from_millis(500);
/// For refusals that get no turn. Sent sooner, they would come back and prolong the overload.
const LONGEST_HOLD: Duration = Duration::from_secs(1);
/// Time for a refusal to reach a client before it gives up by itself.
const DELIVERY: Duration = Duration::from_millis(20);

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
            let has_room = *next < now + LONGEST_TURN;
            *next = (*next + if has_room { spacing } else { Duration::ZERO }).max(now);
            if has_room { *next } else { now + LONGEST_HOLD }
        };
        tokio::time::sleep_until(turn.min(deadline - DELIVERY).into()).await;
    }

    /// Runs on a thread of its own, so that its probes join the back of the runtime's queue.
    pub(crate) fn pace(self: Arc<Self>, runtime: &Handle) {
        let Pacer { reads, commits, .. } = &self.pacer;
        let (mut ticked, mut adjusted) = (Instant::now(), Instant::now());
        let widest = self.config.settings().catch_up_window;
        let mut window = 0;
        loop {
            let is_busy = reads.is_busy() || commits.is_busy();
            std::thread::sleep(if is_busy { TICK } else { IDLE_TICK });
            let now = Instant::now();
            if is_busy {
                let node = self.clone();
                runtime.spawn(async move { node.pacer.runtime_delay.observe(now.elapsed()) });
            }
            if now >= adjusted + ADJUST_EVERY {
                let elapsed = now - std::mem::replace(&mut adjusted, now);
                let is_strained = self.adjust_throttles(elapsed);
                // Short queues say nothing for a window that is not in use, so it shrinks then too.
                let wanted = if is_strained || !self.driver.look(|host, _| host.is_catching_up()) {
                    window * 3 / 4
                } else {
                    window + (WINDOW_GROWTH * elapsed.as_secs_f64()) as usize
                };
                let wanted = wanted.max(NARROWEST_WINDOW).min(widest);
                if std::mem::replace(&mut window, wanted) != wanted {
                    self.driver.act(|host, _| host.set_catch_up_window(wanted));
                }
            }
            [reads, commits].iter().for_each(|throttle| throttle.release(now, now - ticked));
            ticked = now;
        }
    }

    /// Returns whether a queue has begun to stand.
    fn adjust_throttles(&self, elapsed: Duration) -> bool {
        let (pacer, driver) = (&self.pacer, &self.driver);
        let was_engaged = pacer.is_engaged();
        let (runtime, jobs, sync) = (pacer.runtime_delay.take(), driver.job_delay(), driver.sync_delay());
        let links = Duration::from_secs_f64(driver.majority_backlog() as f64 / LINK_BYTES_PER_SECOND);
        pacer.reads.adjust(runtime.map(|delay| delay.saturating_sub(RUNTIME_DELAY_FOR_READS)), elapsed);

        let queues = [
            (runtime, RUNTIME_DELAY_FOR_COMMITS),
            (jobs, JOB_DELAY),
            (sync, SYNC_DELAY),
            (Some(links), LINK_DELAY),
        ];
        let excess =
            queues.into_iter().filter_map(|(delay, tolerated)| Some(delay?.saturating_sub(tolerated))).max();
        pacer.commits.adjust(runtime.and(excess), elapsed);
        match (was_engaged, pacer.is_engaged()) {
            (false, true) => {
                tracing::warn!(?runtime, ?jobs, ?sync, ?links, "overloaded: holding requests back")
            }
            (true, false) => tracing::info!("no longer overloaded"),
            _ => {}
        }
        queues.into_iter().any(|(delay, tolerated)| delay > Some(tolerated / CATCH_UP_SHARE))
    }
}
