//! A view as one apply reads it: each row is fetched from the tables once, and the record is checked once.

use std::cell::RefCell;
use std::ops::Range;

use bytes::Bytes;
use quorate_entity::{Rows, Visit};

use crate::memory::row::{self, Row};
use crate::{Error, Result, View};

/// A commit can read 512 MiB, and what is beyond these limits is fetched again.
const MAX_BYTES: usize = 8 << 20;
const MAX_ROWS: usize = 2048;

/// What has been fetched from the tables, with its checksums.
#[derive(Default)]
pub struct Fetched {
    rows: Vec<Row>,
    pub bytes: usize,
}

impl Fetched {
    fn keep(&mut self, row: Row) {
        if self.rows.len() < MAX_ROWS && self.bytes + row.size() <= MAX_BYTES {
            self.bytes += row.size();
            self.rows.insert(self.rows.partition_point(|it| it.key() < row.key()), row);
        }
    }

    /// Adds what the next entries have fetched.
    pub fn append(&mut self, later: Fetched) {
        later.rows.into_iter().for_each(|row| self.keep(row));
    }
}

/// Whatever is made of these rows may be used only once [`Reading::check`] has passed afterwards.
pub struct Reading<'a> {
    pub view: &'a View,
    fetched: RefCell<Fetched>,
}

impl<'a> Reading<'a> {
    /// `fetched` must be rows that this view has too.
    pub fn new(view: &'a View, fetched: Fetched) -> Reading<'a> {
        Reading { view, fetched: fetched.into() }
    }

    /// Fails if a bit of the record has flipped by now.
    pub fn check(&self) -> Result<()> {
        self.view.check_record()
    }

    pub fn into_fetched(self) -> Fetched {
        self.fetched.into_inner()
    }
}

impl Rows for Reading<'_> {
    type Error = Error;

    fn get(&self, key: &[u8]) -> Result<Option<Bytes>> {
        self.view.get_unchecked(key, |fetch| {
            let known =
                row::find(&self.fetched.borrow().rows, key).and_then(|it| it.map(Row::open).transpose());
            // A copy that has failed its check is simply fetched again.
            if let Ok(Some(value)) = known {
                return Ok(value);
            }
            let row = fetch()?;
            let value = self.view.open(&row)?;
            self.fetched.borrow_mut().keep(row);
            Ok(value)
        })
    }

    fn scan(&self, range: Range<&[u8]>, reverse: bool, visit: &mut Visit<'_>) -> Result<()> {
        self.view.scan(range, reverse, visit)
    }
}
