//! The authority on which a node becomes the holder of its region's replica.

use crate::NodeId;

/// Why a node may become the holder of its region's replica. Without a mandate, two nodes could fence each
/// other for ever.
///
/// Every mandate but `Resume` must come from a current read of the shard map, and names the node that it
/// displaces.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Mandate {
    /// The node may recover only if the peers' tables name this very node. It is safe to give from a stale
    /// shard map.
    Resume,
    /// An operator has written that node off, so the replica counts as a lost disk. If the table names
    /// yet another node, such as one whose own move was abandoned, the next such call displaces that.
    Replace(NodeId),
    /// That node's disk goes on counting as a copy until this node is in good standing. The move waits
    /// until all the other replicas are in good standing, so that it never takes the shard's last margin.
    /// That does not keep two moves apart: the shard map must do so.
    Move(NodeId),
    /// A move in a shard that has a silent node, and so cannot wait for all the other replicas. It needs a
    /// majority in good standing, and unlike `Replace` it never settles for replicas that are recovering.
    Rebuild(NodeId),
}

impl Mandate {
    /// The mandate as it applies when the table names `holder` for the region of `me`.
    pub(super) fn against(self, holder: NodeId, me: NodeId) -> Mandate {
        match self {
            Mandate::Resume => Mandate::Resume,
            Mandate::Move(node) if node == holder => self,
            Mandate::Rebuild(_) if holder != me => Mandate::Rebuild(holder),
            Mandate::Move(_) | Mandate::Rebuild(_) | Mandate::Replace(_) => Mandate::Replace(holder),
        }
    }

    /// The node that may be fenced.
    pub fn displaces(self) -> Option<NodeId> {
        match self {
            Mandate::Resume => None,
            Mandate::Replace(node) | Mandate::Move(node) | Mandate::Rebuild(node) => Some(node),
        }
    }

    /// The displaced node, if its disk goes on counting as a copy.
    pub fn predecessor(self) -> Option<NodeId> {
        self.displaces().filter(|_| !matches!(self, Mandate::Replace(_)))
    }
}
