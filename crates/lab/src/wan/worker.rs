//! The emulator's threads. Each has a runtime and a timer of its own, so that a byte is read, held
//! and written by one thread, with no hand-over to wait for.

use std::io;
use std::sync::Arc;
use std::thread::{self, JoinHandle};

use tokio::runtime::{Builder, Handle};
use tokio::sync::oneshot;

use super::timer::Timer;
use crate::sys;

#[derive(Clone)]
pub struct Worker {
    pub runtime: Handle,
    pub timer: Arc<Timer>,
}

pub struct Workers {
    workers: Vec<Worker>,
    threads: Vec<(oneshot::Sender<()>, JoinHandle<()>)>,
}

impl Workers {
    pub fn start() -> io::Result<Self> {
        let cores = thread::available_parallelism().map_or(1, usize::from);
        let mut pool = Self { workers: Vec::new(), threads: Vec::new() };
        for _ in 0..(cores / 4).clamp(1, 8) {
            let runtime = Builder::new_current_thread().enable_all().build()?;
            let timer = Timer::start(runtime.handle())?;
            pool.workers.push(Worker { runtime: runtime.handle().clone(), timer });
            let (stop, stopped) = oneshot::channel();
            let thread = thread::Builder::new().name("quorate-wan".into()).spawn(move || {
                sys::prefer_this_thread();
                let _ = runtime.block_on(stopped);
            })?;
            pool.threads.push((stop, thread));
        }
        Ok(pool)
    }

    pub fn all(&self) -> &[Worker] {
        &self.workers
    }
}

impl Drop for Workers {
    fn drop(&mut self) {
        for (stop, thread) in self.threads.drain(..) {
            drop(stop);
            let _ = thread.join();
        }
    }
}
