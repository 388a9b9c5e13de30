//! The identifiers and counters that the rest of the crate is written in.

use std::cmp::Ordering;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::ops::{Add, Sub};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::context::Random;
use crate::{Holder, RegionId, Table};

/// An entity group, named by a collision-resistant hash of its root key.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupId(pub [u8; 16]);

// An id is compared and hashed as one number, which has the order of its bytes and needs no loop.
impl Ord for GroupId {
    fn cmp(&self, other: &GroupId) -> Ordering {
        u128::from_be_bytes(self.0).cmp(&u128::from_be_bytes(other.0))
    }
}

impl PartialOrd for GroupId {
    fn partial_cmp(&self, other: &GroupId) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Hash for GroupId {
    fn hash<H: Hasher>(&self, state: &mut H) {
        state.write_u128(u128::from_le_bytes(self.0));
    }
}

impl GroupId {
    /// The shard that holds this group, in a cluster of `shards` shards.
    pub fn shard(self, shards: u16) -> Shard {
        let prefix = u32::from(u16::from_be_bytes([self.0[0], self.0[1]]));
        Shard(((prefix * u32::from(shards)) >> 16) as u16)
    }
}

impl fmt::Display for GroupId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:032x}", u128::from_be_bytes(self.0))
    }
}

impl fmt::Debug for GroupId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

/// A range of groups: the unit of placement, streaming and recovery.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Shard(pub u16);

/// One of the parts into which every node divides its shards. Each partition has a [`Host`](crate::Host) of
/// its own, and talks only to the partitions of the same number on other nodes. Their number is fixed when
/// the cluster is created, because a peer's [`Cursor`](crate::Cursor) counts the writes of one host.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Partition(pub u16);

impl Partition {
    /// Every partition of a cluster that has so many.
    pub fn all(partitions: u16) -> impl Iterator<Item = Partition> + Clone {
        (0..partitions).map(Partition)
    }

    /// The partition's place in a list that has an item for each.
    pub fn index(self) -> usize {
        usize::from(self.0)
    }
}

impl Shard {
    /// The partition that holds this shard on every node. A node usually holds a range of shards, so
    /// neighbours go to different partitions.
    pub fn partition(self, partitions: u16) -> Partition {
        Partition(self.0 % partitions)
    }

    /// The first and the last id of this shard, in a cluster of `shards` shards.
    pub fn bounds(self, shards: u16) -> (GroupId, GroupId) {
        let prefix = |shard: u32| u128::from((shard << 16).div_ceil(u32::from(shards)));
        let first = prefix(u32::from(self.0)) << 112;
        let last = ((prefix(u32::from(self.0) + 1) - 1) << 112) | (u128::MAX >> 16);
        (GroupId(first.to_be_bytes()), GroupId(last.to_be_bytes()))
    }
}

/// A node. It holds replicas only for its own region.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId {
    /// The region that the node is in.
    pub region: RegionId,
    /// The node's number within its region, which is never used again there.
    pub number: u16,
}

/// One period in which one disk holds a region's replica of a shard. Every recovery draws a higher
/// incarnation, which fences all before it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Incarnation {
    /// One more than the counter of the last incarnation that the recovering node knew of.
    pub counter: u32,
    /// A random number that tells apart two nodes which chose the same counter.
    pub nonce: u32,
}

/// A hash of the incarnations in a [`Table`](crate::Table). The default is that of a cluster that has just been created.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Roster(pub(crate) u32);

impl Roster {
    pub(crate) fn of(table: &Table) -> Roster {
        let mix = |hash: u64, holder: &Option<Holder>| {
            let Incarnation { counter, nonce } = holder.map(|it| it.incarnation).unwrap_or_default();
            let word = hash ^ (u64::from(counter) << 32 | u64::from(nonce));
            if word == 0 { 0 } else { Random(word).draw() }
        };
        Roster(table.iter().fold(0, mix) as u32)
    }
}

/// A place in a group's log. The first is 1; 0 means "none yet".
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Slot(pub u64);

impl Slot {
    /// The slot after this one.
    #[must_use]
    pub fn next(self) -> Slot {
        Slot(self.0.saturating_add(1))
    }

    /// How many slots lie after `earlier`, up to this one.
    pub fn since(self, earlier: Slot) -> u64 {
        self.0.saturating_sub(earlier.0)
    }
}

/// A Paxos ballot. A ballot and a slot together name at most one entry. The default is below every real
/// ballot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Ballot {
    /// One more than the highest round that the candidate had heard of.
    pub round: u32,
    /// The candidate's region.
    pub region: RegionId,
    /// The candidate's incarnation. It keeps a replica that has lost its disk from using one of its ballots
    /// again.
    pub incarnation: Incarnation,
    /// The candidate's table when it began. Its majority has heard of those incarnations, so no earlier one can win a higher
    /// ballot. That tells a read which disks may hold a proposal (`group/fence.rs`).
    pub roster: Roster,
}

/// The number of one of a host's [`Batch`](crate::Batch)es. It also orders the votes in that host's streams.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Seq(pub u64);

/// The caller's name for a read or a commit, returned with its answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ticket(pub u64);

/// A reading of this node's own monotonic clock, in microseconds. It must count suspension too.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Instant(pub u64);

impl Instant {
    /// The time from `earlier` until this, or zero.
    pub fn since(self, earlier: Instant) -> Duration {
        Duration::from_micros(self.0.saturating_sub(earlier.0))
    }

    /// The last multiple of `step` up to this time.
    pub(crate) fn rounded_down(self, step: Duration) -> Instant {
        Instant(self.0 - self.0 % step.as_micros() as u64)
    }
}

impl Sub<Duration> for Instant {
    type Output = Instant;

    fn sub(self, span: Duration) -> Instant {
        Instant(self.0.saturating_sub(span.as_micros() as u64))
    }
}

impl Add<Duration> for Instant {
    type Output = Instant;

    fn add(self, span: Duration) -> Instant {
        Instant(self.0.saturating_add(span.as_micros() as u64))
    }
}
