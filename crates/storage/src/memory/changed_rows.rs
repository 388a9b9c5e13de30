//! A group's overflow rows that have changed since a checkpoint.
//!
//! Values are [sealed](seal), and are checked by whoever reads them. Keys are checked here, because a key that has
//! changed in memory misleads searches: its own row, or others, would seem not to have changed. A search that one key
//! has misled ends right beside that key, since it turns the same way at every node below it. So each search checks
//! the keys on both sides of where it ends.

use std::cell::Cell;
use std::ops::Bound::{Excluded, Included, Unbounded};
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use bytes::Bytes;
use quorate_entity::RowChange;
use rpds::RedBlackTreeMapSync;

use crate::Result;
use crate::engine::layout;
use crate::group::seal;

/// What the tree and the allocator take for each row.
const OVERHEAD_BYTES: usize = 160;

/// What has become of one row.
#[derive(Clone, Hash)]
struct Change {
    /// The value with its seal. A deleted row has none.
    sealed: Option<Bytes>,
    /// Of the key, and of whether the row is deleted.
    checksum: u64,
}

impl Change {
    fn new(key: &[u8], sealed: Option<Bytes>) -> Change {
        Change { checksum: layout::chain(sealed.is_some().into(), key), sealed }
    }
}

fn has_sound_key((key, change): (&Bytes, &Change)) -> bool {
    change.checksum == layout::chain(change.sealed.is_some().into(), key)
}

/// Changes that are to be made to the overflow rows of one generation.
#[derive(Default, Hash)]
pub struct RowEdits {
    /// All rows are deleted first.
    pub clear: bool,
    rows: Vec<(Bytes, Change)>,
}

impl RowEdits {
    /// Adds rows to put and to delete. They are copied into one allocation, so they keep nothing else alive.
    pub fn extend(&mut self, changes: &[RowChange<'_>]) {
        let sealed_length = |value: &[u8]| value.len() + seal::BYTES;
        let lengths = changes.iter().map(|&(key, value)| key.len() + value.map_or(0, sealed_length));
        let mut packed = Vec::with_capacity(lengths.sum());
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
        self.rows.extend(changes.iter().map(|&(key, value)| {
            let copy = packed.split_to(key.len());
            (copy, Change::new(key, value.map(|value| packed.split_to(sealed_length(value)))))
        }));
    }

    /// Whether they change nothing.
    pub fn is_empty(&self) -> bool {
        !self.clear && self.rows.is_empty()
    }

    /// About how much memory they take as [`ChangedRows`].
    pub fn bytes(&self) -> u64 {
        let of = |(key, change): &(Bytes, Change)| {
            OVERHEAD_BYTES + key.len() + change.sealed.as_ref().map_or(0, Bytes::len)
        };
        self.rows.iter().map(of).sum::<usize>() as u64
    }
}

/// A persistent map: a clone costs nothing and never changes, so a view can keep one while the group is written.
#[derive(Clone)]
pub struct ChangedRows {
    /// The rows of older change sets and of the tables have all been deleted.
    pub is_cleared: bool,
    rows: RedBlackTreeMapSync<Bytes, Change>,
    /// An edit has been left out, because a key had failed its check. Every read then fails.
    is_spoiled: bool,
    /// All that was ever put in. Rows that have been replaced count too, because a view may still hold them.
    bytes: u64,
    /// Shared by all versions of the map. It is set when views should let go of them.
    is_burden: Option<Arc<AtomicBool>>,
}

impl Default for ChangedRows {
    fn default() -> ChangedRows {
        let rows = RedBlackTreeMapSync::new_sync();
        ChangedRows { is_cleared: false, rows, is_spoiled: false, bytes: 0, is_burden: None }
    }
}

impl ChangedRows {
    /// The map as it is after these edits.
    #[must_use]
    pub fn after(&self, edits: &RowEdits) -> ChangedRows {
        let mut after = self.clone();
        if edits.clear {
            (after.is_cleared, after.is_spoiled, after.rows) = (true, false, RedBlackTreeMapSync::new_sync());
        }
        for (key, change) in &edits.rows {
            if has_sound_key((key, change)) && after.is_sound_around(key) {
                after.rows.insert_mut(key.clone(), change.clone());
            } else {
                after.is_spoiled = true;
            }
            after.is_burden.get_or_insert_default();
        }
        after.bytes += edits.bytes();
        after
    }

    /// Whether a search for this key ends where it should.
    fn is_sound_around(&self, key: &[u8]) -> bool {
        let before = || self.rows.range::<[u8], _>((Unbounded, Excluded(key))).next_back();
        let from = || self.rows.range::<[u8], _>((Included(key), Unbounded)).next();
        !self.is_spoiled && (self.rows.is_empty() || before().into_iter().chain(from()).all(has_sound_key))
    }

    /// Checks every key and every value.
    pub fn is_sound(&self) -> bool {
        let is_sound = |(key, change): (&Bytes, &Change)| {
            has_sound_key((key, change))
                && change.sealed.iter().all(|sealed| seal::open(key, sealed).is_some())
        };
        !self.is_spoiled && (self.rows.is_empty() || self.rows.iter().all(is_sound))
    }

    /// The sealed value. It is `None` if the row has not changed, and `Some(None)` if it has been deleted.
    pub fn get(&self, key: &[u8]) -> Result<Option<Option<Bytes>>> {
        let found = self.rows.get(key).map(|change| change.sealed.clone());
        self.is_sound_around(key).then(|| found.or(self.is_cleared.then_some(None))).ok_or_else(seal::broken)
    }

    /// Whether no single row has changed.
    pub fn is_empty(&self) -> bool {
        self.rows.is_empty() && !self.is_spoiled
    }

    /// All changes, in order, with their seals. It checks nothing.
    pub fn all(&self) -> impl Iterator<Item = RowChange<'_>> {
        let rows = (!self.is_empty()).then(|| self.rows.iter());
        rows.into_iter().flatten().map(|(key, change)| (&key[..], change.sealed.as_deref()))
    }

    /// The changes within a range that is not empty, in the order of a scan, with their seals. If a key fails its
    /// check, they end early and `is_broken` is set.
    pub fn within<'a>(
        &'a self,
        range: Range<&'a [u8]>,
        reverse: bool,
        is_broken: &'a Cell<bool>,
    ) -> impl Iterator<Item = RowChange<'a>> {
        // The far end is left open, so that the first key beyond it is checked too.
        let (near, bounds) = match reverse {
            true => (range.end, (Unbounded, Excluded(range.end))),
            false => (range.start, (Included(range.start), Unbounded)),
        };
        is_broken.set(is_broken.get() || !self.is_sound_around(near));
        let mut rows = self.rows.range::<[u8], _>(bounds);
        let ordered = std::iter::from_fn(move || if reverse { rows.next_back() } else { rows.next() });
        let checked = ordered.map_while(move |(key, change)| {
            is_broken.set(is_broken.get() || !has_sound_key((key, change)));
            (!is_broken.get() && range.contains(&&key[..])).then(|| (&key[..], change.sealed.as_deref()))
        });
        checked.fuse()
    }

    /// Whether the store wants the memory of these rows back.
    pub fn is_burden(&self) -> bool {
        self.is_burden.as_ref().is_some_and(|flag| flag.load(Relaxed))
    }

    /// If a view holds a version of this map: its flag, which lives as long as any such view, and its size.
    pub fn pinned(&self) -> Option<(Weak<AtomicBool>, u64)> {
        let flag = self.is_burden.as_ref().filter(|flag| Arc::strong_count(flag) > 1)?;
        Some((Arc::downgrade(flag), self.bytes))
    }
}
