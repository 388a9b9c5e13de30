//! The small things that a partition always has in memory, and that each checkpoint saves in the `meta` family.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use quorate_protocol::{GroupId, Partition, ReplicaRecord, Shard, Slot, Stamp, Stop, Vote};
use rocksdb::WriteBatch;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;

use crate::engine::layout::{self, Family, Format, State};
use crate::engine::reader::Reader;
use crate::vote_log::record::Position;
use crate::{Error, Result};

/// A vote, and where the log has it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LoggedVote {
    pub position: Position,
    pub vote: Vote,
}

/// A state of several pages that is being installed.
#[derive(Clone, Default)]
pub struct Staging {
    /// The `from` of the page that must come next. No transfer outlives the process, so it is not saved.
    pub next: Option<Bytes>,
    /// The rounds of tidying since the last page.
    pub idle_rounds: u32,
    /// The group has been marked as damaged since the first page, so some of the staged rows may be lost.
    pub is_spoiled: bool,
}

/// The mark on a damaged group. The group's record and rows stay beneath it, as they were when it was set.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Damage {
    /// Stands in for the state in the group's record, and goes on moving.
    pub state: State,
    /// What is beneath the mark may be wrong although it can be read, so only a peer's state ends the damage.
    pub is_final: bool,
}

/// One partition's metadata.
#[derive(Clone, Default)]
pub struct Metadata {
    pub stamp: Stamp,
    pub floor_limit: u64,
    pub replicas: BTreeMap<Shard, ReplicaRecord>,
    /// The votes of slots that have not been applied, in order. Nearly all are applied before a checkpoint sees them.
    pub votes: FxHashMap<GroupId, Vec<LoggedVote>>,
    pub stopped: BTreeMap<GroupId, Stop>,
    /// The groups whose spare generation has rows.
    pub staged: BTreeMap<GroupId, Staging>,
    pub damaged: BTreeMap<GroupId, Damage>,
    /// The groups that a recovery has ended without. A start could not find their acceptor states among all others.
    pub left_behind: BTreeSet<GroupId>,
    /// The groups that may have an intent or a record. See `unfinished.rs`.
    pub unfinished: BTreeSet<GroupId>,
    /// The groups that the indexes over all groups do not answer for, each with the row from which its keys may not be listed. See `global.rs`.
    pub pending: BTreeMap<GroupId, Option<Vec<u8>>>,
    /// The highest version at which a group has stopped being that.
    pub listed_version: u64,
    /// What belongs to the whole node, by its key. Only the first partition has any.
    pub node_values: BTreeMap<Bytes, Bytes>,
}

impl Metadata {
    /// Records a vote, in place of any earlier one in its slot.
    pub fn add_vote(&mut self, group: GroupId, logged: LoggedVote) {
        let votes = self.votes.entry(group).or_insert_with(|| Vec::with_capacity(1));
        match votes.binary_search_by_key(&logged.vote.slot, |it| it.vote.slot) {
            Ok(place) => votes[place] = logged,
            Err(place) => votes.insert(place, logged),
        }
    }

    /// The vote in one slot.
    pub fn vote(&self, group: GroupId, slot: Slot) -> Option<&LoggedVote> {
        let votes = self.votes.get(&group)?;
        votes.binary_search_by_key(&slot, |it| it.vote.slot).ok().map(|place| &votes[place])
    }

    /// Drops the votes after that slot, which a campaign has shown to be in vain.
    pub fn drop_votes_after(&mut self, group: GroupId, highest: Slot) {
        if let Some(votes) = self.votes.get_mut(&group) {
            votes.truncate(votes.partition_point(|it| it.vote.slot <= highest));
            if votes.is_empty() {
                self.votes.remove(&group);
            }
        }
    }

    /// Drops the votes up to an applied slot. The group's head stands in for them.
    pub fn drop_votes_through(&mut self, group: GroupId, applied: Slot) {
        if let Some(votes) = self.votes.get_mut(&group) {
            votes.drain(..votes.partition_point(|it| it.vote.slot <= applied));
            if votes.is_empty() {
                self.votes.remove(&group);
            }
        }
    }
}

/// The keys that the `meta` family holds, each with a fingerprint of its value. A checkpoint writes the difference.
#[derive(Default)]
pub struct SavedMetadata(FxHashMap<Vec<u8>, u128>);

impl SavedMetadata {
    /// Reads every partition's metadata.
    pub fn load(reader: Reader<'_>, format: Format) -> Result<(SavedMetadata, Vec<Metadata>)> {
        let (mut saved, mut all) =
            (SavedMetadata::default(), vec![Metadata::default(); format.partitions.into()]);
        let of_shard = |shard: Shard| shard.partition(format.partitions).index();
        let of_group = |rest: &[u8]| -> Result<(usize, GroupId)> {
            let group = GroupId(layout::field(rest, 0)?);
            Ok((of_shard(group.shard(format.shards)), group))
        };
        reader.each(Family::Meta, Vec::new()..vec![u8::MAX], |key, value| {
            let mut fingerprint = xxh3_128(value);
            if let Some(rest) = key.strip_prefix(layout::STAMP) {
                let partition = u16::from_be_bytes(layout::field(rest, 0)?) % format.partitions;
                all[usize::from(partition)].stamp = postcard::from_bytes(value)?;
            } else if let Some(rest) = key.strip_prefix(layout::FLOOR_LIMIT) {
                let partition = u16::from_be_bytes(layout::field(rest, 0)?) % format.partitions;
                all[usize::from(partition)].floor_limit = postcard::from_bytes(value)?;
            } else if let Some(rest) = key.strip_prefix(layout::REPLICA) {
                let shard = Shard(u16::from_be_bytes(layout::field(rest, 0)?));
                all[of_shard(shard)].replicas.insert(shard, postcard::from_bytes(value)?);
            } else if let Some(rest) = key.strip_prefix(layout::VOID) {
                // The keys come in order, so the replica's record has been read.
                let shard = Shard(u16::from_be_bytes(layout::field(rest, 0)?));
                if let Some(replica) = all[of_shard(shard)].replicas.get_mut(&shard) {
                    replica.void = postcard::from_bytes(value)?;
                }
            } else if let Some(rest) = key.strip_prefix(layout::FLOORS) {
                let shard = Shard(u16::from_be_bytes(layout::field(rest, 0)?));
                if let Some(replica) = all[of_shard(shard)].replicas.get_mut(&shard) {
                    replica.floors = postcard::from_bytes(value)?;
                }
            } else if let Some(rest) = key.strip_prefix(layout::CENSUS) {
                let shard = Shard(u16::from_be_bytes(layout::field(rest, 0)?));
                if let Some(replica) = all[of_shard(shard)].replicas.get_mut(&shard) {
                    replica.census = postcard::from_bytes(value)?;
                }
            } else if let Some(rest) = key.strip_prefix(layout::RESERVE) {
                let shard = Shard(u16::from_be_bytes(layout::field(rest, 0)?));
                if let Some(replica) = all[of_shard(shard)].replicas.get_mut(&shard) {
                    replica.reserve = postcard::from_bytes(value)?;
                }
            } else if let Some(rest) = key.strip_prefix(layout::VOTE) {
                let ((partition, group), logged): (_, LoggedVote) =
                    (of_group(rest)?, postcard::from_bytes(value)?);
                // It has changed just after the checkpoint's last look at it, and no restart would mend it.
                if !quorate_entity::is_sealed(&logged.vote.entry) {
                    return Err(Error::Damaged(format!("a vote in group {group} fails its checksum")));
                }
                fingerprint = logged.position.0.into();
                all[partition].add_vote(group, logged);
            } else if let Some(rest) = key.strip_prefix(layout::STOPPED) {
                let (partition, group) = of_group(rest)?;
                all[partition].stopped.insert(group, postcard::from_bytes(value)?);
            } else if let Some(rest) = key.strip_prefix(layout::STAGED) {
                let (partition, group) = of_group(rest)?;
                let is_spoiled = postcard::from_bytes(value)?;
                all[partition].staged.insert(group, Staging { is_spoiled, ..Staging::default() });
            } else if let Some(rest) = key.strip_prefix(layout::DAMAGED) {
                let (partition, group) = of_group(rest)?;
                all[partition].damaged.insert(group, postcard::from_bytes(value)?);
            } else if let Some(rest) = key.strip_prefix(layout::LEFT_BEHIND) {
                let (partition, group) = of_group(rest)?;
                all[partition].left_behind.insert(group);
            } else if let Some(rest) = key.strip_prefix(layout::UNFINISHED) {
                let (partition, group) = of_group(rest)?;
                all[partition].unfinished.insert(group);
            } else if let Some(rest) = key.strip_prefix(layout::PENDING) {
                let (partition, group) = of_group(rest)?;
                all[partition].pending.insert(group, postcard::from_bytes(value)?);
            } else if let Some(rest) = key.strip_prefix(layout::LISTED_VERSION) {
                let partition = u16::from_be_bytes(layout::field(rest, 0)?) % format.partitions;
                all[usize::from(partition)].listed_version = postcard::from_bytes(value)?;
            } else if key.starts_with(layout::NODE) {
                all[0].node_values.insert(Bytes::copy_from_slice(key), Bytes::copy_from_slice(value));
            } else {
                return Ok(());
            }
            saved.0.insert(key.to_vec(), fingerprint);
            Ok(())
        })?;
        Ok((saved, all))
    }

    /// Adds to `batch` what makes the `meta` family, which is RocksDB's default one, hold exactly `all`.
    pub fn update<'a>(&mut self, all: impl Iterator<Item = &'a Metadata>, batch: &mut WriteBatch) {
        let mut before = std::mem::take(&mut self.0);
        let mut save = |key: Vec<u8>, fingerprint: u128, value: &dyn Fn() -> Vec<u8>| {
            if before.remove(&key) != Some(fingerprint) {
                batch.put(&key, value());
            }
            self.0.insert(key, fingerprint);
        };
        for (partition, metadata) in (0..).map(Partition).zip(all) {
            for (&group, votes) in &metadata.votes {
                // A vote can have megabytes, and its position identifies it.
                for it in votes {
                    save(layout::vote_key(group, it.vote.slot), it.position.0.into(), &|| layout::encode(it));
                }
            }
            let mut save = |key, value: &[u8]| save(key, xxh3_128(value), &|| value.to_vec());
            save(layout::stamp_key(partition), &layout::encode(&metadata.stamp));
            if metadata.floor_limit > 0 {
                save(layout::floor_limit_key(partition), &layout::encode(&metadata.floor_limit));
            }
            metadata.replicas.iter().for_each(|(&id, it)| save(layout::replica_key(id), &layout::encode(it)));
            metadata
                .replicas
                .iter()
                .for_each(|(&id, it)| save(layout::void_key(id), &layout::encode(&it.void)));
            for (&id, it) in metadata.replicas.iter().filter(|(_, it)| !it.floors.are_unused()) {
                save(layout::floors_key(id), &layout::encode(&it.floors));
            }
            for (&id, it) in metadata.replicas.iter().filter(|(_, it)| !it.census.is_unused()) {
                save(layout::census_key(id), &layout::encode(&it.census));
            }
            for (&id, it) in metadata.replicas.iter().filter(|(_, it)| it.reserve > 0) {
                save(layout::reserve_key(id), &layout::encode(&it.reserve));
            }
            metadata.stopped.iter().for_each(|(&id, it)| save(layout::stopped_key(id), &layout::encode(it)));
            for (&group, staging) in &metadata.staged {
                save(layout::staged_key(group), &layout::encode(&staging.is_spoiled));
            }
            metadata.damaged.iter().for_each(|(&id, it)| save(layout::damaged_key(id), &layout::encode(it)));
            metadata.left_behind.iter().for_each(|&id| save(layout::left_behind_key(id), &[]));
            metadata.unfinished.iter().for_each(|&id| save(layout::unfinished_key(id), &[]));
            for (group, from) in &metadata.pending {
                save([layout::PENDING, &group.0].concat(), &layout::encode(from));
            }
            if metadata.listed_version > 0 {
                let key = [layout::LISTED_VERSION, &partition.0.to_be_bytes()].concat();
                save(key, &layout::encode(&metadata.listed_version));
            }
            metadata.node_values.iter().for_each(|(key, value)| save(key.to_vec(), value));
        }
        before.into_keys().for_each(|key| batch.delete(key));
    }
}
