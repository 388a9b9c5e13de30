//! Threads for short reads that may have to wait for the disk.
//!
//! Most of those find their blocks in the kernel's cache, and take less time than waking a thread does.
//! So one thread does them in a row, and others join it when the disk makes it fall behind.

use std::io;
use std::sync::Arc;
use std::thread::{self, Builder, Thread};
use std::time::Duration;

use async_task::{Runnable, Task};

use crate::pool::Pool;

/// Reads that wait for the disk, at once.
const THREADS: usize = 16;

/// The threads last as long as the process. Admission bounds their queue.
pub struct Porters {
    pool: Arc<Pool<Runnable>>,
    foreman: Thread,
}

impl Porters {
    pub fn hire() -> io::Result<Porters> {
        // They do not rest to the beat, so nothing excuses a delay.
        let pool = Arc::new(Pool::<Runnable>::new(Arc::default()));
        let start = |wait: fn(&Pool<Runnable>)| {
            let pool = pool.clone();
            Builder::new().name("quorate-cold".into()).spawn(move || {
                loop {
                    while let Some((runnable, _)) = pool.take() {
                        runnable.run();
                    }
                    wait(&pool);
                }
            })
        };
        let foreman = start(|_| thread::park())?.thread().clone();
        for _ in 1..THREADS {
            start(Pool::wait_until_called)?;
        }
        Ok(Porters { pool, foreman })
    }

    /// Work that has not begun is dropped with its task.
    pub fn run<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> Task<T> {
        // It never waits, so it is never scheduled again.
        let (runnable, task) = async_task::spawn(async move { work() }, |_| {});
        self.pool.add(runnable, Duration::ZERO);
        self.foreman.unpark();
        task
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::channel;

    use super::*;

    #[tokio::test]
    async fn later_reads_get_past_one_that_hangs() {
        let (porters, (release, hang)) = (Porters::hire().unwrap(), channel());
        let (hung, next) = (porters.run(move || hang.recv()), porters.run(|| ()));
        while !next.is_finished() {
            porters.run(|| ()).detach();
            thread::sleep(Duration::from_millis(1));
        }
        release.send(7).unwrap();
        assert_eq!(hung.await, Ok(7));
    }
}
