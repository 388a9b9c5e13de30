//! What a host wants done, as data. Its caller drains the lists and carries them out.

use bytes::Bytes;

use crate::{
    GroupId, Job, LostTime, Message, NodeId, RegionSet, ReplicaStatus, Shard, Slot, Stop, Ticket, TxnId,
};

/// One of the ways in which a link carries messages. A link is one session between two nodes, and loses
/// nothing until it goes down.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Lane {
    /// Messages stay in order: what arrives is a prefix of what was sent on this lane in this session.
    Stream,
    /// The stream too, for a message that nobody waits for. It need not leave before the stream's next message, which is a
    /// ping at the latest. That saves a packet, and a turn at its receiver.
    Unhurried,
    /// Messages may arrive in any order. They use connections of their own, so that they delay nothing in the
    /// stream.
    Bulk,
}

impl Lane {
    /// The lane to that peer for a vote or its forecast, if clients wait for it in these regions.
    pub(crate) fn of_vote(awaited: RegionSet, peer: NodeId) -> Lane {
        if awaited.contains(peer.region) { Lane::Stream } else { Lane::Unhurried }
    }
}

/// How fresh a read must be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Freshness {
    /// The read reflects every write that was acknowledged, or seen, before it began.
    Current,
    /// The same as `Current`, for a backup or a query of all groups. Such a read says nothing about where the user is.
    Survey,
    /// The same as `Current`, for a client of another region, whose own replica is busy, slow or absent. While a lease region
    /// is healthy, it says as little about where the user is as a read for update does.
    Visiting,
    /// The same as `Current`, for a transaction that means to write. Such a read says less about where the
    /// user is.
    ForUpdate,
    /// The read is as fresh as this replica knows, with no barrier. Only validation at commit makes it
    /// current. A replica that reaches no majority refuses it, since that commit could only fail.
    Provisional,
    /// The same as `Survey`, for a watch. It neither takes a group's lead back nor fences an old leader, since a write that applies
    /// late is only one more change.
    Watching,
    /// The read reflects every write that will ever have a version of at most this time, other than by an intent. The time
    /// must have been [closed](crate::Host::close) at this replica. It takes no barrier, and fences an absent leader at once.
    Closed(u64),
}

/// A transaction's claim to be the next that reads and writes a contended entity.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Turn {
    /// The transaction.
    pub txn: TxnId,
    /// The entity's hash in a [`Footprint`](crate::Footprint).
    pub entity: u32,
    /// Whether it may read as soon as the write before it has been proposed, and not only once that is applied.
    pub is_provisional: bool,
    /// Whether it may even read as soon as that write has been forwarded. It then shares its region's turn.
    pub is_chained: bool,
    /// How long its client will wait for the read.
    pub time_left: std::time::Duration,
    /// That client's region, if it is not this node's and the cluster's version lets nodes say so.
    pub visitor: Option<crate::RegionId>,
}

/// What becomes of a read whose state is not confirmed, at a replica that cannot reach a majority.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum IfAlone {
    /// It waits, and fails in the end.
    Wait,
    /// It gets [`Answer::Unconfirmed`], because snapshot reads go on without a majority.
    Tell,
}

/// The host's answer to a read or a commit.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Answer {
    /// After [`Host::read`](crate::Host::read): the applied state is fresh enough, now and at any later time, unless the
    /// shard is deleted meanwhile. After [`Host::confirm`](crate::Host::confirm): what was read may be given to the client.
    Readable,
    /// The transaction is in the log, with this outcome, which other replicas have confirmed.
    Decided(Bytes),
    /// Nobody in reach can confirm what was read. This copy's states after the slots `first` to `last` are confirmed, and so is
    /// the one before the slots that its disk can take back.
    Unconfirmed { first: Slot, last: Slot },
    /// This replica cannot serve it now, and has done nothing. Ask another region.
    Elsewhere,
    /// The group has too much waiting. This copy of the transaction will never be applied.
    Shed,
    /// No answer in time. A transaction may still be applied.
    Unavailable { silent: RegionSet },
}

/// Something that an operator would want in the log.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Notice {
    /// The status of this node's replica of a shard has changed.
    ReplicaStatus { shard: Shard, status: ReplicaStatus },
    /// A peer has become, or stopped being, quick enough to lead and to hold a lease.
    Health { peer: NodeId, healthy: bool },
    /// A write had to wait this peer out, so it gets no grants for a time.
    GrantsSuspended { peer: NodeId, millis: u64 },
    /// A peer's clock shows that this node's has stood still. The host has dropped its leases and its waiting writes.
    /// The caller must not give it a write again with a deadline that has passed meanwhile.
    ClockStood(LostTime),
    /// This replica has stopped serving a group whose replicas differ, or with `None` serves it again.
    Stop { group: GroupId, stop: Option<Stop> },
}

/// The effects of a host's calls that have not been carried out yet.
#[derive(Clone, Debug, Default)]
pub struct Output {
    /// Messages to send, in this order.
    pub messages: Vec<(NodeId, Lane, Message)>,
    /// Work for the disk. Each result goes back through [`Host::done`](crate::Host::done).
    pub jobs: Vec<Job>,
    /// The answers to reads and commits.
    pub answers: Vec<(Ticket, Answer)>,
    /// Events to log.
    pub notices: Vec<Notice>,
    /// The groups whose rows have changed. They are listed only while the caller has put a list here.
    pub changed: Option<Vec<GroupId>>,
}
