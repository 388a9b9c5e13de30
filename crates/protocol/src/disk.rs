//! What the protocol keeps on disk, and what it needs of a disk.
//!
//! There are two ways in. [`Batch`]es are written in order and synced. [`Disk::advance`] and
//! [`Disk::install`] are visible when they return, and need no sync of their own. All of them are
//! atomic, and a crash may lose only a suffix of them, in the order in which they became visible.

use std::ops::ControlFlow;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Ballot, Entry, GroupId, History, Incarnation, NodeId, REGIONS, RegionSet, Seq, Shard, Slot, Stop,
};

/// What a seat has bound itself to in one group.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AcceptorState {
    /// Covers all undecided slots.
    pub promise: Ballot,
    /// The promise is this seat's own ballot, and its Prepare has finished.
    pub leading: bool,
    /// No vote of this seat is in a later slot.
    pub highest: Slot,
    /// The write that last recorded a vote. Summaries select by it.
    pub touched: Seq,
}

/// How far a group's log has been applied.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Head {
    pub applied: Slot,
    pub readers: RegionSet,
}

impl Head {
    /// The head once the entry of the next slot has been applied.
    #[must_use]
    pub fn after(self, entry: &Entry) -> Head {
        Head { applied: self.applied.next(), readers: entry.readers.unwrap_or(self.readers) }
    }
}

/// A running hash of a group's entries, and of the outcomes and the rows that applying them gave.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Digest(pub [u8; 8]);

/// A seat's latest vote in one slot.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Vote {
    pub slot: Slot,
    pub ballot: Ballot,
    pub entry: Entry,
}

/// All that a seat holds of one group, but for its rows.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Stored {
    pub pledge: AcceptorState,
    pub head: Head,
    /// Those after `head.applied`, in order.
    pub votes: Vec<Vote>,
}

/// Who occupies a seat.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Holder {
    pub incarnation: Incarnation,
    pub node: NodeId,
}

/// The newest known holder of each of a shard's seats. Tables merge by maximum.
pub type Table = [Option<Holder>; REGIONS];

/// Whether a node may act in a seat.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ReplicaStatus {
    /// Its disk holds every vote that the seat ever sent.
    Good,
    /// It cannot prove that. `blank`: it began with nothing of the shard.
    Recovering { blank: bool },
    /// A later incarnation has the seat.
    Superseded,
}

/// A seat's votes stay on the old node's disk while it moves, so a move need not count as a lost disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Handover {
    /// This node has been superseded, and still has all that it had. It may be waiting to move back in.
    Left,
    /// This node is moving in, and nobody has voted in the seat since that one did.
    From(NodeId),
    /// Both at once: this node had left, still has all that it had, and is moving back in after that one.
    Back(NodeId),
}

impl Handover {
    /// The node that this one is moving in after.
    pub fn predecessor(self) -> Option<NodeId> {
        match self {
            Handover::From(node) | Handover::Back(node) => Some(node),
            Handover::Left => None,
        }
    }

    /// Whether this node's disk has the votes from its own time in the seat.
    pub fn has_votes(self) -> bool {
        matches!(self, Handover::Left | Handover::Back(_))
    }
}

/// The last time that a shard was brought back, on an operator's word, after a majority of its disks were lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Salvage {
    /// Rises with each salvage of the shard.
    pub number: u32,
    /// The incarnation that recovered from the copies that were left.
    pub by: Holder,
}

/// Everything that a peer voted on up to `seq`, under `incarnation`, is known here.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Cursor {
    pub incarnation: Incarnation,
    pub seq: Seq,
}

/// What a node keeps about one of its seats.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ReplicaRecord {
    pub standing: ReplicaStatus,
    pub handover: Option<Handover>,
    /// Every holder that this node has set out to displace since it began to move in, oldest first. The last one
    /// is the predecessor that `handover` names, and the list is empty if it names none.
    pub displaced: Vec<Holder>,
    /// The freshness counter has proved that this disk lost synced writes, and the replica has not recovered since.
    pub has_lost_writes: bool,
    pub table: Table,
    /// The last salvage that this copy of the shard was part of, or has been made since.
    pub salvage: Option<Salvage>,
    /// These never pass a slot that has not been applied here.
    pub cursors: [Option<Cursor>; REGIONS],
}

impl ReplicaRecord {
    /// A seat of a cluster that is being created, which is an explicit act.
    pub fn founding(nodes: [NodeId; REGIONS]) -> ReplicaRecord {
        let table = nodes.map(|node| Some(Holder { incarnation: Incarnation::default(), node }));
        ReplicaRecord { standing: ReplicaStatus::Good, table, ..ReplicaRecord::blank() }
    }

    /// The record of a replica that has nothing of its shard yet.
    pub(crate) fn blank() -> ReplicaRecord {
        ReplicaRecord {
            standing: ReplicaStatus::Recovering { blank: true },
            handover: None,
            displaced: Vec::new(),
            has_lost_writes: false,
            table: [None; REGIONS],
            salvage: None,
            cursors: [None; REGIONS],
        }
    }
}

/// One change to the disk.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Record {
    AcceptorState(GroupId, AcceptorState),
    Vote(GroupId, Vote),
    /// Deletes a vote whose slot has been applied.
    Unvote(GroupId, Slot),
    Replica(Shard, ReplicaRecord),
    /// Says why this replica does not serve the group, or with `None` that it does again.
    Stop(GroupId, Option<Stop>),
    /// Deletes the seat's record and all of the shard's groups. Those that are stopped are kept aside first.
    Forget(Shard),
}

/// How far a disk has been written. A copy outside the data folder is the freshness counter.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Stamp {
    /// Drawn anew whenever a node starts without proof that its disk is fresh.
    pub life: u64,
    pub seq: Seq,
}

/// Write the records and the stamp atomically, sync, copy the stamp to the freshness counter, and
/// only then call [`Host::synced`](crate::Host::synced). Batches may be joined, in order.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Batch {
    pub records: Vec<Record>,
    pub stamp: Stamp,
}

/// What a node finds when it starts. All of it must be durable by then.
#[derive(Clone, Debug, Default)]
pub struct Saved {
    /// That of the last batch on the disk.
    pub stamp: Stamp,
    /// The freshness counter, if it has survived. To create a cluster, pass `Some(stamp)`.
    /// If it is of the disk's life but behind it, raise it to `stamp` before the host may send anything.
    pub counter: Option<Stamp>,
    pub seats: Vec<(Shard, ReplicaRecord)>,
    /// Each group with votes that are not applied, and the highest of their slots.
    pub unsettled: Vec<(GroupId, Slot)>,
    pub stopped: Vec<(GroupId, Stop)>,
}

/// A part of a group's state. All pages of one transfer show the same moment.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Page {
    pub head: Head,
    /// The `next` of the page before it; `None` on the first.
    pub from: Option<Bytes>,
    /// What to ask for next; `None` on the last. No two transfers share one.
    pub next: Option<Bytes>,
    pub rows: Bytes,
}

/// The entries that lead from a group's stored head to `head`.
#[derive(Clone, Debug)]
pub struct Advance {
    pub group: GroupId,
    pub entries: Vec<Entry>,
    pub head: Head,
}

/// How long one apply may take.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effort {
    /// Milliseconds, because other groups wait for its thread. It may apply no entry at all.
    Quick,
    /// As long as its first entry needs, on a thread that ordinary writes never wait for.
    Long,
}

/// What came of an [`Advance`]: the first few of its entries have been applied, or all, or none.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Advanced {
    pub head: Head,
    pub digest: Digest,
    /// For each transaction of those entries, in order. `None` for one that has had no effect because
    /// its entry had done enough work, and that is decided if it comes up in the log again.
    pub outcomes: Vec<Option<Bytes>>,
}

/// The blocking side of storage, for [`Job`](crate::Job)s. Calls may run side by side, but never
/// two of `advance` and `install` for one group.
pub trait Disk {
    type Error;

    /// One group, as of one moment. The default if nothing is stored.
    fn load(&self, group: GroupId) -> Result<Stored, Self::Error>;

    /// Says that these groups are about to be loaded, so that a disk can read them together.
    fn prefetch(&self, _groups: &mut dyn Iterator<Item = GroupId>) {}

    /// Visits, in order, every group from `first` to `last` that has a pledge or a head.
    fn scan(
        &self,
        first: GroupId,
        last: GroupId,
        visit: &mut dyn FnMut(GroupId, AcceptorState, Head) -> ControlFlow<()>,
    ) -> Result<(), Self::Error>;

    /// Applies as many of the entries as the effort allows, and logs them.
    fn advance(&self, advance: &Advance, effort: Effort) -> Result<Advanced, Self::Error>;

    /// A quick [`Disk::advance`] for several different groups. It may take one write for all.
    /// Unless they are in use, they are not worth caching.
    fn advance_in_bulk(&self, advances: &[Advance], _in_use: bool) -> Result<Vec<Advanced>, Self::Error> {
        advances.iter().map(|advance| self.advance(advance, Effort::Quick)).collect()
    }

    /// The group's digest after that slot, unless the slot has not been applied or has been trimmed.
    fn digest(&self, group: GroupId, slot: Slot) -> Result<Option<Digest>, Self::Error>;

    /// The group's recent digests, as of one moment.
    fn history(&self, group: GroupId) -> Result<History, Self::Error>;

    /// Saves the group's entities durably where an operator can read them, and nothing deletes them.
    fn keep_aside(&self, group: GroupId) -> Result<(), Self::Error>;

    /// An applied entry, unless it has been trimmed. The log may be trimmed at any time.
    fn entry(&self, group: GroupId, slot: Slot) -> Result<Option<Entry>, Self::Error>;

    /// A page of about a megabyte at most. `None` if that transfer has expired or `from` is garbage.
    fn export(&self, group: GroupId, from: Option<&Bytes>) -> Result<Option<Page>, Self::Error>;

    /// Stages a page. A first page discards what was staged before, and a last page replaces the
    /// group's rows and head, atomically for readers. Pledge and votes stay as they are.
    fn install(&self, group: GroupId, page: &Page) -> Result<(), Self::Error>;

    /// [`Disk::install`] for several different groups. It may take one write for all.
    fn install_in_bulk(&self, pages: &[(GroupId, &Page)]) -> Result<(), Self::Error> {
        pages.iter().try_for_each(|&(group, page)| self.install(group, page))
    }
}
