//! Threads for short reads that may have to wait for the disk.
//!
//! Most of those find their blocks in the kernel's cache, and take less time than waking a thread does.
//! So one thread does them in a row, and others join it when the disk makes it fall behind.

use std::io;
use std::sync::Arc;
use std::thread::{self, Builder, Thread};
use std::time::Duration;

use async_task::{Runnable, Task};

use crate::Crew;
use crate::pool::Pool;

/// Reads that wait for the disk, at once.
const THREADS: usize = 16;

/// The threads last as long as the process. Admission bounds their queue.
pub struct Porters {
    pool: Arc<Pool<Runnable>>,
    foreman: Thread,
    crew: Arc<Crew>,
}

impl Porters {
    pub fn hire(crew: Arc<Crew>) -> io::Result<Porters> {
        // They do not rest to the beat, so nothing excuses a delay.
        let pool = Arc::new(Pool::<Runnable>::new(if quorate_storage::trial('d') { crew.beat.clone() } else { Arc::default() }));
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
        Ok(Porters { pool, foreman, crew })
    }

    /// Work that has not begun is dropped with its task.
    pub fn run<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> Task<T> {
        let (runnable, task) = async_task::spawn(async move { work() }, |_| {});
        if self.pool.add(runnable, Duration::ZERO) {
            if !quorate_storage::trial('d') {
 self.foreman.unpark();
 return task;
}
            // After the requests that are ready now, so that one wake-up serves all of theirs.
            let foreman = self.foreman.clone();
            self.crew.spawn(async move { foreman.unpark() }).detach();
        }
        task
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc::channel;

    use super::*;

    #[test]
    fn later_reads_get_past_one_that_hangs() {
        let (runtime, crew) = Crew::of(1, Arc::default()).unwrap();
        let (porters, (release, hang)) = (Porters::hire(crew).unwrap(), channel());
        runtime.block_on(porters.run(|| ()));
        let (hung, next) = (porters.run(move || hang.recv()), porters.run(|| ()));
        while !next.is_finished() {
            porters.run(|| ()).detach();
            thread::sleep(Duration::from_millis(1));
        }
        release.send(7).unwrap();
        assert_eq!(runtime.block_on(hung), Ok(7));
    }
}
