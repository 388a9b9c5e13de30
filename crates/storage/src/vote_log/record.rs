//! The records of the vote log.
//!
//! Each is its length, a checksum, and a [`Logged`] in postcard. The checksum depends on the record's position,
//! so one record can be read and trusted without its frame, even through a pointer that has gone stale.

use bytes::Bytes;
use quorate_protocol::{
    AcceptorState, Digest, Entry, GroupId, Page, Partition, ReplicaRecord, Shard, Slot, Stamp, Stop, Vote,
};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The length and the checksum.
pub const PREFIX_BYTES: usize = 12;

/// A place in the log, in bytes since the store was created. Nothing is at zero, which stands for "nowhere".
/// It is encoded with a fixed width, so the size of a record is known before its pointers are.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Position(#[serde(with = "postcard::fixint::le")] pub u64);

impl Position {
    /// The checksum of bytes that are written here, in the log that has this salt.
    pub fn checksum(self, salt: u64, bytes: &[u8]) -> u64 {
        xxh3_64_with_seed(bytes, salt.wrapping_add(self.0))
    }
}

/// [`SkipPointers`] lead to the last slot that is a multiple of each of these.
pub const STRIDES: [u64; 4] = [1, 16, 256, 4096];

/// The positions of some of a group's [`Applied`] records, one for each of the [`STRIDES`]. The log has no
/// index: a group's state points to its newest records, and each of those points to older ones.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SkipPointers(pub [Position; STRIDES.len()]);

impl SkipPointers {
    /// The pointers once the record of the next slot has been logged `at` that position.
    #[must_use]
    pub fn after(self, slot: Slot, at: Position) -> SkipPointers {
        SkipPointers(std::array::from_fn(|n| if slot.0.is_multiple_of(STRIDES[n]) { at } else { self.0[n] }))
    }
}

/// Says that this node has executed a slot's entry.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Applied {
    pub group: GroupId,
    pub slot: Slot,
    /// The record that holds the chosen entry. That is this node's vote, if it voted for that very entry, and
    /// otherwise the [`Logged::Entry`] just before this record.
    pub entry: Position,
    /// The group's digest before the entry. These make up the history that replicas compare when they differ.
    pub digest_before: Digest,
    /// The digest after it, which a replay must arrive at too. A damaged group has none.
    pub digest: Option<Digest>,
    /// The digest of the group's log before the entry. A peer can check its votes on earlier slots against it.
    pub log_digest_before: u64,
    /// As in [`Advance::confirmed`](quorate_protocol::Advance::confirmed).
    pub confirmed: Slot,
    /// Lead to the slots before this one.
    pub earlier: SkipPointers,
}

/// One change to the store.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Logged {
    AcceptorState(GroupId, AcceptorState),
    Vote(GroupId, Vote),
    /// A chosen entry for which this node has no vote.
    Entry(GroupId, Slot, Entry),
    Applied(Applied),
    /// A page of a peer's state has been installed.
    Page(GroupId, Box<Page>),
    /// The group has been marked as damaged, and whether that is final.
    Damaged(GroupId, bool),
    Replica(Shard, Box<ReplicaRecord>),
    Stop(GroupId, Option<Stop>),
    Forget(Shard),
    /// Ends one of the protocol's batches.
    Stamp(Partition, Stamp),
    /// A value that belongs to the whole node, under its key in the `meta` family.
    NodeValue(Bytes, Bytes),
    /// A replica's record, with the field that its encoding leaves out.
    ReplicaWithVoid(Shard, Box<(ReplicaRecord, quorate_protocol::Void)>),
    /// The same once a time has been closed, from version 13.
    ReplicaWithFloors(Shard, Box<(ReplicaRecord, quorate_protocol::Void, quorate_protocol::Floors)>),
    /// The same once it has a census.
    ReplicaWithCensus(
        Shard,
        Box<(ReplicaRecord, quorate_protocol::Void, quorate_protocol::Floors, quorate_protocol::Census)>,
    ),
    /// The same once it has a reserve, from version 14.
    ReplicaWithReserve(
        Shard,
        Box<(ReplicaRecord, quorate_protocol::Void, quorate_protocol::Floors, quorate_protocol::Census)>,
        u64,
    ),
    /// The time up to which a partition's floors may have risen without a record, from version 14.
    FloorLimit(Partition, u64),
}

impl Logged {
    /// How many bytes it takes in the log.
    pub fn size(&self) -> usize {
        PREFIX_BYTES + postcard::experimental::serialized_size(self).expect("records are plain data")
    }

    /// Writes the record, for that position, to the beginning of `out`. Returns its size.
    pub fn encode(&self, salt: u64, at: Position, out: &mut [u8]) -> usize {
        let (prefix, rest) = out.split_at_mut(PREFIX_BYTES);
        let body = postcard::to_slice(self, rest).expect("the record was measured");
        prefix[..4].copy_from_slice(&u32::try_from(body.len()).expect("no record has 4 GB").to_le_bytes());
        prefix[4..].copy_from_slice(&at.checksum(salt, body).to_le_bytes());
        PREFIX_BYTES + body.len()
    }

    /// The size that the record at the beginning of `bytes` claims to have.
    pub fn claimed_size(bytes: &[u8]) -> Option<usize> {
        Some(PREFIX_BYTES + u32::from_le_bytes(*bytes.first_chunk()?) as usize)
    }

    /// The record at the beginning of `bytes`, if one was written for that position.
    pub fn decode(bytes: &[u8], salt: u64, at: Position) -> Option<Logged> {
        postcard::from_bytes(checked_body(bytes, salt, at)?).ok()
    }

    /// Whether [`Logged::decode`] would give this very record.
    pub fn is_encoded_in(&self, bytes: &[u8], salt: u64, at: Position) -> bool {
        checked_body(bytes, salt, at)
            .is_some_and(|body| postcard::serialize_with_flavor(self, Expected(body)) == Ok(true))
    }
}

fn checked_body(bytes: &[u8], salt: u64, at: Position) -> Option<&[u8]> {
    let (prefix, body) = bytes.get(..Logged::claimed_size(bytes)?)?.split_at(PREFIX_BYTES);
    (prefix[4..] == at.checksum(salt, body).to_le_bytes()).then_some(body)
}

/// Compares an encoding with these bytes, instead of writing it.
struct Expected<'a>(&'a [u8]);

impl postcard::ser_flavors::Flavor for Expected<'_> {
    type Output = bool;

    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.try_extend(&[byte])
    }

    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        self.0 = self.0.strip_prefix(bytes).ok_or(postcard::Error::SerdeSerCustom)?;
        Ok(())
    }

    fn finalize(self) -> postcard::Result<bool> {
        Ok(self.0.is_empty())
    }
}
