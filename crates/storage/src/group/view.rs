//! One group at one moment.

use std::cell::Cell;
use std::ops::{ControlFlow, Range};
use std::sync::{Arc, Weak};

use bytes::Bytes;
use quorate_entity::{Meter, Rows, Visit, scan_changed};
use quorate_protocol::{GroupId, Head, Slot};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use xxhash_rust::xxh3::Xxh3Default;

use super::record::{ALL_KEYS, GroupRecord};
use super::seal;
use super::undo::earlier;
use super::write::GroupWrite;
use crate::engine::layout::{self, Family, ROW_PREFIX_LEN, State};
use crate::engine::reader::{Reach, Tables};
use crate::memory::Memory;
use crate::memory::changed_rows::{self, ChangedRows};
use crate::memory::row::Row;
use crate::parts::Parts;
use crate::{Error, Result};

/// A snapshot of a group. If the group has overflow rows, it keeps their recent changes in memory, and makes
/// compaction keep the old rows of *every* group, for as long as it is held.
#[derive(Clone)]
pub struct View {
    group: GroupId,
    record: GroupRecord,
    /// Not needed if all rows are in the record.
    overflow: Option<Overflow>,
    reach: Reach,
    /// If it shows an [earlier] state, the memory that the earlier rows take. Some of them only name the chunks that hold their entities.
    taken_back: Option<Arc<u64>>,
    /// It has let go of the steps of its unconfirmed slots, and must not pass for a state that has none.
    pub(super) is_only_for_reading: bool,
}

/// The three layers of a group's overflow rows. They are captured under one lock, because a checkpoint moves rows
/// from one to the next.
#[derive(Clone)]
struct Overflow {
    /// The newest first.
    changed: [ChangedRows; 2],
    tables: Arc<Tables>,
}

/// A group at one moment, whose record may have yet to be read.
#[derive(Clone)]
#[allow(clippy::large_enum_variant, reason = "the large one is the usual one")]
pub(crate) enum Captured {
    Warm(View),
    /// The group has not changed since these tables were written.
    Cold(GroupId, Arc<Tables>),
}

impl Memory {
    /// Captures a group as it is now. It does no I/O.
    pub(crate) fn capture(&self, group: GroupId, use_cache: bool) -> Captured {
        match use_cache.then(|| self.cached_record(group)).flatten() {
            Some(record) => Captured::Warm(self.view_of(group, record, Reach::Memory)),
            None => self.capture_with(group, self.changed_record(group)),
        }
    }

    /// A group's record, if the cache has it and it passes its check. One that fails may still be sound in the tables.
    fn cached_record(&self, group: GroupId) -> Option<&GroupRecord> {
        let record = &self.cache.get(&group)?.record;
        record.prefetch();
        record.is_sound().then_some(record)
    }

    /// Captures what a group's mark of damage hides: the group as it was when the mark was set.
    pub(crate) fn capture_beneath_mark(&self, group: GroupId) -> Captured {
        self.capture_with(group, self.changed_record_beneath_mark(group))
    }

    pub(crate) fn capture_with(&self, group: GroupId, record: Option<GroupRecord>) -> Captured {
        let Some(record) = record else { return Captured::Cold(group, self.tables.clone()) };
        Captured::Warm(self.view_of(group, &record, Reach::Memory))
    }

    #[inline]
    fn view_of(&self, group: GroupId, record: &GroupRecord, reach: Reach) -> View {
        let overflow = (!record.overflow().is_empty()).then(|| Overflow {
            changed: self.changed_rows(group, record.state.generation),
            tables: self.tables.clone(),
        });
        View { group, record: record.clone(), overflow, reach, taken_back: None, is_only_for_reading: false }
    }
}

impl Captured {
    /// As [`View::only_for_reading`].
    pub fn only_for_reading(self) -> Captured {
        if let Captured::Warm(view) = self { Captured::Warm(view.only_for_reading()) } else { self }
    }

    /// Reads the record, if that is necessary.
    pub fn into_view(self, reach: Reach) -> Result<View> {
        match self {
            Captured::Warm(view) => Ok(View { reach, ..view }),
            Captured::Cold(group, tables) => {
                let record = tables.within(reach).record(group)?;
                let overflow =
                    (!record.overflow().is_empty()).then(|| Overflow { changed: Default::default(), tables });
                Ok(View { group, record, overflow, reach, taken_back: None, is_only_for_reading: false })
            }
        }
    }
}

/// What replicas that have applied equally far must agree on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checksum {
    pub applied: Slot,
    /// Of every entry ever applied, in order, and of who the readers now are.
    pub log: u64,
    /// Of the rows as they are stored, but for indexes, which each replica builds for itself.
    pub rows: u64,
}

impl View {
    pub(crate) fn new(parts: &Parts, group: GroupId, reach: Reach) -> Result<View> {
        // A sweep is to see what the disk holds, and to leave the cache as it is.
        let use_cache = reach != Reach::Sweep;
        let memory = parts.memory_of(group);
        let captured = match use_cache.then(|| memory.cached_record(group)).flatten() {
            Some(record) if !record.state.is_damaged => return Ok(memory.view_of(group, record, reach)),
            _ => memory.capture(group, use_cache),
        };
        drop(memory);
        let read_from = match &captured {
            Captured::Cold(_, tables) if use_cache => Some(tables.clone()),
            _ => None,
        };
        let view = captured.into_view(reach)?;
        if !view.record.is_sound() && !view.record.state.is_damaged {
            parts.engine.findings.report_read(group, "");
            return Err(seal::broken());
        }
        if let Some(tables) = read_from {
            parts.memory_of(group).offer(&tables, group, Some(&view.record), None);
        }
        view.unless_damaged()
    }

    /// Refuses a group that is marked as damaged. Only the holder of a group's lock ever gets a view of such a one.
    pub(crate) fn unless_damaged(self) -> Result<View> {
        match self.record.state.is_damaged {
            true => Err(Error::GroupDamaged(
                "some of its rows were in a bad block, or failed their checksums".into(),
            )),
            false => Ok(self),
        }
    }

    /// A group as it is before its first slot.
    pub(crate) fn empty(group: GroupId) -> View {
        View {
            group,
            record: GroupRecord::default(),
            overflow: None,
            reach: Reach::Disk,
            taken_back: None,
            is_only_for_reading: false,
        }
    }

    /// The group that it shows.
    pub fn group(&self) -> GroupId {
        self.group
    }

    /// How far the group's log had been applied.
    pub fn head(&self) -> Head {
        self.record.state.head
    }

    /// The same moment, with another reach.
    #[must_use]
    pub fn reaching(&self, reach: Reach) -> View {
        View { reach, ..self.clone() }
    }

    /// The same moment, to be kept for long. It holds no more than its record's rows, and [cannot be taken back](crate::Store::last_confirmed).
    #[must_use]
    pub fn only_for_reading(mut self) -> View {
        (self.record.steps, self.is_only_for_reading) = (Default::default(), true);
        self
    }

    /// The view as a write that takes steps back would leave it.
    pub(crate) fn taken_back(&self, parts: &Parts, write: GroupWrite) -> View {
        let bytes = write.rows.iter().map(|edits| edits.bytes()).sum();
        View { taken_back: Some(Arc::new(bytes)), ..self.after(parts, &write) }
    }

    /// The view as a write would leave it.
    pub(super) fn after(&self, parts: &Parts, write: &GroupWrite) -> View {
        let mut overflow = self.overflow.clone().unwrap_or_else(|| {
            // The group had no overflow rows, so whatever the tables have by now is from later.
            let mut changed = <[ChangedRows; 2]>::default();
            changed[0].is_cleared = true;
            Overflow { changed, tables: parts.memory_of(self.group).tables.clone() }
        });
        let edits = &write.rows[self.record.state.generation.index()];
        overflow.changed[0] = overflow.changed[0].after(edits);
        let record = write.revised().clone();
        View { record, overflow: Some(overflow), taken_back: None, ..*self }
    }

    /// The memory that it holds for the rows of an earlier state. The store does not count that, and never asks for it back.
    pub fn taken_back_bytes(&self) -> u64 {
        self.taken_back.as_deref().copied().unwrap_or(0)
    }

    /// [`View::taken_back_bytes`], for as long as anybody holds this view or a clone of it.
    pub fn watch_taken_back_bytes(&self) -> Weak<u64> {
        self.taken_back.as_ref().map_or_else(Weak::new, Arc::downgrade)
    }

    /// Whether snapshot reads may be shown this earlier state of the group. They may not if it is older than a copy that has
    /// been replaced or damaged here, since clients may have read that.
    pub fn may_go_back_to(&self, earlier: &View) -> bool {
        earlier.head().applied >= self.record.state.replaced
    }

    /// Whether views keep too much memory alive, and this is among those that keep most. It goes on working, but
    /// whoever holds views for long must drop such ones, because applies are delayed if the memory keeps growing.
    pub fn is_burden(&self) -> bool {
        self.overflow.iter().flat_map(|overflow| &overflow.changed).any(ChangedRows::is_burden)
    }

    /// Reads the whole group.
    pub fn checksum(&self) -> Result<Checksum> {
        let mut rows = Xxh3Default::new();
        self.scan_from(&[], &mut |row, value| {
            if let Some(value) = quorate_entity::replicated_part(row, value) {
                for part in [row, value] {
                    rows.update(&(part.len() as u64).to_le_bytes());
                    rows.update(part);
                }
            }
            ControlFlow::Continue(())
        })?;
        let State { head, log_digest, .. } = self.record.state;
        Ok(Checksum {
            applied: head.applied,
            log: layout::chain(log_digest, &layout::encode(&head)),
            rows: rows.digest(),
        })
    }

    pub(crate) fn record(&self) -> &GroupRecord {
        &self.record
    }

    pub(crate) fn scan_from(&self, row: &[u8], visit: &mut Visit<'_>) -> Result<()> {
        self.scan(row..ALL_KEYS.end, false, visit)
    }

    /// The error for rows that have failed a check. The store then reads the group as it is now, and marks it if that
    /// fails too. A view without overflow rows cannot ask for that, but the next one of the same record does.
    fn broken(&self) -> Error {
        self.overflow.iter().for_each(|overflow| overflow.tables.report(self.group));
        seal::broken()
    }

    /// Reads all of the group, and fails if any of it is bad.
    pub(crate) fn check_whole(&self) -> Result<()> {
        self.check_record()?;
        self.record.steps.after(Slot(u64::MAX))?;
        self.scan_overflow(ALL_KEYS, false, &mut |_, _| ControlFlow::Continue(()))
    }

    pub(crate) fn check_record(&self) -> Result<()> {
        if self.record.is_sound() { Ok(()) } else { Err(self.broken()) }
    }

    /// The value of an overflow row that has been found.
    pub(super) fn open(&self, row: &Row) -> Result<Option<Bytes>> {
        row.open().map_err(|_| self.broken())
    }

    /// The value of a row, without a check of the record. If only the tables can have it, `stored` is given the way to fetch it.
    pub(super) fn get_unchecked(
        &self,
        key: &[u8],
        stored: impl FnOnce(&dyn Fn() -> Result<Row>) -> Result<Option<Bytes>>,
    ) -> Result<Option<Bytes>> {
        let Overflow { changed, tables } = match (self.record.get(key), &self.overflow) {
            (None, Some(overflow)) if self.record.may_overflow(key) => overflow,
            (row, _) => return Ok(row),
        };
        for rows in changed {
            match rows.get(key).map_err(|_| self.broken())? {
                Some(row) => return self.open(row),
                None if rows.is_cleared => return Ok(None),
                None => {}
            }
        }
        stored(&|| tables.within(self.reach).row(self.group, self.record.state.generation, key))
    }

    fn key(&self, row: &[u8]) -> Vec<u8> {
        layout::row_key(self.group, self.record.state.generation, row)
    }

    /// Visits those of the rows in `range` that are not in the record.
    pub(crate) fn scan_overflow(
        &self,
        range: Range<&[u8]>,
        reverse: bool,
        visit: &mut Visit<'_>,
    ) -> Result<()> {
        self.scan_beyond_record(range, reverse, None, visit)
    }

    fn scan_all(
        &self,
        range: Range<&[u8]>,
        reverse: bool,
        meter: Option<&Meter>,
        visit: &mut Visit<'_>,
    ) -> Result<()> {
        if self.taken_back.is_none() {
            return self.scan_stored(range, reverse, meter, visit);
        }
        let mut result = Ok(());
        self.scan_stored(
            range,
            reverse,
            meter,
            &mut |key, value| match earlier::in_chunk(self, key, value) {
                Ok(entity) => visit(key, entity.as_deref().unwrap_or(value)),
                Err(error) => {
                    result = Err(error);
                    ControlFlow::Break(())
                }
            },
        )?;
        result
    }

    fn scan_stored(
        &self,
        range: Range<&[u8]>,
        reverse: bool,
        meter: Option<&Meter>,
        visit: &mut Visit<'_>,
    ) -> Result<()> {
        self.check_record()?;
        let within = self.record.rows().filter(|(key, _)| range.contains(key));
        let mut in_record: Vec<_> = within.map(|(key, value)| (key, Some(value))).collect();
        if reverse {
            in_record.reverse();
        }
        let beyond = |visit: &mut Visit<'_>| self.scan_beyond_record(range, reverse, meter, visit);
        scan_changed(in_record.into_iter(), reverse, meter, visit, beyond)
    }

    fn scan_beyond_record(
        &self,
        range: Range<&[u8]>,
        reverse: bool,
        meter: Option<&Meter>,
        visit: &mut Visit<'_>,
    ) -> Result<()> {
        if range.is_empty() {
            return Ok(());
        }
        self.check_record()?;
        let span = self.record.overflow();
        let range = range.start.max(span.start)..range.end.min(span.end);
        match &self.overflow {
            Some(Overflow { changed, tables })
                if !range.is_empty() && self.record.may_overflow_in(&range) =>
            {
                let is_broken = Cell::new(false);
                let mut visit = |key: &[u8], sealed: &[u8]| match seal::open(key, sealed) {
                    Some(value) if !is_broken.get() => visit(key, value),
                    _ => {
                        is_broken.set(true);
                        ControlFlow::Break(())
                    }
                };
                let (mut runs, mut tables) = (SmallVec::<[&[Row]; 4]>::new(), Some(&**tables));
                for rows in changed {
                    runs.extend(rows.runs().map_err(|_| self.broken())?);
                    if rows.is_cleared {
                        tables = None;
                        break;
                    }
                }
                self.scan_layers(&runs, tables, range, reverse, (&is_broken, meter), &mut visit)?;
                if is_broken.get() { Err(self.broken()) } else { Ok(()) }
            }
            _ => Ok(()),
        }
    }

    fn scan_layers(
        &self,
        runs: &[&[Row]],
        tables: Option<&Tables>,
        range: Range<&[u8]>,
        reverse: bool,
        (is_broken, meter): (&Cell<bool>, Option<&Meter>),
        visit: &mut Visit<'_>,
    ) -> Result<()> {
        let Some((newest, older)) = runs.split_first() else {
            let Some(tables) = tables else { return Ok(()) };
            let span = self.key(range.start)..self.key(range.end);
            let mut visit = |key: &[u8], value: &[u8]| Ok(visit(&key[ROW_PREFIX_LEN..], value));
            let reader = tables.within(self.reach);
            return match meter {
                Some(meter) => reader.scan_metered(Family::Rows, span, reverse, meter, &mut visit),
                None => reader.scan(Family::Rows, span, reverse, &mut visit),
            };
        };
        let below = |visit: &mut Visit<'_>| {
            self.scan_layers(older, tables, range.clone(), reverse, (is_broken, meter), visit)
        };
        match changed_rows::within(newest, range.clone(), reverse, is_broken).map_err(|_| self.broken())? {
            Some(changes) => scan_changed(changes, reverse, meter, visit, below),
            None => below(visit),
        }
    }
}

impl Rows for View {
    type Error = Error;

    fn get(&self, key: &[u8]) -> Result<Option<Bytes>> {
        self.check_record()?;
        let row = self.get_unchecked(key, |fetch| self.open(&fetch()?))?;
        match &row {
            Some(value) if self.taken_back.is_some() => Ok(earlier::in_chunk(self, key, value)?.or(row)),
            _ => Ok(row),
        }
    }

    fn scan(&self, range: Range<&[u8]>, reverse: bool, visit: &mut Visit<'_>) -> Result<()> {
        self.scan_all(range, reverse, None, visit)
    }

    fn scan_metered(
        &self,
        range: Range<&[u8]>,
        reverse: bool,
        meter: &Meter,
        visit: &mut Visit<'_>,
    ) -> Result<()> {
        self.scan_all(range, reverse, Some(meter), visit)
    }
}
