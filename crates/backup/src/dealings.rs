//! What a group has had to do with others since some time. Restoring it alone takes back only its own part of that.

use std::collections::{BTreeMap, BTreeSet};

use prost::Message;
use quorate_entity::{Counter, Dealing, counters_of, dealing, is_entity, pb, shared_version};
use quorate_protocol::{GroupId, Shard, Txn, TxnId};

use crate::format::Piece;
use crate::stretch::Stretch;
use crate::{Backup, Result, increment};

/// A group's shard, and the number of that shard's last increment.
fn chain_of(backup: &Backup, group: GroupId) -> Result<(Shard, u64)> {
    let shard = group.shard(backup.label().shards);
    Ok((shard, backup.bucket.list(&increment::folder(shard))?.into_keys().next_back().unwrap_or(1)))
}

/// A group's history from some time before this version on.
fn stretch_from(backup: &Backup, group: GroupId, version: u64) -> Result<Stretch> {
    let (shard, end) = chain_of(backup, group)?;
    Stretch::find(backup, shard, end, Some([u64::MAX, version]), &|it| it == group)
}

/// Shows each of a group's transactions with its slot, from some time before this version on.
fn each_transaction(
    backup: &Backup,
    group: GroupId,
    version: u64,
    mut take: impl FnMut(&Txn, u64),
) -> Result<()> {
    stretch_from(backup, group, version)?.read_pieces(backup, &mut |groups| {
        for (_, piece) in groups.into_values().flatten() {
            let Some(Piece::Run { first, entries, .. }) = piece else { continue };
            for (entry, slot) in entries.iter().zip(first.0..) {
                entry.txns.iter().for_each(|txn| take(txn, slot));
            }
        }
        Ok(())
    })
}

/// The highest count that each of a group's counters has had after that time, as far as the backup has its log.
pub fn counts_since(backup: &Backup, group: GroupId, time: u64) -> Result<BTreeMap<Counter, Option<i64>>> {
    let (version, mut counts) = (backup.tally()?.version_at(time), BTreeMap::new());
    each_transaction(backup, group, version, |txn, _| {
        counts.extend(counters_of(txn).into_iter().map(|counter| (counter, None)))
    })?;
    stretch_from(backup, group, version)?.replay(backup, &mut |key, row| {
        let stored = row.filter(|_| is_entity(key)).and_then(|it| pb::EntityResult::decode(it.clone()).ok());
        let is_root = |it: &pb::Entity| it.key.as_ref().is_some_and(|key| key.path.len() == 1);
        if let Some(root) =
            stored.filter(|it| it.version as u64 > version).and_then(|it| it.entity).filter(is_root)
        {
            counts.iter_mut().for_each(|(counter, count)| *count = counter.count_in(&root).max(*count));
        }
    })?;
    Ok(counts)
}

/// The groups that have shared a transaction or a message with this one after that time, as far as the backup has its log.
/// A group that a transaction has only read has no share in it. Of a transaction that another group has decided, only that group is known.
pub fn partners_since(backup: &Backup, group: GroupId, time: u64) -> Result<BTreeSet<GroupId>> {
    let time = backup.tally()?.version_at(time);
    let (shard, end) = chain_of(backup, group)?;
    let (mut partners, mut locks, mut decided) = (BTreeSet::new(), BTreeMap::<TxnId, _>::new(), Vec::new());
    let (mut finished, mut only_read) = (Vec::new(), BTreeSet::new());
    each_transaction(backup, group, time, |txn, slot| {
        let is_later = shared_version(txn) > Some(time);
        match dealing(txn) {
            Some(Dealing::Locks(id, others)) => drop(locks.insert(id, others)),
            Some(Dealing::Reads(id)) => drop(only_read.insert(id)),
            Some(Dealing::Resolves(id, primary)) if is_later && !only_read.contains(&id) => {
                partners.insert(primary);
            }
            Some(Dealing::Decides) if is_later => decided.push(txn.id),
            Some(Dealing::With(others) | Dealing::Finishes(others)) if is_later => partners.extend(others),
            Some(Dealing::Finishes(others)) => finished.push((slot, others)),
            _ => {}
        }
    })?;
    partners.extend(decided.iter().filter_map(|id| locks.get(id)).flatten());
    // A Finish names only its least version. So it is later if the group's state at that time lacks its slot.
    if !finished.is_empty() {
        let last =
            Stretch::find(backup, shard, end, Some([time; 2]), &|it| it == group)?.last_slot(backup)?;
        partners
            .extend(finished.into_iter().filter(|&(slot, _)| slot > last.0).flat_map(|(_, others)| others));
    }
    partners.remove(&group);
    Ok(partners)
}
