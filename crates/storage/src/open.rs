//! Opening `state/`: checking its format, and clearing what a crash left behind.

use std::collections::BTreeMap;

use quorate_protocol::{GroupId, Saved, SeatRecord, Shard, Slot};
use rocksdb::{ColumnFamilyDescriptor, DB, WriteBatch};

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
    let families =
        Family::ALL.map(|family| ColumnFamilyDescriptor::new(family.name(), tuning.family(family)));
    let db = DB::open_cf_descriptors(&tuning.state()?, folder.state(), families)?;
    let engine = Engine::new(db, folder.clone(), shards);

    let mut tidy = WriteBatch::default();
    check_format(&engine, &mut tidy)?;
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

fn check_format(engine: &Engine, tidy: &mut WriteBatch) -> Result<()> {
    let ours = Format { version: layout::VERSION, shards: engine.shards };
    match engine.latest(Reach::Disk).record::<Format>(Family::Meta, layout::FORMAT)? {
        None => engine.put(tidy, Family::Meta, layout::FORMAT, &ours),
        Some(Format { version, .. }) if version != ours.version => {
            return Err(Error::Incompatible(format!(
                "it has format {version}, and this program reads format {}; run the version that wrote it",
                ours.version
            )));
        }
        Some(Format { shards, .. }) if shards != ours.shards => {
            return Err(Error::Incompatible(format!(
                "it belongs to a cluster of {shards} shards, not {}; the number cannot change after creation",
                ours.shards
            )));
        }
        Some(_) => {}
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
        if slot <= reader.state(group)?.unwrap_or_default().head.applied {
            tidy.delete_cf(engine.family(Family::Votes), key);
        } else {
            unsettled.insert(group, slot);
        }
        Ok(())
    })?;
    Ok(unsettled.into_iter().collect())
}
