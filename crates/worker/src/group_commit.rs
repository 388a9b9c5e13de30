//! The thread that makes votes durable. Whatever all the workers append during one sync goes into the next.

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::time::{Duration, Instant};

use quorate_protocol::{Partition, Stamp};
use quorate_storage::{Result, Store};

use crate::Counter;

/// The workers' side.
pub struct GroupCommit {
    requests: SyncSender<()>,
    interval_us: Arc<AtomicU32>,
}

/// The thread's side.
pub struct SyncRequests {
    requests: Receiver<()>,
    interval_us: Arc<AtomicU32>,
}

impl GroupCommit {
    pub fn new() -> (GroupCommit, SyncRequests) {
        let ((sender, receiver), interval_us) = (sync_channel(1), Arc::<AtomicU32>::default());
        (
            GroupCommit { requests: sender, interval_us: interval_us.clone() },
            SyncRequests { requests: receiver, interval_us },
        )
    }

    /// Asks for a sync of what has been appended to the store, no sooner than `interval` after the last began.
    pub fn request(&self, interval: Duration) {
        self.interval_us.store(interval.as_micros() as u32, Relaxed);
        // If a request is waiting already, its sync has yet to begin, and covers this one too.
        _ = self.requests.try_send(());
    }
}

impl SyncRequests {
    /// Starts the thread. `report` is given the stamps that each sync has made durable, once the freshness counter
    /// has them too, and the time that it took. The thread outlasts a failure, since it holds the counter's lock.
    pub fn serve(
        self,
        store: Arc<Store>,
        mut counter: Counter,
        report: impl Fn(Result<Vec<(Partition, Stamp)>>, Duration) + Send + 'static,
    ) -> io::Result<()> {
        static SYNCS: std::sync::LazyLock<prometheus::Histogram> = std::sync::LazyLock::new(|| {
            let (name, help) = ("quorate_disk_sync_seconds", "Time to write and sync one batch of votes.");
            let buckets = vec![0.0005, 0.001, 0.002, 0.005, 0.01, 0.025, 0.1, 0.5, 2.5];
            prometheus::register_histogram!(name, help, buckets).expect("it is registered once")
        });
        let syncs = &*SYNCS;
        let mut began = Instant::now();
        let serve = move || {
            while self.requests.recv().is_ok() {
                let interval = Duration::from_micros(self.interval_us.load(Relaxed).into());
                if let Some(rest) = interval.checked_sub(began.elapsed()) {
                    std::thread::sleep(rest);
                    _ = self.requests.try_recv();
                }
                began = Instant::now();
                let stamps = quorate_trace::delays::time_sync(|| store.sync())
                    .and_then(|stamps| Ok(counter.raise(&stamps).map(|()| stamps)?));
                let took = began.elapsed();
                syncs.observe(took.as_secs_f64());
                report(stamps, took);
            }
        };
        std::thread::Builder::new().name("quorate-writer".into()).spawn(serve).map(drop)
    }
}
