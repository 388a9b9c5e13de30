//! The one kind of background pool: threads for work that may block or take long, which a worker must never do.
//!
//! Most such work finds its blocks in the kernel's cache, and takes less time than waking a thread does. So one
//! thread does it all for as long as it keeps up, and another is called whenever work is late.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use parking_lot::{Mutex, MutexGuard};
use rustix::process::{getpriority_process, setpriority_process};
use tokio::sync::oneshot;

/// A thread that has been idle this long ends. It may have filled the store's cache, and the allocator lets no
/// other thread reuse that memory while it lives. See `journal/coming-back.md`.
const RETIRE_AFTER: Duration = Duration::from_secs(2);

type Work = Box<dyn FnOnce() + Send>;

/// A queue of work, and the threads that do it in order. Its users bound the queue.
pub struct Pool(Arc<Inner>);

struct Inner {
    name: &'static str,
    max_threads: usize,
    max_wait: Duration,
    niceness: i32,
    state: Mutex<State>,
    /// The length of the queue, which can be read without the lock.
    waiting: AtomicUsize,
}

struct State {
    queue: VecDeque<(Instant, Work)>,
    /// The threads that are working, or have been called to.
    awake: usize,
    /// The last to have worked is called first, since its caches are the warmest.
    idle: Vec<Thread>,
    /// When a thread was last called. It is given time to make a difference before the next.
    called: Instant,
}

impl Pool {
    /// A pool that has no threads until they are needed. It calls another whenever work has waited for `max_wait`.
    /// `niceness` lowers their priority.
    pub fn new(name: &'static str, max_threads: usize, max_wait: Duration, niceness: i32) -> Pool {
        let state = State { queue: VecDeque::new(), awake: 0, idle: Vec::new(), called: Instant::now() };
        Pool(Arc::new(Inner {
            name,
            max_threads,
            max_wait,
            niceness,
            state: state.into(),
            waiting: 0.into(),
        }))
    }

    /// Queues some work, which is done whether or not anybody waits for it.
    pub fn spawn(&self, work: impl FnOnce() + Send + 'static) {
        let mut state = self.0.state.lock();
        state.queue.push_back((Instant::now(), Box::new(work)));
        self.0.call_if_needed(state);
    }

    /// Queues some work, and returns its result. Work that has not begun is dropped with the returned future.
    pub fn run<T, W>(&self, work: W) -> impl Future<Output = T> + use<T, W>
    where
        W: FnOnce() -> T + Send + 'static,
        T: Send + 'static,
    {
        let (sender, result) = oneshot::channel();
        self.spawn(move || {
            if !sender.is_closed() {
                _ = sender.send(work());
            }
        });
        async { result.await.expect("a pool does all its work") }
    }

    /// Calls another thread if work is late. Otherwise that is noticed only when work is added or taken.
    pub fn check(&self) {
        if self.0.waiting.load(Relaxed) > 0 {
            self.0.call_if_needed(self.0.state.lock());
        }
    }
}

impl Inner {
    fn call_if_needed(self: &Arc<Self>, mut state: MutexGuard<State>) {
        self.waiting.store(state.queue.len(), Relaxed);
        let Some(&(queued, _)) = state.queue.front() else { return };
        let now = Instant::now();
        if state.awake >= self.max_threads
            || (state.awake > 0 && now < queued.max(state.called) + self.max_wait)
        {
            return;
        }
        (state.awake, state.called) = (state.awake + 1, now);
        let idle = state.idle.pop();
        drop(state);
        if let Some(thread) = idle {
            return thread.unpark();
        }
        let pool = self.clone();
        if let Err(error) = thread::Builder::new().name(self.name.into()).spawn(move || pool.work()) {
            tracing::warn!(%error, pool = self.name, "cannot start a thread, and will try again");
            self.state.lock().awake -= 1;
        }
    }

    fn work(self: Arc<Self>) {
        // On Linux a priority belongs to one thread, and a new thread inherits that of the thread that starts it.
        let process = getpriority_process(Some(rustix::process::getpid()));
        _ = process
            .and_then(|nice| setpriority_process(Some(rustix::thread::gettid()), nice + self.niceness));
        loop {
            let mut state = self.state.lock();
            if let Some((_, work)) = state.queue.pop_front() {
                self.call_if_needed(state);
                work();
            } else if !self.is_called_in_time(state) {
                return;
            }
        }
    }

    fn is_called_in_time(&self, mut state: MutexGuard<State>) -> bool {
        let (me, retire_at) = (thread::current(), Instant::now() + RETIRE_AFTER);
        state.awake -= 1;
        state.idle.push(me.clone());
        while let Some(place) = state.idle.iter().rposition(|idle| idle.id() == me.id()) {
            let Some(left) = retire_at.checked_duration_since(Instant::now()) else {
                state.idle.remove(place);
                return false;
            };
            MutexGuard::unlocked(&mut state, || thread::park_timeout(left));
        }
        true
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::channel;

    use super::*;

    #[tokio::test]
    async fn later_work_gets_past_work_that_hangs() {
        let (pool, (release, hang)) = (Pool::new("test", 2, Duration::from_millis(1), 0), channel());
        let (hung, mut next) = (pool.run(move || hang.recv()), Box::pin(pool.run(|| ())));
        while tokio::time::timeout(Duration::from_millis(1), &mut next).await.is_err() {
            pool.check();
        }
        release.send(7).unwrap();
        assert_eq!(hung.await, Ok(7));
    }

    #[test]
    fn a_pool_of_one_thread_does_its_work_in_order() {
        let (pool, (sender, done)) = (Pool::new("test", 1, Duration::ZERO, 0), channel());
        for (number, sender) in std::iter::repeat_n(sender, 10_000).enumerate() {
            pool.spawn(move || sender.send(number).unwrap());
        }
        assert!(done.into_iter().eq(0..10_000));
    }
}
