//! Checkpoints, which move the changes from memory into RocksDB, and so shorten what a restart must replay.
//!
//! The order of the steps is what makes a crash lose only a suffix of the changes:
//!
//! 1. With all partitions locked, the log's open frame is closed and the changes are frozen. That is the *cut*: the
//!    frozen changes are the effects of exactly the records before it.
//! 2. The log is synced up to the cut.
//! 3. Groups whose changed rows fail their checksums are marked as damaged, durably. The stopped groups of forgotten
//!    shards are kept aside.
//! 4. The changes, the metadata and the cut go to RocksDB in one batch, in the order of their keys. The metadata
//!    includes the undecided votes, so nothing before the cut is needed any more.
//! 5. Readers change over to the new tables, and the frozen changes are freed.
//! 6. RocksDB flushes all families atomically, and the cut is read back from its tables.
//! 7. Only then do the segments before the cut become old, so that they may be recycled.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed, Ordering::SeqCst};
use std::sync::{Arc, Weak, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use quorate_protocol::{GroupId, Shard};
use rocksdb::WriteBatch;

use crate::damage::{mark, owner};
use crate::engine::headroom::Claim;
use crate::engine::layout::{self, Family, Generation, State};
use crate::engine::pace::Job;
use crate::engine::reader::{Reach, Tables};
use crate::engine::row_cache::Following;
use crate::engine::settings;
use crate::group::record::GroupRecord;
use crate::group::undo;
use crate::memory::change_set::{ChangeSet, GroupChanges, Part, ShardChanges, in_turn};
use crate::memory::changed_rows::ChangedRows;
use crate::memory::metadata::{Metadata, SavedMetadata};
use crate::parts::Parts;
use crate::vote_log::{Cut, SPOILED_VOTE};
use crate::{Error, Result, diverged, moments};

/// After so many checkpoints in a row, whoever else waits for one gets a turn.
const MAX_IN_A_ROW: usize = 16;
/// How often it is asked, during a flush, whether the next checkpoint is due.
const LOOK_EVERY: Duration = Duration::from_millis(5);

/// Takes a checkpoint of all that has been made visible, and waits until it is durable. If it fails, nothing more is
/// written to the store.
pub fn take(parts: &Parts) -> Result<()> {
    let mut saved_metadata = parts.checkpointing.lock();
    flush(parts, &write(parts, &mut saved_metadata, &|| 0.0)?)
}

/// [`take`], and further checkpoints as long as each falls due before the last is durable. One is then written while the
/// one before it is flushed. Those steps take about as long as each other, and are what limits a node that is being refilled.
/// Nobody waits for these checkpoints, so they are [paced](crate::engine::pace).
pub fn take_while_due(parts: &Parts) -> Result<()> {
    let (mut saved_metadata, slack) = (parts.checkpointing.lock(), || parts.usage.slack());
    let mut written = write(parts, &mut saved_metadata, &slack)?;
    for _ in 0..MAX_IN_A_ROW {
        let next = thread::scope(|scope| {
            let (written, (flushed, result)) = (&written, mpsc::channel());
            let flusher = thread::Builder::new().name("store-flush".into());
            if flusher.spawn_scoped(scope, move || flushed.send(flush(parts, written))).is_err() {
                return flush(parts, written).map(|()| None);
            }
            while !parts.usage.is_due() {
                parts.engine.pacer.set_slack(Job::Flush, slack());
                if let Ok(flushed) = result.recv_timeout(LOOK_EVERY) {
                    return flushed.map(|()| None);
                }
            }
            // The caller may have to wait before the next, and lets others take their checkpoints meanwhile.
            if parts.is_short_of_room.load(SeqCst) || parts.is_compaction_overdue() {
                parts.engine.pacer.set_slack(Job::Flush, 0.0);
                parts.usage.alarm.ring();
                return result.recv().expect("a panic ends the process").map(|()| None);
            }
            let next = write(parts, &mut saved_metadata, &|| 0.0);
            result.recv().expect("a panic ends the process").and(next).map(Some)
        })?;
        let Some(next) = next else { return Ok(()) };
        written = next;
    }
    flush(parts, &written)
}

/// A checkpoint that readers see, and that is not durable yet.
struct Written {
    cut: Cut,
    /// How many cuts there have been, with this one.
    cuts: u64,
    /// As in [`Parts::forgotten`].
    forgotten: Vec<(Shard, u64)>,
    /// The room for its tables.
    _claim: Claim,
}

fn write(parts: &Parts, saved_metadata: &mut SavedMetadata, slack: &dyn Fn() -> f64) -> Result<Written> {
    let engine = &parts.engine;
    let rest = || {
        engine.pacer.set_slack(Job::Flush, slack());
        engine.pacer.rest(Job::Flush);
    };
    let (cut, frozen, bytes, cuts) = engine.write(|| {
        parts.log.sync_at_cut(engine, |close_frame| {
            let mut memories = Vec::from_iter(parts.memories());
            let (cut, bytes) = (close_frame(), parts.usage.note_cut());
            parts.last_cut.store(cut.position, SeqCst);
            let frozen: Vec<(Arc<ChangeSet>, Metadata)> =
                memories.iter_mut().map(|memory| (memory.freeze(), memory.metadata.clone())).collect();
            (cut, frozen, bytes, memories[0].cuts)
        })
    })?;

    let mut shards = Vec::from_iter(frozen.iter().flat_map(|(changes, _)| &changes.shards));
    shards.sort_unstable_by_key(|(shard, _)| **shard);
    let claim = engine.write(|| {
        for captured in frozen.iter().flat_map(|(changes, _)| &changes.to_keep_aside) {
            diverged::keep_aside(&engine.folder, captured.clone().into_view(Reach::Sweep))?;
        }
        let mut batch = WriteBatch::with_capacity_bytes(bytes as usize);
        // RocksDB inserts a run of ascending keys without searching, so each family is written in one go.
        for family in Family::KEYED_BY_GROUP {
            for (shard, changes) in &shards {
                add_shard(parts, &mut batch, family, **shard, changes);
                rest();
            }
        }
        shards
            .iter()
            .for_each(|(shard, changes)| crate::listed::add_shard(parts, &mut batch, **shard, changes));
        // Only a check that comes after the copy speaks for the copy.
        mark_broken_groups(parts, &shards)?;
        saved_metadata.update(frozen.iter().map(|(_, metadata)| metadata), &mut batch);
        // The log has these votes as they were cast, so a restart from the last checkpoint brings them back.
        let mut votes = frozen.iter().flat_map(|(_, metadata)| metadata.votes.values().flatten());
        if !votes.all(|it| quorate_entity::is_sealed(&it.vote.entry)) {
            return Err(Error::Io(SPOILED_VOTE.into()));
        }
        batch.put(layout::FORMAT, layout::encode(&(parts.version.load(SeqCst), parts.format)));
        batch.put(layout::CUT, layout::encode(&cut));
        // A table also has an index, which repeats a key of each block, and a filter.
        let claim = engine.claim(batch.size_in_bytes() as u64 / 2 * 3);
        engine.db.write_without_wal(batch)?;
        Ok(claim)
    })?;

    let tables = Tables::latest(engine);
    update_cached_rows(engine.rows.follow(tables.sequence), &shards);
    let groups = shards.iter().flat_map(|(_, changes)| changes.groups.values());
    let cleared = shards.iter().filter(|(_, changes)| changes.is_cleared);
    let forgotten = Vec::from_iter(cleared.map(|(shard, _)| (**shard, tables.sequence)));
    if !forgotten.is_empty() {
        parts.moments.lock().clear();
    }
    let slots = groups.clone().map(|changes| moments::slots_in(changes)).max().unwrap_or(0);
    parts.moments.lock().note(Instant::now(), cut.position, slots, tables.clone());
    let mut replaced = None;
    for mut memory in parts.memories() {
        (memory.frozen, replaced) = (None, Some(std::mem::replace(&mut memory.tables, tables.clone())));
    }
    let has_steps = |changes: &GroupChanges| changes.record.as_ref().is_some_and(undo::may_have_steps);
    let all = shards.iter().flat_map(|(_, changes)| &changes.groups);
    all.filter(|(_, changes)| has_steps(changes)).for_each(|(&group, _)| parts.suspects.add(group));
    let pinned = Vec::from_iter(groups.flat_map(|changes| &changes.rows).filter_map(|rows| rows.pinned()));
    drop(frozen);
    parts.usage.note_written();
    let mut retired = parts.retired.lock();
    retired.tables.extend(replaced);
    retired.rows.extend(pinned);
    retired.sweep(parts);
    drop(retired);
    rest();
    Ok(Written { cut, cuts, forgotten, _claim: claim })
}

fn flush(parts: &Parts, &Written { cut, cuts, ref forgotten, .. }: &Written) -> Result<()> {
    parts.engine.write(|| parts.engine.flush_through(cut))?;
    parts.mended.lock().retain(|_, cuts_before| *cuts_before >= cuts);
    parts.log.segments.retire_before(cut.position);
    if !forgotten.is_empty() {
        parts.forgotten.lock().extend(forgotten.iter().copied());
        parts.sweep.alarm.ring();
    }
    parts.maintenance.ring();
    Ok(())
}

fn all_groups<'a>(shards: &[(&Shard, &'a ShardChanges)]) -> Vec<(GroupId, &'a GroupChanges)> {
    shards.iter().flat_map(|(_, changes)| &changes.groups).map(|(group, it)| (*group, &**it)).collect()
}

fn update_cached_rows(cache: Following, shards: &[(&Shard, &ShardChanges)]) {
    if shards.iter().any(|(_, changes)| changes.is_cleared) {
        cache.clear(None);
    }
    for (group, changes) in in_turn(&all_groups(shards), &[Part::Rows]) {
        for (generation, rows) in Generation::BOTH.into_iter().zip(&changes.rows) {
            rows.each(|change| {
                if quorate_entity::is_entity(change.0) {
                    cache.change(group, generation, change, changes.is_in_use);
                }
            });
            // A key that has changed in memory would leave the old row of its own in the cache.
            if rows.is_cleared || !rows.has_sound_keys() {
                cache.clear(Some(group));
            }
        }
    }
}

/// [`take`], without waiting for compactions. A bad block may be holding those up, and it is only after a checkpoint
/// that they can get past it.
pub fn take_despite_backlog(parts: &Parts) -> Result<()> {
    parts.engine.change_settings(&settings::compacting(false))?;
    take(parts)?;
    parts.change_settings(&settings::compacting(true))
}

/// A value that has changed in memory takes its broken seal into the tables. But a row whose key has changed would only
/// be missing there, so its group must be marked before any reader, or any restart, can see these tables.
fn mark_broken_groups(parts: &Parts, shards: &[(&Shard, &ShardChanges)]) -> Result<()> {
    let mut has_marked = false;
    for (group, changes) in in_turn(&all_groups(shards), &[Part::Record, Part::Rows]) {
        if !changes.rows.iter().all(ChangedRows::is_sound) {
            mark::mark_if_present(parts, group, true)?;
            has_marked = true;
        } else if !changes.record.iter().all(GroupRecord::is_sound) {
            parts.engine.findings.report_read(group, "");
        }
    }
    if has_marked { parts.sync() } else { Ok(()) }
}

/// Adds one shard's changes to one family, in the order of their keys. No bad block can stop it.
fn add_shard(parts: &Parts, batch: &mut WriteBatch, family: Family, shard: Shard, changes: &ShardChanges) {
    let (engine, handle) = (&parts.engine, parts.engine.family(family));
    if changes.is_cleared {
        // A tombstone hides only what was written before it, so the shard's later changes stand.
        let (first, last) = shard.bounds(parts.format.shards);
        engine.delete_span(batch, family, &layout::group_span(first, last));
    }
    let needed = if matches!(family, Family::Rows) { Part::Rows } else { Part::Record };
    let (mut buffer, mut small) = (Vec::new(), [0; 128 + 2 * size_of::<State>()]);
    for (group, changes) in in_turn(&changes.sorted(), &[needed]) {
        match family {
            Family::Groups => {
                if let Some(state) = &changes.acceptor_state {
                    let value = postcard::to_slice(state, &mut small).expect("an acceptor state is small");
                    batch.put_cf(handle, layout::acceptor_key(group), value);
                }
                if let Some(state) = &changes.state {
                    let value = (state, owner::after(parts, group, changes));
                    let value = postcard::to_slice(&value, &mut small).expect("a state is small");
                    batch.put_cf(handle, layout::head_key(group), value);
                }
            }
            Family::Records => {
                if let Some(record) = &changes.record {
                    record.encode(&mut buffer);
                    batch.put_cf(handle, group.0, &buffer);
                }
            }
            Family::Rows => {
                for (generation, rows) in Generation::BOTH.into_iter().zip(&changes.rows) {
                    if rows.is_cleared {
                        engine.delete_span(batch, family, &layout::row_span(group, generation));
                    }
                    rows.each(|(row, value)| {
                        buffer.clear();
                        buffer.extend_from_slice(&layout::row_prefix(group, generation));
                        buffer.extend_from_slice(row);
                        match value {
                            Some(value) => batch.put_cf(handle, &buffer, value),
                            None => batch.delete_cf(handle, &buffer),
                        }
                    });
                }
            }
            Family::Meta => unreachable!("it is not keyed by group"),
        }
    }
}

/// What views keep alive of the time before the last checkpoint.
#[derive(Default)]
pub struct Retired {
    /// Releasing a snapshot takes RocksDB's mutex, so the last reference to each is kept here, and not by a worker.
    tables: Vec<Arc<Tables>>,
    /// The flags by which views of changed rows are told to go, each with the size of those rows.
    rows: Vec<(Weak<AtomicBool>, u64)>,
}

impl Retired {
    /// Lets go of what no view needs any more. If too many rows are left, the views that keep most are marked as
    /// burdens. Returns whether anything is left.
    pub fn sweep(&mut self, parts: &Parts) -> bool {
        self.tables.retain(|tables| Arc::strong_count(tables) > 1);
        self.rows.retain(|(flag, _)| flag.strong_count() > 0);
        self.rows.sort_unstable_by_key(|(_, bytes)| *bytes);
        let mut total = 0;
        for (flag, bytes) in &self.rows {
            total += bytes;
            if let Some(flag) = flag.upgrade().filter(|_| total > parts.limits.pinned_bytes) {
                flag.store(true, Relaxed);
            }
        }
        parts.usage.note_pinned(total);
        !self.tables.is_empty() || !self.rows.is_empty()
    }
}
