//! Every key and value in RocksDB. Values are postcard; numbers in keys are big-endian.
//!
//! | Family    | Key                        | Value                                                  |
//! |-----------|----------------------------|--------------------------------------------------------|
//! | `groups`  | group, 0                   | `AcceptorState`                                        |
//! | `groups`  | group, 1                   | [`State`] again: for scans, and if the record is lost  |
//! | `records` | group                      | [`State`] and some rows: see `group/record.rs`         |
//! | `rows`    | group, generation, row key | a row that the record lacks, and its checksum          |
//! | `meta`    | `format`                   | the store's version, and then its [`Format`]           |
//! | `meta`    | `cut`                      | `Cut`: where in the vote log this checkpoint was taken |
//! | `meta`    | `stamp/`, partition        | `Stamp`                                                |
//! | `meta`    | `limit/`, partition        | the limit of its pushed floors, once it has one        |
//! | `meta`    | `replica/`, shard          | `ReplicaRecord`                                        |
//! | `meta`    | `reserve/`, shard          | the replica's reserve, once it has one                 |
//! | `meta`    | `taken/`, shard            | `Census`, once one has been taken                      |
//! | `meta`    | `times/`, shard            | `Floors`, once a time has been closed                  |
//! | `meta`    | `void/`, shard             | `Void`: the field that `ReplicaRecord` does not encode |
//! | `meta`    | `vote/`, group, slot       | `LoggedVote`, if the slot was undecided at the cut     |
//! | `meta`    | `staged/`, group           | whether the rows in the spare generation are spoiled   |
//! | `meta`    | `damaged/`, group          | `Damage`: the mark that hides the group's record       |
//! | `meta`    | `left/`, group             | nothing: the group's acceptor state has a `decided`    |
//! | `meta`    | `stopped/`, group          | `Stop`: why the group is not served                    |
//! | `meta`    | `unfinished/`, group       | nothing: the group may have an intent or a record      |
//! | `meta`    | `pending/`, group          | the row from which its global keys may not be listed   |
//! | `meta`    | `listed/`, partition       | the highest version of a group that is not pending     |
//! | `meta`    | `node/catalog`             | `Catalog`: the declared indexes                        |
//! | `meta`    | `node/project indexes`     | `ProjectIndexes`: those of single projects             |
//! | `meta`    | `node/sweep`               | which of those are built                               |
//! | `meta`    | `node/swept`               | `Swept`: how far the sweep of the tables has come      |
//! | `meta`    | `node/scrubbed`            | the time up to which the scrubber has done its work    |
//! | `meta`    | `node/local/`, name        | whatever the node keeps under that name                |
//! | `meta`    | 0xff, shard, key           | nothing: see `listed.rs`                               |

use std::ops::Range;

use quorate_protocol::{Digest, Entry, GroupId, Head, Partition, Shard, Slot};
use serde::{Deserialize, Serialize};

use crate::vote_log::record::{Position, SkipPointers};
use crate::{Error, Options, Result};

pub const GROUP_LEN: usize = size_of::<GroupId>();
pub const ROW_PREFIX_LEN: usize = GROUP_LEN + 1;

pub const LAST_GROUP: GroupId = GroupId([u8::MAX; GROUP_LEN]);

pub const FORMAT: &[u8] = b"format";
pub const CUT: &[u8] = b"cut";
pub const STAMP: &[u8] = b"stamp/";
pub const FLOOR_LIMIT: &[u8] = b"limit/";
pub const NODE: &[u8] = b"node/";
pub const CATALOG: &[u8] = b"node/catalog";
pub const PROJECT_INDEXES: &[u8] = b"node/project indexes";
pub const SWEEP: &[u8] = b"node/sweep";
pub const SCRUBBED: &[u8] = b"node/scrubbed";
pub const SWEPT: &[u8] = b"node/swept";
pub const REPLICA: &[u8] = b"replica/";
pub const FLOORS: &[u8] = b"times/";
/// It sorts after [`REPLICA`] too.
pub const CENSUS: &[u8] = b"taken/";
pub const RESERVE: &[u8] = b"reserve/";
pub const VOID: &[u8] = b"void/";
pub const VOTE: &[u8] = b"vote/";
pub const STAGED: &[u8] = b"staged/";
pub const DAMAGED: &[u8] = b"damaged/";
pub const LEFT_BEHIND: &[u8] = b"left/";
pub const LOCAL: &[u8] = b"node/local/";
pub const STOPPED: &[u8] = b"stopped/";
pub const UNFINISHED: &[u8] = b"unfinished/";
pub const PENDING: &[u8] = b"pending/";
pub const LISTED_VERSION: &[u8] = b"listed/";

pub const ACCEPTOR_TAG: u8 = 0;
pub const HEAD_TAG: u8 = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Family {
    Meta,
    /// Small and apart from the rows, so that a scan of all groups reads little.
    Groups,
    Records,
    Rows,
}

impl Family {
    pub const ALL: [Family; 4] = [Family::Meta, Family::Groups, Family::Records, Family::Rows];
    pub const KEYED_BY_GROUP: [Family; 3] = [Family::Groups, Family::Records, Family::Rows];
    /// The families in which a bad block costs only some groups. They hold nothing that a vote depends on.
    pub const REPAIRABLE: [Family; 2] = [Family::Records, Family::Rows];

    pub fn name(self) -> &'static str {
        match self {
            Family::Meta => rocksdb::DEFAULT_COLUMN_FAMILY_NAME,
            Family::Groups => "groups",
            Family::Records => "records",
            Family::Rows => "rows",
        }
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Format {
    pub shards: u16,
    pub partitions: u16,
}

impl Format {
    pub fn of(options: &Options) -> Format {
        Format { shards: options.shards, partitions: options.partitions }
    }
}

/// One of a group's two places for rows. A transfer fills the spare one, and then the two swap.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Generation(bool);

impl Generation {
    /// Both of them, in the order of their keys.
    pub const BOTH: [Generation; 2] = [Generation(false), Generation(true)];

    /// The other one.
    pub fn spare(self) -> Generation {
        Generation(!self.0)
    }

    /// Its place in an array that has an item for each.
    pub fn index(self) -> usize {
        usize::from(self.0)
    }
}

/// What a group's rows are the result of, and where they are. The head comes first, because scans read only that.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct State {
    pub head: Head,
    /// A running hash of every entry applied so far, which outlives the trimming of the log.
    pub log_digest: u64,
    /// A running hash of those entries and of what they did, which replicas compare all the time.
    pub digest: Digest,
    /// The slot of the last state that was installed from a peer, or that a replay did not reproduce.
    pub installed: Slot,
    pub generation: Generation,
    /// Lead to the records of the group's applied slots in the vote log.
    pub pointers: SkipPointers,
    /// Where the vote log has the last entry. Most peers that are behind lack only that one.
    pub last_entry: Position,
    /// The rows cannot be trusted, and neither can the digests. See `damage/`.
    pub is_damaged: bool,
    /// The head of the copy that the last install has replaced, or that was last marked as damaged. Clients may have read that
    /// here, so no earlier state is shown.
    pub replaced: Slot,
}

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    let mut bytes = vec![0; postcard::experimental::serialized_size(value).expect("records are plain data")];
    postcard::to_slice(value, &mut bytes).expect("the value was measured");
    bytes
}

fn tagged(group: GroupId, tag: u8) -> [u8; GROUP_LEN + 1] {
    let mut key = [tag; GROUP_LEN + 1];
    key[..GROUP_LEN].copy_from_slice(&group.0);
    key
}

pub fn acceptor_key(group: GroupId) -> [u8; GROUP_LEN + 1] {
    tagged(group, ACCEPTOR_TAG)
}

pub fn head_key(group: GroupId) -> [u8; GROUP_LEN + 1] {
    tagged(group, HEAD_TAG)
}

pub fn vote_key(group: GroupId, slot: Slot) -> Vec<u8> {
    [VOTE, &group.0, &slot.0.to_be_bytes()].concat()
}

/// What the keys of one generation's rows begin with.
pub fn row_prefix(group: GroupId, generation: Generation) -> [u8; ROW_PREFIX_LEN] {
    tagged(group, generation.0.into())
}

pub fn row_key(group: GroupId, generation: Generation, row: &[u8]) -> Vec<u8> {
    [&row_prefix(group, generation), row].concat()
}

/// All rows of one generation. Both ends begin with the group, so that its Bloom filters apply.
pub fn row_span(group: GroupId, generation: Generation) -> Range<Vec<u8>> {
    let tag = u8::from(generation.0);
    tagged(group, tag).to_vec()..tagged(group, tag + 1).to_vec()
}

/// All keys of these groups, in any family that is keyed by group.
pub fn group_span(first: GroupId, last: GroupId) -> Range<Vec<u8>> {
    first.0.to_vec()..tagged(last, u8::MAX).to_vec()
}

pub fn replica_key(shard: Shard) -> Vec<u8> {
    [REPLICA, &shard.0.to_be_bytes()].concat()
}

pub fn reserve_key(shard: Shard) -> Vec<u8> {
    [RESERVE, &shard.0.to_be_bytes()].concat()
}

pub fn census_key(shard: Shard) -> Vec<u8> {
    [CENSUS, &shard.0.to_be_bytes()].concat()
}

pub fn floors_key(shard: Shard) -> Vec<u8> {
    [FLOORS, &shard.0.to_be_bytes()].concat()
}

pub fn void_key(shard: Shard) -> Vec<u8> {
    [VOID, &shard.0.to_be_bytes()].concat()
}

pub fn floor_limit_key(partition: Partition) -> Vec<u8> {
    [FLOOR_LIMIT, &partition.0.to_be_bytes()].concat()
}

pub fn stamp_key(partition: Partition) -> Vec<u8> {
    [STAMP, &partition.0.to_be_bytes()].concat()
}

pub fn staged_key(group: GroupId) -> Vec<u8> {
    [STAGED, &group.0].concat()
}

pub fn damaged_key(group: GroupId) -> Vec<u8> {
    [DAMAGED, &group.0].concat()
}

pub fn left_behind_key(group: GroupId) -> Vec<u8> {
    [LEFT_BEHIND, &group.0].concat()
}

pub fn stopped_key(group: GroupId) -> Vec<u8> {
    [STOPPED, &group.0].concat()
}

pub fn unfinished_key(group: GroupId) -> Vec<u8> {
    [UNFINISHED, &group.0].concat()
}

pub fn listed_key(shard: Shard, key: &[u8]) -> Vec<u8> {
    [&[u8::MAX][..], &shard.0.to_be_bytes(), key].concat()
}

pub fn local_key(name: &str) -> Vec<u8> {
    [LOCAL, name.as_bytes()].concat()
}

/// The `N` bytes of a key from `offset` on.
pub fn field<const N: usize>(key: &[u8], offset: usize) -> Result<[u8; N]> {
    let bytes = key.get(offset..).and_then(<[u8]>::first_chunk);
    bytes.copied().ok_or_else(|| Error::Unreadable(format!("the key {key:02x?} is too short")))
}

/// The digest of a log once this entry has been added to it.
pub fn chain_entry(log_digest: u64, entry: &Entry) -> u64 {
    let encoded = postcard::to_io(entry, Vec::with_capacity(entry.size() + 128));
    chain(log_digest, &encoded.expect("a vector takes any value"))
}

/// Extends a running hash.
pub fn chain(digest: u64, bytes: &[u8]) -> u64 {
    xxhash_rust::xxh3::xxh3_64_with_seed(bytes, digest)
}
