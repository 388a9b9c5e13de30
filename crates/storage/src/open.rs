//! Opening `state/`: creating it, checking it, replaying its log, and clearing what a crash left behind.

use std::fs::File;
use std::path::Path;

use quorate_protocol::Saved;
use quorate_protocol::version::OLDEST;
use rocksdb::{ColumnFamilyDescriptor, DB};

use crate::damage::mark::During;
use crate::engine::layout::{self, Family, Format};
use crate::engine::reader::Reach;
use crate::engine::settings::Settings;
use crate::engine::tuning::Tuning;
use crate::engine::{Engine, Purpose, manifest, settings};
use crate::folder::Folder;
use crate::maintenance::space::MAX_LEFT_BYTES;
use crate::memory::Memory;
use crate::parts::Parts;
use crate::transfer::install;
use crate::vote_log::recover::{self, BadBlocks};
use crate::vote_log::segments::SegmentLog;
use crate::vote_log::{self, Cut};
use crate::{DiskSpace, Error, Options, Result, checkpoint, replay, version};

/// Everything in the result is durable, because what is replayed goes into a checkpoint.
pub fn open(folder: &Folder, tuning: &Tuning, options: &Options) -> Result<(Parts, Vec<Saved>)> {
    let parts = if folder.is_nowhere() {
        create(folder, tuning, options)?
    } else {
        open_folder(folder, tuning, options)?
    };
    let saved = parts.memories().map(|memory| saved(&memory)).collect();
    Ok((parts, saved))
}

fn open_folder(folder: &Folder, tuning: &Tuning, options: &Options) -> Result<Parts> {
    let lock = folder.lock()?;
    let marked = version::by_marks(&folder.state())?;
    folder.clear_scratch()?;
    if !folder.has_store()? {
        // It is built elsewhere, so that a store which lacks anything is always a damaged one.
        let built = folder.scratch("new")?;
        drop(create(&built, tuning, options)?);
        folder.adopt(&built)?;
    }
    // An earlier start may have ended between renaming the store into place and making that durable.
    folder.sync_with_ancestors()?;
    reopen(folder, tuning, options, lock, marked).map_err(|error| folder.diagnose(error))
}

/// Makes an empty store.
pub fn create(folder: &Folder, tuning: &Tuning, options: &Options) -> Result<Parts> {
    let families = families(tuning, &settings::initial(OLDEST, 0, options.cache_bytes));
    let mut settings = tuning.state()?;
    settings.create_if_missing(true);
    settings.create_missing_column_families(true);
    let (path, segments) = if folder.is_nowhere() {
        settings.set_env(&rocksdb::Env::mem_env()?);
        // The library wants the path to be a real folder too, although nothing is written there.
        ("/proc".into(), SegmentLog::default())
    } else {
        (folder.state(), SegmentLog::open(&folder.state())?)
    };
    let db = DB::open_cf_descriptors(&settings, path, families)?;
    let engine = Engine::new(db, folder, tuning, Purpose::Serving, None);
    let parts = Parts::load(engine, segments, vote_log::draw(), options)?;
    parts.log.begin_after(0)?;
    checkpoint::take(&parts)?;
    Ok(parts)
}

fn reopen(folder: &Folder, tuning: &Tuning, options: &Options, lock: File, marked: u32) -> Result<Parts> {
    folder.check_verdict()?;
    let state = folder.state();
    let (version, cut) = inspect(&state, tuning, Format::of(options))?;
    let segments = SegmentLog::open(&state)?;
    recover::check_beginning(&segments, cut)?;
    let version = version.max(marked);
    // Compaction begins at once, so it must not have to wait for its settings.
    let settings =
        settings::initial(version, folder.bytes().saturating_sub(segments.bytes()), options.cache_bytes);
    // On a full disk, the checkpoint below needs what little there is. The first round of tidying lets compactions have more.
    if settings::is_packed_at(version) && DiskSpace::of(&state)?.size > 0 {
        tuning.pacer.headroom.leave_free(state.clone(), Some(MAX_LEFT_BYTES));
    }
    let db = DB::open_cf_descriptors(&tuning.state()?, &state, families(tuning, &settings))?;
    let parts = Parts::load(
        Engine::new(db, folder, tuning, Purpose::Serving, Some(lock)).opened_at(version),
        segments,
        cut.salt,
        options,
    )?;

    let replay::Replayed { ending, failed, unrepeated } = replay::replay(&parts, cut, BadBlocks::Fail)?;
    ending.gap.or(failed.into_values().next()).map_or(Ok(()), Err)?;
    unrepeated.keep_aside(folder)?;
    install::discard_staged(&parts, During::Replay, |_| true)?;
    drop_applied_votes(&parts)?;
    parts.indexer.load(&parts)?;

    // The last frame may have been read from the kernel's cache, and never reach the disk. This checkpoint holds all
    // that was replayed, so nothing will depend on that frame.
    parts.log.begin_after(ending.position)?;
    parts.raise_version(version)?;
    if parts.engine.is_backlogged() {
        checkpoint::take_despite_backlog(&parts)?;
    } else {
        checkpoint::take(&parts)?;
    }
    if let Err(error) = parts.log.segments.free_unused(ending.position) {
        tracing::warn!(%error, "could not free the unused part of the vote log");
    }
    Ok(parts)
}

/// Finds the last checkpoint without changing a file. Opening for writing deletes the tables that RocksDB's
/// manifest does not name, and if the manifest is what is damaged, those are the ones worth keeping.
fn inspect(state: &Path, tuning: &Tuning, format: Format) -> Result<(u32, Cut)> {
    manifest::check(state)?;
    let mut options = tuning.state()?;
    options.set_max_open_files(64);
    let cut = read_cut(&DB::open_for_read_only(&options, state, false)?, format)?;
    let found = DB::list_cf(&options, state)?;
    if found != Family::ALL.map(Family::name) {
        return Err(Error::Damaged(format!("it has only the column families {found:?}")));
    }
    Ok(cut)
}

/// The store's version, and the place in the log up to which the tables hold all changes. Also refuses a store that is not one for us.
pub fn read_cut(db: &DB, format: Format) -> Result<(u32, Cut)> {
    let missing = |what| Error::Damaged(format!("its tables do not hold {what}"));
    let found = db.get(layout::FORMAT)?.ok_or_else(|| missing("its format"))?;
    let version = check_format(&found, format)?;
    let cut = db.get(layout::CUT)?.ok_or_else(|| missing("a position in the vote log"))?;
    Ok((version, postcard::from_bytes(&cut)?))
}

/// The column families, with their settings.
pub fn families(tuning: &Tuning, settings: &Settings) -> [ColumnFamilyDescriptor; Family::ALL.len()] {
    Family::ALL.map(|family| ColumnFamilyDescriptor::new(family.name(), tuning.family(family, settings)))
}

/// The version comes first in every format, so it is read before anything else is taken for granted.
fn check_format(stored: &[u8], wanted: Format) -> Result<u32> {
    let (version, rest) = postcard::take_from_bytes(stored)?;
    let version = version::on_opening(version)?;
    let found: Format = postcard::from_bytes(rest)?;
    for (field, found, wanted) in
        [("shards", found.shards, wanted.shards), ("partitions", found.partitions, wanted.partitions)]
    {
        if found != wanted {
            return Err(Error::Incompatible(format!(
                "it belongs to a cluster of {found} {field}, not {wanted}; the number cannot change after \
                 creation. Correct `{field}`, or empty the folder if its node has never got past waiting for a \
                 cluster"
            )));
        }
    }
    Ok(version)
}

/// A vote may have been logged after its slot was applied, and deleting a vote is never logged.
fn drop_applied_votes(parts: &Parts) -> Result<()> {
    // No other thread has the store yet, so the locks may be held while the disk is read.
    for mut memory in parts.memories() {
        let mut groups = Vec::from_iter(memory.metadata.votes.keys().copied());
        groups.sort_unstable();
        for group in groups {
            let head = memory.with_record(group, |record| record.state.head);
            let head =
                head.map_or_else(|| memory.tables.within(Reach::Disk).state(group).map(|it| it.head), Ok)?;
            memory.metadata.drop_votes_through(group, head.applied);
        }
    }
    Ok(())
}

fn saved(memory: &Memory) -> Saved {
    let metadata = &memory.metadata;
    let highest = metadata.votes.iter().filter_map(|(&group, votes)| Some((group, votes.last()?.vote.slot)));
    let mut unsettled = Vec::from_iter(highest);
    unsettled.sort_unstable();
    Saved {
        floor_limit: memory.metadata.floor_limit,
        stamp: metadata.stamp,
        counter: None,
        is_old: false,
        replicas: metadata.replicas.clone().into_iter().collect(),
        unsettled,
        stopped: metadata.stopped.clone().into_iter().collect(),
        damaged: metadata.damaged.keys().copied().collect(),
        left_behind: metadata.left_behind.iter().copied().collect(),
    }
}

/// A new store without its threads, in a folder of its own.
#[cfg(test)]
pub fn for_test(shards: u16) -> (tempfile::TempDir, Parts) {
    let (dir, options) = (tempfile::tempdir().unwrap(), Options { shards, partitions: 1, cache_bytes: 0 });
    let parts = open(&Folder(dir.path().into()), &Tuning::new(&options), &options).unwrap().0;
    (dir, parts)
}
