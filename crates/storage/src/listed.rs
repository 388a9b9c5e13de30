//! Sorted sets of keys that span a shard's groups, which are its [due lists](crate::due) and its [indexes over all groups](crate::global).
//!
//! They follow from the groups' rows, and change with those under the partition's lock. So they need no records in the log: a replay
//! makes their keys again. A checkpoint writes them to the family `meta`, after all keys that a start reads.

use std::collections::BTreeMap;
use std::ops::{ControlFlow, Range};

use quorate_entity::{scan_changed, within};
use quorate_protocol::Shard;
use rocksdb::WriteBatch;

use crate::engine::layout::{self, Family};
use crate::memory::Memory;
use crate::memory::change_set::ShardChanges;
use crate::parts::Parts;
use crate::{Reach, Result};

/// What the tree and the allocator take for a key.
const BYTES_PER_KEY: u64 = 80;
/// A scan copies at most so many changes of each change set at a time.
const CHANGES_AT_ONCE: usize = 256;

/// The keys of one shard that have been put (`true`) or deleted since the last checkpoint. They lack their [prefix](layout::listed_key).
pub type ListedChanges = BTreeMap<Vec<u8>, bool>;

impl Memory {
    /// Puts or deletes a key. Returns by how many bytes the changes have grown.
    pub(crate) fn list(&mut self, shard: Shard, key: Vec<u8>, is_put: bool) -> u64 {
        let bytes = BYTES_PER_KEY + key.len() as u64;
        self.active.shards.entry(shard).or_default().listed.insert(key, is_put).map_or(bytes, |_| 0)
    }
}

/// Adds one shard's changes to a checkpoint.
pub fn add_shard(parts: &Parts, batch: &mut WriteBatch, shard: Shard, changes: &ShardChanges) {
    if changes.is_cleared {
        let all = layout::listed_key(shard, &[])..layout::listed_key(shard, &[u8::MAX]);
        parts.engine.delete_span(batch, Family::Meta, &all);
    }
    for (key, &is_put) in &changes.listed {
        let key = layout::listed_key(shard, key);
        if is_put { batch.put(key, []) } else { batch.delete(key) }
    }
}

/// The first `most` keys of a shard in a range. Keys that change meanwhile may be seen either way. It may wait for the disk.
pub fn first_keys(
    parts: &Parts,
    shard: Shard,
    mut range: Range<Vec<u8>>,
    most: usize,
) -> Result<Vec<Vec<u8>>> {
    let (mut found, skipped) = (Vec::new(), layout::listed_key(shard, &[]).len());
    let mut at_once = CHANGES_AT_ONCE.min(most);
    while found.len() < most && !range.is_empty() {
        let memory = parts.memory(shard.partition(parts.format.partitions));
        let (mut changes, mut end, mut tables) =
            (ListedChanges::new(), range.end.clone(), Some(memory.tables.clone()));
        for set in memory.change_sets().filter_map(|set| set.shards.get(&shard)) {
            let mut own = within(&set.listed, &range.start..&end, false);
            own.by_ref()
                .take(at_once)
                .for_each(|(key, &is_put)| _ = changes.entry(key.clone()).or_insert(is_put));
            end = own.next().map_or(end, |(next, _)| next.clone());
            if set.is_cleared {
                tables = None;
                break;
            }
        }
        drop(memory);
        let changes = within(&changes, &range.start..&end, false)
            .map(|(key, is_put)| (&key[..], is_put.then_some(&[][..])));
        let mut take = |key: &[u8], _: &[u8]| {
            found.push(key.to_vec());
            if found.len() < most { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        };
        scan_changed(changes, false, None, &mut take, |visit| {
            let (Some(tables), span) =
                (tables, layout::listed_key(shard, &range.start)..layout::listed_key(shard, &end))
            else {
                return Ok(());
            };
            tables
                .within(Reach::Disk)
                .scan(Family::Meta, span, false, &mut |key, value| Ok(visit(&key[skipped..], value)))
        })?;
        (range.start, at_once) = (end, CHANGES_AT_ONCE.min(2 * at_once));
    }
    Ok(found)
}
