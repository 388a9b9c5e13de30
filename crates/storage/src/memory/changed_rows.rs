//! A group's overflow rows that have changed since a checkpoint.

use std::ops::Bound::{Excluded, Included};
use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};

use bytes::Bytes;
use quorate_entity::RowChange;
use rpds::RedBlackTreeMapSync;

/// What the tree and the allocator take for each row.
const OVERHEAD_BYTES: usize = 160;

/// Changes that are to be made to the overflow rows of one generation.
#[derive(Default)]
pub struct RowEdits {
    /// All rows are deleted first.
    pub clear: bool,
    rows: Vec<(Bytes, Option<Bytes>)>,
}

impl RowEdits {
    /// Adds rows to put and to delete. They are copied into one allocation, so they keep nothing else alive.
    pub fn extend(&mut self, changes: &[RowChange<'_>]) {
        let parts = changes.iter().flat_map(|&(key, value)| [key, value.unwrap_or_default()]);
        let mut packed = Vec::with_capacity(parts.clone().map(<[u8]>::len).sum());
        parts.for_each(|part| packed.extend_from_slice(part));
        let mut packed = Bytes::from(packed);
        let mut take = |part: &[u8]| packed.split_to(part.len());
        self.rows.extend(changes.iter().map(|&(key, value)| (take(key), value.map(&mut take))));
    }

    /// Whether they change nothing.
    pub fn is_empty(&self) -> bool {
        !self.clear && self.rows.is_empty()
    }

    /// About how much memory they take as [`ChangedRows`].
    pub fn bytes(&self) -> u64 {
        let of = |(key, value): &(Bytes, Option<Bytes>)| {
            OVERHEAD_BYTES + key.len() + value.as_ref().map_or(0, Bytes::len)
        };
        self.rows.iter().map(of).sum::<usize>() as u64
    }
}

/// A persistent map: a clone costs nothing and never changes, so a view can keep one while the group is written.
#[derive(Clone)]
pub struct ChangedRows {
    /// The rows of older change sets and of the tables have all been deleted.
    pub is_cleared: bool,
    /// A deleted row has no value.
    rows: RedBlackTreeMapSync<Bytes, Option<Bytes>>,
    /// All that was ever put in. Rows that have been replaced count too, because a view may still hold them.
    bytes: u64,
    /// Shared by all versions of the map. It is set when views should let go of them.
    is_burden: Option<Arc<AtomicBool>>,
}

impl Default for ChangedRows {
    fn default() -> ChangedRows {
        ChangedRows { is_cleared: false, rows: RedBlackTreeMapSync::new_sync(), bytes: 0, is_burden: None }
    }
}

impl ChangedRows {
    /// The map as it is after these edits.
    #[must_use]
    pub fn after(&self, edits: &RowEdits) -> ChangedRows {
        let mut after = self.clone();
        if edits.clear {
            (after.is_cleared, after.rows) = (true, RedBlackTreeMapSync::new_sync());
        }
        for (key, value) in &edits.rows {
            after.rows.insert_mut(key.clone(), value.clone());
            after.is_burden.get_or_insert_default();
        }
        after.bytes += edits.bytes();
        after
    }

    /// `None` if the row has not changed, and `Some(None)` if it has been deleted.
    pub fn get(&self, key: &[u8]) -> Option<Option<Bytes>> {
        self.rows.get(key).cloned().or(self.is_cleared.then_some(None))
    }

    /// Whether no single row has changed.
    pub fn is_empty(&self) -> bool {
        self.rows.is_empty()
    }

    /// All changes, in order.
    pub fn all(&self) -> impl Iterator<Item = RowChange<'_>> {
        let rows = (!self.is_empty()).then(|| self.rows.iter());
        rows.into_iter().flatten().map(|(key, value)| (&key[..], value.as_deref()))
    }

    /// The changes within a range that is not empty, in the order of a scan.
    pub fn within<'a>(
        &'a self,
        range: Range<&'a [u8]>,
        reverse: bool,
    ) -> impl Iterator<Item = RowChange<'a>> {
        let mut rows = self.rows.range::<[u8], _>((Included(range.start), Excluded(range.end)));
        let ordered = std::iter::from_fn(move || if reverse { rows.next_back() } else { rows.next() });
        ordered.map(|(key, value)| (&key[..], value.as_deref()))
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
