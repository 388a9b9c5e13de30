//! The thread for callers that have not yet said who they are. It works for only a share of the time, so that
//! anybody who can reach the peer port can waste no more than that.

use std::cell::Cell;
use std::future::{pending, poll_fn};
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};
use tokio::runtime::{Builder, Handle};
use tokio_util::task::AbortOnDropHandle;

/// The part of one core that the thread may use.
const SHARE: f64 = 0.5;
/// The thread may be this far ahead of its share, so that a short burst of handshakes runs at full speed.
const SAVED_UP: Duration = Duration::from_millis(400);

static RUNTIME: LazyLock<Handle> = LazyLock::new(|| {
    let runtime = Builder::new_current_thread().enable_all().build().expect("a node can start a runtime");
    let handle = runtime.handle().clone();
    let thread = std::thread::Builder::new().name("quorate-greeter".into());
    thread.spawn(move || runtime.block_on(pending::<()>())).expect("a node can start a thread");
    handle
});

thread_local! {
    /// The processor time that has been counted, and when the thread's share will have covered it.
    static ACCOUNT: Cell<(Duration, Instant)> = Cell::new((Duration::ZERO, Instant::now()));
}

/// Runs a handshake. Dropping the result ends it.
pub fn spawn(work: impl Future<Output = ()> + Send + 'static) -> AbortOnDropHandle<()> {
    let mut work = Box::pin(work);
    AbortOnDropHandle::new(RUNTIME.spawn(poll_fn(move |cx| {
        let (began, (counted, paid_until)) = (Instant::now(), ACCOUNT.get());
        let progress = work.as_mut().poll(cx);
        let used = Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
        let paid_until = paid_until.max(began) + used.saturating_sub(counted).div_f64(SHARE);
        ACCOUNT.set((used, paid_until));
        std::thread::sleep(paid_until.saturating_duration_since(Instant::now() + SAVED_UP));
        progress
    })))
}
