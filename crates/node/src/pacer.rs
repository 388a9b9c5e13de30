//! Watching the node's queues, and setting the throttles by them.

use std::sync::Arc;
use std::time::{Duration, Instant};

use quorate_protocol::Tenant;

use crate::retries::Retries;
use crate::throttle::{StandingDelay, Throttle};
use crate::turnstile::{Backlog, Caller, Turnstile};
use crate::uploads::Uploads;
use crate::windows::{Load, STRAINED, Windows};
use crate::{Config, Node};

const TICK: Duration = Duration::from_millis(10);
const ADJUST_EVERY: Duration = Duration::from_millis(50);
const IDLE_TICK: Duration = Duration::from_millis(200);

/// Reads give way first, at the turnstile. That also holds back transactions at their start.
const RUNTIME_DELAY: Duration = Duration::from_millis(60);
/// Retried requests get more room only while the runtime gets round this quickly.
const CALM_LAP: Duration = Duration::from_millis(3);
const READS_MATTER_FOR: Duration = Duration::from_secs(1);
const JOB_DELAY: Duration = Duration::from_millis(40);
/// Above any healthy disk's sync, and below what makes a node count as unwell.
const SYNC_DELAY: Duration = Duration::from_millis(100);
/// For what waits to go to a majority, beyond what the kernel has taken, at a nominal speed.
const LINK_DELAY: Duration = Duration::from_millis(100);
const LINK_BYTES_PER_SECOND: f64 = 40e6;

/// Of `max_requests`. A retry that is held takes a few KB, and no time.
const HELD_FOR_EACH_REQUEST: usize = 40;
/// Time for a refusal to reach a client before it gives up by itself.
const DELIVERY: Duration = Duration::from_millis(30);

/// A commit costs as much as this many bytes, on top of its own.
pub const COMMIT_COST: u64 = 8 << 10;

pub struct Pacer {
    pub reads: Turnstile,
    /// Counts bytes.
    pub commits: Throttle,
    uploads: Uploads,
    retries: Retries,
    runtime_delay: StandingDelay,
}

impl Pacer {
    pub fn new(config: &Config) -> Pacer {
        Pacer {
            reads: Turnstile::new(config.runtime_threads(), config.max_requests.div_ceil(2)),
            // These have been admitted, and must leave room for new requests.
            commits: Throttle::new(50.0 * COMMIT_COST as f64, config.max_requests.div_ceil(3)),
            uploads: Uploads::new(config.max_requests.div_ceil(32)),
            retries: Retries::new(HELD_FOR_EACH_REQUEST * config.max_requests),
            runtime_delay: StandingDelay::default(),
        }
    }

    pub fn is_engaged(&self) -> bool {
        self.reads.has_waiters() || self.commits.is_engaged()
    }
}

impl Node {
    /// Hold it from a turn that left requests unread in a socket, to the end of the next turn.
    pub fn note_backlog(&self) -> Backlog<'_> {
        self.pacer.reads.note_backlog()
    }

    /// Call when a client's request gets a retryable error.
    pub fn note_refusal(&self, request: &[u8], deadline: Instant) {
        // It would not come back, and a new request with the same bytes would be held in its place.
        if Instant::now() + DELIVERY < deadline {
            self.pacer.retries.note_refusal(request);
        }
    }

    /// How many requests have had to wait because they came back after a refusal.
    pub fn retries_held(&self) -> u64 {
        self.pacer.retries.ever_held()
    }

    /// Call before serving a client's request, which must be refused if this returns false. One with the
    /// same bytes as one that was just refused waits until there is capacity to spare.
    pub async fn await_turn(
        &self,
        tenant: Tenant,
        request: &[u8],
        is_read: bool,
        caller: Caller,
        deadline: Instant,
    ) -> bool {
        if let Some(turn) = self.pacer.retries.queue(tenant, request, deadline - DELIVERY)
            && !turn.await
        {
            return false;
        }
        !is_read || self.pacer.reads.pass(tenant, caller, deadline - DELIVERY).await
    }

    /// Call before reading the rest of a large request, which must be refused if this returns false.
    pub async fn await_upload(&self, tenant: Tenant, bytes: usize) -> bool {
        let Some(turn) = self.pacer.uploads.queue(tenant, bytes) else { return true };
        tokio::select! {
            turn = turn => turn.is_ok(),
            // It may be a snapshot read, which needs no majority.
            () = self.cut_off() => true,
        }
    }

    /// Runs on a thread of its own, so that its probes join the back of the runtime's queue.
    pub(crate) fn pace(self: Arc<Self>) {
        let Pacer { reads, commits, uploads, retries, .. } = &self.pacer;
        let mut lap = None;
        let [mut ticked, mut adjusted, mut lapped] = [Instant::now(); 3];
        let widest = self.config.settings();
        let mut windows = Windows::narrow(&widest);
        self.driver.act(|host, _| host.set_windows(windows.catch_up, windows.demand));
        loop {
            let is_busy = lap.is_some()
                || reads.has_waiters()
                || commits.is_busy()
                || retries.is_in_use()
                || uploads.is_in_use();
            std::thread::sleep(if is_busy { TICK } else { IDLE_TICK });
            let now = Instant::now();
            if is_busy {
                let node = self.clone();
                self.crew.spawn(async move { node.pacer.runtime_delay.observe(now.elapsed()) }).detach();
            }
            if now >= adjusted + ADJUST_EVERY {
                let elapsed = now - std::mem::replace(&mut adjusted, now);
                lap = reads.take_lap();
                let pressure = self.adjust_throttles(elapsed).max(share(lap, RUNTIME_DELAY));
                let has_waiters = reads.has_waiters() || commits.has_waiters();
                retries.adjust(pressure <= STRAINED && !has_waiters && lap <= Some(CALM_LAP), elapsed);
                lapped = if lap.is_some() { now } else { lapped };
                uploads.adjust(self.room_for_uploads(pressure, now - lapped), commits.throughput(), elapsed);
                // Short queues say nothing for a window that is not in use, so it shrinks then too.
                let may_widen = !retries.has_waiters() && self.driver.look(|host, _| host.is_catching_up());
                let load = Load { pressure, is_short_of_cores: self.crew.beat.is_pressed(), may_widen };
                let wanted = windows.adjusted(load, elapsed, &widest);
                if std::mem::replace(&mut windows, wanted) != wanted {
                    self.driver.act(|host, _| host.set_windows(wanted.catch_up, wanted.demand));
                }
            }
            reads.expire(now);
            commits.release(now, now - ticked);
            uploads.release(now, now - ticked);
            retries.release(now - ticked);
            ticked = now;
        }
    }

    /// A bulk load may fill the cores for as long as nobody reads.
    fn room_for_uploads(&self, pressure: f64, since_reads: Duration) -> f64 {
        match pressure > STRAINED || self.routing_large.is_full() {
            true => 0.0,
            false if since_reads > READS_MATTER_FOR => 1.0,
            false => 1.0 - self.crew.beat.pressure(),
        }
    }

    /// Returns the delay in the worst queue, as a share of what is tolerated there.
    fn adjust_throttles(&self, elapsed: Duration) -> f64 {
        let (pacer, driver) = (&self.pacer, &self.driver);
        let was_engaged = pacer.commits.is_engaged();
        let (runtime, jobs, sync) = (pacer.runtime_delay.take(), driver.job_delay(), driver.sync_delay());
        let links = Duration::from_secs_f64(driver.majority_backlog() as f64 / LINK_BYTES_PER_SECOND);

        let queues =
            [(runtime, RUNTIME_DELAY), (jobs, JOB_DELAY), (sync, SYNC_DELAY), (Some(links), LINK_DELAY)];
        let excess =
            queues.into_iter().filter_map(|(delay, tolerated)| Some(delay?.saturating_sub(tolerated))).max();
        pacer.commits.adjust(runtime.and(excess), elapsed);
        match (was_engaged, pacer.commits.is_engaged()) {
            (false, true) => {
                tracing::warn!(?runtime, ?jobs, ?sync, ?links, "overloaded: holding commits back")
            }
            (true, false) => tracing::info!("no longer overloaded"),
            _ => {}
        }
        queues.into_iter().map(|(delay, tolerated)| share(delay, tolerated)).fold(0.0, f64::max)
    }
}

fn share(delay: Option<Duration>, tolerated: Duration) -> f64 {
    delay.unwrap_or_default().div_duration_f64(tolerated)
}
