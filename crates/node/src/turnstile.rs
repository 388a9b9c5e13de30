//! Reads take the runtime's time only as fast as it gets round to everything else.
//!
//! A batch of them may start, and the next only once a task has gone round the runtime's queue. So however
//! many wait, pings and votes never stand behind more than one batch, and no thread is idle while any
//! waits. There is no rate to guess.
//!
//! Reading sockets comes before serving what was read. A backlog left there is served oldest first, so
//! every request would be late, and none refused.
//!
//! Light connections wait in a line of their own, so a flood on a few pushes only its own reads out.
//! Nor do they wait until its backlog has been read.

use std::sync::atomic::AtomicIsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use quorate_protocol::Tenant;
use tokio::sync::Notify;

use crate::line::Line;
use crate::throttle::{LONGEST_WAIT, MeanDelay};

/// Under a millisecond of work.
const BATCH_FOR_EACH_THREAD: usize = 16;

/// What a read's connection asks of the node.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Caller {
    /// It has few calls in progress, or is another node, where the read has had its turn already.
    Light,
    Heavy,
    /// It runs on a sideline, which paces it.
    Aside,
}

pub struct Turnstile {
    batch: isize,
    /// Of this batch.
    left: AtomicIsize,
    /// The light and the heavy.
    waiting: Mutex<[Line; 2]>,
    is_low: Notify,
    light_waits: Notify,
    laps: MeanDelay,
    backlogs: AtomicIsize,
    backlog_read: Notify,
}

/// While there are any, a batch may start only when one is dropped. Light callers go by meanwhile.
pub struct Backlog<'a>(&'a Turnstile);

impl Drop for Backlog<'_> {
    fn drop(&mut self) {
        self.0.backlogs.fetch_sub(1, Relaxed);
        self.0.backlog_read.notify_one();
    }
}

impl Turnstile {
    pub fn new(threads: usize, most_waiting: usize) -> Turnstile {
        let batch = (threads * BATCH_FOR_EACH_THREAD) as isize;
        let waiting = Mutex::new([most_waiting; 2].map(Line::new));
        Turnstile {
            batch,
            left: batch.into(),
            waiting,
            is_low: Notify::new(),
            light_waits: Notify::new(),
            laps: MeanDelay::default(),
            backlogs: 0.into(),
            backlog_read: Notify::new(),
        }
    }

    /// Returns whether the read may go ahead.
    pub async fn pass(&self, tenant: Tenant, caller: Caller, until: Instant) -> bool {
        let line = match caller {
            Caller::Light => 0,
            Caller::Heavy => 1,
            Caller::Aside => return true,
        };
        let left = self.left.fetch_sub(1, Relaxed);
        if left > 0 {
            // In good time, so that on a calm node none waits.
            if left == self.batch / 2 {
                self.is_low.notify_one();
            }
            return true;
        }
        let turn = self.waiting.lock()[line].join(tenant, until.min(Instant::now() + LONGEST_WAIT), 1);
        self.is_low.notify_one();
        if caller == Caller::Light {
            self.light_waits.notify_one();
        }
        turn.await.is_ok()
    }

    pub fn note_backlog(&self) -> Backlog<'_> {
        self.backlogs.fetch_add(1, Relaxed);
        Backlog(self)
    }

    pub fn expire(&self, now: Instant) {
        self.waiting.lock().iter_mut().for_each(|line| line.expire(now));
    }

    pub fn has_waiters(&self) -> bool {
        !self.waiting.lock().iter().all(Line::is_empty)
    }

    /// How long going round the queue has taken since the last call, if there were reads enough to tell.
    pub fn take_lap(&self) -> Option<Duration> {
        self.laps.take()
    }

    /// Each line has half, and what the other leaves. Returns what both leave.
    fn release_batch(&self) -> isize {
        let ([light, heavy], half) = (&mut *self.waiting.lock(), (self.batch / 2) as f64);
        let left = heavy.release(half + light.release(half));
        light.release(left) as isize
    }

    /// A turn that reads a backlog takes milliseconds, and it is not theirs. Never ends.
    async fn let_light_by(&self) {
        loop {
            let is_drained = self.waiting.lock()[0].release((self.batch / 2) as f64) > 0.0;
            if is_drained {
                self.light_waits.notified().await;
            }
            tokio::task::yield_now().await;
        }
    }

    pub async fn turn(&self) {
        loop {
            self.is_low.notified().await;
            let began = Instant::now();
            tokio::task::yield_now().await;
            if self.backlogs.load(Relaxed) > 0 {
                tokio::select! {
                    biased;
                    () = self.backlog_read.notified() => {}
                    () = self.let_light_by() => {}
                }
            }
            self.laps.observe(began.elapsed());
            let left = self.release_batch();
            self.left.store(left, Relaxed);
            if left < self.batch / 2 {
                self.is_low.notify_one();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use futures_util::FutureExt;
    use futures_util::future::join_all;

    use super::*;

    const BATCH: usize = BATCH_FOR_EACH_THREAD;

    #[tokio::test]
    async fn a_flood_passes_a_batch_at_a_time_and_loses_its_oldest() {
        let turnstile = Turnstile::new(1, BATCH);
        let mut reads: Vec<_> = (0..3 * BATCH)
            .map(|_| Box::pin(turnstile.pass(Tenant(1), Caller::Heavy, Instant::now())))
            .collect();
        reads.retain_mut(|read| read.now_or_never().is_none());
        tokio::select! {
            passed = join_all(reads) => assert_eq!(passed, [[false; BATCH], [true; BATCH]].concat()),
            () = turnstile.turn() => {}
        }
    }

    #[test]
    fn a_flood_neither_pushes_out_nor_overtakes_a_light_connection() {
        let turnstile = Turnstile::new(1, BATCH);
        let callers =
            [[Caller::Heavy; BATCH], [Caller::Light; BATCH], [Caller::Heavy; BATCH], [Caller::Heavy; BATCH]];
        let mut reads = callers
            .map(|callers| callers.map(|caller| Box::pin(turnstile.pass(Tenant(1), caller, Instant::now()))));
        reads.as_flattened_mut().iter_mut().for_each(|read| _ = read.now_or_never());
        (0..2).for_each(|_| _ = turnstile.release_batch());
        assert_eq!(reads[1].each_mut().map(|read| read.now_or_never()), [Some(true); BATCH]);
    }

    #[tokio::test]
    async fn light_connections_do_not_wait_for_the_backlog_of_another() {
        let turnstile = Arc::new(Turnstile::new(1, 2 * BATCH));
        let turning = turnstile.clone();
        tokio::spawn(async move { turning.turn().await });
        let _backlog = turnstile.note_backlog();
        for _ in 0..3 {
            let reads =
                join_all((0..BATCH).map(|_| turnstile.pass(Tenant(1), Caller::Light, Instant::now())));
            let laps = async {
                for _ in 0..100 {
                    tokio::task::yield_now().await;
                }
            };
            tokio::select! {
                passed = reads => assert_eq!(passed, [true; BATCH]),
                () = laps => panic!("they still wait"),
            }
        }
    }

    #[tokio::test]
    async fn no_batch_starts_until_a_backlog_has_been_read() {
        let turnstile = Arc::new(Turnstile::new(1, BATCH));
        let turning = turnstile.clone();
        tokio::spawn(async move { turning.turn().await });
        let backlog = turnstile.note_backlog();
        join_all((0..BATCH).map(|_| turnstile.pass(Tenant(1), Caller::Heavy, Instant::now()))).await;
        let mut read = Box::pin(turnstile.pass(Tenant(1), Caller::Heavy, Instant::now()));
        for _ in 0..10 {
            assert_eq!((&mut read).now_or_never(), None);
            tokio::task::yield_now().await;
        }
        drop(backlog);
        assert!(read.await);
    }
}
