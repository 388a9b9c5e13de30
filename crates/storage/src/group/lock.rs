//! Changing a group's rows: one writer at a time, and without holding the partition's lock while it works.

use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use quorate_protocol::{GroupId, Partition};

use super::record::GroupRecord;
use super::view::{Captured, View};
use super::write::{ChangedKeys, GroupWrite};
use crate::engine::reader::Reach;
use crate::memory::change_set::GroupChanges;
use crate::memory::changed_rows::{ChangedRows, RowEdits};
use crate::memory::usage::Class;
use crate::memory::{CachedGroup, Memory};
use crate::parts::Parts;
use crate::{Error, Result};

/// A restart finds nothing cached, so no change counts as less work than this.
const MIN_WORK: Duration = Duration::from_micros(100);
/// A restart replays groups side by side, but one group's changes one after the other. So once a group has taken
/// this long, its work counts as if it kept all of the restart's threads busy.
const SERIAL_WORK: Duration = Duration::from_millis(100);

/// The right to change one group. It is given up when this is committed or dropped.
pub struct GroupLock<'a> {
    pub parts: &'a Parts,
    pub partition: Partition,
    pub group: GroupId,
    /// The group's rows in the active change set, as of that many cuts. Nobody else can add to them.
    active_rows: [ChangedRows; 2],
    cuts: u64,
    /// Since when the holder has been working on this group.
    began: Instant,
    is_held: bool,
}

impl<'a> GroupLock<'a> {
    /// Locks a group, and returns a view of it and what `peek` takes from the partition's memory. If somebody else
    /// has the lock, it waits only if `wait` is set, and otherwise fails with [`Error::WouldBlock`].
    pub fn acquire<T>(
        parts: &'a Parts,
        group: GroupId,
        reach: Reach,
        wait: bool,
        peek: impl FnOnce(&mut Memory) -> Result<T>,
    ) -> Result<(GroupLock<'a>, View, T)> {
        let (lock, captured, peeked) = GroupLock::capture(parts, group, wait, peek)?;
        Ok((lock, captured.into_view(reach)?, peeked))
    }

    /// Waits for a group's lock, and returns its record, or what stands in for that if it cannot be read.
    pub fn acquire_record(parts: &'a Parts, group: GroupId) -> Result<(GroupLock<'a>, GroupRecord)> {
        match GroupLock::capture(parts, group, true, |_| Ok(()))? {
            (lock, Captured::Warm(view), ()) => Ok((lock, view.record().clone())),
            (lock, Captured::Cold(_, tables), ()) => {
                Ok((lock, tables.within(Reach::Sweep).record_or_head(group)?))
            }
        }
    }

    fn capture<T>(
        parts: &'a Parts,
        group: GroupId,
        wait: bool,
        peek: impl FnOnce(&mut Memory) -> Result<T>,
    ) -> Result<(GroupLock<'a>, Captured, T)> {
        let partition = parts.partition_of(group);
        let mut memory = parts.memory(partition);
        while memory.locked.contains_key(&group) {
            if !wait {
                return Err(Error::WouldBlock);
            }
            parts.partitions[partition.index()].unlocked.wait(&mut memory);
        }
        let peeked = peek(&mut memory)?;
        memory.locked.insert(group, false);
        let (captured, cuts) = (memory.capture(group, true), memory.cuts);
        let (changes, _) = memory.active.find(memory.shard_of(group), group);
        let active_rows = changes.map(|changes| changes.rows.clone()).unwrap_or_default();
        drop(memory);
        let lock =
            GroupLock { parts, partition, group, active_rows, cuts, began: Instant::now(), is_held: true };
        Ok((lock, captured, peeked))
    }

    /// How long the holder has had the lock.
    pub fn held_for(&self) -> Duration {
        self.began.elapsed()
    }

    /// Makes a write visible, which took `work` to decide. `log` runs first, under the same lock of the partition, so
    /// that the write and its records fall on one side of any cut. It may set the new record's pointers.
    /// Unless `is_in_use`, the group is not worth caching.
    pub fn commit(
        mut self,
        write: GroupWrite,
        (class, work): (Class, Duration),
        is_in_use: bool,
        log: impl FnOnce(&mut Memory, Option<&mut GroupRecord>),
    ) -> Result<()> {
        let (parts, group, GroupWrite { mut record, rows: edits, changes: changed, is_beneath_mark }) =
            (self.parts, self.group, write);
        // A large write takes milliseconds to sort in, so that is done outside the lock.
        let (mut memory, rows) = loop {
            let rows = [0, 1].map(|n| (!edits[n].is_empty()).then(|| self.active_rows[n].after(&edits[n])));
            let memory = parts.memory(self.partition);
            if memory.cuts == self.cuts {
                break (memory, rows);
            }
            (self.cuts, self.active_rows) = (memory.cuts, Default::default());
        };
        if self.release(&mut memory) {
            return Err(Error::Refused(format!(
                "the shard of group {group} was deleted while it was written"
            )));
        }
        let shard = memory.shard_of(group);
        let mut bytes = edits.iter().map(RowEdits::bytes).sum::<u64>();
        bytes +=
            if memory.active.find(shard, group).0.is_none() { size_of::<GroupChanges>() as u64 } else { 0 };
        log(&mut memory, record.as_mut());
        let known = changed.as_ref().filter(|keys| keys.is_sound());
        if let Some(record) = &record {
            let changes = known.zip(edits.get(record.state.generation.index()));
            memory.note_unfinished(group, record, changes);
            bytes += memory.note_due(group, record, changes) + memory.note_global(group, known);
            if !is_beneath_mark {
                memory.note_watched(group, record, changes);
                memory.note_owner(group, record, changes);
            }
        }

        if let Some(state) = record.as_ref().map(|record| record.state).filter(|_| !is_beneath_mark) {
            memory.listings.note_write(group, known);
            if known.is_none() {
                parts.replacements(group).fetch_add(1, SeqCst);
            }
            memory.metadata.drop_votes_through(group, state.head.applied);
            memory.active.touch(shard, group).state = Some(state);
            memory.moved.get_mut(&shard).map(|moved| moved.insert(group));
            if state.is_damaged {
                // The group's last sound record stays, in case it can be read again.
                record = None;
                memory.metadata.damaged.entry(group).or_default().state = state;
                memory.cache.remove(&group);
            } else if memory.metadata.damaged.remove(&group).is_some() {
                bytes += memory.note_strays(parts, group);
            }
        }
        if let Some(record) = record.as_ref().filter(|_| !is_beneath_mark) {
            let cached = memory.cache.peek_mut(&group).map(|mut cached| cached.record = record.clone());
            if cached.is_none() && is_in_use {
                memory.cache.insert(group, CachedGroup::new(record.clone()));
            }
        }
        bytes += record.as_ref().map_or(0, GroupRecord::size) as u64;
        let changes = memory.active.touch(shard, group);
        let replaced = record.and_then(|record| changes.record.replace(record));
        let freed = replaced.map_or(0, |it| it.size());
        for (old, new) in changes.rows.iter_mut().zip(rows) {
            if let Some(new) = new {
                *old = new;
            }
        }
        (changes.work, changes.is_in_use) = (changes.work + work, changes.is_in_use || is_in_use);
        let weight = if changes.work > SERIAL_WORK { parts.limits.replay_speedup } else { 1 };
        let least =
            if changed.as_ref().is_some_and(ChangedKeys::is_empty) { Duration::ZERO } else { MIN_WORK };
        parts.usage.add(class, bytes as i64 - freed as i64, (work * weight).max(least));
        Ok(())
    }

    /// Returns whether the group's shard was forgotten while the lock was held.
    fn release(&mut self, memory: &mut Memory) -> bool {
        self.is_held = false;
        self.parts.partitions[self.partition.index()].unlocked.notify_all();
        memory.locked.remove(&self.group).expect("the lock was held")
    }
}

impl Drop for GroupLock<'_> {
    fn drop(&mut self) {
        if self.is_held {
            self.release(&mut self.parts.memory(self.partition));
        }
    }
}
