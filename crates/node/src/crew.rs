//! Runs requests on as few threads as will keep up.
//!
//! The runtime has one thread. It watches all sockets and timers, serves the links, and is also the
//! foreman of a [`Pool`] of the tasks that serve clients.
//! journal/one-thread-until-it-is-busy.md has the measurements.

use std::future::poll_fn;
use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::SeqCst;
use std::task::Poll;
use std::time::{Duration, Instant};

use async_task::{Runnable, Task};
use futures_util::future::BoxFuture;
use futures_util::task::AtomicWaker;
use parking_lot::Mutex;
use tokio::runtime::{Builder, Runtime};
use tokio::task::{unconstrained, yield_now};

use crate::beat::Beat;
use crate::pool::Pool;
use crate::{Config, Sideline};

/// The runtime's thread then goes back to its sockets, where votes and pings may be waiting.
const TURN: Duration = Duration::from_micros(200);
/// A busy thread looks at the sockets, and at what other threads have woken, once in so many tasks.
/// With tokio's defaults a node under load answered pings so late that it lost its leases.
const TASKS_BETWEEN_POLLS: u32 = 5;
const TASKS_BETWEEN_OUTSIDERS: u32 = 2;
/// The node's own work that may block, at once. Clients' requests never use these threads.
const BLOCKING_THREADS: usize = 32;

pub struct Crew {
    pub(crate) beat: Arc<Beat>,
    ready: Pool<Runnable>,
    foreman: AtomicWaker,
    /// While a helper is awake the foreman keeps to its sockets, since a busy connection's turn is long.
    helping: AtomicUsize,
}

impl Crew {
    /// The crew, and the runtime that a node must be started on.
    pub fn hire(config: &Config) -> io::Result<(Runtime, Arc<Crew>)> {
        Crew::of(config.runtime_threads(), Arc::new(Beat::default()))
    }

    fn of(threads: usize, beat: Arc<Beat>) -> io::Result<(Runtime, Arc<Crew>)> {
        let rest = Mutex::new(beat.metronome(1));
        let runtime = Builder::new_multi_thread()
            .worker_threads(1)
            .max_blocking_threads(BLOCKING_THREADS)
            .event_interval(TASKS_BETWEEN_POLLS)
            .global_queue_interval(TASKS_BETWEEN_OUTSIDERS)
            .on_thread_park(move || rest.lock().rest())
            .thread_name("quorate-io")
            .enable_all()
            .build()?;
        let (foreman, helping) = Default::default();
        let crew = Arc::new(Crew { ready: Pool::new(beat.clone()), beat, foreman, helping });
        // The tasks would otherwise share one budget, and be polled in vain once it is spent.
        runtime.spawn(unconstrained(crew.clone().lead()));
        for _ in 1..threads {
            let (crew, runtime) = (crew.clone(), runtime.handle().clone());
            std::thread::Builder::new().name("quorate-help".into()).spawn(move || {
                let _sockets_and_timers = runtime.enter();
                crew.help()
            })?;
        }
        Ok((runtime, crew))
    }

    /// Dropping the task ends it, unless it has been detached. Nothing interrupts it, so it must not run for long at a time.
    pub fn spawn<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl Future<Output = T> + Send + 'static,
    ) -> Task<T> {
        self.spawn_wandering(work, || None)
    }

    /// Before each of the task's turns, `aside` may send it to a sideline for that turn.
    pub fn spawn_wandering<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl Future<Output = T> + Send + 'static,
        aside: impl Fn() -> Option<Sideline> + Send + Sync + 'static,
    ) -> Task<T> {
        let crew = self.clone();
        let (runnable, task) = async_task::spawn(work, move |runnable| match aside() {
            Some(sideline) => sideline.add(runnable),
            None => crew.add(runnable),
        });
        runnable.schedule();
        task
    }

    /// Runs `work` in the calling task. If the caller is dropped after that has begun, a task of its own finishes it.
    pub(crate) async fn see_through<T: Send + 'static>(
        self: &Arc<Self>,
        work: impl Future<Output = T> + Send + 'static,
    ) -> T {
        struct Unfinished<'a, T: Send + 'static>(&'a Arc<Crew>, Option<BoxFuture<'static, T>>);

        impl<T: Send + 'static> Drop for Unfinished<'_, T> {
            fn drop(&mut self) {
                self.1.take().into_iter().for_each(|work| self.0.spawn(work).detach());
            }
        }

        let mut unfinished = Unfinished(self, None);
        let result = unfinished.1.insert(Box::pin(work)).await;
        unfinished.1 = None;
        result
    }

    fn add(&self, runnable: Runnable) {
        if self.ready.add(runnable, Duration::ZERO) && !self.has_help() {
            self.foreman.wake();
        }
    }

    fn has_help(&self) -> bool {
        self.helping.load(SeqCst) > 0
    }

    async fn lead(self: Arc<Self>) {
        loop {
            poll_fn(|cx| {
                self.foreman.register(cx.waker());
                if self.has_help() || self.ready.is_empty() { Poll::Pending } else { Poll::Ready(()) }
            })
            .await;
            if !self.take_turn() {
                yield_now().await;
            }
        }
    }

    /// Returns whether that was time enough for all.
    fn take_turn(&self) -> bool {
        let began = Instant::now();
        while began.elapsed() < TURN {
            let Some((runnable, _)) = self.ready.take() else { return true };
            runnable.run();
        }
        false
    }

    fn help(&self) -> ! {
        loop {
            self.ready.wait_until_called();
            self.helping.fetch_add(1, SeqCst);
            while let Some((runnable, _)) = self.ready.take() {
                runnable.run();
            }
            if self.helping.fetch_sub(1, SeqCst) == 1 && !self.ready.is_empty() {
                self.foreman.wake();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use super::*;

    #[test]
    fn a_task_that_never_rests_leaves_time_for_sockets_timers_and_other_tasks() {
        let (runtime, crew) = Crew::of(1, Arc::default()).unwrap();
        let _restless = crew.spawn(poll_fn(|cx| {
            cx.waker().wake_by_ref();
            Poll::<()>::Pending
        }));
        runtime.block_on(crew.spawn(async { tokio::time::sleep(Duration::from_millis(1)).await }));
    }

    #[test]
    fn work_that_is_seen_through_outlives_its_caller() {
        let (runtime, crew) = Crew::of(1, Arc::default()).unwrap();
        let ((go, started), (done, finished)) =
            (tokio::sync::oneshot::channel(), tokio::sync::oneshot::channel());
        let work = crew.see_through(async { done.send(started.await) });
        assert!(futures_util::FutureExt::now_or_never(work).is_none());
        go.send(7).unwrap();
        assert_eq!(runtime.block_on(finished), Ok(Ok(7)));
    }

    /// Each task holds its thread until all three run at once.
    #[test]
    fn work_that_waits_gets_more_threads() {
        let (runtime, crew) = Crew::of(4, Arc::default()).unwrap();
        let meeting = Arc::new(Barrier::new(3));
        let attend = |meeting: Arc<Barrier>| crew.spawn(async move { meeting.wait() });
        let tasks = [(); 3].map(|()| attend(meeting.clone()));
        while !tasks.iter().all(Task::is_finished) {
            crew.spawn(async {}).detach();
            std::thread::sleep(TURN);
        }
        drop(runtime);
    }
}
