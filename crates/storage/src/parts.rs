//! What the parts of an open store share.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::{Condvar, Mutex, MutexGuard};
use quorate_protocol::{GroupId, Partition, Shard, Stamp};

use crate::checkpoint::Retired;
use crate::damage::scrubber::ScrubberState;
use crate::engine::Engine;
use crate::engine::layout::{Format, State};
use crate::engine::reader::{Reach, Tables};
use crate::engine::settings::{Settings, is_packed_at};
use crate::group::execution::Windows;
use crate::group::forecast::Held;
use crate::limits::Limits;
use crate::maintenance::Alarm;
use crate::maintenance::indexer::Indexer;
use crate::maintenance::leftovers::Suspects;
use crate::maintenance::sweep::SweepState;
use crate::memory::Memory;
use crate::memory::metadata::SavedMetadata;
use crate::memory::usage::Usage;
use crate::moments::Moments;
use crate::transfer::export::Exports;
use crate::vote_log::VoteLog;
use crate::vote_log::history::GroupHistory;
use crate::vote_log::record::Logged;
use crate::vote_log::segments::SegmentLog;
use crate::{Options, Result};

/// Work in the background that has logged this much without a sync writes it out before it goes on.
const MAX_WAITING_BYTES: u64 = 2 << 20;
/// See [`Store::erase_within`](crate::Store::erase_within).
const ERASE_WITHIN: Duration = Duration::from_secs(7 * 24 * 60 * 60);

/// One partition's share of the store. It has cache lines of its own, because each belongs to another worker.
#[repr(align(128))]
pub struct PartitionState {
    pub memory: Mutex<Memory>,
    /// Signalled when a group is unlocked.
    pub unlocked: Condvar,
    /// The stamp of the last batch, until a sync has taken it.
    pub unsynced_stamp: Mutex<Option<Stamp>>,
    /// Whether a peer is away or behind, and so will need this partition's old entries. It is `None` until the protocol has said.
    pub is_log_needed: Mutex<Option<bool>>,
    pub forecasts: Held,
    /// See [`Store::replacements`](crate::Store::replacements).
    pub replacements: [AtomicU32; 32],
}

/// An open store, without its threads.
pub struct Parts {
    pub format: Format,
    /// The [version](crate::version) that the next checkpoint writes.
    pub version: AtomicU32,
    pub limits: Limits,
    pub engine: Arc<Engine>,
    pub log: VoteLog,
    pub partitions: Box<[PartitionState]>,
    pub usage: Usage,
    /// Held for the whole of a checkpoint.
    pub checkpointing: Mutex<SavedMetadata>,
    /// The position in the log of the last cut.
    pub last_cut: AtomicU64,
    /// How much may be logged after that before the next checkpoint is due.
    pub replayed_bytes: AtomicU64,
    /// As in [`Backlog::most`](crate::engine::backlog::Backlog::most).
    pub most_unmerged: AtomicU64,
    pub retired: Mutex<Retired>,
    /// Shards whose space has yet to be freed. Each comes with the sequence number of the first tables that lack it. After a
    /// restart, the sweep finds them in the tables.
    pub forgotten: Mutex<BTreeMap<Shard, u64>>,
    /// The groups whose marks of damage have been taken back since the last durable checkpoint, and which a crash would
    /// bring back. Each comes with the number of cuts that there had been by then.
    pub mended: Mutex<BTreeMap<GroupId, u64>>,
    /// The position from which on the log has entries that a running backup may lack.
    pub backup_needs_log_from: Mutex<Option<u64>>,
    /// The age up to which the log is kept for the checks of open transactions, in seconds.
    pub retraced_log_age_s: AtomicU64,
    /// Whether the disk is so full that space matters more than history.
    pub is_short_of_room: AtomicBool,
    pub room: crate::room::Account,
    /// The time within which deleted data must leave the files.
    pub erase_within: Mutex<Duration>,
    pub moments: Mutex<Moments>,
    pub bases: Mutex<crate::bases::Bases>,
    /// See [`Store::erasure_held_up`](crate::Store::erasure_held_up).
    pub erasure_held_up: Mutex<Option<String>>,
    pub exports: Exports,
    /// Whether all peers read pages that are compressed with zstd.
    pub sends_zstd: AtomicBool,
    pub indexer: Indexer,
    pub suspects: Suspects,
    /// Wakes the maintenance thread.
    pub maintenance: Alarm,
    pub scrubber: ScrubberState,
    pub sweep: SweepState,
}

impl Parts {
    /// The count that a group shares with some others of its partition.
    pub fn replacements(&self, group: GroupId) -> &AtomicU32 {
        let counts = &self.partitions[self.partition_of(group).index()].replacements;
        &counts[usize::from(group.0[15]) % counts.len()]
    }

    /// Whether compaction is at work, and so far behind that checkpoints wait for it.
    pub fn is_compaction_overdue(&self) -> bool {
        self.engine.is_compacting() && self.engine.sizes().unmerged > self.most_unmerged.load(SeqCst)
    }

    /// The store as of its last checkpoint, whose log has this `salt`. It changes no file.
    pub fn load(engine: Engine, segments: SegmentLog, salt: u64, options: &Options) -> Result<Parts> {
        let (format, limits, engine) = (Format::of(options), Limits::new(options), Arc::new(engine));
        let tables = Tables::latest(&engine);
        let (saved, metadata) = SavedMetadata::load(tables.within(Reach::Sweep), format)?;
        let cache_bytes = options.cache_bytes / metadata.len();
        let partition = |metadata| {
            let windows = Windows::new(format.partitions);
            let memory =
                Mutex::new(Memory::new(format.shards, tables.clone(), metadata, cache_bytes, windows));
            let (unlocked, unsynced_stamp, is_log_needed, forecasts) = Default::default();
            let replacements = Default::default();
            PartitionState { memory, unlocked, unsynced_stamp, is_log_needed, forecasts, replacements }
        };
        Ok(Parts {
            format,
            version: quorate_protocol::version::OLDEST.into(),
            limits,
            log: VoteLog::new(segments, salt, format.partitions, limits.min_segment_bytes),
            partitions: metadata.into_iter().map(partition).collect(),
            engine,
            usage: Usage::new(limits),
            checkpointing: Mutex::new(saved),
            last_cut: AtomicU64::default(),
            replayed_bytes: limits.replayed_bytes.into(),
            most_unmerged: u64::MAX.into(),
            retired: Mutex::default(),
            forgotten: Mutex::default(),
            mended: Mutex::default(),
            backup_needs_log_from: Mutex::default(),
            retraced_log_age_s: AtomicU64::default(),
            is_short_of_room: AtomicBool::default(),
            room: Default::default(),
            erase_within: Mutex::new(ERASE_WITHIN),
            bases: Mutex::default(),
            moments: Mutex::new(Moments::new(Duration::ZERO)),
            erasure_held_up: Mutex::default(),
            exports: Exports::default(),
            sends_zstd: AtomicBool::default(),
            indexer: Indexer::default(),
            suspects: Suspects::default(),
            maintenance: Alarm::default(),
            scrubber: ScrubberState::default(),
            sweep: SweepState::default(),
        })
    }

    /// Raises the store's version, unless it is that high already. It is durable when this returns, and a checkpoint must follow.
    pub fn raise_version(&self, version: u32) -> Result<()> {
        if !self.engine.folder.is_nowhere() {
            crate::version::mark(&self.engine.folder.state(), version)?;
        }
        self.version.fetch_max(version, SeqCst);
        // Only the mark keeps out a release that would open packed tables, and then fail to read them.
        if is_packed_at(version) {
            self.engine.pack()?;
            self.sweep.alarm.ring();
        }
        Ok(())
    }

    /// The partition that holds a group.
    pub fn partition_of(&self, group: GroupId) -> Partition {
        group.shard(self.format.shards).partition(self.format.partitions)
    }

    /// Locks a partition's memory.
    pub fn memory(&self, partition: Partition) -> MutexGuard<'_, Memory> {
        self.partitions[partition.index()].memory.lock()
    }

    /// Locks the memory of a group's partition.
    pub fn memory_of(&self, group: GroupId) -> MutexGuard<'_, Memory> {
        self.memory(self.partition_of(group))
    }

    /// Locks each partition's memory, in order, when the iterator comes to it.
    pub fn memories(&self) -> impl Iterator<Item = MutexGuard<'_, Memory>> {
        self.partitions.iter().map(|partition| partition.memory.lock())
    }

    /// The history that a group's state points to.
    pub fn history(&self, group: GroupId, state: State) -> GroupHistory<'_> {
        GroupHistory { log: &self.log, partition: self.partition_of(group), group, state }
    }

    /// Makes all that has been logged durable.
    pub fn sync(&self) -> Result<()> {
        self.engine.write(|| self.log.sync(&self.engine))?;
        if self.log.synced().saturating_sub(self.last_cut.load(SeqCst)) > self.replayed_bytes.load(SeqCst) {
            self.usage.request_checkpoint();
        }
        if self.log.is_short_of_room() {
            self.maintenance.ring();
        }
        Ok(())
    }

    /// Syncs if much is waiting. Catch-up logs entries and pages, and may do so for long without a batch.
    pub fn sync_if_much_waits(&self) -> Result<()> {
        if self.log.waiting_bytes() > MAX_WAITING_BYTES { self.sync() } else { Ok(()) }
    }

    /// Changes RocksDB's settings at once, and asks for the checkpoint that must follow.
    pub fn change_settings(&self, settings: &Settings) -> Result<()> {
        self.engine.change_settings(settings).map(|()| self.usage.request_checkpoint())
    }

    /// A value that belongs to the whole node.
    pub fn node_value(&self, key: &[u8]) -> Option<Bytes> {
        self.memory(Partition(0)).metadata.node_values.get(key).cloned()
    }

    /// Sets such values, atomically. The next sync makes them durable.
    pub fn set_node_values(&self, values: impl IntoIterator<Item = (Vec<u8>, Vec<u8>)>) -> Result<()> {
        self.engine.check_writable()?;
        let logged = values.into_iter().map(|(key, value)| Logged::NodeValue(key.into(), value.into()));
        let (mut records, mut memory) = (Vec::from_iter(logged), self.memory(Partition(0)));
        self.log.append(Partition(0), &mut records, |record, at| memory.perform(record, at));
        Ok(())
    }
}
