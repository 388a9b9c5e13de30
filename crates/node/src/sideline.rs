//! A thread for tasks that must not hold up the rest, which works for only a share of the time.
//!
//! A low priority would not do: these tasks take locks that everybody needs.

use std::io;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::{Duration, Instant};

use async_task::{Runnable, Task};
use rustix::time::{ClockId, clock_gettime};

/// Rest is saved up for this long, so that a short burst runs at full speed.
const SAVED_UP: Duration = Duration::from_millis(400);

/// Its thread ends with its last clone and its last task. A task is in its queue once at most.
#[derive(Clone)]
pub struct Sideline(Sender<Runnable>);

impl Sideline {
    /// `share` is of one core. Must be called on a runtime, whose sockets and timers the tasks then use.
    pub fn start(name: &str, share: f64) -> io::Result<Sideline> {
        let ((sender, queue), runtime) = (channel(), tokio::runtime::Handle::current());
        std::thread::Builder::new().name(name.into()).spawn(move || {
            let _sockets_and_timers = runtime.enter();
            work(queue, share);
        })?;
        Ok(Sideline(sender))
    }

    /// Dropping the task ends it.
    pub fn spawn<T: Send + 'static>(&self, work: impl Future<Output = T> + Send + 'static) -> Task<T> {
        let sideline = self.clone();
        let (runnable, task) = async_task::spawn(work, move |runnable| sideline.add(runnable));
        runnable.schedule();
        task
    }

    /// Waits until every task that is ready has had its turn. Whoever does that before adding more cannot flood it.
    pub async fn lap(&self) {
        self.spawn(async {}).await
    }

    pub(crate) fn add(&self, runnable: Runnable) {
        _ = self.0.send(runnable);
    }
}

fn work(queue: Receiver<Runnable>, share: f64) {
    let used = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
    let (mut counted, mut paid_until) = (used(), Instant::now());
    for runnable in queue {
        let began = Instant::now();
        runnable.run();
        let before = std::mem::replace(&mut counted, used());
        paid_until = paid_until.max(began) + counted.saturating_sub(before).div_f64(share);
        std::thread::sleep(paid_until.saturating_duration_since(Instant::now() + SAVED_UP));
    }
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;
    use std::task::Poll;

    use super::*;

    #[tokio::test]
    async fn a_task_that_never_rests_leaves_turns_for_the_others() {
        let sideline = Sideline::start("aside", 0.5).unwrap();
        let _restless = sideline.spawn(poll_fn(|cx| {
            cx.waker().wake_by_ref();
            Poll::<()>::Pending
        }));
        let name = sideline.spawn(async {
            tokio::time::sleep(Duration::from_millis(1)).await;
            std::thread::current().name().map(String::from)
        });
        assert_eq!(name.await.as_deref(), Some("aside"));
    }
}
