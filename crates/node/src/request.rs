//! The words of a request to a node, and the ways in which one fails.

use quorate_entity::Invalid;
use quorate_protocol::{Answer, NodeId, RegionSet};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Consistency {
    /// Reflects every write that was acknowledged before the read began.
    Current,
    /// The same, in a transaction that means to write, unless `optimistic_reads` is set.
    ForUpdate,
    /// Some committed prefix of the group's log.
    Snapshot,
}

/// Whether a commit has yet to wait for its turn, if the node is overloaded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fare {
    Due,
    /// Its transaction has waited already, with a read for update.
    Paid,
}

/// A snapshot of one group, held at the node that served a transaction's first read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pin {
    pub(crate) node: NodeId,
    pub(crate) id: u64,
    pub(crate) optimistic: bool,
}

impl Pin {
    /// Whether the snapshot was taken with no barrier, so that only a commit can prove it current.
    pub fn is_optimistic(&self) -> bool {
        self.optimistic
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Pinning {
    None,
    /// Keep the state that this read sees, and return a [`Pin`] for it.
    Take(quorate_protocol::Tenant),
    /// Read that state again. The consistency is ignored.
    Reuse(Pin),
}

/// What one node may ask of another, besides reads and commits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Service {
    Transactions,
    Admin,
    Tokens,
}

/// Says what happened. [`Error::may_take_effect`] says what it means for a write.
#[derive(Clone, Debug, thiserror::Error, Serialize, Deserialize)]
pub enum Error {
    #[error("{0}")]
    Invalid(#[from] Invalid),
    #[error("the transaction's snapshot has expired, or the node that held it is gone")]
    PinLost,
    #[error("{why}")]
    Overloaded { why: String, sent: bool },
    #[error("{why}")]
    Unavailable { why: String, sent: bool },
    #[error("the request's deadline passed")]
    Deadline { sent: bool },
}

impl Error {
    pub(crate) fn refusal(why: impl ToString) -> Error {
        Error::Invalid(Invalid::Argument(why.to_string()))
    }

    pub(crate) fn too_much_work() -> Error {
        Error::refusal(
            "the read exceeds the limit on the work of one request, which is about two seconds of one core, or \
             1 GB of entities scanned. Nothing was read. Narrow it with filters or cursors, or declare an index for it",
        )
    }

    /// Whether a commit or a call that ended so may have taken effect, or still may.
    pub fn may_take_effect(&self) -> bool {
        match self {
            Error::Invalid(_) | Error::PinLost => false,
            Error::Overloaded { sent, .. } | Error::Unavailable { sent, .. } | Error::Deadline { sent } => {
                *sent
            }
        }
    }
}

/// Why one node gave no answer. Another may.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum AttemptError {
    /// It cannot serve that shard now, and has done nothing.
    Elsewhere,
    Unreachable {
        sent: bool,
    },
    /// It tried, and heard from too few regions.
    Undecided {
        silent: RegionSet,
    },
    /// It has too much to do, and has done nothing.
    Overloaded,
    /// The same, but for a reason that would hold in any region: a hot group, or a flood of large commits.
    Shed,
    /// It has stopped the group, because the replicas differ and no majority agrees. It has done nothing.
    Stopped,
    /// The project has had its share of the node's time or memory for expensive requests. The node has done nothing.
    OverShare,
    /// The read needs more work than any may take.
    TooMuchWork,
    PinLost,
}

impl AttemptError {
    pub fn may_take_effect(self) -> bool {
        matches!(self, AttemptError::Unreachable { sent: true } | AttemptError::Undecided { .. })
    }
}

impl From<Answer> for AttemptError {
    fn from(refusal: Answer) -> AttemptError {
        match refusal {
            Answer::Elsewhere => AttemptError::Elsewhere,
            Answer::Shed => AttemptError::Shed,
            Answer::Unavailable { silent } => AttemptError::Undecided { silent },
            Answer::Readable | Answer::Decided(_) => {
                unreachable!("a read was taken for a commit, or the reverse")
            }
        }
    }
}
