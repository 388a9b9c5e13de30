//! The ways in which a request to the cluster fails.

use quorate_admission::Rejected;
use quorate_entity::{Holder, Invalid};
use serde::{Deserialize, Serialize};

/// Says what happened to a request. [`Error::may_take_effect`] says what that means for a write.
#[derive(Clone, Debug, thiserror::Error, Serialize, Deserialize)]
pub enum Error {
    /// The request could never succeed.
    #[error("{0}")]
    Invalid(#[from] Invalid),
    /// A transaction cannot go on reading.
    #[error("the transaction's snapshot has expired, or the node that held it is gone")]
    SnapshotLost,
    /// A read's time is too long ago.
    #[error("no region still has this group's state at that read_time")]
    NoHistory,
    /// A read that must not wait has met this transaction's intent.
    #[error("a transaction over several groups has locked this one")]
    Locked(Holder),
    /// Some node's admission control has refused it.
    #[error("{node} refused this call because {rejected}")]
    Overloaded {
        /// The name of that node.
        node: String,
        /// The limit that refused it.
        rejected: Rejected,
        /// Whether another copy of the request may have had an effect.
        sent: bool,
    },
    /// No replica could answer in time.
    #[error("{why}")]
    Unavailable {
        /// The reason, in words.
        why: String,
        /// Whether the request may have had an effect.
        sent: bool,
    },
    /// The caller's time ran out.
    #[error("the request's deadline passed")]
    Deadline {
        /// Whether the request may have had an effect.
        sent: bool,
    },
}

impl Error {
    /// The error of a request that could never succeed, for this reason.
    pub fn refusal(why: impl ToString) -> Error {
        Error::Invalid(Invalid::Argument(why.to_string()))
    }

    /// The error for a read at a time that the node has chosen, and not its client.
    #[must_use]
    pub fn of_a_cut(self) -> Error {
        let Error::NoHistory = self else { return self };
        let why =
            "one of the read's groups has changed too much meanwhile to be shown at one time with the others";
        Error::Unavailable { why: why.into(), sent: false }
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
            Error::Invalid(_) | Error::SnapshotLost | Error::NoHistory | Error::Locked(_) => false,
            Error::Overloaded { sent, .. } | Error::Unavailable { sent, .. } | Error::Deadline { sent } => {
                *sent
            }
        }
    }
}
