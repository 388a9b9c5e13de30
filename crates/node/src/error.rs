//! The ways in which a request to a node fails, and in which its start does.

use quorate_admission::Rejected;
use quorate_entity::Invalid;
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

/// Says what happened to a request. [`Error::may_take_effect`] says what that means for a write.
#[derive(Clone, Debug, thiserror::Error, Serialize, Deserialize)]
pub enum Error {
    /// The request could never succeed.
    #[error("{0}")]
    Invalid(#[from] Invalid),
    /// A transaction cannot go on reading.
    #[error("the transaction's snapshot has expired, or the node that held it is gone")]
    SnapshotLost,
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
            Error::Invalid(_) | Error::SnapshotLost => false,
            Error::Overloaded { sent, .. } | Error::Unavailable { sent, .. } | Error::Deadline { sent } => {
                *sent
            }
        }
    }
}

/// Why a node could not start.
pub type StartError = Box<dyn std::error::Error + Send + Sync>;

/// What a node that cannot serve yet is waiting for, in words for its operator.
pub type Waiting = watch::Sender<Option<String>>;

/// The cluster will not have this process. Simply trying again would be useless or harmful: a copy
/// that kept trying would take the original's place at the original's next restart.
#[derive(Debug, thiserror::Error)]
#[error("{why}")]
pub struct Refused {
    /// The reason, in words for an operator.
    pub why: String,
    /// Another process has the node's name, so this one should wait in [`await_vacancy`](crate::await_vacancy).
    pub standby: Option<Standby>,
}

/// What is known of a process that was refused because another one has its name. Either may be the one that is wanted.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standby {
    /// Its folder is where it last served.
    AtHome,
    /// Its folder is empty, or has come from another place.
    Newcomer,
}

impl Refused {
    /// A refusal that lasts until an operator restarts the node.
    pub fn for_good(why: impl ToString) -> Refused {
        Refused { why: why.to_string(), standby: None }
    }
}
