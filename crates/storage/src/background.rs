//! The store's own threads. Nothing waits for their work, so a failure is a warning and a retry.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use quorate_protocol::Shard;
use rocksdb::Cache;

use crate::apply::Windows;
use crate::engine::Engine;
use crate::indexer::Indexer;
use crate::log::Log;
use crate::shredder::Shredder;
use crate::space::Space;
use crate::transfer::Transfers;
use crate::{Result, tuning, write};

const SHREDDER: &str = "store-shred";
const ROUND: Duration = Duration::from_secs(1);
/// Sizing looks at every table, so for each this many bytes of them it skips one more round.
const BYTES_PER_ROUND: u64 = 32 << 30;
/// However small a shard is, freeing it flushes and rewrites all that is recent, and votes' syncs wait
/// behind that. So shards that leave one after another are freed together. journal/moving-shards.md
const RECLAIM_EVERY: Duration = Duration::from_secs(60);

/// What the store shares with its threads.
pub struct Parts {
    pub engine: Arc<Engine>,
    pub log: Log,
    pub transfers: Transfers,
    pub indexer: Indexer,
    pub windows: Windows,
    pub shredder: Mutex<Shredder>,
    pub space: Mutex<Space>,
    pub blocks: Cache,
    /// For the blocks and the fronts together.
    pub cache_bytes: usize,
    /// Shards whose space has yet to be freed. After a crash, ordinary compaction gets to it.
    pub forgotten: Mutex<BTreeSet<Shard>>,
}

#[derive(Default)]
struct Stop {
    asked: Mutex<bool>,
    signal: Condvar,
}

/// Stops the threads when dropped.
pub struct Background {
    engine: Arc<Engine>,
    stop: Arc<Stop>,
    threads: Vec<JoinHandle<()>>,
}

impl Background {
    pub fn start(parts: &Arc<Parts>) -> Result<Background> {
        let mut background =
            Background { engine: parts.engine.clone(), stop: Arc::default(), threads: Vec::new() };
        background.repeat("store-tidy", parts, tidy())?;
        background.repeat("store-flush", parts, checkpoint)?;
        background.repeat("store-log", parts, write_log)?;
        background.repeat("store-index", parts, index)?;
        background.repeat("store-reclaim", parts, reclaim)?;
        background.repeat(SHREDDER, parts, shred)?;
        Ok(background)
    }

    /// `task` returns how long to rest before its next turn.
    fn repeat(
        &mut self,
        name: &'static str,
        parts: &Arc<Parts>,
        mut task: impl FnMut(&Parts) -> Result<Duration> + Send + 'static,
    ) -> Result<()> {
        let (parts, stop) = (parts.clone(), self.stop.clone());
        self.threads.push(thread::Builder::new().name(name.into()).spawn(move || {
            loop {
                // After a failed write nothing more is written, but a full disk still needs its space back.
                if name != SHREDDER && parts.engine.check_writable().is_err() {
                    return;
                }
                let rest = task(&parts).unwrap_or_else(|error| {
                    tracing::warn!(%error, task = name, "background work failed, and will be tried again");
                    10 * ROUND
                });
                let mut asked = stop.asked.lock();
                stop.signal.wait_while_for(&mut asked, |asked| !*asked, rest);
                if *asked {
                    return;
                }
            }
        })?);
        Ok(())
    }
}

impl Drop for Background {
    fn drop(&mut self) {
        *self.stop.asked.lock() = true;
        self.stop.signal.notify_all();
        // Or `reclaim` could hold us for minutes.
        self.engine.db.cancel_all_background_work(false);
        for thread in self.threads.drain(..) {
            let _ = thread.join();
        }
    }
}

/// Keeps what is sized in proportion to the data in proportion, and expires transfers.
fn tidy() -> impl FnMut(&Parts) -> Result<Duration> {
    let (mut round, mut space, mut settings) = (0, Space::default(), None);
    move |Parts { engine, log, transfers, space: shared, blocks, cache_bytes, .. }| {
        if round % (1 + space.sizes.tables / BYTES_PER_ROUND) == 0 {
            space.note(engine.sizes());
            shared.lock().clone_from(&space);
            let wanted = tuning::changing(&space, *cache_bytes);
            if settings.as_ref() != Some(&wanted) {
                for (family, name, value) in &wanted {
                    engine.db.set_options_cf(engine.family(*family), &[(name, value)])?;
                }
                settings = Some(wanted);
            }
        }
        round += 1;
        let left = cache_bytes.saturating_sub(engine.fronts.bytes() as usize);
        blocks.clone().set_capacity(left.max(tuning::MIN_BLOCK_BYTES));
        transfers.age(engine)?;
        log.tape.trim_to(space.log_bytes())?;
        Ok(ROUND)
    }
}

/// Keeps the write-ahead log short.
fn checkpoint(parts: &Parts) -> Result<Duration> {
    let most = parts.space.lock().wal_bytes().min(tuning::most_wal_bytes(parts.cache_bytes));
    parts.engine.checkpoint_beyond(most)?;
    Ok(ROUND / 4)
}

fn shred(parts: &Parts) -> Result<Duration> {
    let space = parts.space.lock().clone();
    let busy = parts.shredder.lock().shred(space.deleted_bytes())? || space.is_churning();
    Ok(if busy { ROUND / 40 } else { ROUND / 2 })
}

fn write_log(parts: &Parts) -> Result<Duration> {
    Ok(if parts.log.tape.write()? { ROUND / 10 } else { ROUND / 4 })
}

/// Rests as long as it works, so that it takes half a core at most, and writers get the group's lock.
fn index(parts: &Parts) -> Result<Duration> {
    let began = Instant::now();
    Ok(if parts.indexer.step(&parts.engine)? { began.elapsed() } else { ROUND / 4 })
}

fn reclaim(parts: &Parts) -> Result<Duration> {
    let shards = Vec::from_iter(std::mem::take(&mut *parts.forgotten.lock()));
    for neighbours in shards.chunk_by(|a, b| a.0 + 1 == b.0) {
        write::reclaim(&parts.engine, neighbours[0], neighbours[neighbours.len() - 1]);
    }
    Ok(if shards.is_empty() { ROUND } else { RECLAIM_EVERY })
}
