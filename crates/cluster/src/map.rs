//! The cluster's map, as data.

use bytes::Bytes;
use quorate_entity::Catalog;
use quorate_protocol::{GroupId, NodeId, REGIONS, RegionId, Shard};
use serde::{Deserialize, Serialize};

use crate::creation::Creation;

/// The group that holds the map. No key hashes to this, so no client can reach it.
pub const SYSTEM_GROUP: GroupId = GroupId([0; 16]);
const FORMAT: u8 = 2;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterMap {
    /// Each change raises it by one. Version 0 is made by `quorate cluster create`.
    pub version: u64,
    /// Which cluster this is, and who may found its seats. It never changes.
    pub creation: Creation,
    pub catalog: Catalog,
    /// How many of a region's seats may be moving between live nodes at a time. Each is out of use
    /// for about a lease, so this decides how much of the region's traffic notices.
    pub moves_at_once: u16,
    /// By region, then by number. Nobody is ever removed, so a number keeps its meaning.
    pub members: [Vec<Member>; REGIONS],
    pub places: Vec<[Place; REGIONS]>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub id: NodeId,
    pub name: String,
    /// The peer address that it had when it joined. Nodes learn of later ones without changing the map.
    pub address: String,
    pub role: Role,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// It is to hold its share of the region's shards.
    Active,
    /// It is to hold none: it has only joined, or it has been drained.
    Spare,
    /// It has been silent for too long, so the cluster is draining it, or has done so, without its help. Its
    /// disk still counts as a copy of each shard until another node has that seat, and it can be added again.
    Absent,
    /// An operator has written it off for good. Its disk counts as lost, and the node can never be
    /// added, be given a seat, or join again.
    Retired,
}

/// One seat of one shard. The numbers are those of nodes in that seat's region.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Place {
    pub holder: u16,
    /// Who is taking it over now. That is the holder itself if an abandoned move has displaced it.
    pub incoming: Option<u16>,
    /// Who should have it in the end.
    pub wanted: u16,
}

pub fn gentle_pace(shards: u16) -> u16 {
    shards.div_ceil(64)
}

/// The number of the node that holds a shard at first, in a region with this many founders.
pub fn first_holder(shard: Shard, shards: u16, founders: usize) -> u16 {
    (usize::from(shard.0) * founders / usize::from(shards)) as u16
}

impl Place {
    /// The one node that may try to occupy the seat.
    pub fn rightful(self) -> u16 {
        self.incoming.unwrap_or(self.holder)
    }

    pub fn is_settled_at(self, number: u16) -> bool {
        self.holder == number && self.incoming.is_none() && self.wanted == number
    }
}

impl ClusterMap {
    /// Every region must have a member. Ranges are equal, so regions of one size are aligned.
    pub fn new(members: [Vec<Member>; REGIONS], shards: u16, catalog: Catalog) -> ClusterMap {
        let place = |shard: u16, nodes: usize| {
            let holder = first_holder(Shard(shard), shards, nodes);
            Place { holder, incoming: None, wanted: holder }
        };
        let places =
            (0..shards).map(|shard| members.each_ref().map(|region| place(shard, region.len()))).collect();
        let creation = Creation::default();
        ClusterMap { version: 0, creation, catalog, moves_at_once: gentle_pace(shards), members, places }
    }

    pub fn members(&self) -> impl Iterator<Item = &Member> {
        self.members.iter().flatten()
    }

    pub fn region(&self, seat: RegionId) -> &[Member] {
        &self.members[seat.index()]
    }

    pub fn member(&self, id: NodeId) -> Option<&Member> {
        self.region(id.region).get(usize::from(id.number))
    }

    pub fn named(&self, name: &str) -> Option<&Member> {
        self.members().find(|member| member.name == name)
    }

    pub fn shards(&self) -> impl Iterator<Item = Shard> + use<> {
        (0..self.places.len() as u16).map(Shard)
    }

    pub fn place(&self, shard: Shard, seat: RegionId) -> Place {
        self.places[usize::from(shard.0)][seat.index()]
    }

    pub fn holders(&self, shard: Shard) -> [NodeId; REGIONS] {
        RegionId::ALL.map(|seat| NodeId { region: seat, number: self.place(shard, seat).holder })
    }

    /// The nodes that may be able to serve a seat, the likelier first.
    pub fn occupants(&self, shard: Shard, seat: RegionId) -> impl Iterator<Item = NodeId> + use<> {
        let Place { holder, incoming, .. } = self.place(shard, seat);
        let incoming = incoming.filter(|&incoming| incoming != holder);
        let holder_is_gone = incoming.is_some() && self.is_gone(NodeId { region: seat, number: holder });
        let numbers = if holder_is_gone { [incoming, Some(holder)] } else { [Some(holder), incoming] };
        numbers.into_iter().flatten().map(move |number| NodeId { region: seat, number })
    }

    /// Whether an operator has retired the node. Once that is so, it is so in every later map.
    pub fn is_retired(&self, id: NodeId) -> bool {
        self.member(id).is_some_and(|member| member.role == Role::Retired)
    }

    /// Whether the node is absent or retired, so that nobody expects it to answer.
    pub fn is_gone(&self, id: NodeId) -> bool {
        self.member(id).is_some_and(|member| matches!(member.role, Role::Absent | Role::Retired))
    }

    pub fn member_mut(&mut self, id: NodeId) -> &mut Member {
        &mut self.members[id.region.index()][usize::from(id.number)]
    }

    pub fn place_mut(&mut self, shard: Shard, seat: RegionId) -> &mut Place {
        &mut self.places[usize::from(shard.0)][seat.index()]
    }

    pub fn encode(&self) -> Bytes {
        postcard::to_stdvec(&(FORMAT, self)).expect("a map serializes").into()
    }

    /// Whatever this returns can be indexed without a panic.
    pub fn decode(bytes: &[u8], shards: u16) -> Result<ClusterMap, String> {
        let decoded =
            bytes.strip_prefix(&[FORMAT]).and_then(|rest| postcard::from_bytes::<ClusterMap>(rest).ok());
        let map = decoded.filter(|map| map.places.len() == usize::from(shards) && map.is_coherent());
        map.ok_or("the cluster's map is damaged, or was written by a newer release".into())
    }

    fn is_coherent(&self) -> bool {
        RegionId::ALL.into_iter().all(|seat| {
            let region = self.region(seat);
            let known = |number: u16| usize::from(number) < region.len();
            let numbered = |(number, member): (usize, &Member)| {
                member.id.region == seat && usize::from(member.id.number) == number
            };
            region.iter().enumerate().all(numbered)
                && self.shards().map(|shard| self.place(shard, seat)).all(|place| {
                    known(place.holder) && known(place.wanted) && place.incoming.is_none_or(known)
                })
        })
    }
}
