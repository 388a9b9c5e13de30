//! The record of recent changes, read into memory, so that a hot group's queries are quick to check.
//!
//! In a calendar that takes 5,000 bookings a second, each booking's query is a thousand changes old.
//! To load and match a thousand entities for each would take five cores. So the window remembers, for
//! each changed entity, the range of its values under each property that a query has asked about. Most
//! changes are then ruled out by comparing two numbers.
//!
//! The window is only a cache, and a replica may begin any entry with an empty one. So what it returns,
//! the order in which it does, and what it charges to transactions and entries do not depend on what
//! it holds: a range is charged at its first use in each entry, whether or not it had to be worked out.

use std::cell::Cell;
use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, HashMap};

use quorate_protocol::Slot;

use super::budget::{Budget, Interrupt, Work};
use super::recent::RecentChanges;
use crate::indexed::each_value;
use crate::query::{UNITS_PER_WORK, ValueRange};
use crate::stored::Stored;
use crate::{Corrupt, Meter, Rows, layout, ordered};

/// About what a change or a range takes in memory, beside its key.
const ITEM_BYTES: usize = 640;
/// What a transaction is charged for a range, beside the entity's values. A deleted entity has neither
/// values nor bytes, so only this bounds how many ranges one transaction makes a replica find and hold.
const WORK_PER_RANGE_FOUND: Work = 512;
/// A window with fewer changes is not kept between applies, because it is quick to read again.
const MIN_KEPT_CHANGES: usize = 32;
/// A window with more bytes is not kept either, because it is not worth its memory.
const MAX_KEPT_BYTES: usize = 12 << 20;

/// A group's latest changes. [`apply`](crate::apply) keeps it up to date, so it may be used again for
/// the next entries of the same copy of the group, and for nothing else.
#[derive(Debug, Default)]
pub struct Window {
    /// It holds the last change of every entity that has changed after this slot.
    since: Option<Slot>,
    changes: BTreeMap<(Slot, Vec<u8>), Change>,
    slots: HashMap<Vec<u8>, Slot>,
    names: HashMap<Vec<u8>, NameId>,
    /// About how much memory it takes.
    bytes: usize,
}

/// Stands for a property's name, or for a kind's prefix, within one window.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct NameId(usize);

/// What is known of one changed entity, as it is now.
#[derive(Debug)]
struct Change {
    kind: NameId,
    /// The length of the kind's prefix in its row's key.
    kind_length: usize,
    hash: [u8; 8],
    ranges: BTreeMap<NameId, CachedRange>,
}

/// One changed entity of a window.
pub struct Changed<'a> {
    /// The key of its row.
    pub row: &'a [u8],
    change: &'a mut Change,
    window_bytes: &'a Cell<usize>,
}

/// The range of one entity's values under one property.
#[derive(Clone, Copy, Debug)]
struct CachedRange {
    range: Option<ValueRange>,
    /// What it took to find out, and the last entry that was charged for that.
    loaded_bytes: usize,
    work: Work,
    charged_in: Slot,
}

impl Window {
    /// Whether it is worth keeping until the group's next entries.
    pub fn is_worth_keeping(&self) -> bool {
        self.changes.len() >= MIN_KEPT_CHANGES && self.bytes <= MAX_KEPT_BYTES
    }

    /// The number that stands for a property's name, or for a kind's prefix, in this window.
    pub(crate) fn name(&mut self, name: &[u8]) -> NameId {
        if !self.names.contains_key(name) {
            self.bytes += ITEM_BYTES + name.len();
            self.names.insert(name.to_owned(), NameId(self.names.len()));
        }
        self.names[name]
    }

    /// Each entity that has changed after `slot`, by slot and then by key. `None` if the record
    /// does not reach back so far.
    pub(crate) fn since<'a, R: Rows>(
        &'a mut self,
        record: &RecentChanges,
        rows: &R,
        slot: Slot,
        budget: &mut Budget,
    ) -> Result<Option<Vec<Changed<'a>>>, Interrupt<R::Error>> {
        if slot < record.floor() {
            return Ok(None);
        }
        if self.since.is_none_or(|since| slot < since) {
            // Transactions in one entry differ in age, so this reads further back than the first needs.
            let age = record.last_slot().since(slot);
            let since = record.floor().max(Slot(slot.0.saturating_sub(age)));
            for (written, row) in record.since(rows, since, budget)? {
                self.note(written, row)?;
            }
            self.since = Some(since);
        }
        let (changes, window_bytes) =
            (self.changes.range_mut((slot.next(), Vec::new())..), Cell::from_mut(&mut self.bytes));
        let mut changed = Vec::new();
        changes.for_each(|((_, row), change)| changed.push(Changed { row, change, window_bytes }));
        Ok(Some(changed))
    }

    /// Follows a transaction that has written or deleted these entities, and that `record` has noted.
    pub(super) fn follow(
        &mut self,
        record: &RecentChanges,
        slot: Slot,
        rows: &[&[u8]],
    ) -> Result<(), Corrupt> {
        let Some(since) = self.since.map(|since| since.max(record.floor())) else { return Ok(()) };
        self.since = Some(since);
        for &row in rows {
            self.remove(row);
            if slot > since {
                self.note(slot, row.to_vec())?;
            }
        }
        while let Some(((_, row), _)) =
            self.changes.first_key_value().filter(|((written, _), _)| *written <= since)
        {
            self.remove(&row.clone());
        }
        Ok(())
    }

    /// Adds a change, unless the entity has a later one.
    fn note(&mut self, slot: Slot, row: Vec<u8>) -> Result<(), Corrupt> {
        if self.slots.get(&row).is_some_and(|&known| known >= slot) {
            return Ok(());
        }
        self.remove(&row);
        let (prefix, _) = layout::split_entity_row(&row)?;
        let (kind, kind_length) = (self.name(prefix), prefix.len());
        let change = Change { kind, kind_length, hash: layout::row_hash(&row), ranges: BTreeMap::new() };
        self.bytes += ITEM_BYTES + 2 * row.len();
        self.slots.insert(row.clone(), slot);
        self.changes.insert((slot, row), change);
        Ok(())
    }

    fn remove(&mut self, row: &[u8]) {
        let Some((row, slot)) = self.slots.remove_entry(row) else { return };
        let key_bytes = 2 * row.len();
        let ranges = self.changes.remove(&(slot, row)).map_or(0, |change| change.ranges.len());
        self.bytes -= key_bytes + ITEM_BYTES * (1 + ranges);
    }
}

impl<'a> Changed<'a> {
    /// The number that stands for the entity's kind.
    pub fn kind(&self) -> NameId {
        self.change.kind
    }

    /// The entity's path within its group.
    pub fn path(&self) -> &'a [u8] {
        &self.row[self.change.kind_length..]
    }

    /// The [`layout::row_hash`] of its row.
    pub fn hash(&self) -> [u8; 8] {
        self.change.hash
    }

    /// The range of the entity's indexed values under a property, or `None` if it has none or is deleted.
    #[inline]
    pub(crate) fn range<R: Rows>(
        &mut self,
        rows: &R,
        (id, name): (NameId, &str),
        budget: &mut Budget,
    ) -> Result<Option<ValueRange>, Interrupt<R::Error>> {
        match self.change.ranges.get(&id) {
            Some(known) if known.charged_in == budget.slot() => Ok(known.range),
            _ => self.range_at_first_use(rows, (id, name), budget),
        }
    }

    #[inline(never)]
    fn range_at_first_use<R: Rows>(
        &mut self,
        rows: &R,
        (id, name): (NameId, &str),
        budget: &mut Budget,
    ) -> Result<Option<ValueRange>, Interrupt<R::Error>> {
        let known = match self.change.ranges.entry(id) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(vacant) => {
                let known = find_range(rows, self.row, name)?;
                budget.fill_cache(known.loaded_bytes, known.work)?;
                self.window_bytes.update(|bytes| bytes + ITEM_BYTES);
                vacant.insert(known)
            }
        };
        known.charged_in = budget.slot();
        budget.use_cache(known.loaded_bytes, WORK_PER_RANGE_FOUND + known.work)?;
        Ok(known.range)
    }
}

fn find_range<R: Rows>(rows: &R, row: &[u8], name: &str) -> Result<CachedRange, Interrupt<R::Error>> {
    let entity = rows.get(row).map_err(Interrupt::Failed)?;
    let (meter, mut range) = (Meter::allowing(u64::MAX), None);
    if let Some(entity) = &entity {
        each_value(Stored::parse(entity)?, &[name], &meter, &mut |found| {
            if let Some(value) = ordered::value(found.content) {
                range = Some(ValueRange::of(&value).with(range));
            }
        })?;
    }
    let (loaded_bytes, work) = (entity.map_or(0, |entity| entity.len()), meter.spent() / UNITS_PER_WORK);
    Ok(CachedRange { range, loaded_bytes, work, charged_in: Slot(0) })
}
