//! What nodes say to each other.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{
    Account, Ballot, Entry, Fork, GroupId, Handover, History, Holder, Instant, NodeId, Page, REGIONS,
    ReplicaStatus, Salvage, Seq, Shard, Slot, SlotDigest, Stop, Stored, Table, Txn, TxnId, Vote,
};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Message {
    Ping(Ping),
    Pong(Pong),
    Shard(Shard, ShardMessage),
    Group(GroupId, GroupMessage),
    /// Asks for released entries or state. Anybody may ask anybody: what is released is true.
    Fetch {
        wants: Vec<FetchItem>,
        background: bool,
    },
    /// Answers every want of one `Fetch`.
    Supply {
        goods: Vec<(GroupId, Fetched)>,
        background: bool,
    },
    /// The digests of groups in which the sender has just applied entries, for the listener to compare.
    Digests(Vec<SlotDigest>),
    /// Asks for the listener's history of a group, and shows the sender's.
    AskHistory {
        group: GroupId,
        token: u64,
        history: History,
    },
    /// Answers `AskHistory`.
    History {
        group: GroupId,
        token: u64,
        account: Account,
    },
    /// An operator has chosen the sender's copy of the group, to replace the listener's.
    Overrule(GroupId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Ping {
    /// Rises with every ping that this process sends.
    pub round: u64,
    pub sent: Instant,
    /// The sender will never again use a grant that it got in this session.
    pub resigned: bool,
}

/// Answered in the stream, so that every vote sent before it arrives before it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Pong {
    pub ping: Ping,
    /// Every vote written up to here has entered the stream.
    pub position: Seq,
    /// For this long, the sender's votes will say that the listener holds a grant. Zero for none.
    pub grant_ms: u16,
    pub view: View,
}

/// How a node sees itself and its peers.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct View {
    /// It hears promptly from a majority, and its disk is flowing.
    pub well: bool,
    /// The peers that it finds healthy.
    pub trusted: Vec<NodeId>,
    /// The peers that it has had to wait out, and that should get no grants.
    pub shunned: Vec<NodeId>,
    pub round_trips_ms: [u16; REGIONS],
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ShardMessage {
    /// Opens every session, and is sent again at every change, ahead of all that follows.
    Claim(Box<Claim>),
    /// Asks to be told once the table in the sender's last claim is on the listener's disk.
    Record {
        token: u64,
    },
    /// With the grants that may have been sent before that table was.
    Recorded {
        token: u64,
        grants: Grants,
    },
    Survey(Survey),
    /// Answers a survey. `next` is where the next page begins.
    Listing {
        token: u64,
        items: Items,
        next: Option<GroupId>,
    },
}

/// Where a node stands in one shard.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Claim {
    pub standing: ReplicaStatus,
    pub handover: Option<Handover>,
    /// As in [`ReplicaRecord::displaced`](crate::ReplicaRecord::displaced).
    pub displaced: Vec<Holder>,
    /// As in [`ReplicaRecord::has_lost_writes`](crate::ReplicaRecord::has_lost_writes).
    pub has_lost_writes: bool,
    pub table: Table,
    /// The last salvage that the node knows of. Nodes that differ in this do not count each other.
    pub salvage: Option<Salvage>,
    /// Drawn whenever the node starts or enters recovery. While it lasts, the disk loses nothing.
    pub life: u64,
}

/// Asks for one page of a list of groups.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Survey {
    pub token: u64,
    /// That of the claim which the asker relies on.
    pub life: u64,
    pub scope: Scope,
    pub from: GroupId,
    pub limit: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Scope {
    /// The groups voted on after that write, or all of them.
    Summary { since: Option<Seq> },
    /// Every group, with its promise and its undecided votes.
    Inventory,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Items {
    Summary(Vec<(GroupId, Slot)>),
    Inventory(Vec<(GroupId, Stored)>),
}

impl Items {
    pub(crate) fn len(&self) -> usize {
        match self {
            Items::Summary(items) => items.len(),
            Items::Inventory(items) => items.len(),
        }
    }
}

/// How much longer each seat's grant from the voter lasts, in units of [`Grants::UNIT_MS`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Grants(pub [u8; REGIONS]);

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum GroupMessage {
    /// The sender has released the slots up to `released`, so it needs no votes on them.
    Prepare {
        ballot: Ballot,
        released: Slot,
    },
    /// `votes` are all of the sender's after both `applied` and `released`, which is copied from the Prepare.
    Promise {
        ballot: Ballot,
        released: Slot,
        applied: Slot,
        votes: Vec<Vote>,
    },
    /// Everybody counts votes, so there is no commit message. The leader's vote carries the entry,
    /// and so asks for the listener's.
    Vote {
        slot: Slot,
        ballot: Ballot,
        grants: Grants,
        entry: Option<Entry>,
    },
    /// Asks for a vote on an entry too large for the stream.
    Accept {
        slot: Slot,
        ballot: Ballot,
        entry: Entry,
    },
    Refuse {
        promise: Ballot,
    },
    /// The sender has every slot up to this one, and votes there no more.
    Decided {
        slot: Slot,
    },
    /// Passes a transaction towards the leader. `leader` is the highest ballot that the sender knows.
    Forward {
        txn: Txn,
        leader: Ballot,
        serial: u32,
        /// What is left of its client's patience. Peers that pass it back and forth must not renew that.
        patience_ms: u32,
    },
    /// Answers `Forward`.
    Outcome {
        id: TxnId,
        outcome: Bytes,
    },
    /// Refuses the `Forward` with that serial. A later one of the same transaction may be taken.
    Shed {
        id: TxnId,
        serial: u32,
    },
    /// Asks the leader to see that every slot up to this one gets a value.
    Fill {
        slot: Slot,
        leader: Ballot,
    },
    /// Tells the leader how many reads the sender has served since it last said.
    Interest {
        reads: u8,
        for_update: u8,
    },
    /// Asks the leader to hold other seats' transactions back for a moment, since the sender's keep losing.
    Turn,
    /// The leader of that ballot asks the listener to take the group over.
    Invite {
        leader: Ballot,
    },
}

impl GroupMessage {
    /// Whether the sender may be unable to go on without an answer.
    pub(crate) fn is_request(&self) -> bool {
        use GroupMessage::{Accept, Fill, Forward, Prepare, Vote};
        matches!(
            self,
            Prepare { .. } | Vote { entry: Some(_), .. } | Accept { .. } | Forward { .. } | Fill { .. }
        )
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct FetchItem {
    pub group: GroupId,
    /// The asker has everything up to here.
    pub after: Slot,
    /// Continues a transfer of state.
    pub page: Option<Bytes>,
    pub need: Need,
}

/// Why a seat fetches, which says what it will take.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Need {
    /// It is behind, and takes entries or a state.
    CatchUp,
    /// Its state is wrong, so it wants a whole one, of the slot `after` or a later one.
    Repair,
    /// Its whole shard cannot recover without a slot that no peer has been willing to send. It takes even
    /// a state that is known to be wrong, and then stops the group.
    LastResort,
}

/// A `promise` is the sender's, and tells who leads now.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Fetched {
    /// Released entries, beginning with the slot after `after`.
    Entries { promise: Ballot, after: Slot, entries: Vec<Entry> },
    Page {
        promise: Ballot,
        page: Box<Page>,
        /// The sender has stopped the group for this difference, and whoever installs its state must too.
        disputed: Option<Fork>,
    },
    /// The sender is no further on, or the transfer has expired.
    Nothing,
    /// The reply was full. Ask again.
    Later,
}

impl Fetched {
    /// Entries are true whoever sends them. A stopped replica's state is sent only with word of that, and
    /// one that is known to be wrong only as a last resort.
    /// Script: divergence/a_wrong_copy_that_is_furthest_on_holds_up_no_recovery
    pub(crate) fn heed(&mut self, stop: Option<Stop>, need: Need) {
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
            Fetched::Nothing | Fetched::Later => 0,
        }
    }
}
