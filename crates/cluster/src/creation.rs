//! What the founders of a cluster exchange when it is created, and what the map records of that.

use quorate_protocol::PerRegion;
use serde::{Deserialize, Serialize};

/// Two random numbers that name one data folder, and one process that has opened it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FounderTicket {
    /// Kept in the data folder.
    pub disk: u64,
    /// Drawn at each start.
    pub process: u64,
}

/// What was fixed when the cluster was created.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Creation {
    /// Random, so that two clusters that are created from the same files never mix.
    pub cluster: u128,
    /// The founders' tickets, by region and then by number.
    pub tickets: PerRegion<Vec<FounderTicket>>,
}

/// What a node can be asked while a cluster is created.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CreationStep {
    /// The operator's command asks every node whether it is empty. This changes nothing.
    Survey,
    /// The operator's command tells the first founder to create the cluster.
    Create,
    /// The first founder asks another for its ticket, and sends the first map on the same connection.
    Enlist,
}

/// The answer to a [`CreationStep`].
#[derive(Debug, Serialize, Deserialize)]
pub enum CreationAnswer {
    /// The node belongs to no cluster, and agrees about the founders.
    Empty(FounderTicket),
    /// The node belongs to a cluster already.
    Member,
    /// The first founder has created the cluster.
    Created,
    /// Asking again will not help until a configuration is corrected.
    Refused(String),
    /// The step failed for a reason that may pass.
    Later(String),
}
