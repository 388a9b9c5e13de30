//! The cluster's map, as data.

use std::collections::BTreeMap;

use bytes::Bytes;
use quorate_entity::{Catalog, ProjectIndexes};
use quorate_protocol::version::Feature;
use quorate_protocol::{GroupId, NodeId, PerRegion, Quorum, RegionId, Shard};
use serde::{Deserialize, Serialize};

use crate::creation::Creation;
use crate::{Epochs, format};

/// The group that holds the map. No key hashes to this, so no client can reach it.
pub const SYSTEM_GROUP: GroupId = GroupId([0; 16]);
/// The group that counts the blocks of ids that have been allocated. No key hashes to it either.
pub const ID_COUNTER_GROUP: GroupId = GroupId(*b"quorate id count");
/// A replica moves by copying from the other regions, so in one region no second node could ever get a shard.
pub const ONE_NODE_ONLY: &str =
    "a cluster of one region has only one node. For more, create one of 3, 5 or 7 regions";
/// The map is one entity of at most 1 MiB. The indexes may take a quarter, which leaves room for members and moves.
const MAX_CATALOG_BYTES: usize = 256 << 10;

/// Who the members of a cluster are, and which of them holds each shard in each region.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterMap {
    /// Each change raises it by one. Version 0 is made by `quorate cluster create`.
    pub version: u64,
    /// The breaks in the cluster's history. They order maps before `version` does.
    pub epochs: Epochs,
    /// The version of the formats that the nodes may write, to disk and to each other.
    pub cluster_version: u32,
    /// Which cluster this is, and who may found its replicas. It never changes.
    pub creation: Creation,
    /// The composite indexes that have been declared.
    pub catalog: Catalog,
    /// How many of a region's replicas may be moving between live nodes at a time. Each is out of use
    /// for about a lease, so this decides how much of the region's traffic notices.
    pub moves_at_once: u16,
    /// The members, by region and then by number. Nobody is ever removed, so a number keeps its meaning.
    pub members: PerRegion<Vec<Member>>,
    /// Where each replica is, by shard and then by region.
    pub places: Vec<PerRegion<Place>>,
    /// Further settings by name, each in an encoding of its own. A node carries along those that it does not know.
    pub sections: BTreeMap<String, Vec<u8>>,
}

/// The name of the map's section for [`ClusterMap::project_indexes`].
const PROJECT_INDEXES: &str = "project indexes";

/// A node that has joined the cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    /// Its region, and its number there.
    pub id: NodeId,
    /// The name in its configuration and its certificate.
    pub name: String,
    /// The peer address that it had when it joined. Nodes learn of later ones without changing the map.
    pub address: String,
    /// Whether it is meant to hold shards.
    pub role: Role,
}

/// Whether a member is meant to hold shards, and if not, why.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// It is to hold its share of the region's shards.
    Active,
    /// It is to hold none: it has only joined, or it has been drained.
    Spare,
    /// It has been silent for too long, so the cluster is draining it, or has done so, without its help. Its
    /// disk still counts as a copy of each shard until another node has that replica, and it can be added again.
    Absent,
    /// An operator has written it off for good. Its disk counts as lost, and the node can never be
    /// added, be given a replica, or join again.
    Retired,
}

/// Where one region's replica of one shard is. The numbers are those of nodes in that region.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Place {
    /// The node that has the replica, as far as the map knows.
    pub holder: u16,
    /// Who is taking it over now. That is the holder itself if an abandoned move has displaced it.
    pub incoming: Option<u16>,
    /// Who should have it in the end.
    pub wanted: u16,
}

/// The default of [`ClusterMap::moves_at_once`].
pub fn gentle_pace(shards: u16) -> u16 {
    shards.div_ceil(64)
}

/// The number of the node that holds a shard at first, in a region with this many founders.
pub fn first_holder(shard: Shard, shards: u16, founders: usize) -> u16 {
    (usize::from(shard.0) * founders / usize::from(shards)) as u16
}

impl Place {
    /// The one node that may try to take the replica.
    pub fn rightful(self) -> u16 {
        self.incoming.unwrap_or(self.holder)
    }

    /// Whether the node with that number holds the replica, and no move is under way or wanted.
    pub fn is_settled_at(self, number: u16) -> bool {
        self.holder == number && self.incoming.is_none() && self.wanted == number
    }
}

impl ClusterMap {
    /// The map of a new cluster. Every region must have a member. Each node gets an equal range of shards, so in
    /// regions of the same size the same nodes share all their shards.
    pub fn new(members: PerRegion<Vec<Member>>, shards: u16, catalog: Catalog) -> ClusterMap {
        let place = |shard: u16, nodes: usize| {
            let holder = first_holder(Shard(shard), shards, nodes);
            Place { holder, incoming: None, wanted: holder }
        };
        let places = (0..shards)
            .map(|shard| members.quorum().each(|region| place(shard, members[region.index()].len())))
            .collect();
        let creation = Creation { cluster: 0, tickets: members.quorum().each(|_| Vec::new()) };
        ClusterMap {
            version: 0,
            epochs: Epochs::default(),
            cluster_version: *quorate_protocol::version::supported().end(),
            sections: BTreeMap::new(),
            creation,
            catalog,
            moves_at_once: gentle_pace(shards),
            members,
            places,
        }
    }

    /// Whether the cluster's version allows this.
    pub fn allows(&self, feature: Feature) -> bool {
        feature.is_allowed_at(self.cluster_version)
    }

    /// How many regions the cluster has.
    pub fn quorum(&self) -> Quorum {
        self.members.quorum()
    }

    /// Every member, the retired ones too.
    pub fn members(&self) -> impl Iterator<Item = &Member> {
        self.members.iter().flatten()
    }

    /// The members of one region, by number.
    pub fn region(&self, region: RegionId) -> &[Member] {
        self.members.get(region.index()).map_or(&[], Vec::as_slice)
    }

    /// The member with that number, if there is one.
    pub fn member(&self, id: NodeId) -> Option<&Member> {
        self.region(id.region).get(usize::from(id.number))
    }

    /// The member with that name, if there is one.
    pub fn named(&self, name: &str) -> Option<&Member> {
        self.members().find(|member| member.name == name)
    }

    /// Every shard of the cluster.
    pub fn shards(&self) -> impl Iterator<Item = Shard> + use<> {
        (0..self.places.len() as u16).map(Shard)
    }

    /// Where a region's replica of a shard is.
    pub fn place(&self, shard: Shard, region: RegionId) -> Place {
        self.places[usize::from(shard.0)][region.index()]
    }

    /// The node that holds the shard in each region.
    pub fn holders(&self, shard: Shard) -> PerRegion<NodeId> {
        self.quorum().each(|region| NodeId { region, number: self.place(shard, region).holder })
    }

    /// The nodes that may be able to serve the shard in a region, the likelier first.
    pub fn occupants(&self, shard: Shard, region: RegionId) -> impl Iterator<Item = NodeId> + use<> {
        let Place { holder, incoming, .. } = self.place(shard, region);
        let incoming = incoming.filter(|&incoming| incoming != holder);
        let holder_is_gone = incoming.is_some() && self.is_gone(NodeId { region, number: holder });
        let numbers = if holder_is_gone { [incoming, Some(holder)] } else { [Some(holder), incoming] };
        numbers.into_iter().flatten().map(move |number| NodeId { region, number })
    }

    /// Whether an operator has retired the node. Once that is so, it is so in every later map.
    pub fn is_retired(&self, id: NodeId) -> bool {
        self.member(id).is_some_and(|member| member.role == Role::Retired)
    }

    /// Whether the node is absent or retired, so that nobody expects it to answer.
    pub fn is_gone(&self, id: NodeId) -> bool {
        self.member(id).is_some_and(|member| matches!(member.role, Role::Absent | Role::Retired))
    }

    /// The member with that number, which must exist.
    pub fn member_mut(&mut self, id: NodeId) -> &mut Member {
        &mut self.members[id.region.index()][usize::from(id.number)]
    }

    /// [`ClusterMap::place`], for changing it.
    pub fn place_mut(&mut self, shard: Shard, region: RegionId) -> &mut Place {
        &mut self.places[usize::from(shard.0)][region.index()]
    }

    /// The indexes that single projects have declared.
    pub fn project_indexes(&self) -> ProjectIndexes {
        // No answer depends on an index, and only a change of the indexes would write this back.
        self.sections
            .get(PROJECT_INDEXES)
            .and_then(|bytes| postcard::from_bytes(bytes).ok())
            .unwrap_or_default()
    }

    /// Replaces them.
    pub fn set_project_indexes(&mut self, mut all: ProjectIndexes) {
        all.retain(|_, indexes| !indexes.is_empty());
        self.sections.remove(PROJECT_INDEXES);
        if !all.is_empty() {
            self.sections
                .insert(PROJECT_INDEXES.into(), postcard::to_stdvec(&all).expect("indexes serialize"));
        }
    }

    /// Fails if the declared indexes take more than their part of the map.
    pub fn check_catalog(&self) -> Result<(), String> {
        let bytes = postcard::to_stdvec(&self.catalog).expect("indexes serialize").len()
            + self.sections.get(PROJECT_INDEXES).map_or(0, Vec::len)
            + self.sections.get(crate::expiry::SECTION).map_or(0, Vec::len);
        if bytes > MAX_CATALOG_BYTES {
            return Err(format!(
                "the declarations of the indexes would take {bytes} bytes, and may take {MAX_CATALOG_BYTES}. Declare \
                 fewer, or use shorter names"
            ));
        }
        Ok(())
    }

    /// The map as it is stored and sent.
    pub fn encode(&self) -> Bytes {
        format::encode(self).into()
    }

    /// Decodes and checks the map of a cluster with so many shards. A map that passes can be indexed without a panic.
    pub fn decode(bytes: &[u8], shards: u16) -> Result<ClusterMap, String> {
        let map =
            format::decode(bytes).filter(|map| map.places.len() == usize::from(shards) && map.is_coherent());
        map.ok_or("the cluster's map is damaged, or was written by a newer release".into())
    }

    fn is_coherent(&self) -> bool {
        let mut quorums = self.places.iter().map(PerRegion::quorum).chain([self.creation.tickets.quorum()]);
        quorums.all(|quorum| quorum == self.quorum())
            && self.quorum().regions().all(|region| {
                let members = self.region(region);
                let known = |number: u16| usize::from(number) < members.len();
                let numbered = |(number, member): (usize, &Member)| {
                    member.id.region == region && usize::from(member.id.number) == number
                };
                members.iter().enumerate().all(numbered)
                    && self.shards().map(|shard| self.place(shard, region)).all(|place| {
                        known(place.holder) && known(place.wanted) && place.incoming.is_none_or(known)
                    })
            })
    }
}
