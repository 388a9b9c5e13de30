//! The map's bytes. The first names the format of the rest.

use quorate_entity::Catalog;
use quorate_protocol::PerRegion;
use serde::{Deserialize, Serialize};

use crate::creation::{Creation, FounderTicket};
use crate::map::{ClusterMap, Member, Place};

/// A [`FiveRegions`] follows.
const FIVE_REGIONS: u8 = 2;
/// A [`ClusterMap`] follows.
const CURRENT: u8 = 3;
/// The cluster version of a map whose format has none.
const FIRST_CLUSTER_VERSION: u32 = 12;

/// The map as format 2 has it, which stores no number of regions. It must never change.
#[derive(Serialize, Deserialize)]
struct FiveRegions {
    version: u64,
    cluster: u128,
    tickets: [Vec<FounderTicket>; 5],
    catalog: Catalog,
    moves_at_once: u16,
    members: [Vec<Member>; 5],
    places: Vec<[Place; 5]>,
}

impl From<FiveRegions> for ClusterMap {
    fn from(old: FiveRegions) -> ClusterMap {
        let FiveRegions { version, cluster, tickets, catalog, moves_at_once, members, places } = old;
        let creation = Creation { cluster, tickets: tickets.into() };
        let places = places.into_iter().map(PerRegion::from).collect();
        let (epochs, sections) = Default::default();
        ClusterMap {
            version,
            epochs,
            cluster_version: FIRST_CLUSTER_VERSION,
            creation,
            catalog,
            moves_at_once,
            members: members.into(),
            places,
            sections,
        }
    }
}

pub(crate) fn encode(map: &ClusterMap) -> Vec<u8> {
    postcard::to_stdvec(&(CURRENT, map)).expect("a map serializes")
}

pub(crate) fn decode(bytes: &[u8]) -> Option<ClusterMap> {
    match bytes.split_first()? {
        (&FIVE_REGIONS, rest) => postcard::from_bytes::<FiveRegions>(rest).ok().map(ClusterMap::from),
        (&CURRENT, rest) => postcard::from_bytes(rest).ok(),
        _ => None,
    }
}
