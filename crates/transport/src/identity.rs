//! What the two ends of a connection say about themselves, and why one may refuse the other.

use quorate_protocol::NodeId;
use serde::{Deserialize, Serialize};

/// How a process introduces itself. With TLS, its certificate proves the name.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Identity {
    /// The node's name.
    pub name: String,
    /// `None` until the cluster has told the node who it is.
    pub membership: Option<MemberInfo>,
    /// A random number that tells this process from any other with the same name.
    pub process: u64,
    /// The peer addresses at which it expects to be reachable, the likelier first.
    pub addresses: Vec<String>,
}

/// A node's place in one particular cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberInfo {
    /// The random identity that the cluster drew when it was created.
    pub cluster: u128,
    /// The node's number in that cluster's map.
    pub id: NodeId,
    /// Where the node's data folder is, and since when.
    pub arrival: Arrival,
}

/// Where a node's data folder is, and since when.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Arrival {
    /// A digest of the peer address and the machine's id.
    pub place: [u8; 8],
    /// In microseconds since 1970. Of two copies of a folder, the one that was moved has the later time.
    pub time: u64,
}

impl Arrival {
    /// Whether the node has moved since `earlier`. A new or an old disk in the same place is no move.
    pub fn is_move_from(self, earlier: Arrival) -> bool {
        self.place != earlier.place && self.time > earlier.time
    }
}

/// Why a process will have nothing to do with another, although their configurations agree.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    /// An operator has retired one of the two nodes.
    #[error("{}", quorate_cluster::retirement_notice(name))]
    Retired {
        /// The name of that node.
        name: String,
    },
    /// Two processes claim to be the same node.
    #[error(
        "{name} is already running at {address}, so one of the two processes of that name is a copy. Give \
         a new node a name of its own and an empty data folder. To move {name}, stop it at {address} first, \
         and then restart it on its new machine"
    )]
    Duplicate {
        /// The name that both processes use.
        name: String,
        /// The peer address of the one that was there first.
        address: String,
    },
    /// One of the two nodes is not in the other's map.
    #[error("{name} is not in the cluster's map, or the news that it has joined is still on its way")]
    Unknown {
        /// The name of that node.
        name: String,
    },
    /// The two nodes belong to different clusters of the same name.
    #[error(
        "the two nodes belong to different clusters that were created from the same files. Empty the data \
         folder of the node whose cluster is not wanted"
    )]
    OtherCreation,
    /// The two nodes belong to copies of one cluster, which have served apart from each other.
    #[error(
        "one of the two nodes runs on a copy of the cluster's disks, which has served apart from the other's. \
         Stop the nodes whose data is not wanted, and empty their data folders"
    )]
    Forked,
    /// One of the two nodes has an empty disk, and the purpose is only for members.
    #[error("{name} has an empty disk, and belongs to no cluster yet")]
    Empty {
        /// The name of that node.
        name: String,
    },
}
