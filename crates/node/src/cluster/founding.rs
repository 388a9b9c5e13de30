//! Founding seats: the one time that a node may vote without having recovered first.
//!
//! A node that has lost its disk cannot know that it ran before, so no start of a node may decide this.
//! Instead each start draws a random [`Ticket`]. When an operator creates the cluster, every founder hands
//! in its ticket, and the first map records them all. A node founds its seats only if the map names its
//! ticket. The ticket dies with the disk, so a founder that is wiped can only recover.
//!
//! `sim/src/model/creation.rs` checks these rules exhaustively.

use bytes::Bytes;
use quorate_entity::Catalog;
use quorate_protocol::{Batch, NodeId, REGIONS, Record, RegionId, ReplicaRecord, Saved, Stamp};
use quorate_storage::{Error, Store};
use serde::{Deserialize, Serialize};

use super::map::first_holder;
use crate::driver::Counter;
use crate::{ClusterMap, Config, Member, Role, StartError};

/// The name under which a store keeps its half of the ticket.
const DISK_ID: &str = "disk-id";

/// Two random numbers that name one data folder, and one process that has opened it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ticket {
    disk: u64,
    process: u64,
}

/// What was fixed when the cluster was created.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Creation {
    /// Random, so that two clusters that are created from the same files never mix.
    pub cluster: u128,
    /// The founders' tickets, by region and then by number.
    pub(super) tickets: [Vec<Ticket>; REGIONS],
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
    Empty(Ticket),
    /// The node belongs to a cluster already.
    Member,
    /// The first founder has created the cluster.
    Created,
    /// Asking again will not help until a configuration is corrected.
    Refused(String),
    /// The step failed for a reason that may pass.
    Later(String),
}

impl Ticket {
    /// Draws this process's number, and the folder's if it has none yet.
    pub fn draw(store: &Store) -> Result<Ticket, Error> {
        let stored = store.local(DISK_ID)?.and_then(|bytes| bytes.try_into().ok()).map(u64::from_be_bytes);
        let disk = stored.unwrap_or_else(rand::random);
        if stored.is_none() {
            store.set_local(DISK_ID, &disk.to_be_bytes())?;
        }
        Ok(Ticket { disk, process: rand::random() })
    }
}

/// The cluster that a configuration file proposes. It is nobody's map until the founders have agreed on it.
pub(super) struct Plan {
    pub map: ClusterMap,
    /// Covers the founders' names, regions and order, and the indexes. Addresses may differ between files.
    pub digest: [u8; 32],
}

impl Plan {
    pub fn of(config: &Config) -> Result<Plan, String> {
        let cluster = &config.cluster;
        if cluster.founders.is_empty() {
            return Err(format!("the configuration of {} lists no `founders`", config.name));
        }
        let mut members: [Vec<Member>; REGIONS] = Default::default();
        for founder in &cluster.founders {
            let seat = cluster.seat(&founder.region)?;
            let region = &mut members[seat.index()];
            let number = u16::try_from(region.len()).map_err(|_| "there are too many founders")?;
            let (name, address) = (founder.name.clone(), founder.address.clone());
            region.push(Member { id: NodeId { region: seat, number }, name, address, role: Role::Active });
        }
        let catalog = config.indexes.as_ref().map(|path| {
            let text = std::fs::read_to_string(path).map_err(|error| error.to_string());
            let catalog = text.and_then(|text| Catalog::from_yaml(&text).map_err(|error| error.to_string()));
            catalog.map_err(|error| format!("cannot use the indexes in {}: {error}", path.display()))
        });
        let map = ClusterMap::new(members, cluster.shards, catalog.transpose()?.unwrap_or_default());
        let founders: Vec<_> = map.members().map(|member| (member.id, &member.name)).collect();
        let agreed = postcard::to_stdvec(&(founders, &map.catalog)).expect("names and indexes serialize");
        Ok(Plan { digest: blake3::hash(&agreed).into(), map })
    }

    /// The founder that collects the tickets. Since there is only one, concurrent creations take turns.
    pub fn first_founder(&self) -> &Member {
        self.map.members().next().expect("every region has a founder")
    }

    /// The first map of a new cluster. `tickets` are in the order of the map's members.
    pub fn seal(&self, tickets: impl IntoIterator<Item = Ticket>) -> Bytes {
        let mut map = self.map.clone();
        map.creation.cluster = rand::random();
        for (member, ticket) in self.map.members().zip(tickets) {
            map.creation.tickets[member.id.region.index()].push(ticket);
        }
        map.encode()
    }
}

/// Writes this node's seats of the first map, if the map names its ticket and the store was never written.
///
/// If the node has restarted since it handed in the ticket, the folder may be a copy from before the node
/// voted. The seats are then written without raising the freshness counter, so they recover as after a reboot.
pub fn found_seats(
    store: &Store,
    counter: &Counter,
    map: &ClusterMap,
    me: NodeId,
    ticket: Ticket,
    saved: &mut Saved,
) -> Result<(), StartError> {
    let founders = &map.creation.tickets;
    let Some(enlisted) = founders[me.region.index()].get(usize::from(me.number)) else { return Ok(()) };
    if enlisted.disk != ticket.disk || saved.stamp != Stamp::default() || !saved.seats.is_empty() {
        return Ok(());
    }
    let shards = map.shards().count() as u16;
    for shard in map.shards() {
        let holder = |seat: RegionId| first_holder(shard, shards, founders[seat.index()].len());
        let holders = RegionId::ALL.map(|seat| NodeId { region: seat, number: holder(seat) });
        if holders.contains(&me) {
            saved.seats.push((shard, ReplicaRecord::founding(holders)));
        }
    }
    saved.stamp = Stamp { life: rand::random(), ..Stamp::default() };
    let records = saved.seats.iter().map(|(shard, seat)| Record::Replica(*shard, seat.clone())).collect();
    store.append(Default::default(), Batch { records, stamp: saved.stamp });
    store.sync()?;
    saved.counter = (*enlisted == ticket).then_some(saved.stamp);
    if let Some(stamp) = saved.counter {
        counter.raise(stamp)?;
    }
    tracing::info!(shards = saved.seats.len(), "founded this node's seats");
    Ok(())
}
