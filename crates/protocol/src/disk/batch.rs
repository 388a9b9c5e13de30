//! The synced writes of a host, and what it finds of them when it starts again.

use serde::{Deserialize, Serialize};

use crate::{AcceptorState, GroupId, ReplicaRecord, Seq, Shard, Slot, Stop, Vote};

/// One change to the disk.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Record {
    /// Replaces a group's acceptor state, and deletes its votes in the slots after `highest`.
    AcceptorState(GroupId, AcceptorState),
    /// Saves a vote, in place of any earlier one in the same slot.
    Vote(GroupId, Vote),
    /// Deletes a vote whose slot has been applied.
    Unvote(GroupId, Slot),
    /// Replaces what the node keeps about its replica of a shard.
    Replica(Shard, Box<ReplicaRecord>),
    /// Says why this replica does not serve the group, or with `None` that it does again.
    Stop(GroupId, Option<Stop>),
    /// Deletes the replica's record and all of the shard's groups. Those that are stopped are kept aside
    /// first.
    Forget(Shard),
    /// Replaces the time up to which the floors of all replicas may rise without being saved. It is written from version 14.
    FloorLimit(u64),
}

/// How far a disk has been written. A copy outside the data folder is the freshness counter.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Stamp {
    /// A random name for the disk's present history. It is drawn anew whenever a node starts without proof
    /// that its disk is fresh. Its lowest bit is set from the first batch that puts a replica in good standing.
    pub life: u64,
    /// The number of the last batch.
    pub seq: Seq,
}

impl Stamp {
    /// The bit of a life in which the node may have voted.
    pub const HAS_SERVED: u64 = 1;

    /// Whether a disk with this stamp has gone on from that one in the same life. It may have begun to serve meanwhile.
    pub fn is_ahead_of(self, earlier: Stamp) -> bool {
        earlier.seq < self.seq && [earlier.life, earlier.life | Stamp::HAS_SERVED].contains(&self.life)
    }

    pub(crate) fn has_reached(self, earlier: Stamp) -> bool {
        self == earlier || self.is_ahead_of(earlier)
    }
}

/// Records that must become durable together.
///
/// The caller writes the records and the stamp atomically, syncs them, copies the stamp to the freshness
/// counter, and only then calls [`Host::synced`](crate::Host::synced). It may join consecutive batches into
/// one write.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Batch {
    /// The changes, in the order in which they take effect.
    pub records: Vec<Record>,
    /// What the disk's stamp becomes with this batch.
    pub stamp: Stamp,
}

/// What a node finds when it starts. All of it must be durable by then.
#[derive(Clone, Debug, Default)]
pub struct Saved {
    /// The stamp of the last batch on the disk.
    pub stamp: Stamp,
    /// The freshness counter, if it has survived. To create a cluster, pass `Some(stamp)`.
    /// If the disk [is ahead of](Stamp::is_ahead_of) it, raise it to `stamp` before the host may send anything.
    pub counter: Option<Stamp>,
    /// Whether the counter [proves](crate::Trail::proves_old) that the disk has lost synced writes.
    pub is_old: bool,
    /// The record of each shard that the disk has a replica of.
    pub replicas: Vec<(Shard, ReplicaRecord)>,
    /// Each group with votes that are not applied, and the highest of their slots.
    pub unsettled: Vec<(GroupId, Slot)>,
    /// The groups that this replica does not serve, each with the reason.
    pub stopped: Vec<(GroupId, Stop)>,
    /// The groups whose copies are damaged.
    pub damaged: Vec<GroupId>,
    /// The groups whose acceptor states have a [`decided`](AcceptorState::decided).
    pub left_behind: Vec<GroupId>,
    /// The last [`Record::FloorLimit`], or 0.
    pub floor_limit: u64,
}

impl Saved {
    /// Whether the freshness counter shows that the disk has lost nothing.
    pub fn is_fresh(&self) -> bool {
        self.counter.is_some_and(|counter| self.stamp.has_reached(counter))
    }
}
