//! How loaded a node is, as one figure that all adaptive limits follow.

use std::time::Duration;

use quorate_protocol::LinkLoad;

/// At this pressure, work that can wait gives way: large requests, and catching up in the background.
pub const STRAINED: f64 = 0.125;
/// At this pressure, fetching stale groups for clients gives way, since other regions can serve those.
pub const CROWDED: f64 = 0.25;
/// At this pressure, commits give way.
pub const OVERLOADED: f64 = 1.0;

/// The delays at which the pressure is [`OVERLOADED`]. That of a sync is above any healthy disk's, and below
/// what makes peers count a node as unhealthy.
const MAX_TURN: Duration = Duration::from_millis(60);
const MAX_JOB_DELAY: Duration = Duration::from_millis(40);
const MAX_SYNC_DELAY: Duration = Duration::from_millis(100);

/// What has been measured since the last adjustment. Each delay is a [`StandingDelay`].
#[derive(Clone, Copy, Debug, Default)]
pub struct Load {
    /// The length of a turn of the event loop.
    pub turn: Duration,
    /// The wait of the protocol's jobs for a thread.
    pub jobs: Duration,
    /// The time that a sync of votes takes.
    pub sync: Duration,
    /// The links to other regions. They have a limit of their own, and are no part of the pressure.
    pub links: LinkLoad,
    /// Whether ordinary commits are waiting for them.
    pub commits_wait_for_links: bool,
    /// From 0 while the machine's cores are at ease, to 1 once they are nearly full.
    pub cpu: f64,
    /// The part of the time in which the thread has lately had nothing to do.
    pub idle: f64,
    /// Whether clients have been reading. While none is, work that can wait may fill the cores.
    pub has_readers: bool,
    /// Whether there are stale groups that a wider window would fetch.
    pub is_catching_up: bool,
}

impl Load {
    /// The delay in the worst queue, as a share of what is tolerated there. Large requests come in lumps, with
    /// empty queues between them, so full cores count as strain too.
    pub fn pressure(&self) -> f64 {
        let delays = [(self.turn, MAX_TURN), (self.jobs, MAX_JOB_DELAY), (self.sync, MAX_SYNC_DELAY)];
        let of_cores = if self.has_readers { self.cpu * CROWDED } else { 0.0 };
        delays
            .into_iter()
            .map(|(delay, tolerated)| delay.div_duration_f64(tolerated))
            .fold(of_cores, f64::max)
    }

    /// Catching up comes in small, even pieces, so it may fill the cores further than large requests may. They count only
    /// once this worker is saturated, since they may be full of work that delays no client.
    pub fn pressure_on_catch_up(&self) -> f64 {
        let cpu = if self.links.is_saturated { (3.0 * self.cpu - 2.0).max(0.0) } else { 0.0 };
        Load { cpu, ..*self }.pressure()
    }

    /// The worse of two workers' loads, in each respect.
    #[must_use]
    pub fn worse(self, other: Load) -> Load {
        Load {
            turn: self.turn.max(other.turn),
            jobs: self.jobs.max(other.jobs),
            sync: self.sync.max(other.sync),
            links: self.links.worse(other.links),
            commits_wait_for_links: self.commits_wait_for_links || other.commits_wait_for_links,
            cpu: self.cpu.max(other.cpu),
            idle: self.idle.min(other.idle),
            has_readers: self.has_readers || other.has_readers,
            is_catching_up: self.is_catching_up || other.is_catching_up,
        }
    }
}

/// The shortest recent wait in a queue. A burst leaves it low, and only a queue that never empties raises it.
#[derive(Clone, Copy, Debug, Default)]
pub struct StandingDelay {
    shortest: Option<Duration>,
    last: Duration,
}

impl StandingDelay {
    /// Takes note of one wait.
    pub fn observe(&mut self, wait: Duration) {
        self.shortest = Some(self.shortest.map_or(wait, |shortest| shortest.min(wait)));
    }

    /// Ends a period, and returns its shortest wait. If nothing has left the queue in it, the last period's
    /// figure fades, because a slow queue can take longer than a period over one item.
    pub fn take(&mut self) -> Duration {
        self.last = self.shortest.take().unwrap_or(self.last / 2);
        self.last
    }
}
