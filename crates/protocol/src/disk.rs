//! What the protocol keeps on disk, and what it needs of a disk.
//!
//! There are two ways in. [`Batch`]es are written in order and synced. [`Disk::advance`] and
//! [`Disk::install`] are visible when they return, and need no sync of their own. All of them are
//! atomic, and a crash may lose only a suffix of them, in the order in which they became visible.

use std::any::Any;
use std::cmp::Ordering;
use std::ops::{ControlFlow, RangeInclusive};
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::rules::Rule;
use crate::{
    Ballot, Entry, GroupId, History, Incarnation, Lineage, NodeId, PerRegion, Quorum, RegionSet, Seq, Shard,
    Slot, Stop, stored_options,
};

/// The Paxos acceptor state of one group at one replica, apart from the votes themselves.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AcceptorState {
    /// The replica votes for no lower ballot, in any undecided slot.
    pub promise: Ballot,
    /// Whether the promise is this replica's own ballot, and its Prepare has finished.
    pub leading: bool,
    /// No vote of this replica is in a later slot.
    pub highest: Slot,
    /// The batch that last recorded a vote or a promise to a candidate. A summary lists the groups in which this is later than the peer's
    /// cursor.
    pub touched: Seq,
    /// The log is decided up to here, although this replica may have neither applied those slots nor kept its votes
    /// in them. It is set by a recovery that no peer could send them to, and stands in for the votes as a head does.
    pub decided: Option<Landmark>,
    /// How far other replicas have confirmed this one's copy. It is saved lazily, and may speak of a copy that has
    /// been replaced since, so only [`Stored::confirmed`] says what it is worth.
    pub confirmed: Confirmed,
    /// The confirmation of the slots up to here may rest on an operator's choice. That of later ones rests on two executions.
    pub assumed: Slot,
    /// The last choice of an operator's that this copy goes back to. It is durable before the rows rest on it.
    pub choice: Choice,
}

/// Names a state that an operator has chosen. Copies that go back to the same one differ in nothing that a choice has confirmed.
/// The default stands for no choice. Of two choices in one copy's past, the later is the greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Choice {
    slot: Slot,
    /// The state's digest, or zero if it is not known which state has been chosen.
    digest: u64,
}

impl Choice {
    /// The choice of the state that has that digest after that slot.
    pub fn of(slot: Slot, digest: Digest) -> Choice {
        Choice { slot, digest: u64::from_be_bytes(digest.0) }
    }

    /// What to say of a copy that may go back to any choice up to that slot.
    pub(crate) fn unknown(slot: Slot) -> Choice {
        Choice { slot, digest: 0 }
    }

    /// What to say of a copy that may go back to this choice or to the other.
    pub fn or(self, other: Choice) -> Choice {
        Choice::unknown(self.slot.max(other.slot))
    }

    /// The name for a copy that is confirmed with that digest after that slot. If it is not known which earlier state has been
    /// chosen, that one stands in for it, since copies that agree there agree in all that came before.
    pub(crate) fn settled_by(self, slot: Slot, digest: Digest) -> Choice {
        if self.is_same_as(self) || slot < self.slot { self } else { Choice::of(slot, digest) }
    }

    /// Whether both are known to be the same choice, or none.
    pub(crate) fn is_same_as(self, other: Choice) -> bool {
        self == other && (self.digest != 0 || self.slot == Slot(0))
    }
}

/// The last slot up to which answers may rest on a copy, and the copy's digest after it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Confirmed {
    /// That slot.
    pub slot: Slot,
    /// That digest.
    pub digest: Digest,
}

/// How a replica's readable copy of a group came to be.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Provenance {
    /// The digest after the last slot that has been applied.
    pub digest: Digest,
    /// As in [`History::installed`].
    pub installed: Slot,
}

impl AcceptorState {
    /// The head of all that a replica which has applied `head` knows to be decided, and may have no vote in.
    pub fn decided_beyond(&self, head: Head) -> Head {
        self.decided
            .map(|decided| decided.head)
            .filter(|decided| decided.applied > head.applied)
            .unwrap_or(head)
    }
}

/// A head that some replica has reached, and the hash of the log that led there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Landmark {
    /// That replica's head.
    pub head: Head,
    /// As in [`LogDigest`].
    pub hash: u64,
}

impl Landmark {
    pub(crate) fn digest(self) -> LogDigest {
        LogDigest { slot: self.head.applied, hash: self.hash }
    }
}

/// A running hash of a group's entries alone, up to a slot that has been released. Unlike a [`Digest`], it does not
/// depend on the rows, so a damaged copy still knows it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LogDigest {
    /// The slot of the last entry that it covers.
    pub slot: Slot,
    /// The hash, which only the [`Disk`] can compute.
    pub hash: u64,
}

/// How far a group's log has been applied.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Head {
    /// The last slot whose entry has been applied.
    pub applied: Slot,
    /// The group's lease regions: those that may answer its current reads under a lease, with no message to
    /// another region.
    pub lease_regions: RegionSet,
    /// Which entries have been applied.
    pub lineage: Lineage,
    /// The highest ballot under which any of them was first proposed.
    pub ballot: Ballot,
}

impl Head {
    /// Whether the entry of the next slot may be executed. If not, all its transactions are postponed.
    ///
    /// Paxos decides each slot by itself, so an entry can be chosen after others than those that its leader had
    /// put before it. They may be writes that were made long after its clients had given up, or no-ops in the place
    /// of writes that a salvage has lost. Slots are applied in order, so nobody has been told that it committed.
    /// Nor is an entry executed after one of a higher ballot, which is what lets a read fence old leaders.
    /// Script: late/an_old_vote_does_not_undo_a_later_write
    pub fn admits(self, entry: &Entry) -> bool {
        entry.origin.is_none_or(|origin| origin.follows == self.lineage && origin.ballot >= self.ballot)
            || Rule::SameLogBefore.is_off()
    }

    /// The head once the entry of the next slot has been applied.
    #[must_use]
    pub fn after(self, entry: &Entry) -> Head {
        Head {
            applied: self.applied.next(),
            lease_regions: entry.lease_regions.unwrap_or(self.lease_regions),
            lineage: self.lineage.after(self.applied.next(), entry),
            ballot: entry.origin.map_or(self.ballot, |origin| origin.ballot.max(self.ballot)),
        }
    }
}

/// A running hash of a group's entries, and of the outcomes and the rows that applying them gave.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Digest(pub [u8; 8]);

/// A replica's latest vote in one slot.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Vote {
    /// The slot that the vote is in.
    pub slot: Slot,
    /// The ballot under which the entry was proposed.
    pub ballot: Ballot,
    /// The entry that was voted for.
    pub entry: Entry,
}

/// Everything that a replica holds of one group, except its rows.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Stored {
    /// The replica's promise, and what it knows of its own votes.
    pub acceptor: AcceptorState,
    /// How far the log has been applied.
    pub head: Head,
    /// The replica's votes in the slots after `head.applied`, in order.
    pub votes: Vec<Vote>,
    /// It is `None` if the rows are damaged. Peers have no use for it.
    #[serde(skip)]
    pub provenance: Option<Provenance>,
}

/// A group of which nothing is stored is empty, and not damaged.
impl Default for Stored {
    fn default() -> Stored {
        let (acceptor, head, votes, provenance) = Default::default();
        Stored { acceptor, head, votes, provenance: Some(provenance) }
    }
}

impl Stored {
    /// How far this very copy has been confirmed. An install leaves the acceptor state as it is, but never lowers the
    /// head. So a confirmed slot that is later than the last install cannot be an earlier copy's.
    pub fn confirmed(&self) -> Confirmed {
        let confirmed = self.acceptor.confirmed;
        let holds = |copy: Provenance| match confirmed.slot.cmp(&self.head.applied) {
            Ordering::Less => copy.installed < confirmed.slot,
            Ordering::Equal => copy.digest == confirmed.digest,
            Ordering::Greater => false,
        };
        let holds = self.provenance.is_some_and(holds) || Rule::ConfirmationEndsWithItsCopy.is_off();
        if holds { confirmed } else { Confirmed::default() }
    }

    /// The last slot that the replica knows to be decided, and in which it may therefore have no vote.
    pub fn decided(&self) -> Slot {
        self.acceptor.decided_beyond(self.head).applied
    }
}

/// The node that holds a region's replica of a shard, with the incarnation under which it does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Holder {
    /// Holders are ordered by this first, so the newer holder is the greater.
    pub incarnation: Incarnation,
    /// The node that drew the incarnation.
    pub node: NodeId,
}

/// The newest known holder of each of a shard's replicas. Tables merge by maximum.
pub type Table = PerRegion<Option<Holder>>;

/// Whether a node may vote and serve as its region's replica of a shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ReplicaStatus {
    /// The replica is *in good standing*: its disk holds every vote that this region ever sent in the shard.
    Good,
    /// The replica cannot prove that it has all those votes, and is copying from its peers. `blank` says that
    /// it began with nothing of the shard.
    Recovering { blank: bool },
    /// A later incarnation holds the region's replica, so this one does nothing more.
    Superseded,
}

/// A node's part in a move of a replica. The replica's votes stay on the old node's disk while it moves, so a
/// move need not count as a lost disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Handover {
    /// This node has been superseded, and still has all that it had. It may be waiting to move back in.
    Left,
    /// This node is moving in after the named one, and has not voted yet.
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

    /// Whether this node's disk still has the votes from the time when it held the replica.
    pub fn has_votes(self) -> bool {
        matches!(self, Handover::Left | Handover::Back(_))
    }
}

/// The last time that an operator had a shard brought back after a majority of its disks were lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Salvage {
    /// The number of salvages that the shard has had, with this one, as far as the copies that were left knew.
    pub number: u32,
    /// Stands for the very disks that the salvage copied from. No two salvages have the same name.
    pub name: u64,
}

/// What a replica has left with its peers at an orderly stop. A disk that has it has all the replica's votes, for as long
/// as those peers still hold it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Farewell {
    /// A random number that names this stop.
    pub token: u64,
    /// The incarnation that has stopped.
    pub holder: Holder,
    /// The regions whose replicas were given the token.
    pub witnesses: RegionSet,
    /// Whether the disk is known to be the latest anyway, by the freshness counter or on an operator's word.
    pub is_fresh: bool,
}

/// How far a replica has followed one peer's stream. It knows of every slot in which that peer voted up to
/// here.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Cursor {
    /// The peer's incarnation. The cursor says nothing about any other.
    pub incarnation: Incarnation,
    /// The number of the peer's last batch that the cursor covers.
    pub seq: Seq,
}

/// What a node keeps about one of its replicas.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ReplicaRecord {
    /// Whether the replica may vote. A node that starts without a fresh counter changes `Good` to
    /// `Recovering`.
    pub status: ReplicaStatus,
    /// This node's part in a move of the replica that has not ended.
    pub handover: Option<Handover>,
    /// Every holder that this node has set out to displace since it began to move in, oldest first. The last
    /// one is the predecessor that `handover` names, and the list is empty if it names none.
    pub displaced: Vec<Holder>,
    /// The freshness counter or a peer has proved that this disk lost synced writes, and the replica has not
    /// recovered since.
    pub has_lost_writes: bool,
    /// A peer has told of an incarnation of this very node that this disk knew nothing of, and the replica has not
    /// recovered since. That proves no loss, because a crash can make a node forget an incarnation that it has only
    /// drawn. But nobody can vouch for such a disk.
    pub has_been_doubled: bool,
    /// This node has taken the replica from another, and its peers may not have saved that yet. Nobody can vouch for it.
    pub is_new_holder: bool,
    /// The newest holder of each region's replica that this node has heard of.
    #[serde(with = "stored_options")]
    pub table: Table,
    /// The newest holder of each region's replica that is known to have been in good standing.
    #[serde(with = "stored_options")]
    pub served: Table,
    /// The last salvage that this copy of the shard was part of, or has been made since.
    pub salvage: Option<Salvage>,
    /// The names of the salvages that have set out to copy from this disk since then.
    pub enlisted: Vec<u64>,
    /// The replica's last orderly stop, if it has not been in good standing since.
    pub farewell: Option<Farewell>,
    /// The token of the last farewell whose witnesses have shown that this disk was the one that was stopped.
    pub borne_out: Option<u64>,
    /// How far each peer's stream has been followed. A cursor never passes a slot that has not been applied
    /// here. That of the replica's own region is where its own stream had ended when it started out of good standing.
    #[serde(with = "stored_options")]
    pub cursors: PerRegion<Option<Cursor>>,
    /// The ballots that no campaign finishes. Version 11 had no such field, so a store keeps it beside the others.
    #[serde(skip)]
    pub void: crate::Void,
}

impl ReplicaRecord {
    /// The record of a replica in a cluster that is being created on `nodes`. It is in good standing from the
    /// start.
    pub fn founding(nodes: PerRegion<NodeId>) -> ReplicaRecord {
        let table = nodes.map(|node| Some(Holder { incarnation: Incarnation::default(), node }));
        ReplicaRecord {
            status: ReplicaStatus::Good,
            table,
            served: table,
            ..ReplicaRecord::blank(nodes.quorum())
        }
    }

    /// The record of a replica that has nothing of its shard yet.
    pub(crate) fn blank(quorum: Quorum) -> ReplicaRecord {
        ReplicaRecord {
            status: ReplicaStatus::Recovering { blank: true },
            handover: None,
            displaced: Vec::new(),
            has_lost_writes: false,
            has_been_doubled: false,
            is_new_holder: false,
            table: quorum.each(|_| None),
            served: quorum.each(|_| None),
            salvage: None,
            enlisted: Vec::new(),
            farewell: None,
            borne_out: None,
            cursors: quorum.each(|_| None),
            void: Default::default(),
        }
    }
}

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
}

impl Saved {
    /// Whether the freshness counter shows that the disk has lost nothing.
    pub fn is_fresh(&self) -> bool {
        self.counter.is_some_and(|counter| self.stamp == counter || self.stamp.is_ahead_of(counter))
    }
}

/// A part of a group's state. All pages of one transfer show the same moment.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Page {
    /// The head of the state that is being transferred.
    pub head: Head,
    /// The `next` of the page before it; `None` on the first.
    pub from: Option<Bytes>,
    /// What to ask for next; `None` on the last. No two transfers share one.
    pub next: Option<Bytes>,
    /// Some of the group's rows, in an encoding that only the [`Disk`] understands.
    pub rows: Bytes,
}

/// A request to apply some released entries to a group's rows.
#[derive(Clone, Debug)]
pub struct Advance {
    /// The group whose log the entries are from.
    pub group: GroupId,
    /// The entries of the slots that follow the group's stored head, in order.
    pub entries: Vec<Entry>,
    /// The group's head once all the entries have been applied.
    pub head: Head,
    /// This copy is confirmed up to here. The disk keeps what a [`Recheck`] needs of all later slots.
    pub confirmed: Slot,
    /// What the first few of the entries were forecast to do. The disk need not execute those again, unless the rows have
    /// changed since.
    pub forecasts: Vec<Forecast>,
    /// The state after the entries, if the peer that has sent them knows that to be confirmed.
    pub attested: Option<Confirmed>,
}

impl Advance {
    /// How far the copy is confirmed once it has that digest after that slot. A replica that catches up then need not keep
    /// what would undo the slots, only to delete it a moment later.
    /// Script: confirm/catching_up_keeps_what_undoes_a_wrong_execution
    pub fn confirmed_with(&self, slot: Slot, digest: Digest) -> Slot {
        let holds =
            |it: &Confirmed| it.slot == slot && (it.digest == digest || Rule::AttestedDigestMatches.is_off());
        self.attested.filter(holds).map_or(self.confirmed, |it| it.slot)
    }
}

/// A request to execute some entries that may yet be chosen, and to change nothing.
#[derive(Clone, Debug)]
pub struct Outlook {
    /// The group for whose log the entries have been proposed.
    pub group: GroupId,
    /// The last slot that the group has applied.
    pub after: Slot,
    /// The forecasts of the slots that follow that one, in order.
    pub earlier: Vec<Forecast>,
    /// The entries of the slots that follow those, in order.
    pub entries: Vec<Entry>,
}

/// What an entry will do to a copy, if it is chosen after the very entries that were executed before it.
#[derive(Clone, Debug)]
pub struct Forecast {
    /// The entry's slot.
    pub slot: Slot,
    /// The digest that the copy will have after that slot.
    pub digest: Digest,
    /// As in [`History::installed`], for the copy on which the entry was executed.
    pub installed: Slot,
    /// The rows and the outcomes, which only the [`Disk`] can interpret.
    pub result: Arc<dyn Any + Send + Sync>,
}

/// What came of executing again all the slots of a copy that were not confirmed when it was last written, here or
/// at the replica that it was taken from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Recheck {
    /// The last slot that the copy had applied.
    pub slot: Slot,
    /// The copy's digest after that slot.
    pub digest: Digest,
    /// As in [`History::installed`].
    pub installed: Slot,
    /// The slots up to this one were left out, because they had been confirmed.
    pub skipped: Slot,
    /// Whether this execution has given the copy's digests.
    pub agrees: bool,
}

/// How long one apply may take.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effort {
    /// The apply may take milliseconds, because other groups wait for its thread. It may apply no entry at
    /// all.
    Quick,
    /// The apply may take as long as its first entry needs. It runs on a thread that ordinary writes never
    /// wait for.
    Long,
}

/// What came of an [`Advance`]: the first few of its entries have been applied, or all, or none.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Advanced {
    /// The group's head now.
    pub head: Head,
    /// The group's digest after the slot `head.applied`.
    pub digest: Digest,
    /// The group's digest before each of the entries that have been applied.
    pub digests_before: Vec<Digest>,
    /// The outcome of each transaction of the applied entries, in order. It is `None` for a transaction that
    /// was postponed, because its entry had done enough work or was not [admitted](Head::admits). That one has had
    /// no effect, and is decided if it comes up in the log again.
    pub outcomes: Vec<Option<Bytes>>,
    /// The group's rows are damaged, so the entries were logged and the head has moved, but nothing was
    /// executed. The digests and the outcomes mean nothing.
    pub is_damaged: bool,
}

/// The blocking side of storage, for [`Job`](crate::Job)s. Calls may run side by side, but never
/// two of `advance`, `forecast` and `install` for one group.
///
/// Rows that cannot be read are not an error of any of these calls. The disk marks their group as *damaged*
/// until the last page of another state is installed. A damaged group keeps its acceptor state, its votes and
/// its log, and its head goes on moving, but it has no digests and cannot be exported.
pub trait Disk {
    /// A failure of the disk. The protocol never sees one: the caller of [`Job::run`](crate::Job::run) deals
    /// with it.
    type Error;

    /// Reads one group, as of one moment. Returns the default if nothing is stored.
    fn load(&self, group: GroupId) -> Result<Stored, Self::Error>;

    /// Says that these groups are about to be loaded, so that a disk can read them together.
    fn prefetch(&self, _groups: &mut dyn Iterator<Item = GroupId>) {}

    /// The same for groups that are only catching up, here or at a peer. Returns those that were not in memory.
    fn read_ahead(&self, _groups: &mut dyn Iterator<Item = GroupId>) -> Vec<GroupId> {
        Vec::new()
    }

    /// Says that catching up is done with these groups. Millions of them must not push out what clients use.
    fn let_go(&self, _groups: &mut dyn Iterator<Item = GroupId>) {}

    /// Visits, in order, every group from `first` to `last` that has an acceptor state or a head.
    fn scan(
        &self,
        first: GroupId,
        last: GroupId,
        visit: &mut dyn FnMut(GroupId, AcceptorState, Head) -> ControlFlow<()>,
    ) -> Result<(), Self::Error>;

    /// Applies as many of the entries as the effort allows, and logs them.
    fn advance(&self, advance: &Advance, effort: Effort) -> Result<Advanced, Self::Error>;

    /// Does a quick [`Disk::advance`] for each of several different groups, perhaps in one write. Groups that
    /// are not in use are only catching up, and are not worth caching.
    fn advance_in_bulk(&self, advances: &[Advance], _in_use: bool) -> Result<Vec<Advanced>, Self::Error> {
        advances.iter().map(|advance| self.advance(advance, Effort::Quick)).collect()
    }

    /// Executes as many of the first entries as a quick apply would, and changes nothing. That is none if the group is damaged,
    /// or if the earlier forecasts do not continue its state.
    fn forecast(&self, _: &Outlook) -> Result<Vec<Forecast>, Self::Error> {
        Ok(Vec::new())
    }

    /// The group's digest after that slot, unless the slot has not been applied or has been trimmed.
    fn digest(&self, group: GroupId, slot: Slot) -> Result<Option<Digest>, Self::Error>;

    /// The group's recent digests, as of one moment.
    fn history(&self, group: GroupId) -> Result<History, Self::Error>;

    /// Executes the group's unconfirmed slots again, from the state before them, and changes nothing. A state that is
    /// exported carries all that this needs, whatever has been trimmed. It is `None` if the group is damaged, or if a
    /// slot has a spoiled transaction that this replica has not executed itself (known issue 670).
    fn recheck(&self, _group: GroupId) -> Result<Option<Recheck>, Self::Error> {
        Ok(None)
    }

    /// Saves the group's entities durably where an operator can read them, and nothing deletes them.
    fn keep_aside(&self, group: GroupId) -> Result<(), Self::Error>;

    /// An applied entry, unless it has been trimmed. The log may be trimmed at any time, except for that of a
    /// group which is known to be damaged.
    fn entry(&self, group: GroupId, slot: Slot) -> Result<Option<Entry>, Self::Error>;

    /// Visits the applied entries of these slots in order, until one has been trimmed. It gives what
    /// [`Disk::entry`] gives, but a disk may find each slot more cheaply than that. These entries are for peers, so it also stops at
    /// one whose bytes may have changed here.
    fn entries(
        &self,
        group: GroupId,
        slots: RangeInclusive<Slot>,
        visit: &mut dyn FnMut(Entry) -> ControlFlow<()>,
    ) -> Result<(), Self::Error> {
        for slot in (slots.start().0..=slots.end().0).map(Slot) {
            if self.entry(group, slot)?.is_none_or(|entry| visit(entry).is_break()) {
                break;
            }
        }
        Ok(())
    }

    /// Visits in order the entries after that slot which the state carries for a [`Recheck`], whatever has been trimmed. It
    /// returns false if it has come to one that it cannot read, or whose bytes may have changed here. Otherwise there are none only
    /// if the state has been confirmed beyond that slot, or ends there.
    fn unconfirmed_entries(
        &self,
        _group: GroupId,
        _after: Slot,
        _visit: &mut dyn FnMut(Entry) -> ControlFlow<()>,
    ) -> Result<bool, Self::Error> {
        Ok(true)
    }

    /// The hash of the group's log up to `slot`, with the entries `later` added to it. It is `None` if that slot has
    /// not been applied, or if the one after it has been trimmed. A disk whose rows are never damaged needs none.
    fn log_digest(&self, _group: GroupId, _slot: Slot, _later: &[Entry]) -> Result<Option<u64>, Self::Error> {
        Ok(None)
    }

    /// Returns a page of the group's state, of about a megabyte at most: the first page of a new transfer, or
    /// the one that `from` names. It is `None` if that transfer has expired or `from` is garbage.
    fn export(&self, group: GroupId, from: Option<&Bytes>) -> Result<Option<Page>, Self::Error>;

    /// Whether the group's state is so large that a replica with an older copy should fetch only what differs.
    fn is_large(&self, _group: GroupId) -> Result<bool, Self::Error> {
        Ok(false)
    }

    /// Describes this disk's rows from where the page `from` of a peer's transfer begins, in a small part of their size.
    fn outline(&self, _group: GroupId, _from: Option<&Bytes>) -> Result<Bytes, Self::Error> {
        Ok(Bytes::new())
    }

    /// [`Disk::export`], but it returns a *patch*: a page without the rows that a peer's outline has. It cannot be installed.
    fn export_patch(
        &self,
        _group: GroupId,
        _from: Option<&Bytes>,
        _outline: &[u8],
    ) -> Result<Option<Page>, Self::Error> {
        Ok(None)
    }

    /// Makes the page that a patch for that outline stands for. It is `None` if the patch is garbage, or if this disk
    /// no longer has the rows that were left out.
    fn complete(&self, _group: GroupId, _outline: &[u8], _patch: &Page) -> Result<Option<Page>, Self::Error> {
        Ok(None)
    }

    /// Stages a page. A first page discards what was staged before, and a last page replaces the group's rows
    /// and head, atomically for anybody who reads them. The acceptor state and the votes stay as they are.
    fn install(&self, group: GroupId, page: &Page) -> Result<(), Self::Error>;

    /// [`Disk::install`] for several different groups. It may take one write for all.
    fn install_in_bulk(&self, pages: &[(GroupId, &Page)]) -> Result<(), Self::Error> {
        pages.iter().try_for_each(|&(group, page)| self.install(group, page))
    }
}
