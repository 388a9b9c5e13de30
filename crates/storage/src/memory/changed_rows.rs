//! A group's overflow rows that have changed since a checkpoint.
//!
//! They are a chain of sorted runs that never change, the newest first. A write merges its rows with the runs that are not
//! much longer. So most groups have one short run, and a hot group has a few, each over twice as long as the one before it.

use std::cell::Cell;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use bytes::Bytes;
use quorate_entity::RowChange;
use quorate_protocol::prefetch;

use super::row::{self, Row};
use crate::Result;
use crate::group::seal;

/// A run of up to so many rows is merged with any write.
const SHORT_RUN: usize = 12;

/// Changes that are to be made to the overflow rows of one generation.
#[derive(Default, Hash)]
pub struct RowEdits {
    /// All rows are deleted first.
    pub clear: bool,
    /// No two have the same key.
    rows: Vec<Row>,
}

impl RowEdits {
    /// Adds rows to put and to delete. They are copied into one allocation, so they keep nothing else alive.
    pub fn extend(&mut self, changes: &[RowChange<'_>]) {
        let length = |&(key, value): &RowChange| key.len() + value.map_or(0, |it| it.len() + seal::BYTES);
        let mut packed = Vec::with_capacity(changes.iter().map(length).sum());
        for &(key, value) in changes {
            #[cfg(test)]
            crate::flips::before_checksum(key, value.unwrap_or_default());
            packed.extend_from_slice(key);
            if let Some(value) = value {
                packed.extend_from_slice(value);
                packed.extend_from_slice(&seal::of(key, value));
            }
        }
        let mut packed = Bytes::from(packed);
        self.rows.extend(changes.iter().map(|change| Row::new(change.0, packed.split_to(length(change)))));
    }

    /// The change to one row. The changes must have been added in the order of their keys.
    pub fn get(&self, key: &[u8]) -> Result<Option<&Row>> {
        row::find(&self.rows, key)
    }

    /// Checks every key and every value.
    pub fn is_sound(&self) -> bool {
        self.rows.iter().all(Row::is_sound)
    }

    /// Prefetches the first few.
    pub fn prefetch(&self) {
        self.rows.iter().take(SHORT_RUN).for_each(Row::prefetch);
    }

    /// Whether they change nothing.
    pub fn is_empty(&self) -> bool {
        !self.clear && self.rows.is_empty()
    }

    /// About how much memory they take as [`ChangedRows`].
    pub fn bytes(&self) -> u64 {
        self.rows.iter().map(Row::size).sum::<usize>() as u64
    }
}

struct Run {
    rows: Vec<Row>,
    older: Option<Arc<Run>>,
    /// All that was ever put in this run and the older ones. Rows that have been replaced count too, because a view may still hold them.
    bytes: u64,
}

/// A persistent map: a clone costs nothing and never changes, so a view can keep one while the group is written.
#[derive(Clone, Default)]
pub struct ChangedRows {
    /// The rows of older change sets and of the tables have all been deleted.
    pub is_cleared: bool,
    /// A key that had failed its check may have misled a merge. Every read then fails.
    is_spoiled: bool,
    newest: Option<Arc<Run>>,
    /// Shared by all versions of the map. It is set when views should let go of them.
    is_burden: Option<Arc<AtomicBool>>,
}

impl ChangedRows {
    /// The map as it is after these edits.
    #[must_use]
    pub fn after(&self, edits: &RowEdits) -> ChangedRows {
        let (mut rows, mut older) = (edits.rows.clone(), self.newest.as_ref().filter(|_| !edits.clear));
        let mut is_spoiled = self.is_spoiled && !edits.clear;
        older.into_iter().for_each(|run| run.rows.iter().take(SHORT_RUN).for_each(|row| prefetch(row.key())));
        rows.sort_by(|one, other| one.key().cmp(other.key()));
        while let Some(run) = older.filter(|run| run.rows.len() <= SHORT_RUN.max(2 * rows.len())) {
            let mut merged = Vec::with_capacity(rows.len() + run.rows.len());
            merged.extend(merge(rows.iter(), run.rows.iter()).cloned());
            is_spoiled |= !rows.iter().chain(&run.rows).all(Row::has_sound_key);
            (rows, older) = (merged, run.older.as_ref());
        }
        is_spoiled |= !edits.rows.iter().all(Row::has_sound_key);
        ChangedRows {
            is_cleared: self.is_cleared || edits.clear,
            is_spoiled,
            newest: Some(Arc::new(Run { rows, older: older.cloned(), bytes: self.bytes() + edits.bytes() })),
            is_burden: Some(self.is_burden.clone().unwrap_or_default()),
        }
    }

    /// The size of all the edits that have led to it.
    pub fn bytes(&self) -> u64 {
        self.newest.as_ref().map_or(0, |run| run.bytes)
    }

    fn chain(&self) -> impl Iterator<Item = &[Row]> {
        std::iter::successors(self.newest.as_deref(), |run| run.older.as_deref()).map(|run| &run.rows[..])
    }

    /// Prefetches the place of its newest run.
    pub fn prefetch(&self) {
        self.newest.as_deref().into_iter().for_each(prefetch);
    }

    /// Prefetches the list of that run's rows.
    pub fn prefetch_list(&self) {
        self.chain().take(1).for_each(prefetch);
    }

    /// Prefetches the first few of those rows.
    pub fn prefetch_rows(&self) {
        self.chain().take(1).flatten().take(SHORT_RUN).for_each(Row::prefetch);
    }

    /// Its runs, the newest first.
    pub fn runs(&self) -> Result<impl Iterator<Item = &[Row]>> {
        if self.is_spoiled { Err(seal::broken()) } else { Ok(self.chain()) }
    }

    /// Checks every key and every value.
    pub fn is_sound(&self) -> bool {
        !self.is_spoiled && self.chain().flatten().all(Row::is_sound)
    }

    /// Checks only the keys.
    pub fn has_sound_keys(&self) -> bool {
        !self.is_spoiled && self.chain().flatten().all(Row::has_sound_key)
    }

    /// The newest change of a row, if it has any.
    pub fn get(&self, key: &[u8]) -> Result<Option<&Row>> {
        self.runs()?.find_map(|run| row::find(run, key).transpose()).transpose()
    }

    /// Shows `visit` the newest change of each row, in order, with its seal. It checks nothing.
    pub fn each(&self, mut visit: impl FnMut(RowChange<'_>)) {
        let Some(newest) = &self.newest else { return };
        if newest.older.is_none() {
            return newest.rows.iter().for_each(|row| visit(row.as_change()));
        }
        let all = self.chain().fold(Vec::new(), |newer, run| merge(newer.into_iter(), run.iter()).collect());
        all.into_iter().for_each(|row| visit(row.as_change()));
    }

    /// Whether the store wants the memory of these rows back.
    pub fn is_burden(&self) -> bool {
        self.is_burden.as_ref().is_some_and(|flag| flag.load(Relaxed))
    }

    /// If a view holds a version of this map: its flag, which lives as long as any such view, and its size.
    pub fn pinned(&self) -> Option<(Weak<AtomicBool>, u64)> {
        let flag = self.is_burden.as_ref().filter(|flag| Arc::strong_count(flag) > 1)?;
        Some((Arc::downgrade(flag), self.bytes()))
    }
}

/// The rows of two runs in order, without the older ones that newer ones replace.
fn merge<'a>(
    newer: impl Iterator<Item = &'a Row>,
    older: impl Iterator<Item = &'a Row>,
) -> impl Iterator<Item = &'a Row> {
    let (mut newer, mut older) = (newer.peekable(), older.peekable());
    std::iter::from_fn(move || {
        let Some(&next) = newer.peek() else { return older.next() };
        match older.next_if(|row| row.key() <= next.key()) {
            Some(row) if row.key() != next.key() => Some(row),
            _ => newer.next(),
        }
    })
}

/// The changes of a run within a range, in the order of a scan, with their seals. If a key fails its
/// check, they end early and `is_broken` is set.
pub fn within<'a>(
    run: &'a [Row],
    range: Range<&[u8]>,
    reverse: bool,
    is_broken: &'a Cell<bool>,
) -> Result<Option<impl Iterator<Item = RowChange<'a>> + use<'a>>> {
    let found =
        run.get(row::place(run, range.start)?..row::place(run, range.end)?).ok_or_else(seal::broken)?;
    let mut rows = found.iter();
    let ordered = std::iter::from_fn(move || if reverse { rows.next_back() } else { rows.next() });
    let checked = ordered.map_while(move |row| {
        is_broken.set(is_broken.get() || !row.has_sound_key());
        (!is_broken.get()).then(|| row.as_change())
    });
    Ok((!found.is_empty()).then(|| checked.fuse()))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use super::*;

    #[test]
    fn every_version_goes_on_showing_what_a_map_would() {
        let mut rng = fastrand::Rng::with_seed(0);
        let mut versions = vec![(ChangedRows::default(), BTreeMap::new())];
        for turn in 0..400u16 {
            let (rows, mut model) = versions[versions.len() - 1].clone();
            let count = if rng.u8(..20) == 0 { 200 } else { rng.usize(..4) };
            let change = |_| (rng.u16(..600).to_be_bytes(), rng.bool().then_some(turn.to_be_bytes()));
            let changes = BTreeMap::from_iter((0..count).map(change));
            let mut edits = RowEdits { clear: rng.u8(..100) == 0, ..RowEdits::default() };
            let listed =
                changes.iter().rev().map(|(key, value)| (&key[..], value.as_ref().map(|it| &it[..])));
            edits.extend(&Vec::from_iter(listed));
            model.retain(|_, _| !edits.clear);
            model.extend(changes.into_iter().map(|(key, it)| (key.to_vec(), it.map(|it| it.to_vec()))));
            versions.push((rows.after(&edits), model));
        }
        for (rows, model) in versions {
            let mut all = Vec::new();
            rows.each(|(key, sealed)| all.push((key.to_vec(), sealed.map(|it| it[..2].to_vec()))));
            assert!(rows.is_sound() && rows.chain().count() <= 6 && all == Vec::from_iter(model.clone()));
            let key = rng.u16(..600).to_be_bytes();
            let found = rows.get(&key).unwrap().map(|row| row.open().unwrap().map(Vec::from));
            assert_eq!(found.as_ref(), model.get(&key[..]));
        }
    }
}
