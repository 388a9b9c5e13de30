//! A group's rows, wherever they are: in its front, or behind it.

use std::ops::Range;

use bytes::Bytes;
use quorate_entity::{Changes, RowChange, Rows, Visit, scan_changed};
use quorate_protocol::GroupId;
use rocksdb::WriteBatch;

use crate::engine::Reader;
use crate::front::Front;
use crate::layout::{self, Family, Generation, ROW_PREFIX_LEN};
use crate::{Error, Result};

/// `reader` must show the moment of `front`. Whoever holds the group's lock needs no snapshot for that.
pub struct GroupRows<'a> {
    pub reader: Reader<'a>,
    pub group: GroupId,
    pub front: &'a Front,
}

impl GroupRows<'_> {
    fn key(&self, row: &[u8]) -> Vec<u8> {
        layout::row_key(self.group, self.front.state.generation, row)
    }

    /// Visits those of the rows in `range` that are not in the front.
    pub fn scan_behind(&self, range: Range<&[u8]>, reverse: bool, visit: &mut Visit<'_>) -> Result<()> {
        let behind = self.front.behind();
        let range = range.start.max(behind.start)..range.end.min(behind.end);
        if range.is_empty() {
            return Ok(());
        }
        let span = self.key(range.start)..self.key(range.end);
        self.reader
            .scan(Family::Rows, span, reverse, &mut |key, value| Ok(visit(&key[ROW_PREFIX_LEN..], value)))
    }

    /// Adds what changes behind the front to `batch`. The new front must be committed with it.
    #[must_use]
    pub fn revise(&self, batch: &mut WriteBatch, changes: &Changes) -> Front {
        let (front, passed) = self.front.revise(changes.iter().map(|(key, row)| (&key[..], row.as_deref())));
        self.write_behind(batch, front.state.generation, passed);
        front
    }

    pub fn write_behind<'a>(
        &self,
        batch: &mut WriteBatch,
        generation: Generation,
        changes: impl IntoIterator<Item = RowChange<'a>>,
    ) {
        let family = self.reader.engine.family(Family::Rows);
        for (row, value) in changes {
            let key = layout::row_key(self.group, generation, row);
            match value {
                Some(value) => batch.put_cf(family, key, value),
                None => batch.delete_cf(family, key),
            }
        }
    }
}

impl Rows for GroupRows<'_> {
    type Error = Error;

    fn get(&self, key: &[u8]) -> Result<Option<Bytes>> {
        match self.front.get(key) {
            None if self.front.behind().contains(&key) => {
                self.reader.get(Family::Rows, &self.key(key), Bytes::copy_from_slice)
            }
            row => Ok(row),
        }
    }

    fn scan(&self, range: Range<&[u8]>, reverse: bool, visit: &mut Visit<'_>) -> Result<()> {
        let within = self.front.rows().filter(|(key, _)| range.contains(key));
        let mut in_front: Vec<_> = within.map(|(key, value)| (key, Some(value))).collect();
        if reverse {
            in_front.reverse();
        }
        scan_changed(in_front.into_iter(), reverse, visit, |visit| self.scan_behind(range, reverse, visit))
    }
}
