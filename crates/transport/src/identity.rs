//! What the two ends of a connection say about themselves, and why one may refuse the other.

use quorate_cluster::MapVersion;
use quorate_protocol::NodeId;
use serde::{Deserialize, Serialize};

use crate::company::Company;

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
    /// What it knows of the other members at the time of the handshake.
    pub(crate) company: Company,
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

/// How many of a folder's earlier places are remembered.
const FORMER_PLACES: usize = 8;

/// Where a node's data folder is, since when, and where it has come from.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Arrival {
    /// A digest of the peer address and the machine's id.
    pub place: u64,
    /// In microseconds since 1970. Of two copies of a folder, the one that was moved has the later time.
    pub time: u64,
    /// The places that it was in before, the latest first.
    pub former: [Option<u64>; FORMER_PLACES],
    /// A random number that is drawn when the folder is empty, or knows that it is a copy. An image of its volume keeps it.
    pub disk: u64,
}

impl Arrival {
    /// What becomes of this arrival when the node starts in `place`. A new or an old disk in the same place is no move.
    #[must_use]
    pub fn at(self, place: u64, now: u64) -> Arrival {
        if place == self.place {
            return self;
        }
        let mut former =
            [self.place].into_iter().chain(self.former.into_iter().flatten()).filter(|&it| it != place);
        let former = std::array::from_fn(|_| former.next());
        Arrival { place, time: now.max(self.time.saturating_add(1)), former, ..self }
    }

    /// Whether the node has been started in another place since `earlier`.
    pub fn is_move_from(self, earlier: Arrival) -> bool {
        self.place != earlier.place && self.time > earlier.time
    }

    /// Whether the node has ever been in another place.
    pub(crate) fn has_moved(self) -> bool {
        self.former[0].is_some()
    }

    /// Whether this folder has been somewhere that the one which was `known` has not.
    pub(crate) fn is_news_after(self, known: Arrival) -> bool {
        let has_been_away = self.place != known.place || self.time > known.time;
        has_been_away && !known.has_come_from(self)
    }

    /// Whether this folder has come from the place of `earlier`, directly or not. Two copies of a folder that were
    /// taken to different places have not come from each other's.
    pub fn has_come_from(self, earlier: Arrival) -> bool {
        let has_forgotten = self.former[FORMER_PLACES - 1].is_some() && self.time > earlier.time;
        self.former.contains(&Some(earlier.place)) || has_forgotten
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
        /// The version of the map of the node that says so.
        map_version: MapVersion,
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
        /// Whether the node that refuses sees that one in good standing in some shard.
        is_serving: bool,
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
    /// The two nodes have different histories of one cluster.
    #[error(
        "one of the two nodes runs on a copy of the cluster's disks, which has served apart from the other's, or on a \
         disk from before a salvage. Stop the nodes whose data is not wanted, and move their data folders aside. If \
         nodes of every region have only moved, put one of their new addresses in the `seeds` of the node that missed it"
    )]
    Forked,
    /// One of the two nodes has an empty disk, and the purpose is only for members.
    #[error("{name} has an empty disk, and belongs to no cluster yet")]
    Empty {
        /// The name of that node.
        name: String,
    },
}
