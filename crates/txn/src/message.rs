//! What a gateway and a node say to each other about a transaction, beside the client's own request and its reply.
//!
//! A gateway has only a client's rights. So it sends keys and requests, which the node checks as a client's, and never
//! group ids, read sets or packed transactions.

use bytes::Bytes;
use quorate_entity::Outcome;
use quorate_protocol::{GroupId, Partition, TxnId};
use serde::{Deserialize, Serialize};

use crate::TxnStatus;

/// What a node is to do with the request that a gateway passes on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Step {
    /// Answer it as if the client had called directly.
    Plain,
    /// Read at the home that gave this ticket. Without one, open a new home, and report its ticket.
    Read(Option<Ticket>),
    /// Send a transaction's commit to its log.
    Commit {
        /// The home's ticket, unless the transaction has read nothing.
        ticket: Option<Ticket>,
        /// The encoded root key of the group that decides the transaction. That must be the group of its first mutation.
        primary: Bytes,
    },
    /// Have the log check the provisional reads at the home that gave this ticket, for a commit without mutations. A `Rollback`
    /// is sent as such a commit.
    Check(Ticket),
    /// Send one group's part of a commit to which its client gave no id.
    Part,
    /// Put a cancellation in the log of the group with this encoded root key, and report what that log has decided.
    Settle(Bytes),
    /// Close the home that gave this ticket.
    Release(Ticket),
}

impl Step {
    /// The ticket of the home that must take this step, if only one may.
    pub fn ticket(&self) -> Option<Ticket> {
        match *self {
            Step::Read(ticket) | Step::Commit { ticket, .. } => ticket,
            Step::Check(ticket) | Step::Release(ticket) => Some(ticket),
            Step::Plain | Step::Part | Step::Settle(_) => None,
        }
    }
}

/// The id under which a log checks a transaction's provisional reads. Under its own, whoever settled a transaction that had been
/// rolled back would hear that it had committed. The steps of a transaction over several groups have the lower numbers.
pub fn id_of_check(txn: TxnId) -> TxnId {
    txn.step(0x80)
}

/// Names one home of a gateway's transaction. Hedged first reads open several, of which the gateway keeps one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ticket {
    /// The worker that owns this partition is the home.
    pub partition: Partition,
    /// Drawn by the home, so that no restarted node and no other home takes the transaction for one that has read nothing.
    pub secret: [u8; 16],
    /// Whether its reads are provisional. The gateway may have asked for that, or its token.
    pub is_provisional: bool,
}

impl Ticket {
    /// The key of that home in its worker's [`Table`](crate::Table). With another transaction, the ticket finds nothing.
    pub fn key(self, id: TxnId) -> TxnId {
        let hash = blake3::hash([id.0, self.secret].as_flattened());
        TxnId(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
    }
}

/// The group whose log decides a transaction.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Primary {
    /// Its id, by which the gateway chooses a node.
    pub group: GroupId,
    /// Its encoded root key, which is all that the node is told.
    pub root: Bytes,
}

/// What a node knows of the transaction after one step.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Fate {
    /// This copy of the step has put nothing in any log, and never will.
    #[default]
    Nothing,
    /// The same, because the home that it names is gone.
    NoHome,
    /// The same, because its time ran out while it waited for its project's quota. Its home, if any, is still open.
    Deferred,
    /// It may have reached a log, or still may.
    Unknown,
    /// The log has taken the commit.
    Committed,
    /// The log has refused the commit for good, and says why.
    Refused,
    /// The log has taken a cancellation first.
    Cancelled,
    /// The log no longer knows.
    Forgotten,
}

impl Fate {
    /// What a log's outcome means.
    pub fn of(outcome: &Outcome) -> Fate {
        match outcome {
            Outcome::Forgotten | Outcome::Referred(_) => Fate::Forgotten,
            Outcome::Locked(_) | Outcome::Blocked(_) | Outcome::Done => Fate::Unknown,
            Outcome::Committed(_) => Fate::Committed,
            Outcome::Cancelled => Fate::Cancelled,
            Outcome::Aborted { .. }
            | Outcome::AlreadyExists { .. }
            | Outcome::NotFound { .. }
            | Outcome::Conflict { .. }
            | Outcome::Invalid(_) => Fate::Refused,
        }
    }

    /// How the transaction has ended, if its primary's log has said this.
    pub fn status(self) -> Option<TxnStatus> {
        match self {
            Fate::Committed => Some(TxnStatus::Committed),
            Fate::Refused => Some(TxnStatus::Refused),
            Fate::Cancelled => Some(TxnStatus::Abandoned),
            Fate::Nothing | Fate::NoHome | Fate::Deferred | Fate::Unknown | Fate::Forgotten => None,
        }
    }

    /// Whether a log has said this, so that asking again would not change it.
    pub fn is_final(self) -> bool {
        self.status().is_some() || self == Fate::Forgotten
    }
}

/// What a node adds to its reply or its error.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    /// What it knows of the transaction.
    pub fate: Fate,
    /// The ticket of the home that has served a read.
    pub ticket: Option<Ticket>,
}
