//! Opening `state/`: creating it, checking it, replaying its log, and clearing what a crash left behind.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use quorate_protocol::{GroupId, Partition, ReplicaRecord, Saved, Shard, Slot};
use rocksdb::{ColumnFamilyDescriptor, DB, WriteBatch};

use crate::engine::{Engine, Reach};
use crate::folder::{Folder, sync_folder};
use crate::layout::{self, Family, Format, GROUP_LEN};
use crate::tuning::Tuning;
use crate::wal::{self, Position};
use crate::{Error, Result, transfer};

/// Everything in the result is durable, because what is replayed is written into tables.
pub fn open(folder: &Folder, tuning: &Tuning, format: Format) -> Result<(Engine, Vec<Saved>)> {
    let lock = folder.lock()?;
    folder.clear_scratch()?;
    if !folder.has_store()? {
        // It is built elsewhere, so that a store which lacks anything is always a damaged one.
        let built = folder.scratch("new")?;
        drop(create(&built, tuning, format)?);
        folder.adopt(&built)?;
    }
    // An earlier start may have ended between renaming the store into place and making that durable.
    sync_folder(&folder.0)?;
    let engine = reopen(folder, tuning, format).map_err(|error| folder.diagnose(error))?.holding(lock);

    let mut tidy = WriteBatch::default();
    transfer::discard_all_staged(&engine, &mut tidy)?;
    let mut saved = Vec::new();
    for partition in Partition::all(format.partitions) {
        let stamp = engine.latest(Reach::Disk).record(Family::Meta, &layout::stamp_key(partition))?;
        saved.push(Saved { stamp: stamp.unwrap_or_default(), ..Saved::default() });
    }
    let of_shard = |shard: Shard| shard.partition(format.partitions).index();
    let of_group = |group: GroupId| of_shard(group.shard(format.shards));
    for (shard, record) in seats(&engine)? {
        saved[of_shard(shard)].replicas.push((shard, record));
    }
    for (group, slot) in drop_applied_votes(&engine, &mut tidy)? {
        saved[of_group(group)].unsettled.push((group, slot));
    }
    for (group, stop) in crate::diverged::stopped(&engine)? {
        saved[of_group(group)].stopped.push((group, stop));
    }
    engine.commit(tidy)?;
    engine.sync()?;
    Ok((engine, saved))
}

/// Makes an empty store.
pub fn create(folder: &Folder, tuning: &Tuning, format: Format) -> Result<Engine> {
    let mut options = tuning.state()?;
    options.create_if_missing(true);
    options.create_missing_column_families(true);
    let db = DB::open_cf_descriptors(&options, folder.state(), families(tuning, true))?;
    let mut batch = WriteBatch::default();
    batch.put(layout::FORMAT, layout::encode(&format));
    db.write_without_wal(batch)?;
    Engine::start(db, folder, tuning, format.shards, 0)
}

fn reopen(folder: &Folder, tuning: &Tuning, format: Format) -> Result<Engine> {
    folder.check_verdict()?;
    let state = folder.state();
    let checkpoint = inspect(&state, tuning, format)?;
    let db = DB::open_cf_descriptors(&tuning.state()?, &state, families(tuning, true))?;
    let read =
        |path: &Path| fs::read(path).map_err(|error| Error::Io(format!("{}: {error}", path.display())));
    let apply = |commit: &[u8]| Ok(db.write_without_wal(WriteBatch::from_data(commit))?);
    let replayed = wal::replay(&state, checkpoint, read, apply)?;
    replayed.gap.map_or(Ok(()), Err)?;
    Engine::start(db, folder, tuning, format.shards, replayed.next)
}

/// Finds the checkpoint without changing a file. Opening for writing deletes the tables that RocksDB's
/// manifest does not name, and if the manifest is what is damaged, those are the ones worth keeping.
fn inspect(state: &Path, tuning: &Tuning, format: Format) -> Result<Position> {
    let mut options = tuning.state()?;
    options.set_max_open_files(64);
    let checkpoint = read_checkpoint(&DB::open_for_read_only(&options, state, false)?, format)?;
    let found = DB::list_cf(&options, state)?;
    if found != Family::ALL.map(Family::name) {
        return Err(Error::Damaged(format!("it has only the column families {found:?}")));
    }
    wal::check_beginning(state, checkpoint)?;
    Ok(checkpoint)
}

/// The position up to which the tables hold all commits. Also refuses a store that is not one for us.
pub fn read_checkpoint(db: &DB, format: Format) -> Result<Position> {
    let missing = |what| Error::Damaged(format!("its tables do not hold {what}"));
    let found = db.get(layout::FORMAT)?.ok_or_else(|| missing("its format"))?;
    check_format(&found, format)?;
    let position = db.get(layout::POSITION)?.ok_or_else(|| missing("a position in the write-ahead log"))?;
    Ok(postcard::from_bytes(&position)?)
}

/// The column families, with their settings.
pub fn families(tuning: &Tuning, compacted: bool) -> [ColumnFamilyDescriptor; Family::ALL.len()] {
    Family::ALL.map(|family| {
        let mut options = tuning.family(family);
        options.set_disable_auto_compactions(!compacted);
        ColumnFamilyDescriptor::new(family.name(), options)
    })
}

/// The version comes first in every format, so it is read before anything else is taken for granted.
fn check_format(stored: &[u8], wanted: Format) -> Result<()> {
    let version: u32 = postcard::from_bytes(stored)?;
    if version != wanted.version {
        return Err(Error::Incompatible(format!(
            "it has format {version}, and this program reads format {}; run the version that wrote it",
            wanted.version
        )));
    }
    let found: Format = postcard::from_bytes(stored)?;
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
    Ok(())
}

fn seats(engine: &Engine) -> Result<Vec<(Shard, ReplicaRecord)>> {
    let mut seats = Vec::new();
    engine.latest(Reach::Disk).each(Family::Meta, layout::meta_span(layout::SEAT), |key, value| {
        let shard = Shard(u16::from_be_bytes(layout::field(key, layout::SEAT.len())?));
        seats.push((shard, postcard::from_bytes(value)?));
        Ok(())
    })?;
    Ok(seats)
}

/// Returns the highest vote of each group that has any left.
fn drop_applied_votes(engine: &Engine, tidy: &mut WriteBatch) -> Result<Vec<(GroupId, Slot)>> {
    let reader = engine.latest(Reach::Sweep);
    let everything = layout::group_span(GroupId::default(), layout::LAST_GROUP);
    let mut unsettled = BTreeMap::new();
    reader.each(Family::Votes, everything, |key, _| {
        let group = GroupId(layout::field(key, 0)?);
        let slot = Slot(u64::from_be_bytes(layout::field(key, GROUP_LEN)?));
        if slot <= reader.head(group)?.applied {
            tidy.delete_cf(engine.family(Family::Votes), key);
        } else {
            unsettled.insert(group, slot);
        }
        Ok(())
    })?;
    Ok(unsettled.into_iter().collect())
}
