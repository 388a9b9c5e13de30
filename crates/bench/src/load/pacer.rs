//! Wakes a worker when an operation is due. Tokio's timers round up to a millisecond, which is
//! several times what a local read takes, so this uses the kernel's.

use std::cell::Cell;
use std::io;
use std::ops::Range;
use std::os::fd::OwnedFd;
use std::time::{Duration, Instant};

use rustix::time::{self, Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

/// Over these rates of one thread, its turns grow to be [`MAX_REST`] apart. It then takes less of the nodes' cores.
const MANY_OPERATIONS: Range<f64> = 5000.0..12000.0;
const MAX_REST: Duration = Duration::from_millis(1);

thread_local!(static REST_ENDS: Cell<Option<Instant>> = const { Cell::new(None) });

/// Call it when the thread has nothing to do. No answer wakes it meanwhile, and that wait counts as latency.
pub fn rest() {
    REST_ENDS.take().into_iter().for_each(|end| std::thread::sleep(end - Instant::now()));
}

pub struct Pacer {
    timer: AsyncFd<OwnedFd>,
    woke: Instant,
    shortest_nap: Duration,
    rest: Duration,
}

impl Pacer {
    pub fn new(shortest_nap: Duration) -> io::Result<Pacer> {
        let timer =
            time::timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC)?;
        // SAFETY: an `OwnedFd` stays open, and the same, for as long as it is owned.
        #[allow(unsafe_code)]
        let timer = unsafe { AsyncFd::register_with_interest(timer, Interest::READABLE) }?;
        Ok(Pacer { timer, woke: Instant::now(), shortest_nap, rest: Duration::ZERO })
    }

    /// Its thread begins so many operations a second from now on.
    pub fn expect(&mut self, rate: f64) {
        let Range { start, end } = MANY_OPERATIONS;
        self.rest = MAX_REST.mul_f64(((rate - start) / (end - start)).clamp(0.0, 1.0));
    }

    pub async fn until(&mut self, due: Instant) -> io::Result<()> {
        while due > self.woke {
            let nap = due
                .max(self.woke + self.shortest_nap.max(self.rest))
                .saturating_duration_since(Instant::now());
            // Zero would disarm the timer.
            let nap = Timespec::try_from(nap.max(Duration::from_nanos(1))).map_err(io::Error::other)?;
            let once = Itimerspec { it_interval: Timespec::default(), it_value: nap };
            // Setting the timer also empties it, so it need not be read.
            time::timerfd_settime(&self.timer, TimerfdTimerFlags::empty(), &once)?;
            self.timer.readable().await?.clear_ready();
            self.woke = Instant::now();
            REST_ENDS.set((!self.rest.is_zero()).then(|| self.woke + self.rest));
        }
        Ok(())
    }
}
