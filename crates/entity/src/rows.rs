//! What this crate needs of storage: one group's rows, in order.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included};
use std::ops::{ControlFlow, Range};

use bytes::Bytes;

use crate::Corrupt;
use crate::meter::{Meter, cost};
use crate::short_bytes::ShortBytes;

/// A function that is shown a row's key and value, and breaks to end the scan. It may call [`Rows::get`].
pub type Visit<'a> = dyn FnMut(&[u8], &[u8]) -> ControlFlow<()> + 'a;

/// One group's rows at one moment. No key is empty, and none starts with `0xff`.
pub trait Rows {
    /// The error of a read that fails. Rows that make no sense cause one too.
    type Error: From<Corrupt>;

    /// The value of the row with this key, if there is one.
    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, Self::Error>;

    /// Visits the rows in `range`, which is never empty, until `visit` breaks.
    fn scan(&self, range: Range<&[u8]>, reverse: bool, visit: &mut Visit<'_>) -> Result<(), Self::Error>;

    /// The same for a client's read. It charges `meter` for the deleted rows that it steps over, which `visit` never
    /// sees, and ends early if the meter stops. Replicas differ in which deleted rows they still have.
    fn scan_metered(
        &self,
        range: Range<&[u8]>,
        reverse: bool,
        _meter: &Meter,
        visit: &mut Visit<'_>,
    ) -> Result<(), Self::Error> {
        self.scan(range, reverse, visit)
    }
}

/// Rows to put (`Some`) and to delete (`None`), all in one atomic write.
pub type Changes = BTreeMap<Vec<u8>, Option<Bytes>>;

/// About how much memory one of the [`Changes`] takes, with its place in a tree.
pub fn memory_of_change(key: &[u8], row: &Option<Bytes>) -> usize {
    160 + key.len() + row.as_ref().map_or(0, Bytes::len)
}

/// One of [`Changes`], borrowed.
pub type RowChange<'a> = (&'a [u8], Option<&'a [u8]>);

/// A group held in memory, for tests and tools.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct MemoryRows(pub BTreeMap<Vec<u8>, Bytes>);

impl MemoryRows {
    /// Puts and deletes rows.
    pub fn write(&mut self, changes: Changes) {
        for (key, value) in changes {
            match value {
                Some(value) => self.0.insert(key, value),
                None => self.0.remove(&key),
            };
        }
    }
}

impl Rows for MemoryRows {
    type Error = Corrupt;

    fn get(&self, key: &[u8]) -> Result<Option<Bytes>, Corrupt> {
        Ok(self.0.get(key).cloned())
    }

    fn scan(&self, range: Range<&[u8]>, reverse: bool, visit: &mut Visit<'_>) -> Result<(), Corrupt> {
        let _ = within(&self.0, range, reverse).try_for_each(|(key, value)| visit(key, value));
        Ok(())
    }
}

/// The entries of `map` that a scan would visit.
pub fn within<'a, V>(
    map: &'a BTreeMap<Vec<u8>, V>,
    range: Range<&[u8]>,
    reverse: bool,
) -> impl Iterator<Item = (&'a Vec<u8>, &'a V)> + use<'a, V> {
    let mut entries = map.range::<[u8], _>((Included(range.start), Excluded(range.end)));
    std::iter::from_fn(move || if reverse { entries.next_back() } else { entries.next() })
}

/// Visits what `scan` finds, as it would be after `changes`, which come in the order of the scan. A `meter` is
/// charged for the deletions, and for the rows that the changes hide.
pub fn scan_changed<'a, E>(
    changes: impl Iterator<Item = RowChange<'a>>,
    reverse: bool,
    meter: Option<&Meter>,
    visit: &mut Visit<'_>,
    scan: impl FnOnce(&mut Visit<'_>) -> Result<(), E>,
) -> Result<(), E> {
    let mut changes = changes.peekable();
    let spend = |units| meter.map_or(ControlFlow::Continue(()), |meter| meter.spend(units));
    let mut show = |key: &[u8], value: Option<&[u8]>| match value {
        Some(value) => visit(key, value),
        None => spend(cost::DELETED + key.len() / 8),
    };
    let mut flow = ControlFlow::Continue(());
    scan(&mut |key, value| {
        let comes_first = |changed: &[u8]| if reverse { changed > key } else { changed < key };
        while let Some((changed, value)) = changes.next_if(|(changed, _)| comes_first(changed)) {
            flow = show(changed, value);
            flow?;
        }
        let replaced = changes.next_if(|(changed, _)| *changed == key);
        if replaced.is_some() {
            flow = spend(cost::HIDDEN + key.len() + value.len());
            flow?;
        }
        flow = show(key, replaced.map_or(Some(value), |(_, value)| value));
        flow
    })?;
    if flow.is_continue() {
        let _ = changes.try_for_each(|(key, value)| show(key, value));
    }
    Ok(())
}

/// [`Rows::scan`] for a range that may be empty, and a visitor that may fail.
pub(crate) fn try_scan<R: Rows>(
    rows: &R,
    range: &Range<ShortBytes>,
    reverse: bool,
    visit: impl FnMut(&[u8], &[u8]) -> Result<ControlFlow<()>, R::Error>,
) -> Result<(), R::Error> {
    try_visit(range, visit, |range, visit| rows.scan(range, reverse, visit))
}

/// The same for [`Rows::scan_metered`].
pub(crate) fn try_scan_metered<R: Rows>(
    rows: &R,
    range: &Range<ShortBytes>,
    reverse: bool,
    meter: &Meter,
    visit: impl FnMut(&[u8], &[u8]) -> Result<ControlFlow<()>, R::Error>,
) -> Result<(), R::Error> {
    try_visit(range, visit, |range, visit| rows.scan_metered(range, reverse, meter, visit))
}

fn try_visit<E>(
    range: &Range<ShortBytes>,
    mut visit: impl FnMut(&[u8], &[u8]) -> Result<ControlFlow<()>, E>,
    scan: impl FnOnce(Range<&[u8]>, &mut Visit<'_>) -> Result<(), E>,
) -> Result<(), E> {
    let mut result = Ok(());
    if !range.is_empty() {
        scan(&range.start[..]..&range.end[..], &mut |key, value| {
            visit(key, value).unwrap_or_else(|error| {
                result = Err(error);
                ControlFlow::Break(())
            })
        })?;
    }
    result
}

/// Continues if `more` is true, and otherwise breaks.
pub(crate) fn continue_if(more: bool) -> ControlFlow<()> {
    if more { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
}
