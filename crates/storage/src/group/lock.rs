//! Changing a group's rows: one writer at a time, and without holding the partition's lock while it works.

use std::hash::{Hash, Hasher};
use std::time::{Duration, Instant};

use quorate_entity::{Changes, RowChange};
use quorate_protocol::{GroupId, Partition};

use super::record::GroupRecord;
use super::seal;
use super::undo::RecentSteps;
use super::view::{Captured, View};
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

/// A change to one group, which becomes visible all at once.
#[derive(Default)]
pub struct GroupWrite {
    /// The new record. Only a write that stages rows leaves the record as it is.
    pub record: Option<GroupRecord>,
    /// For each of the group's two generations.
    pub rows: [RowEdits; 2],
    /// The rows that differ afterwards. If this is `None` and there is a new record, any row may.
    pub changes: Option<Changes>,
    /// The write brings what is beneath a mark of damage forward, and leaves the mark as it is.
    pub is_beneath_mark: bool,
}

/// What is stored has checksums, and they stand for it.
impl Hash for GroupWrite {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        (&self.record, &self.rows, self.is_beneath_mark).hash(hasher);
    }
}

impl GroupWrite {
    /// The write that makes these changes to the rows of a group that has this record. Both are to be made [twice](seal::twice).
    pub(super) fn revising(record: &GroupRecord, changes: Changes) -> GroupWrite {
        let write = GroupWrite::packing(record, borrowed(&changes));
        GroupWrite { changes: Some(changes), ..write }
    }

    /// [`GroupWrite::revising`], for a caller that fills in [`GroupWrite::changes`] afterwards.
    pub(super) fn packing<'a>(
        record: &'a GroupRecord,
        changes: impl Iterator<Item = RowChange<'a>>,
    ) -> GroupWrite {
        let (revised, overflow) = record.revise(changes);
        let mut write = GroupWrite { record: Some(revised), ..GroupWrite::default() };
        write.rows[record.state.generation.index()].extend(&overflow);
        write
    }

    /// The same write, after which the record has these steps.
    pub(super) fn with_steps(mut self, steps: RecentSteps) -> GroupWrite {
        self.record.as_mut().expect("only a write with a record changes its steps").steps = steps;
        self
    }

    /// The write that leaves the rows of this record as they are, with the checksum that they have.
    pub fn unchanged(record: &GroupRecord) -> GroupWrite {
        GroupWrite { record: Some(record.clone()), changes: Some(Changes::new()), ..GroupWrite::default() }
    }

    /// The write for the changes that `change` makes of a view, if it has any to make. It is asked more than once.
    pub fn derived(
        view: &View,
        mut change: impl FnMut() -> Result<Option<Changes>>,
    ) -> Result<Option<GroupWrite>> {
        seal::twice(|| Ok(change()?.map(|changes| GroupWrite::revising(view.record(), changes))))
    }
}

pub(super) fn borrowed(changes: &Changes) -> impl Iterator<Item = RowChange<'_>> {
    changes.iter().map(|(key, row)| (&key[..], row.as_deref()))
}

/// The right to change one group. It is given up when this is committed or dropped.
pub struct GroupLock<'a> {
    parts: &'a Parts,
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
        log(&mut memory, record.as_mut());
        record.iter().for_each(|record| memory.note_unfinished(group, record, changed.as_ref()));

        let mut bytes = edits.iter().map(RowEdits::bytes).sum::<u64>() + size_of::<GroupChanges>() as u64;
        let shard = memory.shard_of(group);
        if let Some(state) = record.as_ref().map(|record| record.state).filter(|_| !is_beneath_mark) {
            memory.note_watched(group, changed.as_ref());
            memory.listings.note_write(group, changed.as_ref());
            memory.metadata.drop_votes_through(group, state.head.applied);
            memory.active.touch(shard, group).state = Some(state);
            memory.moved.get_mut(&shard).map(|moved| moved.insert(group));
            if state.is_damaged {
                // The group's last sound record stays, in case it can be read again.
                record = None;
                memory.metadata.damaged.entry(group).or_default().state = state;
                memory.cache.remove(&group);
            } else {
                memory.metadata.damaged.remove(&group);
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
        let freed = replaced.map_or(0, |it| it.size() + size_of::<GroupChanges>());
        for (old, new) in changes.rows.iter_mut().zip(rows) {
            if let Some(new) = new {
                *old = new;
            }
        }
        (changes.work, changes.is_in_use) = (changes.work + work, changes.is_in_use || is_in_use);
        let weight = if changes.work > SERIAL_WORK { parts.limits.replay_speedup } else { 1 };
        let least = if changed.as_ref().is_some_and(Changes::is_empty) { Duration::ZERO } else { MIN_WORK };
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
