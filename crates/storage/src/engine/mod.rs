//! RocksDB, which holds the store as of its last checkpoint, and the record of whether the store has failed.

pub mod backlog;
pub mod gathering;
pub mod headroom;
pub mod layout;
pub mod manifest;
pub mod pace;
pub mod reader;
pub mod row_cache;
pub mod settings;
pub mod tuning;

use std::fs::{self, File};
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, OnceLock};

use layout::Family;
use pace::Pacer;
use parking_lot::Mutex;
use quorate_bad_blocks::{DiskCheck, compact_range, list_tables, make_sieve};
use quorate_protocol::{GroupId, Shard};
use rocksdb::{ColumnFamily, DB, FlushOptions, ReadOptions, ReadTier, WriteBatch};
use row_cache::RowCache;
use serde::Serialize;
use settings::Settings;
use tuning::Tuning;

use crate::damage::{Findings, is_wrong_new_table};
use crate::folder::Folder;
use crate::vote_log::Cut;
use crate::{Error, Result};

/// RocksDB has seven levels, and fills them from the last one upwards.
pub const LAST_LEVEL: i32 = 6;
const LEAST_SIEVED_BYTES: u64 = 512 << 10;

/// Bytes, for metrics.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Sizes {
    /// An estimate of the rows that have not been overwritten or deleted, as compressed.
    pub live: u64,
    /// All tables and blob files.
    pub tables: u64,
    /// The part of the blob files that is known to have been overwritten or deleted.
    pub garbage: u64,
    /// How much more the upper levels of rows hold than they would if compaction had nothing to do. Level 0 counts whole.
    pub unmerged: u64,
    /// All segments of the vote log.
    pub log: u64,
    /// The cached blocks and group records.
    pub cache: u64,
    /// The changes that wait in memory for a checkpoint, and those that views keep alive after it.
    pub changes: u64,
    /// RocksDB's own buffers, which hold a checkpoint until it has been flushed.
    pub write_buffers: u64,
    /// RocksDB's estimate of what compaction has yet to rewrite.
    pub pending_compaction: u64,
}

/// What an engine is opened for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Purpose {
    /// Damage stops the store, and is written down in its folder.
    Serving,
    /// The store is known to be damaged, and whatever can be read of it is wanted.
    Salvage,
}

/// What a compaction does with the values that are in blob files.
#[derive(Clone, Copy)]
pub(crate) enum Blobs {
    /// It moves as many as any other compaction would.
    AsUsual,
    /// It moves all that it meets in this share of the files, oldest first.
    Emptied(f64),
}

/// The open database.
pub(crate) struct Engine {
    pub db: DB,
    pub folder: Folder,
    /// Where bad blocks are reported.
    pub findings: Arc<Findings>,
    pub pacer: Arc<Pacer>,
    pub rows: RowCache,
    purpose: Purpose,
    /// Whether RocksDB has been given [`settings::packing`].
    is_packed: AtomicBool,
    wanted_settings: Mutex<Option<Settings>>,
    /// How many changes of settings no flush has followed yet. Each keeps RocksDB from deleting files.
    unproved_changes: AtomicUsize,
    /// Damage, or a failed write. After either, nothing more is written: when a sync has failed, the
    /// kernel may drop the pages and let the next one succeed.
    fatal: OnceLock<Error>,
    /// The lock on the data folder. It comes last, so that it is released after the files are closed.
    _lock: Option<File>,
}

impl Engine {
    /// Takes over a database, and keeps the data folder's `lock` for as long as that is open.
    pub fn new(db: DB, folder: &Folder, tuning: &Tuning, purpose: Purpose, lock: Option<File>) -> Engine {
        Engine {
            db,
            folder: folder.clone(),
            findings: tuning.findings.clone(),
            pacer: tuning.pacer.clone(),
            rows: RowCache::new(tuning.row_bytes),
            purpose,
            is_packed: AtomicBool::default(),
            wanted_settings: Mutex::default(),
            unproved_changes: AtomicUsize::default(),
            fatal: OnceLock::new(),
            _lock: lock,
        }
    }

    /// Notes that the database was opened with the [initial settings](settings::initial) for this version.
    pub fn opened_at(self, version: u32) -> Engine {
        Engine { is_packed: settings::is_packed_at(version).into(), ..self }
    }

    /// Whether new tables are packed.
    pub fn is_packed(&self) -> bool {
        self.is_packed.load(SeqCst)
    }

    /// Packs all new tables from now on. The folder must have been marked with a version that allows it, and a checkpoint must follow.
    pub fn pack(&self) -> Result<()> {
        if !self.is_packed() {
            self.change_settings(&settings::packing())?;
            self.is_packed.store(true, SeqCst);
        }
        Ok(())
    }

    pub fn family(&self, family: Family) -> &ColumnFamily {
        self.db.cf_handle(family.name()).expect("every family is opened with the database")
    }

    /// Every failed read passes through here, so that damage is remembered whoever finds it.
    pub fn failed(&self, error: impl Into<Error>) -> Error {
        match self.folder.diagnose(error.into()) {
            damage @ Error::Damaged(_) if self.purpose == Purpose::Serving => self.stop(damage),
            other => other,
        }
    }

    /// [`Engine::failed`] for a read of a group's record or rows, where a bad block costs only that group.
    pub fn failed_in(&self, group: GroupId, error: rocksdb::Error) -> Error {
        // The file is not read again here, as it is for other failures. It may have been replaced by now, and
        // whoever goes on to mark the group makes a second attempt anyway.
        match Error::from(error) {
            // A store that is being restored may lack whole files too.
            Error::Damaged(why) | Error::Io(why)
                if self.purpose == Purpose::Salvage && !why.contains("Too many open") =>
            {
                Error::GroupDamaged(why)
            }
            Error::Damaged(why) | Error::Io(why) if is_bad_block(&why) => {
                self.findings.report_read(group, &why);
                Error::GroupDamaged(why)
            }
            other => self.failed(other),
        }
    }

    /// [`Engine::failed`] for a read of promises or heads. A bad block there costs the whole store, unless a check of the
    /// disk has found it. A cache may still have it then, so the scrubber first tries to write its table again.
    pub fn failed_among_promises(&self, error: rocksdb::Error) -> Error {
        match Error::from(error) {
            Error::Damaged(why) | Error::Io(why) if DiskCheck::is_running() && is_bad_block(&why) => {
                self.findings.report_table(&why);
                Error::Io(why)
            }
            other => self.failed(other),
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

    /// Every write to the store's files passes through here, so that the first to fail is the last.
    pub fn write<T>(&self, write: impl FnOnce() -> Result<T>) -> Result<T> {
        self.check_writable()?;
        write().map_err(|error| self.stop(self.folder.diagnose(error)))
    }

    /// Has RocksDB take these settings with the next checkpoint.
    pub fn want_settings(&self, settings: Settings) {
        *self.wanted_settings.lock() = Some(settings);
    }

    /// Waits until the tables hold the checkpoint that was taken at `cut`, which has been written, or a later one.
    pub fn flush_through(&self, cut: Cut) -> Result<()> {
        let wanted = self.wanted_settings.lock().take();
        wanted.map_or(Ok(()), |settings| self.change_settings(&settings))?;
        let changes = self.unproved_changes.swap(0, SeqCst);
        self.flush(cut)?;
        Ok((0..changes).try_for_each(|_| self.db.enable_file_deletions())?)
    }

    /// Has RocksDB take these settings at once. It deletes no file from now until the end of the next checkpoint.
    pub fn change_settings(&self, settings: &Settings) -> Result<()> {
        // If RocksDB has just failed to save its manifest, it does not know which tables that names, and keeps them
        // all. Changing a setting makes it forget that. A flush that succeeds proves that the manifest is sound.
        self.write(|| {
            self.db.disable_file_deletions()?;
            for of_family in settings.chunk_by(|one, other| one.0 == other.0) {
                let pairs = Vec::from_iter(of_family.iter().map(|(_, name, value)| (*name, value.as_str())));
                self.db.set_options_cf(self.family(of_family[0].0), &pairs)?;
            }
            self.unproved_changes.fetch_add(1, SeqCst);
            Ok(())
        })
    }

    fn flush(&self, cut: Cut) -> Result<()> {
        let families = Family::ALL.map(|family| self.family(family));
        let mut in_tables = ReadOptions::default();
        in_tables.set_read_tier(ReadTier::Persisted);
        // When an earlier flush is under way, RocksDB may report success as soon as that one has ended.
        loop {
            self.db.flush_cfs_opt(&families, &FlushOptions::default()).map_err(|error| {
                match error.into() {
                    // The new table is not in use, and the log still has all that it was to hold.
                    Error::Damaged(why) if is_wrong_new_table(&why) => Error::Io(why),
                    other => other,
                }
            })?;
            // The next checkpoint may have been written by now, and have been flushed along with this one.
            let flushed = self
                .db
                .get_opt(layout::CUT, &in_tables)?
                .and_then(|it| postcard::from_bytes::<Cut>(&it).ok());
            if flushed.is_some_and(|it| it.run == cut.run && it.position >= cut.position) {
                return Ok(());
            }
        }
    }

    /// One tombstone, which slows every read until it is compacted away: keep it for rare, big things.
    pub fn delete_span(&self, batch: &mut WriteBatch, family: Family, span: &Range<Vec<u8>>) {
        batch.delete_range_cf(self.family(family), &span.start, &span.end);
    }

    /// Frees the space of a run of forgotten shards, in a cluster of `shards`. It may take minutes.
    pub fn reclaim(&self, first: Shard, last: Shard, shards: u16) -> Result<()> {
        let span = layout::group_span(first.bounds(shards).0, last.bounds(shards).1);
        let compact = |family| self.compact(family, &span.start, &span.end, Blobs::AsUsual);
        Family::KEYED_BY_GROUP.into_iter().try_for_each(compact)
    }

    /// About what the tables take for a span of groups, with all that has been deleted there.
    pub fn bytes_in(&self, span: &Range<Vec<u8>>) -> u64 {
        let span = [rocksdb::Range::new(&span.start, &span.end)];
        Family::KEYED_BY_GROUP
            .into_iter()
            .flat_map(|it| self.db.get_approximate_sizes_cf(self.family(it), &span))
            .sum()
    }

    /// Compacts the keys from `first` to `last` down to the last level, which drops all that has been deleted and that no
    /// snapshot shows. It may take minutes. If it fails on a bad block, the scrubber has been told.
    pub fn compact(&self, family: Family, first: &[u8], last: &[u8], blobs: Blobs) -> Result<()> {
        let share = if let Blobs::Emptied(share) = blobs { Some(share) } else { None };
        compact_range(&self.db, self.family(family), [first, last], share).map_err(Error::Io)
    }

    /// The sequence number of the oldest snapshot. There always is one, of the last checkpoint.
    pub fn oldest_snapshot(&self) -> u64 {
        self.property(Family::Meta, "rocksdb.oldest-snapshot-sequence")
    }

    /// How many tables a family has in level 0.
    pub fn newest_tables(&self, family: Family) -> u64 {
        self.property(family, "rocksdb.num-files-at-level0")
    }

    /// Gives sieves to the tables of level 0 that an earlier process has left, until `is_closing`. A restart leaves every group
    /// cold, and each lookup would ask all those tables' filters. Small tables are soon merged.
    pub fn make_sieves(&self, is_closing: impl Fn() -> bool) {
        let mut tables = list_tables(&self.db);
        tables.retain(|table| table.file.level == 0 && table.bytes() >= LEAST_SIEVED_BYTES);
        tables.sort_by_key(|table| (table.file.column_family_name == Family::Rows.name(), table.newest));
        tables.iter().take_while(|_| !is_closing()).for_each(|table| make_sieve(&self.db, &table.file));
    }

    fn property(&self, family: Family, name: &str) -> u64 {
        self.db.property_int_value_cf(self.family(family), name).ok().flatten().unwrap_or(0)
    }

    /// Whether compaction is so far behind that a flush may have to wait for it.
    pub fn is_backlogged(&self) -> bool {
        Family::ALL.into_iter().any(|family| {
            self.newest_tables(family) > 2 * settings::LEVEL_0_TABLES
                || self.property(family, "rocksdb.actual-delayed-write-rate") > 0
                || self.property(family, "rocksdb.is-write-stopped") > 0
        })
    }

    /// Whether RocksDB is at work in the background, and so may delete files.
    pub fn is_compacting(&self) -> bool {
        self.db.property_int_value("rocksdb.num-running-compactions").is_ok_and(|count| count > Some(0))
    }

    /// Whether tables that nobody needs wait for a flush to delete them, as they do if a lookup was the last to use them.
    pub fn has_leftovers(&self) -> bool {
        self.db.property_int_value("rocksdb.obsolete-sst-files-size").is_ok_and(|bytes| bytes > Some(0))
    }

    /// What the tables take that are not in use yet, or not any more.
    pub fn unlisted_bytes(&self) -> u64 {
        let files = fs::read_dir(self.folder.state()).into_iter().flatten().flatten();
        let tables = files.filter(|file| file.file_name().as_encoded_bytes().ends_with(b".sst"));
        let all: u64 = tables.flat_map(|file| file.metadata()).map(|about| about.len()).sum();
        let listed = Family::ALL.map(|family| self.property(family, "rocksdb.live-sst-files-size"));
        all.saturating_sub(listed.iter().sum())
    }

    /// The part of the blob files that is not known to be garbage.
    pub fn live_blob_bytes(&self) -> u64 {
        let [all, garbage] = ["size", "garbage-size"]
            .map(|it| self.property(Family::Rows, &format!("rocksdb.live-blob-file-{it}")));
        all.saturating_sub(garbage)
    }

    /// RocksDB's own part of the sizes.
    pub fn sizes(&self) -> Sizes {
        let of = |family, name: &str| self.property(family, name);
        let all = |name| Family::ALL.into_iter().map(|family| of(family, name)).sum::<u64>();
        let blobs = of(Family::Rows, "rocksdb.live-blob-file-size");
        let garbage = of(Family::Rows, "rocksdb.live-blob-file-garbage-size");
        // This estimate leaves out the garbage in blob files already.
        let live = |family| of(family, "rocksdb.estimate-live-data-size");
        let rows = live(Family::Rows);
        // The rest of the estimate is about the size of the last level.
        let last_level = rows.saturating_sub(blobs.saturating_sub(garbage));
        let merged = last_level + last_level / (settings::LEVEL_RATIO - 1);
        Sizes {
            live: live(Family::Records) + rows,
            unmerged: of(Family::Rows, "rocksdb.live-sst-files-size").saturating_sub(merged),
            tables: all("rocksdb.live-sst-files-size") + blobs,
            garbage,
            write_buffers: all("rocksdb.size-all-mem-tables"),
            pending_compaction: all("rocksdb.estimate-pending-compaction-bytes"),
            ..Sizes::default()
        }
    }
}

/// Whether RocksDB's message says that a block has wrong bytes, or that the disk has failed to read it.
fn is_bad_block(why: &str) -> bool {
    why.starts_with("Corruption") || why.contains("While pread")
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Options, open};

    /// Bug 5880.
    #[test]
    fn a_compaction_that_lacks_room_gives_it_back_and_stops_no_checkpoint() {
        let dir = tempfile::tempdir().unwrap();
        let (folder, options) =
            (Folder(dir.path().into()), Options { shards: 1, partitions: 1, cache_bytes: 0 });
        let parts = open::open(&folder, &Tuning::new(&options), &options).unwrap().0;
        let engine = &parts.engine;
        engine.pacer.headroom.leave_free(folder.state(), Some(u64::MAX));
        // Two tables of rows bring an ordinary compaction about too.
        for round in 0..4 {
            engine.db.put_cf(engine.family(Family::Rows), [1; 20], [round; 500]).unwrap();
            crate::checkpoint::take(&parts).unwrap();
            let failure = engine.compact(Family::Rows, &[0], &[2], Blobs::AsUsual).unwrap_err();
            assert!(
                matches!(&failure, Error::Io(why) if why.starts_with(quorate_bad_blocks::GAVE_UP)),
                "{failure}"
            );
        }
        engine.pacer.headroom.leave_free(folder.state(), Some(0));
        while engine.compact(Family::Rows, &[0], &[2], Blobs::AsUsual).is_err() {
            engine.check_writable().unwrap();
        }
        assert_eq!(engine.newest_tables(Family::Rows), 0);
        assert_eq!(engine.db.get_cf(engine.family(Family::Rows), [1; 20]).unwrap(), Some(vec![3; 500]));
    }

    /// The segments before a cut are recycled once this wait is over, so the tables must really hold the cut by then.
    #[test]
    fn a_checkpoint_that_overlaps_another_flush_is_in_the_tables_when_it_ends() {
        let dir = tempfile::tempdir().unwrap();
        let (folder, options) =
            (Folder(dir.path().into()), Options { shards: 1, partitions: 1, cache_bytes: 0 });
        let parts = open::open(&folder, &Tuning::new(&options), &options).unwrap().0;
        let (engine, mut value) = (&parts.engine, vec![0; 16 << 20]);
        fastrand::fill(&mut value);
        for position in 1..=3 {
            let cut = Cut { position, ..Cut::default() };
            // The first write fills a write buffer, so the second begins a flush that leaves it out.
            let mut batches = [(); 2].map(|()| WriteBatch::default());
            batches[0].put_cf(engine.family(Family::Records), [0; layout::GROUP_LEN], &value);
            batches[1].put(layout::CUT, layout::encode(&cut));
            batches.into_iter().for_each(|batch| engine.db.write_without_wal(batch).unwrap());
            engine.flush_through(cut).unwrap();
            let mut in_tables = ReadOptions::default();
            in_tables.set_read_tier(ReadTier::Persisted);
            assert_eq!(engine.db.get_opt(layout::CUT, &in_tables).unwrap(), Some(layout::encode(&cut)));
        }
    }
}
