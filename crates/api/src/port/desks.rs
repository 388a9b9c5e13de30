//! The threads that serve clients. Each runs its own connections from start to end, so a warm read
//! wakes one thread once. A runtime that shares work wakes a second to look for some.

use std::io;

use tokio::runtime::{Builder, Handle};

/// Reads that wait for the disk at once, on each thread.
const BLOCKING_THREADS: usize = 16;

pub struct Desks {
    runtimes: Vec<Handle>,
    next: usize,
}

impl Desks {
    /// With no threads of their own, connections share the caller's runtime.
    pub fn start(threads: usize) -> io::Result<Desks> {
        let start = |_| {
            let runtime =
                Builder::new_current_thread().max_blocking_threads(BLOCKING_THREADS).enable_all().build()?;
            let handle = runtime.handle().clone();
            let serve = move || runtime.block_on(std::future::pending::<()>());
            std::thread::Builder::new().name("quorate-client".into()).spawn(serve).map(|_| handle)
        };
        Ok(Desks { runtimes: (0..threads).map(start).collect::<io::Result<_>>()?, next: 0 })
    }

    /// Where the next connection goes.
    pub fn take_turn(&mut self) -> Handle {
        self.next += 1;
        self.runtimes.get(self.next % self.runtimes.len().max(1)).cloned().unwrap_or_else(Handle::current)
    }
}
