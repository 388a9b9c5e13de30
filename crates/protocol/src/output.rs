//! Effects, as data. The driver drains them after every call.

use bytes::Bytes;

use crate::{GroupId, Job, Message, NodeId, RegionSet, ReplicaStatus, Shard, Stop, Ticket};

/// A link is one session between two nodes, and loses nothing until it goes down.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Lane {
    /// In order: what arrives is a prefix of what was sent on this lane in this session.
    Stream,
    /// In any order, on connections of its own, so that it delays nothing in the stream.
    Bulk,
}

/// How fresh a read must be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Freshness {
    /// It reflects every write that was acknowledged, or seen, before it began.
    Current,
    /// The same, for a transaction that means to write. It says less about where the user is.
    ForUpdate,
    /// As fresh as this seat knows, with no barrier. Only validation at commit makes it current.
    Optimistic,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Answer {
    /// The read may be served from the applied state, now or at any later time, while the shard
    /// has not been released.
    Readable,
    /// The transaction is in the log, with this outcome.
    Decided(Bytes),
    /// This seat cannot serve it now, and has done nothing. Ask another region.
    Elsewhere,
    /// The group has too much waiting. This copy of the transaction will never be applied.
    Shed,
    /// No answer in time. A transaction may still be applied.
    Unavailable { silent: RegionSet },
}

/// Something that an operator would want in the log.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Notice {
    ReplicaStatus {
        shard: Shard,
        standing: ReplicaStatus,
    },
    /// A peer has become, or stopped being, quick enough to lead and to hold a lease.
    Health {
        peer: NodeId,
        healthy: bool,
    },
    /// A write had to wait this peer out, so it gets no grants for a time.
    Shunned {
        peer: NodeId,
        millis: u64,
    },
    /// This replica has stopped serving a group whose replicas differ, or with `None` serves it again.
    Stop {
        group: GroupId,
        stop: Option<Stop>,
    },
}

#[derive(Clone, Debug, Default)]
pub struct Output {
    pub messages: Vec<(NodeId, Lane, Message)>,
    pub jobs: Vec<Job>,
    pub answers: Vec<(Ticket, Answer)>,
    pub notices: Vec<Notice>,
}
