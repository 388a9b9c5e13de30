//! The `state/` database, with the few operations that everything else is made of.

use std::fs::File;
use std::ops::{ControlFlow, Range};
use std::sync::OnceLock;

use bytes::Bytes;
use quorate_protocol::{GroupId, Head};
use rocksdb::{ColumnFamily, DB, FlushOptions, ReadOptions, ReadTier, Snapshot, WriteBatch, WriteOptions};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::cache::Fronts;
use crate::folder::Folder;
use crate::front::Front;
use crate::layout::{self, Family};
use crate::tuning::Tuning;
use crate::wal::{Position, Wal};
use crate::{Error, Result};

const MAX_ROWS_FROM_MEMORY: usize = 1000;

/// Where a read may look.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reach {
    /// Never blocks: fails with [`Error::WouldBlock`] unless all that it needs is cached, and
    /// its scans are short.
    Memory,
    Disk,
    /// The disk, leaving the cache as it is: for bulk work, which would push out what clients read.
    Sweep,
}

/// Bytes, for metrics.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Sizes {
    /// An estimate of the rows that have not been overwritten or deleted, as compressed.
    pub live: u64,
    /// All tables and blob files of `state/`.
    pub tables: u64,
    pub log: u64,
    pub cache: u64,
    pub write_buffers: u64,
    pub pending_compaction: u64,
}

pub(crate) type Visit<'a> = &'a mut dyn FnMut(&[u8], &[u8]) -> Result<ControlFlow<()>>;

pub(crate) struct Engine {
    pub db: DB,
    pub shards: u16,
    pub folder: Folder,
    pub fronts: Fronts,
    wal: Wal,
    without_rocksdbs_log: WriteOptions,
    /// Damage, or a failed write. After either, nothing more is written: when a sync has failed, the
    /// kernel may drop the pages and let the next one succeed.
    fatal: OnceLock<Error>,
    /// The lock on the data folder. It comes last, so that it is released after the files are closed.
    _lock: Option<File>,
}

impl Engine {
    /// Takes over a database that holds all commits before `next`: makes them durable in its tables,
    /// and replaces its write-ahead log with a new one.
    pub fn start(db: DB, folder: &Folder, tuning: &Tuning, shards: u16, next: u64) -> Result<Engine> {
        // This change of log counts as a commit, so the new log begins later than any segment of the old.
        let wal = Wal::begin(&folder.state(), next + 1)?;
        let mut without_rocksdbs_log = WriteOptions::default();
        without_rocksdbs_log.disable_wal(true);
        db.put_opt(layout::POSITION, layout::encode(&wal.position()), &without_rocksdbs_log)?;
        let (folder, fronts) = (folder.clone(), Fronts::new(tuning.front_bytes));
        let engine = Engine {
            db,
            shards,
            folder,
            fronts,
            wal,
            without_rocksdbs_log,
            fatal: OnceLock::new(),
            _lock: None,
        };
        engine.checkpoint()?;
        Ok(engine)
    }

    /// Keeps the data folder's lock for as long as the database is open.
    pub fn holding(self, lock: File) -> Engine {
        Engine { _lock: Some(lock), ..self }
    }

    pub fn family(&self, family: Family) -> &ColumnFamily {
        self.db.cf_handle(family.name()).expect("every family is opened with the database")
    }

    /// Every failure passes through here, so that damage is remembered whoever finds it.
    pub fn failed(&self, error: impl Into<Error>) -> Error {
        match self.folder.diagnose(error.into()) {
            damage @ Error::Damaged(_) => self.stop(damage),
            other => other,
        }
    }

    /// Ends all writing, RocksDB's own included. Returns the first error, of which later ones are only effects.
    fn stop(&self, error: Error) -> Error {
        if self.fatal.set(error.clone()).is_ok() {
            self.db.cancel_all_background_work(false);
            if let Error::Damaged(why) = &error {
                self.folder.condemn(why);
            }
        }
        self.fatal.get().cloned().unwrap_or(error)
    }

    /// Fails once a write has failed, or a read has found damage.
    pub fn check_writable(&self) -> Result<()> {
        self.fatal.get().cloned().map_or(Ok(()), Err)
    }

    /// Every write passes through here, so that the first to fail is the last.
    fn write(&self, write: impl FnOnce() -> Result<()>) -> Result<()> {
        self.check_writable()?;
        write().map_err(|error| self.stop(self.folder.diagnose(error)))
    }

    /// Atomic and visible, but not yet durable.
    pub fn commit(&self, mut batch: WriteBatch) -> Result<()> {
        self.write(|| {
            self.wal.append(|position, log| {
                let mut buffer = [0; 32];
                batch.put(layout::POSITION, postcard::to_slice(&position, &mut buffer)?);
                log(batch.data());
                Ok(self.db.write_opt(batch, &self.without_rocksdbs_log)?)
            })
        })
    }

    /// [`Engine::commit`], with a group's new front. The caller holds the group's lock.
    pub fn commit_front(&self, mut batch: WriteBatch, group: GroupId, front: &Front) -> Result<()> {
        let encoded = self.put_front(&mut batch, group, front);
        // Not `front` itself, which may share memory with the one before it.
        self.fronts.change(group, Front::decode(encoded.into())?, || self.commit(batch))
    }

    /// Returns it as encoded. The batch must be committed by way of [`Engine::fronts`].
    pub fn put_front(&self, batch: &mut WriteBatch, group: GroupId, front: &Front) -> Vec<u8> {
        let encoded = front.encode();
        batch.put_cf(self.family(Family::Fronts), group.0, &encoded);
        self.put(batch, Family::Groups, &layout::head_key(group), &front.state.head);
        encoded
    }

    /// The group's newest front.
    pub fn front(&self, group: GroupId, reach: Reach) -> Result<Front> {
        self.fronts.watch(group).cached().map_or_else(|| self.latest(reach).front(group), Ok)
    }

    /// Makes all earlier commits durable. Later ones do not wait for it.
    pub fn sync(&self) -> Result<()> {
        self.write(|| self.wal.sync())
    }

    /// Writes all earlier commits into tables, waits for that, and deletes them from the write-ahead log.
    pub fn checkpoint(&self) -> Result<()> {
        self.write(|| {
            let segment = self.wal.rotate()?;
            let families = Family::ALL.map(|family| self.family(family));
            // When an earlier flush is under way, RocksDB may report success as soon as that one has ended.
            loop {
                self.db.flush_cfs_opt(&families, &FlushOptions::default())?;
                if self.position_in_tables()?.is_some_and(|position| segment.is_reached_by(position)) {
                    return self.wal.discard_before(segment);
                }
            }
        })
    }

    /// Where a restart would begin to replay the log. A store that has never been flushed has no position.
    fn position_in_tables(&self) -> Result<Option<Position>> {
        let mut options = ReadOptions::default();
        options.set_read_tier(ReadTier::Persisted);
        let position = self.db.get_opt(layout::POSITION, &options)?;
        Ok(position.map(|bytes| postcard::from_bytes(&bytes)).transpose()?)
    }

    /// [`Engine::checkpoint`], if more than `bytes` have been committed since the last one.
    pub fn checkpoint_beyond(&self, bytes: u64) -> Result<()> {
        if self.wal.newest_bytes() > bytes { self.checkpoint() } else { Ok(()) }
    }

    pub fn put(&self, batch: &mut WriteBatch, family: Family, key: &[u8], value: &impl Serialize) {
        batch.put_cf(self.family(family), key, layout::encode(value));
    }

    /// One tombstone, which slows every read until it is compacted away: keep it for rare, big things.
    pub fn delete_span(&self, batch: &mut WriteBatch, family: Family, span: &Range<Vec<u8>>) {
        batch.delete_range_cf(self.family(family), &span.start, &span.end);
    }

    /// Reads whatever is newest at the time of each call.
    pub fn latest(&self, reach: Reach) -> Reader<'_> {
        Reader { engine: self, snapshot: None, reach }
    }

    pub fn at<'a>(&'a self, snapshot: &'a Snapshot<'a>, reach: Reach) -> Reader<'a> {
        Reader { engine: self, snapshot: Some(snapshot), reach }
    }

    /// All but `log` and `cache`.
    pub fn sizes(&self) -> Sizes {
        let of = |family, name: &str| {
            self.db.property_int_value_cf(self.family(family), name).ok().flatten().unwrap_or(0)
        };
        let all = |name| Family::ALL.into_iter().map(|family| of(family, name)).sum::<u64>();
        let blobs = of(Family::Rows, "rocksdb.live-blob-file-size");
        let garbage = of(Family::Rows, "rocksdb.live-blob-file-garbage-size");
        let live = |family| of(family, "rocksdb.estimate-live-data-size");
        Sizes {
            live: live(Family::Fronts) + live(Family::Rows).saturating_sub(garbage),
            tables: all("rocksdb.live-sst-files-size") + blobs,
            write_buffers: all("rocksdb.size-all-mem-tables"),
            pending_compaction: all("rocksdb.estimate-pending-compaction-bytes"),
            ..Sizes::default()
        }
    }
}

/// A batch with room for values of about these sizes. One that grows copies all that it holds each time.
pub(crate) fn sized_batch(values: impl Iterator<Item = usize>) -> WriteBatch {
    const KEY_BYTES: usize = 64;
    WriteBatch::with_capacity_bytes(values.map(|bytes| KEY_BYTES + bytes).sum::<usize>() + 4 * KEY_BYTES)
}

#[derive(Clone, Copy)]
pub(crate) struct Reader<'a> {
    pub engine: &'a Engine,
    snapshot: Option<&'a Snapshot<'a>>,
    reach: Reach,
}

impl Reader<'_> {
    fn options(self) -> ReadOptions {
        let mut options = ReadOptions::default();
        if let Some(snapshot) = self.snapshot {
            options.set_snapshot(snapshot);
        }
        match self.reach {
            Reach::Memory => {
                options.set_read_tier(ReadTier::BlockCache);
                options.set_max_skippable_internal_keys(MAX_ROWS_FROM_MEMORY as u64);
            }
            Reach::Disk => {}
            Reach::Sweep => options.fill_cache(false),
        }
        options
    }

    pub fn get<T>(self, family: Family, key: &[u8], take: impl FnOnce(&[u8]) -> T) -> Result<Option<T>> {
        match self.engine.db.get_pinned_cf_opt(self.engine.family(family), key, &self.options()) {
            Ok(value) => Ok(value.map(|value| take(&value))),
            Err(error) => Err(self.engine.failed(error)),
        }
    }

    pub fn record<T: DeserializeOwned>(self, family: Family, key: &[u8]) -> Result<Option<T>> {
        let record = self.get(family, key, |value| postcard::from_bytes(value))?;
        record.transpose().map_err(|error| self.engine.failed(error))
    }

    /// As the disk has it.
    pub fn front(self, group: GroupId) -> Result<Front> {
        let value = self.get(Family::Fronts, &group.0, Bytes::copy_from_slice)?;
        value.map_or_else(|| Ok(Front::default()), Front::decode)
    }

    pub fn head(self, group: GroupId) -> Result<Head> {
        Ok(self.record(Family::Groups, &layout::head_key(group))?.unwrap_or_default())
    }

    /// In `Rows`, the span must lie within one group.
    pub fn scan(self, family: Family, span: Range<Vec<u8>>, reverse: bool, visit: Visit<'_>) -> Result<()> {
        if span.is_empty() {
            return Ok(());
        }
        let mut options = self.options();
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
                return Ok(());
            }
            if reverse {
                cursor.prev();
            } else {
                cursor.next();
            }
        }
        cursor.status().map_err(|error| self.engine.failed(error))
    }

    pub fn each(
        self,
        family: Family,
        span: Range<Vec<u8>>,
        mut visit: impl FnMut(&[u8], &[u8]) -> Result<()>,
    ) -> Result<()> {
        self.scan(family, span, false, &mut |key, value| visit(key, value).map(ControlFlow::Continue))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Options, open};

    #[test]
    fn a_crash_after_a_checkpoint_that_overlapped_another_flush_is_not_damage() {
        let dir = tempfile::tempdir().unwrap();
        let (folder, options) =
            (Folder(dir.path().into()), Options { shards: 1, partitions: 1, cache_bytes: 0 });
        let open = || open::open(&folder, &Tuning::new(&options), layout::Format::of(&options)).unwrap().0;
        let mut value = vec![0; 16 << 20];
        fastrand::fill(&mut value);
        for _ in 0..3 {
            let engine = open();
            // The first commit fills a write buffer, so the second begins a flush that leaves it out.
            for family in [Family::Fronts, Family::Meta] {
                let mut batch = WriteBatch::default();
                batch.put_cf(engine.family(family), b"large", &value);
                engine.commit(batch).unwrap();
            }
            engine.checkpoint().unwrap();
            engine.db.cancel_all_background_work(false);
        }
        open();
    }
}
