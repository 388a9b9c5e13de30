//! Opening `state/`: checking its format, and clearing what a crash left behind.

use std::collections::BTreeMap;

use quorate_protocol::{GroupId, Saved, SeatRecord, Shard, Slot};
use rocksdb::{ColumnFamilyDescriptor, DB, WriteBatch};

use crate::cache::Fronts;
use crate::engine::{Engine, Reach};
use crate::folder::Folder;
use crate::layout::{self, Family, Format, GROUP_LEN};
use crate::tuning::Tuning;
use crate::{Error, Result, transfer};

/// Everything in the result is durable: RocksDB writes what it replays into synced tables.
pub fn open(folder: &Folder, tuning: &Tuning, shards: u16) -> Result<(Engine, Saved)> {
    if let Err(error) = rlimit::increase_nofile_limit(u64::MAX) {
        tracing::warn!(%error, "could not raise the limit on open files");
    }
    folder.prepare()?;
    refuse_other_families(folder, shards)?;
    let families =
        Family::ALL.map(|family| ColumnFamilyDescriptor::new(family.name(), tuning.family(family)));
    let db = DB::open_cf_descriptors(&tuning.state()?, folder.state(), families)?;
    let engine = Engine::new(db, folder.clone(), shards, Fronts::new(tuning.front_bytes));

    let mut tidy = WriteBatch::default();
    match engine.latest(Reach::Disk).record(Family::Meta, layout::FORMAT)? {
        Some(format) => check_format(format, shards)?,
        None => {
            engine.put(&mut tidy, Family::Meta, layout::FORMAT, &Format { version: layout::VERSION, shards })
        }
    }
    transfer::discard_all_staged(&engine, &mut tidy)?;
    let saved = Saved {
        stamp: engine.latest(Reach::Disk).record(Family::Meta, layout::STAMP)?.unwrap_or_default(),
        counter: None,
        seats: seats(&engine)?,
        unsettled: drop_applied_votes(&engine, &mut tidy)?,
    };
    engine.commit(tidy)?;
    engine.sync()?;
    Ok((engine, saved))
}

/// Opening a folder adds the families that it lacks, after which the version that wrote it could not.
fn refuse_other_families(folder: &Folder, shards: u16) -> Result<()> {
    let options = rocksdb::Options::default();
    if DB::list_cf(&options, folder.state()).is_ok_and(|found| found != Family::ALL.map(Family::name))
        && let Ok(db) = DB::open_for_read_only(&options, folder.state(), false)
        && let Some(format) = db.get(layout::FORMAT)?
    {
        check_format(postcard::from_bytes(&format)?, shards)?;
    }
    Ok(())
}

fn check_format(found: Format, shards: u16) -> Result<()> {
    if found.version != layout::VERSION {
        return Err(Error::Incompatible(format!(
            "it has format {}, and this program reads format {}; run the version that wrote it",
            found.version,
            layout::VERSION
        )));
    }
    if found.shards != shards {
        return Err(Error::Incompatible(format!(
            "it belongs to a cluster of {} shards, not {shards}; the number cannot change after creation",
            found.shards
        )));
    }
    Ok(())
}

fn seats(engine: &Engine) -> Result<Vec<(Shard, SeatRecord)>> {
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
