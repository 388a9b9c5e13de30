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
use tokio::sync::oneshot;

/// A thread that has been idle this long ends. It may have filled the store's cache, and the allocator lets no
/// other thread reuse that memory while it lives. See `journal/protocol/coming-back.md`.
const RETIRE_AFTER: Duration = Duration::from_secs(2);

/// A queue is searched for abandoned work when it has grown to this length, and to twice what the last search left.
const MIN_LENGTH_TO_SEARCH: usize = 1024;

/// One item of a pool's queue.
trait Work: Send {
    fn run(self: Box<Self>);

    /// Whether it was wanted only for its result, and nobody waits for that any more.
    fn is_abandoned(&self) -> bool;
}

/// Some work, and where its result goes if it is wanted only for that.
impl<T: Send, W: FnOnce() -> T + Send> Work for (W, Option<oneshot::Sender<T>>) {
    fn run(self: Box<Self>) {
        if !self.is_abandoned() {
            let (work, sender) = *self;
            let result = work();
            _ = sender.map(|sender| sender.send(result));
        }
    }

    fn is_abandoned(&self) -> bool {
        self.1.as_ref().is_some_and(oneshot::Sender::is_closed)
    }
}

/// A queue of work, and the threads that do it in order. Its users bound the work that they wait for.
pub struct Pool(Arc<Inner>);

struct Inner {
    name: &'static str,
    max_threads: usize,
    max_wait: Duration,
    state: Mutex<State>,
    /// The length of the queue, which can be read without the lock.
    waiting: AtomicUsize,
}

struct State {
    queue: VecDeque<(Instant, Box<dyn Work>)>,
    /// The length at which the queue is next searched for abandoned work.
    search_at: usize,
    /// The threads that are working, or have been called to.
    awake: usize,
    /// The last to have worked is called first, since its caches are the warmest.
    idle: Vec<Thread>,
    /// When a thread was last called. It is given time to make a difference before the next.
    called: Instant,
}

impl Pool {
    /// A pool that has no threads until they are needed. It calls another whenever work has waited for `max_wait`.
    pub fn new(name: &'static str, max_threads: usize, max_wait: Duration) -> Pool {
        let state = State {
            queue: VecDeque::new(),
            search_at: MIN_LENGTH_TO_SEARCH,
            awake: 0,
            idle: Vec::new(),
            called: Instant::now(),
        };
        Pool(Arc::new(Inner { name, max_threads, max_wait, state: state.into(), waiting: 0.into() }))
    }

    /// Queues some work, which is done whether or not anybody waits for it.
    pub fn spawn(&self, work: impl FnOnce() + Send + 'static) {
        self.push(Box::new((work, None)));
    }

    fn push(&self, work: Box<dyn Work>) {
        let mut state = self.0.state.lock();
        state.queue.push_back((Instant::now(), work));
        // While the disk hangs, callers give up and others come, and no thread takes anything from the queue.
        let mut abandoned = VecDeque::new();
        if state.queue.len() >= state.search_at {
            (abandoned, state.queue) = state.queue.drain(..).partition(|(_, work)| work.is_abandoned());
            state.search_at = MIN_LENGTH_TO_SEARCH.max(2 * state.queue.len());
        }
        self.0.call_if_needed(state);
        drop(abandoned);
    }

    /// Queues some work, and returns its result. Work that has not begun is dropped with the returned future.
    pub fn run<T, W>(&self, work: W) -> impl Future<Output = T> + use<T, W>
    where
        W: FnOnce() -> T + Send + 'static,
        T: Send + 'static,
    {
        let (sender, result) = oneshot::channel();
        self.push(Box::new((work, Some(sender))));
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
        loop {
            let mut state = self.state.lock();
            if let Some((_, work)) = state.queue.pop_front() {
                self.call_if_needed(state);
                work.run();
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
        let (pool, (release, hang)) = (Pool::new("test", 2, Duration::from_millis(1)), channel());
        let (hung, mut next) = (pool.run(move || hang.recv()), Box::pin(pool.run(|| ())));
        while tokio::time::timeout(Duration::from_millis(1), &mut next).await.is_err() {
            pool.check();
        }
        release.send(7).unwrap();
        assert_eq!(hung.await, Ok(7));
    }

    #[tokio::test]
    async fn abandoned_work_does_not_pile_up_while_all_threads_hang() {
        let (pool, (release, hang)) = (Pool::new("test", 1, Duration::ZERO), channel());
        let (hung, wanted, memory) = (pool.run(move || hang.recv()), pool.run(|| 8), Arc::new(()));
        for memory in std::iter::repeat_n(memory.clone(), 100_000) {
            drop(pool.run(move || drop(memory)));
        }
        assert!(Arc::strong_count(&memory) <= MIN_LENGTH_TO_SEARCH);
        release.send(7).unwrap();
        assert_eq!((hung.await, wanted.await), (Ok(7), 8));
    }

    #[test]
    fn a_pool_of_one_thread_does_its_work_in_order() {
        let (pool, (sender, done)) = (Pool::new("test", 1, Duration::ZERO), channel());
        for (number, sender) in std::iter::repeat_n(sender, 10_000).enumerate() {
            pool.spawn(move || sender.send(number).unwrap());
        }
        assert!(done.into_iter().eq(0..10_000));
    }
}
