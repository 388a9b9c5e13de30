//! Wakes a worker when an operation is due. Tokio's timers round up to a millisecond, which is
//! several times what a local read takes, so this uses the kernel's.

use std::io;
use std::os::fd::OwnedFd;
use std::time::{Duration, Instant};

use rustix::time::{self, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

pub struct Pacer {
    timer: AsyncFd<OwnedFd>,
    woke: Instant,
    shortest_nap: Duration,
}

impl Pacer {
    pub fn new(shortest_nap: Duration) -> io::Result<Pacer> {
        let timer =
            time::timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC)?;
        // SAFETY: an `OwnedFd` stays open, and the same, for as long as it is owned.
        #[allow(unsafe_code)]
        let timer = unsafe { AsyncFd::register_with_interest(timer, Interest::READABLE) }?;
        Ok(Pacer { timer, woke: Instant::now(), shortest_nap })
    }

    pub async fn until(&mut self, due: Instant) -> io::Result<()> {
        while due > self.woke {
            let nap = due.max(self.woke + self.shortest_nap).saturating_duration_since(Instant::now());
            // Zero would disarm the timer.
            let nap = Timespec::try_from(nap.max(Duration::from_nanos(1))).map_err(io::Error::other)?;
            let once = Itimerspec { it_interval: Timespec::default(), it_value: nap };
            // Setting the timer also empties it, so it need not be read.
            time::timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &once)?;
            self.timer.readable().await?.clear_ready();
            self.woke = Instant::now();
        }
        Ok(())
    }
}
