//! The synced way in: the protocol's batches.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use quorate_protocol::{Batch, Partition, Record, Shard, Stamp};
use rocksdb::WriteBatch;

use crate::engine::{Engine, sized_batch};
use crate::layout::{self, Family};
use crate::{Result, diverged};

/// Commits the batches as one, without syncing. Returns the shards that they forgot.
pub fn commit(engine: &Arc<Engine>, batches: &[(Partition, Batch)]) -> Result<Vec<Shard>> {
    let records = batches.iter().flat_map(|(_, batch)| &batch.records);
    let mut write = sized_batch(records.clone().map(|record| match record {
        Record::Vote(_, vote) => vote.entry.size(),
        _ => 0,
    }));
    let (mut forgotten, mut stopped) = (Vec::new(), Vec::new());
    for record in records {
        match record {
            Record::AcceptorState(group, pledge) => {
                engine.put(&mut write, Family::Groups, &layout::pledge_key(*group), pledge);
            }
            Record::Vote(group, vote) => {
                engine.put(&mut write, Family::Votes, &layout::slot_key(*group, vote.slot), vote);
            }
            Record::Unvote(group, slot) => {
                write.delete_cf(engine.family(Family::Votes), layout::slot_key(*group, *slot));
            }
            Record::Replica(shard, seat) => {
                engine.put(&mut write, Family::Meta, &layout::seat_key(*shard), seat)
            }
            Record::Stop(group, Some(stop)) => {
                engine.put(&mut write, Family::Meta, &layout::stopped_key(*group), stop);
                stopped.push(*group);
            }
            Record::Stop(group, None) => {
                write.delete_cf(engine.family(Family::Meta), layout::stopped_key(*group))
            }
            Record::Forget(shard) => {
                let all =
                    diverged::stopped(engine)?.into_iter().map(|(group, _)| group).chain(stopped.clone());
                for group in all.filter(|group| group.shard(engine.shards) == *shard) {
                    diverged::keep_aside(engine, group)?;
                    write.delete_cf(engine.family(Family::Meta), layout::stopped_key(group));
                }
                forget(engine, &mut write, *shard);
                forgotten.push(*shard);
            }
        }
    }
    for (partition, stamp) in last_stamps(batches) {
        engine.put(&mut write, Family::Meta, &layout::stamp_key(partition), &stamp);
    }
    if forgotten.is_empty() {
        engine.commit(write)?;
    } else {
        engine
            .fronts
            .forget(|group| forgotten.contains(&group.shard(engine.shards)), || engine.commit(write))?;
    }
    Ok(forgotten)
}

/// The stamp of each partition's last batch.
pub fn last_stamps(batches: &[(Partition, Batch)]) -> Vec<(Partition, Stamp)> {
    let stamps: BTreeMap<_, _> = batches.iter().map(|(partition, batch)| (*partition, batch.stamp)).collect();
    stamps.into_iter().collect()
}

/// Tombstones hide only what is older than they are, so the shard may be acquired again at once.
/// Deleting its files outright would be quicker, but would not be ordered with later writes.
fn forget(engine: &Engine, write: &mut WriteBatch, shard: Shard) {
    write.delete_cf(engine.family(Family::Meta), layout::seat_key(shard));
    for family in Family::KEYED_BY_GROUP {
        engine.delete_span(write, family, &shard_span(engine, shard));
    }
}

/// Frees the space of a run of forgotten shards. It may take minutes.
pub fn reclaim(engine: &Engine, first: Shard, last: Shard) {
    let span = shard_span(engine, first).start..shard_span(engine, last).end;
    let mut options = rocksdb::CompactOptions::default();
    options.set_exclusive_manual_compaction(false);
    for family in Family::KEYED_BY_GROUP {
        engine.db.compact_range_cf_opt(engine.family(family), Some(&span.start), Some(&span.end), &options);
    }
}

fn shard_span(engine: &Engine, shard: Shard) -> Range<Vec<u8>> {
    let (first, last) = shard.bounds(engine.shards);
    layout::group_span(first, last)
}
