//! The ways in which a node's start fails.

use tokio::sync::watch;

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
