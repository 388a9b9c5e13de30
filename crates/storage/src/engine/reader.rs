//! Reading RocksDB. Every read goes through a snapshot that was taken just after a checkpoint.

use std::ops::{ControlFlow, Range};
use std::sync::Arc;

use bytes::Bytes;
use quorate_entity::Meter;
use quorate_protocol::{AcceptorState, GroupId};
use rocksdb::{ReadOptions, ReadTier, Snapshot};
use serde::de::DeserializeOwned;

use super::Engine;
use super::layout::{self, Family, Generation, State};
use crate::group::record::GroupRecord;
use crate::memory::row::Row;
use crate::{Error, Result};

const MAX_ROWS_FROM_MEMORY: usize = 1000;
/// So many deletions and old versions between two rows take about as long as a row does, and are not charged.
const FREE_DEAD_VERSIONS: usize = 32;
/// What RocksDB says when it has stepped over as many of those as it was allowed to.
const TOO_MANY_SKIPPED: &str = "Too many internal keys skipped";

/// Where a read may look.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reach {
    /// Never blocks: fails with [`Error::WouldBlock`] unless all that it needs is cached, and
    /// its scans are short.
    Memory,
    /// Memory first, and then the disk. What is read is cached.
    Disk,
    /// The disk, leaving the cache as it is: for bulk work, which would push out what clients read.
    Sweep,
}

/// Is shown a key and its value, and says whether to go on.
pub type Visit<'a> = &'a mut dyn FnMut(&[u8], &[u8]) -> Result<ControlFlow<()>>;

self_cell::self_cell!(
    struct OwnedSnapshot {
        owner: Arc<Engine>,
        #[covariant]
        dependent: Snapshot,
    }
);

/// RocksDB's contents as of one checkpoint. Only checkpoints write to RocksDB, so all readers between two of
/// them share one of these, and none has to take RocksDB's mutex for a snapshot of its own.
pub struct Tables {
    /// For gets, by [`Reach`].
    options: [ReadOptions; 3],
    snapshot: OwnedSnapshot,
    /// RocksDB's sequence number, which grows with every checkpoint.
    pub sequence: u64,
}

impl Tables {
    /// What RocksDB holds now.
    pub fn latest(engine: &Arc<Engine>) -> Arc<Tables> {
        let snapshot = OwnedSnapshot::new(engine.clone(), |engine| engine.db.snapshot());
        let options = [Reach::Memory, Reach::Disk, Reach::Sweep].map(|reach| options(&snapshot, reach));
        Arc::new(Tables { options, snapshot, sequence: engine.db.latest_sequence_number() })
    }

    /// Has the store look into a group in which a row has failed its checksum.
    pub fn report(&self, group: GroupId) {
        self.snapshot.borrow_owner().findings.report_read(group, "");
    }

    /// A way to read them.
    pub fn within(&self, reach: Reach) -> Reader<'_> {
        Reader { engine: self.snapshot.borrow_owner(), tables: self, reach }
    }
}

fn options(snapshot: &OwnedSnapshot, reach: Reach) -> ReadOptions {
    let mut options = ReadOptions::default();
    options.set_snapshot(snapshot.borrow_dependent());
    match reach {
        Reach::Memory => {
            options.set_read_tier(ReadTier::BlockCache);
            options.set_max_skippable_internal_keys(MAX_ROWS_FROM_MEMORY as u64);
        }
        Reach::Disk => {}
        Reach::Sweep => options.fill_cache(false),
    }
    options
}

/// [`Tables`] with a [`Reach`].
#[derive(Clone, Copy)]
pub struct Reader<'a> {
    engine: &'a Engine,
    tables: &'a Tables,
    reach: Reach,
}

impl Reader<'_> {
    /// What `take` makes of a key's value, if the key has one.
    pub fn get<T>(self, family: Family, key: &[u8], take: impl FnOnce(&[u8]) -> T) -> Result<Option<T>> {
        let options = &self.tables.options[self.reach as usize];
        let value = self.engine.db.get_pinned_cf_opt(self.engine.family(family), key, options);
        Ok(self.check(family, key, value)?.map(|value| take(&value)))
    }

    /// One of a group's overflow rows.
    pub fn row(self, group: GroupId, generation: Generation, key: &[u8]) -> Result<Row> {
        let (cache, sequence) = (&self.engine.rows, self.tables.sequence);
        let is_cached = self.reach != Reach::Sweep && quorate_entity::is_entity(key);
        if let Some(row) = is_cached.then(|| cache.find(sequence, group, generation, key)).flatten() {
            return Ok(row);
        }
        // A value that is stored without a seal must not pass for a missing one.
        let copy = |sealed: &[u8]| Row::copied(key, if sealed.is_empty() { &[0] } else { sealed });
        let found = self.get(Family::Rows, &layout::row_key(group, generation, key), copy)?;
        let row = found.unwrap_or_else(|| Row::copied(key, &[]));
        if is_cached {
            cache.offer(sequence, group, generation, &row);
        }
        Ok(row)
    }

    /// Ends every read that began at `key`. Even one that has succeeded may have seen rows that a bad block hid.
    fn check<T>(self, family: Family, key: &[u8], read: std::result::Result<T, rocksdb::Error>) -> Result<T> {
        if !Family::REPAIRABLE.contains(&family) {
            return read.map_err(|error| self.engine.failed_among_promises(error));
        }
        let group = GroupId(layout::field(key, 0)?);
        if self.engine.findings.has_spoiled(self.tables.sequence, group) {
            return Err(Error::GroupDamaged(
                "a bad block has been given up since this snapshot was taken".into(),
            ));
        }
        read.map_err(|error| self.engine.failed_in(group, error))
    }

    /// The values of several keys, read together. A key that cannot be read gives an error that has not been
    /// reported to the engine, so the caller must either do without it or read that key again by itself.
    pub fn get_many<K: AsRef<[u8]>>(self, family: Family, keys: &[K]) -> Vec<Result<Option<Bytes>>> {
        let (handle, options) = (self.engine.family(family), &self.tables.options[self.reach as usize]);
        let values =
            self.engine.db.batched_multi_get_cf_opt(handle, keys, false, options).into_iter().zip(keys);
        let checked = values.map(|(value, key)| self.check(family, key.as_ref(), Ok(value?)));
        checked.map(|value| Ok(value?.map(|value| Bytes::copy_from_slice(&value)))).collect()
    }

    /// A key's value, decoded.
    pub fn value<T: DeserializeOwned>(self, family: Family, key: &[u8]) -> Result<Option<T>> {
        let value = self.get(family, key, |value| postcard::from_bytes(value))?;
        value.transpose().map_err(|error| self.engine.failed(error))
    }

    /// A group's record, which is empty if nothing has been applied.
    pub fn record(self, group: GroupId) -> Result<GroupRecord> {
        let value = self.get(Family::Records, &group.0, Bytes::copy_from_slice)?;
        let record = value.map_or_else(|| Ok(GroupRecord::default()), GroupRecord::decode);
        record.inspect_err(|_| self.tables.report(group))
    }

    /// [`Reader::record`], or else a record that has only the group's state, and says that the group is damaged.
    pub fn record_or_head(self, group: GroupId) -> Result<GroupRecord> {
        match self.record(group) {
            Err(Error::GroupDamaged(_)) => {
                Ok(GroupRecord::empty(State { is_damaged: true, ..self.state(group)? }))
            }
            record => record,
        }
    }

    /// What the replica has promised in a group.
    pub fn acceptor_state(self, group: GroupId) -> Result<AcceptorState> {
        Ok(self.value(Family::Groups, &layout::acceptor_key(group))?.unwrap_or_default())
    }

    /// A group's state, without reading its record.
    pub fn state(self, group: GroupId) -> Result<State> {
        Ok(self.value(Family::Groups, &layout::head_key(group))?.unwrap_or_default())
    }

    /// Visits the keys of a span in order. In `Rows`, the span must lie within one group.
    pub fn scan(self, family: Family, span: Range<Vec<u8>>, reverse: bool, visit: Visit<'_>) -> Result<()> {
        let status = self.iterate(family, &span, reverse, None, visit)?;
        status.map_or(Ok(()), |status| self.check(family, &span.start, status))
    }

    /// [`Reader::scan`] for a client's read, which charges `meter` for the deletions and old versions that it steps
    /// over, and ends early if the meter stops.
    ///
    /// RocksDB does not say how many it has stepped over. It can only be told to give up after some number in a row,
    /// and does not say where it was then. So a long run of them is tried again and again, with four times the limit.
    /// That repeats some work, but no attempt takes more than a few times what has been charged before it.
    pub fn scan_metered(
        self,
        family: Family,
        mut span: Range<Vec<u8>>,
        reverse: bool,
        meter: &Meter,
        visit: Visit<'_>,
    ) -> Result<()> {
        let (mut limit, mut last) = (FREE_DEAD_VERSIONS, Vec::new());
        loop {
            let mut is_past_the_run = false;
            let status = self.iterate(family, &span, reverse, Some(limit), &mut |key, value| {
                key.clone_into(&mut last);
                let flow = visit(key, value)?;
                // The rows behind a long run must not be read with its high limit.
                is_past_the_run = flow.is_continue() && limit > FREE_DEAD_VERSIONS;
                Ok(if is_past_the_run { ControlFlow::Break(()) } else { flow })
            })?;
            let Some(status) = status else { return Ok(()) };
            let gave_up = status.as_ref().is_err_and(|error| error.as_ref().contains(TOO_MANY_SKIPPED));
            self.check(family, &span.start, if gave_up { Ok(()) } else { status })?;
            limit = match gave_up {
                true if meter.spend_on_dead_versions(limit).is_continue() => limit.saturating_mul(4),
                false if is_past_the_run => FREE_DEAD_VERSIONS,
                _ => return Ok(()),
            };
            match std::mem::take(&mut last) {
                none if none.is_empty() => {}
                last if reverse => span.end = last,
                last => span.start = [&last[..], &[0]].concat(),
            }
        }
    }

    /// Returns how RocksDB's iterator ended, which the caller must [check](Reader::check), or `None` if the span is
    /// empty. The iterator fails if it meets more than `max_skipped` deletions and old versions in a row.
    fn iterate(
        self,
        family: Family,
        span: &Range<Vec<u8>>,
        reverse: bool,
        max_skipped: Option<usize>,
        visit: Visit<'_>,
    ) -> Result<Option<std::result::Result<(), rocksdb::Error>>> {
        if span.is_empty() {
            return Ok(None);
        }
        let mut options = options(&self.tables.snapshot, self.reach);
        if let Some(max_skipped) = max_skipped {
            options.set_max_skippable_internal_keys(max_skipped as u64);
        }
        // Each record has a prefix of its own, so a filter could only say whether the first one is there.
        options.set_total_order_seek(family == Family::Records);
        options.set_iterate_lower_bound(span.start.as_slice());
        options.set_iterate_upper_bound(span.end.as_slice());
        let mut cursor = self.engine.db.raw_iterator_cf_opt(self.engine.family(family), options);
        if reverse {
            cursor.seek_for_prev(&span.end);
        } else {
            cursor.seek(&span.start);
        }
        let mut allowance = if self.reach == Reach::Memory { MAX_ROWS_FROM_MEMORY } else { usize::MAX };
        while let Some((key, value)) = cursor.item() {
            allowance = allowance.checked_sub(1).ok_or(Error::WouldBlock)?;
            if visit(key, value).map_err(|error| self.engine.failed(error))?.is_break() {
                break;
            }
            if reverse {
                cursor.prev();
            } else {
                cursor.next();
            }
        }
        Ok(Some(cursor.status()))
    }

    /// [`Reader::scan`], forwards and to the end.
    pub fn each(
        self,
        family: Family,
        span: Range<Vec<u8>>,
        mut visit: impl FnMut(&[u8], &[u8]) -> Result<()>,
    ) -> Result<()> {
        self.scan(family, span, false, &mut |key, value| visit(key, value).map(ControlFlow::Continue))
    }
}
