//! What a node keeps of its replica of one shard.

use serde::{Deserialize, Serialize};

use crate::{Incarnation, NodeId, PerRegion, Quorum, RegionSet, Seq, stored_options};

/// The node that holds a region's replica of a shard, with the incarnation under which it does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Holder {
    /// Holders are ordered by this first, so the newer holder is the greater.
    pub incarnation: Incarnation,
    /// The node that drew the incarnation.
    pub node: NodeId,
}

/// The newest known holder of each of a shard's replicas. Tables merge by maximum.
pub type Table = PerRegion<Option<Holder>>;

/// Whether a node may vote and serve as its region's replica of a shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ReplicaStatus {
    /// The replica is *in good standing*: its disk holds every vote that this region ever sent in the shard.
    Good,
    /// The replica cannot prove that it has all those votes, and is copying from its peers. `blank` says that
    /// it began with nothing of the shard.
    Recovering { blank: bool },
    /// A later incarnation holds the region's replica, so this one does nothing more.
    Superseded,
}

/// A node's part in a move of a replica. The replica's votes stay on the old node's disk while it moves, so a
/// move need not count as a lost disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Handover {
    /// This node has been superseded, and still has all that it had. It may be waiting to move back in.
    Left,
    /// This node is moving in after the named one, and has not voted yet.
    From(NodeId),
    /// Both at once: this node had left, still has all that it had, and is moving back in after that one.
    Back(NodeId),
}

impl Handover {
    /// The node that this one is moving in after.
    pub fn predecessor(self) -> Option<NodeId> {
        match self {
            Handover::From(node) | Handover::Back(node) => Some(node),
            Handover::Left => None,
        }
    }

    /// Whether this node's disk still has the votes from the time when it held the replica.
    pub fn has_votes(self) -> bool {
        matches!(self, Handover::Left | Handover::Back(_))
    }
}

/// The last time that an operator had a shard brought back after a majority of its disks were lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Salvage {
    /// The number of salvages that the shard has had, with this one, as far as the copies that were left knew.
    pub number: u32,
    /// Stands for the very disks that the salvage copied from. No two salvages have the same name.
    pub name: u64,
}

/// What a replica has left with its peers at an orderly stop. A disk that has it has all the replica's votes, for as long
/// as those peers still hold it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Farewell {
    /// A random number that names this stop.
    pub token: u64,
    /// The incarnation that has stopped.
    pub holder: Holder,
    /// The regions whose replicas were given the token.
    pub witnesses: RegionSet,
    /// Whether the disk is known to be the latest anyway, by the freshness counter or on an operator's word.
    pub is_fresh: bool,
}

/// How far a replica has followed one peer's stream. It knows of every slot in which that peer voted up to
/// here.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Cursor {
    /// The peer's incarnation. The cursor says nothing about any other.
    pub incarnation: Incarnation,
    /// The number of the peer's last batch that the cursor covers.
    pub seq: Seq,
}

/// What a node keeps about one of its replicas.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ReplicaRecord {
    /// Whether the replica may vote. A node that starts without a fresh counter changes `Good` to
    /// `Recovering`.
    pub status: ReplicaStatus,
    /// This node's part in a move of the replica that has not ended.
    pub handover: Option<Handover>,
    /// Every holder that this node has set out to displace since it began to move in, oldest first. The last
    /// one is the predecessor that `handover` names, and the list is empty if it names none.
    pub displaced: Vec<Holder>,
    /// The freshness counter or a peer has proved that this disk lost synced writes, and the replica has not
    /// recovered since.
    pub has_lost_writes: bool,
    /// A peer has told of an incarnation of this very node that this disk knew nothing of, and the replica has not
    /// recovered since. That proves no loss, because a crash can make a node forget an incarnation that it has only
    /// drawn. But nobody can vouch for such a disk.
    pub has_been_doubled: bool,
    /// This node has taken the replica from another, and its peers may not have saved that yet. Nobody can vouch for it.
    pub is_new_holder: bool,
    /// The newest holder of each region's replica that this node has heard of.
    #[serde(with = "stored_options")]
    pub table: Table,
    /// The newest holder of each region's replica that is known to have been in good standing.
    #[serde(with = "stored_options")]
    pub served: Table,
    /// The last salvage that this copy of the shard was part of, or has been made since.
    pub salvage: Option<Salvage>,
    /// The names of the salvages that have set out to copy from this disk since then.
    pub enlisted: Vec<u64>,
    /// The replica's last orderly stop, if it has not been in good standing since.
    pub farewell: Option<Farewell>,
    /// The token of the last farewell whose witnesses have shown that this disk was the one that was stopped, or
    /// the one with which the durable counter has last [vouched](crate::Host::bear_out) for it.
    pub borne_out: Option<u64>,
    /// How far each peer's stream has been followed. A cursor never passes a slot that has not been applied
    /// here. That of the replica's own region is where its own stream had ended when it started out of good standing.
    #[serde(with = "stored_options")]
    pub cursors: PerRegion<Option<Cursor>>,
    /// The ballots that no campaign finishes. Version 11 had no such field, so a store keeps it beside the others.
    #[serde(skip)]
    pub void: crate::Void,
    /// What it has promised in closes. Version 12 had no such field, so that is kept beside the others too.
    #[serde(skip)]
    pub floors: crate::Floors,
    /// It is true only together with the heads of this very disk, and is kept as the floors are.
    #[serde(skip)]
    pub census: crate::Census,
    /// The highest time that it has reserved for a close, or 0 as in every cluster below version 14. It is kept as the floors are.
    #[serde(skip)]
    pub reserve: u64,
}

impl ReplicaRecord {
    /// The record of a replica in a cluster that is being created on `nodes`. It is in good standing from the
    /// start.
    pub fn founding(nodes: PerRegion<NodeId>) -> ReplicaRecord {
        let table = nodes.map(|node| Some(Holder { incarnation: Incarnation::default(), node }));
        ReplicaRecord {
            status: ReplicaStatus::Good,
            table,
            served: table,
            ..ReplicaRecord::blank(nodes.quorum())
        }
    }

    /// The record of a replica that has nothing of its shard yet.
    pub(crate) fn blank(quorum: Quorum) -> ReplicaRecord {
        ReplicaRecord {
            status: ReplicaStatus::Recovering { blank: true },
            handover: None,
            displaced: Vec::new(),
            has_lost_writes: false,
            has_been_doubled: false,
            is_new_holder: false,
            table: quorum.each(|_| None),
            served: quorum.each(|_| None),
            salvage: None,
            enlisted: Vec::new(),
            farewell: None,
            borne_out: None,
            cursors: quorum.each(|_| None),
            void: Default::default(),
            floors: Default::default(),
            census: Default::default(),
            reserve: 0,
        }
    }
}
