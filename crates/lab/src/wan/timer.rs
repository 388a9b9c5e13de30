//! Timers that are good to tens of microseconds. Tokio's are rounded up to whole milliseconds, and
//! a commit crosses the emulator two or three times within a budget of five.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;
use std::task::{Poll, Waker};
use std::time::{Duration, Instant};

use nix::sys::timerfd::{ClockId, Expiration, TimerFd, TimerFlags, TimerSetTimeFlags};
use parking_lot::Mutex;
use tokio::io::unix::AsyncFd;
use tokio::runtime::Handle;

use crate::sys;

/// Deadlines are rounded up to this, so that a busy worker wakes once for several of them.
const TICK_NANOS: u64 = 50_000;

/// One kernel timer, shared by all the connections of a worker.
pub struct Timer {
    kernel: TimerFd,
    epoch: Instant,
    /// By nanoseconds since `epoch`.
    sleepers: Mutex<BTreeMap<u64, Vec<Waker>>>,
}

impl Timer {
    pub fn start(runtime: &Handle) -> io::Result<Arc<Self>> {
        let flags = TimerFlags::TFD_NONBLOCK | TimerFlags::TFD_CLOEXEC;
        let kernel = TimerFd::new(ClockId::CLOCK_MONOTONIC, flags)?;
        let _inside = runtime.enter();
        let bell = sys::watch(kernel.as_fd().try_clone_to_owned()?)?;
        let timer = Arc::new(Self { kernel, epoch: Instant::now(), sleepers: Mutex::default() });
        runtime.spawn(timer.clone().wake_sleepers(bell));
        Ok(timer)
    }

    async fn wake_sleepers(self: Arc<Self>, bell: AsyncFd<OwnedFd>) {
        while let Ok(mut rung) = bell.readable().await {
            rung.clear_ready();
            let now = self.nanos(Instant::now());
            let mut sleepers = self.sleepers.lock();
            while let Some(due) = sleepers.first_entry().filter(|first| *first.key() <= now) {
                due.remove().into_iter().for_each(Waker::wake);
            }
            if let Some(&next) = sleepers.keys().next() {
                self.ring_at(next);
            }
        }
    }

    fn wake_at(&self, deadline: Instant, waker: Waker) {
        let tick = self.nanos(deadline).next_multiple_of(TICK_NANOS);
        let mut sleepers = self.sleepers.lock();
        if sleepers.keys().next().is_none_or(|&first| tick < first) {
            self.ring_at(tick);
        }
        sleepers.entry(tick).or_default().push(waker);
    }

    fn ring_at(&self, tick: u64) {
        // A wait of zero would disarm the timer.
        let wait = Duration::from_nanos(tick.saturating_sub(self.nanos(Instant::now())).max(1));
        let armed = self.kernel.set(Expiration::OneShot(wait.into()), TimerSetTimeFlags::empty());
        armed.expect("an open timer takes any positive wait");
    }

    fn nanos(&self, instant: Instant) -> u64 {
        instant.saturating_duration_since(self.epoch).as_nanos() as u64
    }
}

/// One task's use of a timer. Waiting for the same deadline again, as a loop around `select!`
/// does, costs nothing.
pub struct Alarm<'a> {
    timer: &'a Timer,
    set_for: Option<Instant>,
}

impl<'a> Alarm<'a> {
    pub fn new(timer: &'a Timer) -> Self {
        Self { timer, set_for: None }
    }

    /// Never returns early, and without a deadline never at all.
    pub async fn until(&mut self, deadline: Option<Instant>) {
        poll_fn(|context| {
            let Some(deadline) = deadline else { return Poll::Pending };
            if Instant::now() >= deadline {
                return Poll::Ready(());
            }
            if self.set_for.replace(deadline) != Some(deadline) {
                self.timer.wake_at(deadline, context.waker().clone());
            }
            Poll::Pending
        })
        .await;
    }
}
