//! What nodes say to each other.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    AcceptorState, Account, Ballot, Choice, ClockName, Cursor, Digest, Entry, Fork, GroupId, Handover, Head,
    Holder, Instant, Landmark, LogDigest, MAX_REGIONS, NodeId, Origin, Page, PerRegion, Provenance, Quorum,
    RegionSet, ReplicaStatus, Salvage, Seq, Shard, Slot, SlotDigest, Stop, Stored, Table, Txn, TxnId, Vote,
};

/// Anything that a host sends to the host of the same partition on another node.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Message {
    /// Asks for a [`Pong`].
    Ping(Ping),
    /// Answers a [`Ping`].
    Pong(Pong),
    /// A message about the replicas of one shard.
    Shard(Shard, ShardMessage),
    /// A message about one group's log.
    Group(GroupId, GroupMessage),
    /// Asks for released entries or states. Any replica may ask any other, because what has been released is
    /// final. The reply ends with the entry or the page that takes it past `max_bytes`, if not sooner.
    Fetch { items: Vec<FetchItem>, background: bool, max_bytes: usize },
    /// Answers every item of one `Fetch`.
    FetchReply { fetched: Vec<(GroupId, Fetched)>, background: bool },
    /// The digests of groups in which the sender has just applied entries, for the listener to compare.
    Digests(Vec<SlotDigest>),
    /// Asks for the listener's history of a group, and shows the sender's.
    AskHistory { group: GroupId, token: u64, account: Account },
    /// Answers `AskHistory`.
    History { group: GroupId, token: u64, account: Account },
    /// An operator has chosen the sender's copy of the group, to replace the listener's.
    Overrule { group: GroupId, number: u64 },
    /// Answers the `Overrule` with that number: the sender has stopped the group, durably.
    Overruled { group: GroupId, number: u64 },
    /// These entities, by their hashes in a [`Footprint`](crate::Footprint), have had conflicts just now.
    Contended { group: GroupId, entities: Vec<u32> },
    /// A large message about the group is moving from the sender to that region, and may have taken long already.
    Sending { group: GroupId, to: crate::RegionId, is_late: bool },
    /// The group belongs to that project. It goes ahead of a leader's vote on a large entry.
    Owner { group: GroupId, tenant: crate::Tenant },
    /// No entry that the sender has proposed has a higher floor, and none will until a majority has had a higher ceiling. It is sent from
    /// version 14.
    Ceiling(u64),
    /// All the sender's replicas have at least this floor, durably. If it `is_wanted`, the listener is to tell of its own too. It is sent
    /// from version 14.
    Floor { floor: u64, is_wanted: bool },
}

/// A heartbeat. Its answer shows that the peer is alive, passes barriers, and renews the sender's lease.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Ping {
    /// A number that rises with every ping that this process sends.
    pub round: u64,
    /// When the ping was sent, on the sender's clock.
    pub sent: Instant,
    /// The name of that clock.
    pub clock: ClockName,
    /// Whether the sender will never again use a grant that it got in this session.
    pub resigned: bool,
}

/// The answer to a ping. It travels in the stream, so every vote that was sent before it arrives before it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Pong {
    /// The ping that is answered.
    pub ping: Ping,
    /// The sender's last synced batch. Every vote up to there has entered the stream.
    pub position: Seq,
    /// Every proposal that the sender made more than this long ago has entered the stream, or has been named in it.
    pub unsynced_ms: u32,
    /// For this long, the sender's votes will say that the listener holds a grant. Zero for none.
    pub grant_ms: u16,
    /// When the pong was sent, on its sender's clock.
    pub sent: Instant,
    /// How often the sender has found that its clock stood still.
    pub standstills: u32,
    /// How the sender sees itself and its peers.
    pub health: Health,
}

/// How a node sees itself and its peers.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Health {
    /// Whether the node hears promptly from a majority, and its disk and its thread keep up.
    pub well: bool,
    /// Whether its thread could take on another region's work.
    pub has_room: bool,
    /// Whether it is holding commits back for its links.
    pub are_links_full: bool,
    /// Whether its thread is hardly ever idle, so that pings wait for it.
    pub is_saturated: bool,
    /// Whether it may lack entries that its peers have applied, so that they should keep their logs.
    pub is_behind: bool,
    /// The peers that it finds healthy.
    pub trusted: Vec<NodeId>,
    /// The peers that it has had to wait out, and that should get no grants.
    pub suspended: Vec<NodeId>,
    /// Its round trip to each region in milliseconds, or `u16::MAX` for one that it cannot reach.
    pub round_trips_ms: PerRegion<u16>,
}

/// A message about who holds a shard's replicas, and which groups they have.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ShardMessage {
    /// Tells the sender's status and table. It opens every session, and is sent again at every change, ahead
    /// of all that follows.
    Claim(Box<Claim>),
    /// Asks to be told once the table in the sender's last claim is on the listener's disk. `salvage`
    /// is the salvage that the sender is about to make from that disk, if it is one.
    Record { token: u64, salvage: Option<Box<Consent>> },
    /// The sender has cast its last vote under that incarnation, and leaves a token of that with the listener.
    Farewell { token: u64, holder: Holder },
    /// Asks the listener to forget the sender's farewell. It is answered like `Record`.
    TakeBack { token: u64 },
    /// Answers `Record`, and reports the grants that may have been sent before that table was.
    Recorded { token: u64, grants: Grants },
    /// Asks for a page of a summary or an inventory.
    ListGroups(ListGroups),
    /// Answers `ListGroups`. `next` is where the next page begins.
    Listing { token: u64, items: Items, next: Option<GroupId> },
    /// Asks the listener to raise its floors to these, and to tell them.
    Close(crate::Floors),
    /// The sender's durable floors. They answer `Close`, greet a new peer, and go ahead of `Recorded`.
    Floors(crate::Floors),
    /// Asks the listener to take a census of that time.
    AskCensus { time: u64 },
    /// The sender has saved a census of that time, and has just named the slots that it leaves open.
    CensusTaken { time: u64 },
    /// All the sender's censuses together. It goes ahead of `Recorded`.
    Census(Box<crate::Census>),
    /// Asks the listener to raise its reserve to that time. It is sent from version 14, as is the answer.
    Reserve { time: u64, sent: Instant },
    /// The higher of the sender's durable reserve and its floor. It answers the `Reserve` that was `sent` then, and goes ahead
    /// of `Recorded`.
    Reserved { time: u64, sent: Instant },
    /// Asks what the listener has allowed that incarnation to propose. It is sent from version 14, as is the answer.
    AskAllowance { region: crate::RegionId, incarnation: crate::Incarnation, sent: Instant },
    /// Answers the `AskAllowance` that was `sent` then, with nothing if the sender cannot tell.
    Allowed {
        region: crate::RegionId,
        incarnation: crate::Incarnation,
        sent: Instant,
        allowance: Option<crate::Allowance>,
    },
    /// The same as `ListGroups`, but the page may leave out what the sketch shows the sender to have. It is sent from version 15.
    ListDifferences(ListGroups, Box<crate::Sketch>),
}

/// What a node says about its own replica of one shard.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Claim {
    /// Whether the sender may vote.
    pub status: ReplicaStatus,
    /// Whether the sender has drawn its incarnation in `table`, and nobody has voted under that yet.
    pub is_vacant: bool,
    /// The sender's part in a move of its region's replica.
    pub handover: Option<Handover>,
    /// As in [`ReplicaRecord::displaced`](crate::ReplicaRecord::displaced).
    pub displaced: Vec<Holder>,
    /// The nodes that other replicas are moving away from, if the sender is recovering. It may need a word from each.
    pub awaited: Vec<NodeId>,
    /// As in [`ReplicaRecord::has_lost_writes`](crate::ReplicaRecord::has_lost_writes).
    pub has_lost_writes: bool,
    /// As in [`ReplicaState::has_damage`](crate::ReplicaState::has_damage), up to a second ago.
    pub has_damage: bool,
    /// The newest holder of each region's replica that the sender has heard of.
    pub table: Table,
    /// As in [`ReplicaRecord::served`](crate::ReplicaRecord::served).
    pub served: Table,
    /// The last salvage that the node knows of. Nodes that differ in this do not count each other.
    pub salvage: Option<Salvage>,
    /// As in [`ReplicaRecord::enlisted`](crate::ReplicaRecord::enlisted).
    pub enlisted: Vec<u64>,
    /// The farewell that the sender holds of each region's replica.
    pub witnessed: PerRegion<Option<Witnessed>>,
    /// As in [`ReplicaRecord::cursors`](crate::ReplicaRecord::cursors), but they need not have been saved.
    pub cursors: PerRegion<Option<Cursor>>,
    /// How far the sender has got with making the ballots of earlier incarnations void. All of it is durable.
    pub voiding: crate::Voiding,
    /// A random number that is drawn whenever the node starts or enters recovery. While it stays the same,
    /// the disk loses nothing.
    pub life: u64,
}

impl Claim {
    /// Whether it speaks of just the regions that the cluster has, so that its tables can be indexed.
    pub(crate) fn fits(&self, quorum: Quorum) -> bool {
        let mut holders = self.table.iter().chain(&self.served).flatten();
        [self.table.quorum(), self.served.quorum(), self.witnessed.quorum(), self.cursors.quorum()]
            == [quorum; 4]
            && holders.all(|holder| quorum.all().contains(holder.node.region))
    }
}

/// An operator's acceptance of one loss of a majority of a shard's disks.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Consent {
    /// As in [`Salvage::name`]. The consent covers no other disks.
    pub name: u64,
    /// The nodes that have been superseded and still have their votes, which must be copied from too.
    pub leftovers: Vec<NodeId>,
}

/// A peer's farewell, as a replica in good standing holds it. It is only in memory, so no old disk can bring one back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Witnessed {
    /// As in [`Farewell::token`](crate::Farewell::token).
    pub token: u64,
    /// The first later holder of that replica that the witness has heard of.
    pub successor: Option<Holder>,
}

/// Asks for one page of a list of groups.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ListGroups {
    /// A random number that the answer repeats.
    pub token: u64,
    /// The `life` of the claim that the sender relies on. A listener that has started again since does not
    /// answer.
    pub life: u64,
    /// Which list is wanted.
    pub scope: Scope,
    /// The first group that the page may have.
    pub from: GroupId,
    /// How many groups the page may have at most.
    pub limit: u32,
}

/// The two kinds of list of a shard's groups.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Scope {
    /// The groups that the peer has voted in after that batch, or all of them. It fills a gap in the peer's
    /// stream.
    Summary { since: Option<Seq> },
    /// Every group, with its promise and its undecided votes. Recovery copies from it.
    Inventory,
}

/// One page of a list, in the order of the groups' ids.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Items {
    /// Each group with the highest slot that the sender has voted in or applied, and then each in which it has promised
    /// a higher ballot than its log shows.
    Summary(Vec<(GroupId, Slot)>, Vec<(GroupId, Ballot)>),
    /// Each group with everything but its rows.
    Inventory(Vec<(GroupId, Stored)>),
}

impl Items {
    pub(crate) fn len(&self) -> usize {
        match self {
            Items::Summary(slots, promises) => slots.len().max(promises.len()),
            Items::Inventory(items) => items.len(),
        }
    }
}

/// How much longer the voter's grant to each region lasts, in units of [`Grants::UNIT_MS`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "u64", into = "u64")]
pub struct Grants(pub [u8; MAX_REGIONS]);

// Grants are sent as one number, so that the regions which a cluster lacks take no bytes.
impl From<Grants> for u64 {
    fn from(grants: Grants) -> u64 {
        grants.0.iter().rfold(0, |number, &units| number << 8 | u64::from(units))
    }
}

impl From<u64> for Grants {
    fn from(number: u64) -> Grants {
        let [units @ .., _] = number.to_le_bytes();
        Grants(units)
    }
}

/// A message about one group: Paxos itself, transactions on their way to the leader, and the choice of that
/// leader.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum GroupMessage {
    /// Asks for a promise. The sender has released the slots up to `released`, so it needs no votes on them.
    Prepare { ballot: Ballot, released: Slot },
    /// Answers `Prepare`. `votes` are all of the sender's votes after both its `head` and `released`, which is
    /// copied from the Prepare. The head also covers the slots that the sender only knows to be decided.
    Promise { ballot: Ballot, released: Slot, head: Head, votes: Vec<PromisedVote> },
    /// Tells the replicas other than the candidate of a promise, so that every read knows who may have proposed.
    Promised { ballot: Ballot },
    /// Asks what has been proposed, because the sender cannot tell from its own streams. `sent` is on the sender's clock.
    AskProposals { leader: Ballot, sent: Instant },
    /// Answers `AskProposals`. Nothing that was proposed before `until`, on the listener's clock, and under no higher ballot
    /// than `leader`, will be executed in a slot after `last`.
    Proposals { leader: Ballot, last: Slot, until: Instant },
    /// Asks what the listener has heard of, because the sender has yet to get its summary.
    AskHorizon { token: u64 },
    /// Answers `AskHorizon`. The sender has promised no higher ballot than `leader`, and has no vote after `last` that was chosen.
    Horizon { token: u64, leader: Ballot, last: Slot },
    /// That slot may have a proposal that the listener has not been sent, such as one that the sender's disk is holding back.
    Unsynced { slot: Slot },
    /// Asks for the entry of a vote that the listener's promise named without it.
    AskEntry { slot: Slot, ballot: Ballot },
    /// Answers `AskEntry`, on the bulk lane if the entry is large.
    Entry(Vote),
    /// A vote, which goes to every replica. Each of them counts votes, so there is no commit message. The
    /// leader's vote carries the entry, and so asks for the listener's vote. `decided` is copied from the
    /// request that the vote answers. `forecast` is as in `Forecast`, if it was ready in time.
    /// `awaited` names the regions in which a client may wait for the votes.
    Vote {
        slot: Slot,
        ballot: Ballot,
        decided: Slot,
        grants: Grants,
        entry: Option<Entry>,
        forecast: Option<Testimony>,
        awaited: RegionSet,
    },
    /// Asks for a vote on an entry too large for the stream. When the leader asked, it knew the log to be
    /// decided up to `decided`.
    Accept { slot: Slot, ballot: Ballot, decided: Slot, entry: Entry },
    /// Asks for a vote on an entry whose only transaction the listener has forwarded. `awaited` is as in `Vote`.
    AcceptForwarded { slot: Slot, ballot: Ballot, decided: Slot, entry: Forwarded, awaited: RegionSet },
    /// Answers `AcceptForwarded`: the sender no longer has that transaction, and needs the whole entry.
    AskAgain { slot: Slot, ballot: Ballot },
    /// Declines a Prepare or a request for a vote, because the sender has promised this higher ballot.
    Refuse { promise: Ballot },
    /// The sender has every slot up to this one, and votes there no more.
    Decided { slot: Slot },
    /// Passes a transaction towards the leader. `leader` is the highest ballot that the sender knows.
    Forward {
        txn: Txn,
        leader: Ballot,
        serial: u32,
        /// When the transaction is too late, on the listener's clock. So no wait on the way extends that.
        deadline: Instant,
        /// The deadline is void unless this is still the listener's [count](Pong::standstills).
        standstills: u32,
    },
    /// Answers `Forward`, once the outcome is confirmed.
    Outcome { id: TxnId, outcome: Bytes },
    /// Refuses the `Forward` with that serial. A later one of the same transaction may be taken.
    Shed { id: TxnId, serial: u32 },
    /// Asks the leader to see that every slot up to this one gets a value.
    Fill { slot: Slot, leader: Ballot },
    /// Tells the leader how many reads the sender has served since it last said.
    Interest { reads: u8, for_update: u8 },
    /// Asks the leader for a place in the line of a contended entity, for a transaction that has waited so long.
    AskTurn { txn: TxnId, entity: u32, leader: Ballot, waited_ms: u32 },
    /// Answers `AskTurn`: the transaction is to read after that slot. With slot 0 it goes on without a turn.
    GiveTurn { txn: TxnId, after: Slot },
    /// The transaction will send no commit from the sender's region.
    LeaveTurn { txn: TxnId, entity: u32 },
    /// The leader of that ballot asks the listener to take the group over.
    Invite { leader: Ballot },
    /// Tells what the sender has just applied, or answers `AskTestimony`.
    Testimony(Testimony),
    /// What the sender will testify if the entries that it has voted for under that ballot are chosen.
    Forecast { ballot: Ballot, testimony: Testimony },
    /// The sender has applied this slot, and an answer waits until it is confirmed.
    AskTestimony { slot: Slot },
    /// Answers `AskTestimony`: the sender's copy is being repaired or fetched, so it has none to give for now.
    Abstain,
    /// The same as `AcceptForwarded`, for an entry with a floor.
    AcceptForwardedAbove {
        slot: Slot,
        ballot: Ballot,
        decided: Slot,
        entry: Forwarded,
        awaited: RegionSet,
        floor: u64,
    },
    /// Declines a request for a vote, because the sender has barred the listener's entries below that floor.
    Barred { slot: Slot, ballot: Ballot, floor: u64 },
    /// Answers `Barred`: a campaign has found that the entry may have been chosen. `decided` is as in `Accept`.
    Insist { slot: Slot, ballot: Ballot, decided: Slot },
    /// The same as `Prepare`, and the listener is first to make that slot known, as a vote in it would.
    PrepareNoting { ballot: Ballot, released: Slot, slot: Slot },
    /// The same as `Promise`, from a replica that has something to say about closed times.
    PromiseNoting { ballot: Ballot, released: Slot, head: Head, votes: Vec<PromisedVote>, notes: Box<Notes> },
    /// The same as `AskTurn`, for a client that is a round trip of `detour_ms` from the sender. It is sent from version 15.
    AskDistantTurn { txn: TxnId, entity: u32, leader: Ballot, waited_ms: u32, detour_ms: u32 },
}

/// What a promise says about closed times.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Notes {
    /// The slot that the Prepare has had made known, or 0.
    pub noted: Slot,
    /// The sender's census of this group.
    pub census: crate::Census,
}

/// An entry that changes no lease regions, and has only the transaction of one `Forward`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Forwarded {
    /// The transaction's id.
    pub id: TxnId,
    /// The serial of that `Forward`.
    pub serial: u32,
    /// The entry's origin.
    pub origin: Origin,
}

/// What a replica's copy of a group is after one slot, and what that is worth as evidence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Testimony {
    /// The last slot that the replica has applied.
    pub slot: Slot,
    /// Its digest after that slot.
    pub digest: Digest,
    /// It has executed the slots after this one itself, or a recheck has left only confirmed ones unexecuted.
    pub installed: Slot,
    /// It knows its copy to be confirmed up to this slot.
    pub confirmed: Slot,
    /// As in [`AcceptorState::assumed`](crate::AcceptorState::assumed).
    pub assumed: Slot,
    /// As in [`AcceptorState::choice`](crate::AcceptorState::choice).
    pub choice: Choice,
}

impl Testimony {
    pub(crate) fn new(
        slot: Slot,
        Provenance { digest, installed }: Provenance,
        confirmed: Slot,
        AcceptorState { assumed, choice, .. }: AcceptorState,
    ) -> Testimony {
        Testimony { slot, digest, installed, confirmed, assumed, choice }
    }
}

/// A vote, as a promise reports it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PromisedVote {
    /// The slot that the vote is in.
    pub slot: Slot,
    /// The ballot under which the entry was proposed.
    pub ballot: Ballot,
    /// The entry, unless it would make the promise too large for the stream.
    pub entry: Option<Entry>,
}

impl GroupMessage {
    /// About how many bytes of entries, transactions and outcomes it carries.
    pub(crate) fn payload(&self) -> usize {
        match self {
            GroupMessage::Vote { entry, .. } => entry.as_ref().map_or(0, Entry::size),
            GroupMessage::Accept { entry, .. } | GroupMessage::Entry(crate::Vote { entry, .. }) => {
                entry.size()
            }
            GroupMessage::Promise { votes, .. } | GroupMessage::PromiseNoting { votes, .. } => {
                votes.iter().flat_map(|vote| &vote.entry).map(Entry::size).sum()
            }
            GroupMessage::Forward { txn, .. } => txn.body.len(),
            GroupMessage::Outcome { outcome, .. } => outcome.len(),
            _ => 0,
        }
    }

    /// The ballot that the message shows its sender to have promised, if every read must know of it.
    pub(crate) fn announced_promise(&self) -> Option<Ballot> {
        match *self {
            GroupMessage::Prepare { ballot, .. }
            | GroupMessage::PrepareNoting { ballot, .. }
            | GroupMessage::Promised { ballot } => Some(ballot),
            _ => None,
        }
    }

    /// Whether the message asks what the listener has, and its sender may be unable to go on without the answer.
    pub(crate) fn is_question(&self) -> bool {
        matches!(
            self,
            GroupMessage::AskProposals { .. }
                | GroupMessage::AskHorizon { .. }
                | GroupMessage::AskEntry { .. }
        )
    }

    /// Whether the message asks the listener to act, and its sender may be unable to go on until it has.
    pub(crate) fn is_request(&self) -> bool {
        use GroupMessage::{Accept, AskTestimony, Fill, Forward, Prepare, Vote};
        matches!(
            self,
            Prepare { .. }
                | GroupMessage::PrepareNoting { .. }
                | Vote { entry: Some(_), .. }
                | Accept { .. }
                | GroupMessage::AcceptForwarded { .. }
                | Forward { .. }
                | Fill { .. }
                | AskTestimony { .. }
        )
    }
}

/// What a fetch asks for in one group.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FetchItem {
    /// The group in which the sender is behind.
    pub group: GroupId,
    /// The sender has released every slot up to this one.
    pub after: Slot,
    /// The `next` of the last page, if this continues a transfer of state.
    pub page: Option<Bytes>,
    /// Why the sender fetches.
    pub need: Need,
    /// What it has that a state need not repeat.
    pub basis: Basis,
}

/// What a fetch tells of its sender's own copy.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Basis {
    /// Pages are to be sent whole.
    Nothing,
    /// It has a copy, and will outline that if it is told that the state is [large](Fetched::Large).
    OnRequest,
    /// Its [outline](crate::Disk::outline) for the page that it asks for.
    Outline(Bytes),
}

/// Why a replica fetches, which says what it will take.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Need {
    /// The replica is behind, and takes entries or a state.
    CatchUp,
    /// The same, after a reply that could not hold all the entries. The replica takes a much larger one in the background.
    MoreEntries,
    /// The replica's state is wrong, so it wants a whole one, of the slot `after` or a later one.
    Repair,
    /// Its whole shard cannot recover without a slot that no peer has been willing to send. It takes even
    /// a state that is known to be wrong, and then stops the group.
    LastResort,
}

/// The answer to a [`FetchItem`]. A `promise` is the sender's own, and tells the listener who leads now. Its
/// `testimony` saves the listener from asking whether what it has fetched is confirmed.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Fetched {
    /// Released entries, beginning with the slot after `after`. `is_partial` says that the reply was full.
    Entries {
        promise: Ballot,
        after: Slot,
        entries: Vec<Entry>,
        is_partial: bool,
        testimony: Option<Testimony>,
    },
    /// A page of the group's state, because the entries are gone or a state was asked for.
    Page {
        promise: Ballot,
        /// The `after` of the fetch, or 0 if that was for a repair. A first page is sent to a replica that catches up only if it is confirmed up to there.
        after: Slot,
        page: Box<Page>,
        /// The sender has stopped the group for this difference, and whoever installs its state must too.
        disputed: Option<Fork>,
        testimony: Option<Testimony>,
        /// The page is a [patch](crate::Disk::export_patch).
        is_patch: bool,
    },
    /// The entries are gone, and the state is large. Ask again, with an outline.
    Large,
    /// The sender is no further on, or the transfer has expired.
    Nothing,
    /// The sender knows that later slots are decided, and can send neither their entries nor a state.
    Missing {
        /// The digest of the log at the first of those slots for which the sender has one.
        nearest: LogDigest,
        /// The last of them.
        furthest: Landmark,
        /// The regions whose replicas the sender has found to have no readable state beyond the listener's.
        futile: RegionSet,
    },
    /// The reply was full. Ask again.
    Later,
}

impl Fetched {
    /// Whether this is the last page of a state that its sender does not know to be confirmed.
    pub(crate) fn ends_unconfirmed_state(&self) -> bool {
        matches!(self, Fetched::Page { page, testimony: Some(it), .. } if page.next.is_none() && it.confirmed < it.slot)
    }

    /// Changes an answer from a replica that has stopped the group. Entries are right whoever sends them. A
    /// state is sent only with word of the stop, and one that is known to be wrong only as a last resort.
    /// Script: divergence/a_wrong_copy_that_is_furthest_on_holds_up_no_recovery
    pub(crate) fn withhold_if_stopped(&mut self, stop: Option<Stop>, need: Need) {
        if let Fetched::Entries { testimony, .. } | Fetched::Page { testimony, .. } = self {
            testimony.take_if(|_| stop.is_some_and(Stop::is_condemned));
        }
        let Fetched::Page { page, disputed, .. } = self else { return };
        match stop {
            None => {}
            Some(Stop::Undecided(fork)) => *disputed = Some(fork),
            Some(_) if need == Need::LastResort => {
                *disputed = Some(Fork { agreed: Slot(0), differed: page.head.applied })
            }
            Some(_) => *self = Fetched::Nothing,
        }
    }

    /// About how many bytes it takes on the wire.
    pub(crate) fn size(&self) -> usize {
        24 + match self {
            Fetched::Entries { entries, .. } => entries.iter().map(Entry::size).sum(),
            Fetched::Page { page, .. } => page.rows.len(),
            Fetched::Large | Fetched::Nothing | Fetched::Missing { .. } | Fetched::Later => 0,
        }
    }
}
