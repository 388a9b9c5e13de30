//! What keeps the protocol going: the writer, the job threads and the timer.

use std::io;
use std::sync::Arc;
use std::thread::Builder;
use std::time::Instant;

use quorate_protocol::Batch;

use super::{Counter, Driver};
use crate::clock;

/// More of them queue for the store's one writer, and together get less done.
const MAX_JOB_THREADS: usize = 4;
/// A sync costs several times what a packet does.
const BEATS_PER_SYNC: u32 = 2;

impl Driver {
    /// `width` is the number of the runtime's threads. Jobs wait for the disk, so they get more.
    pub fn start(self: &Arc<Self>, counter: Counter, width: usize) -> io::Result<()> {
        let driver = self.clone();
        Builder::new().name("quorate-writer".into()).spawn(move || driver.write(&counter))?;
        self.staff("quorate-jobs", (2 * width).min(MAX_JOB_THREADS), |driver| &driver.foreground)?;
        self.staff("quorate-bulk", width.min(MAX_JOB_THREADS), |driver| &driver.background)?;
        self.start_long_jobs(width.div_ceil(MAX_JOB_THREADS).min(2))?;
        tokio::spawn(self.clone().keep_time());
        Ok(())
    }

    /// Group commit: whatever arrives during one sync goes into the next.
    fn write(&self, counter: &Counter) {
        let (name, help) = ("quorate_disk_sync_seconds", "Time to write and sync one batch of votes.");
        let buckets = vec![0.0005, 0.001, 0.002, 0.005, 0.01, 0.025, 0.1, 0.5, 2.5];
        let syncs = prometheus::register_histogram!(name, help, buckets).expect("a process has one writer");
        let mut metronome = self.beat.metronome(BEATS_PER_SYNC);
        loop {
            metronome.rest();
            let batch = self.next_batch();
            let stamp = batch.stamp;
            let began = Instant::now();
            self.store.append(Default::default(), batch);
            let written = self.store.sync().map(drop);
            let took = began.elapsed();
            syncs.observe(took.as_secs_f64());
            self.sync_delay.observe(took);
            match written.and_then(|()| Ok(counter.raise(stamp)?)) {
                Ok(()) => self.act(|host, now| host.synced(now, stamp.seq)),
                Err(error) => self.halt(error),
            }
            self.batch_synced.notify_all();
        }
    }

    /// Blocks until the freshness counter covers all that has been written to the store, so that a disk
    /// which lacks any of it is known to be old.
    pub fn advance_counter(&self) -> quorate_storage::Result<()> {
        let seq = self.act(|host, now| host.advance_stamp(now));
        let mut core = self.core.lock();
        while !core.host.has_synced(seq) {
            if self.is_halted() {
                return Err(quorate_storage::Error::Io("an earlier write has failed".into()));
            }
            self.batch_synced.wait(&mut core);
        }
        Ok(())
    }

    /// After a halt there is none, but the thread stays, since it holds the lock on the counter.
    fn next_batch(&self) -> Batch {
        let mut core = self.core.lock();
        loop {
            if !self.is_halted() {
                if let Some(batch) = core.host.take_batch() {
                    return batch;
                }
                core.writer_waits = true;
            }
            self.batch_ready.wait(&mut core);
        }
    }

    async fn keep_time(self: Arc<Self>) {
        while !self.is_halted() {
            let alarm = self.with(|core, now| {
                if core.host.deadline() <= now {
                    core.host.tick(now);
                }
                core.alarm = core.host.deadline();
                core.alarm
            });
            let _ = tokio::time::timeout(alarm.since(clock::now()), self.alarm_moved.notified()).await;
        }
    }
}
