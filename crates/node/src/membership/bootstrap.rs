//! The founding of replicas, which is the one time that a node may vote without having recovered first.
//!
//! A node that has lost its disk cannot know that it ran before, so no start of a node may decide this.
//! Instead each start draws a random [`FounderTicket`]. When an operator creates the cluster, every founder hands
//! in its ticket, and the first map records them all. A node founds its replicas only if the map names its
//! ticket. The ticket dies with the disk, so a founder that is wiped can only recover.
//!
//! `sim/src/model/creation.rs` checks these rules exhaustively.

use bytes::Bytes;
use quorate_backup::Origin;
use quorate_cluster::{ClusterMap, FounderTicket, Member, Role, first_holder};
use quorate_entity::{ALL_PROJECTS, Catalog, Invalid};
use quorate_protocol::{Batch, NodeId, Partition, Record, RegionId, ReplicaRecord, Saved, Shard, Stamp};
use quorate_storage::{Error, Store};
use quorate_worker::Counter;

use crate::{Config, StartError};

/// The name under which a store keeps its half of the ticket.
const DISK_ID: &str = "disk-id";

/// Draws this process's number, and the folder's if it has none yet.
pub fn draw_ticket(store: &Store) -> Result<FounderTicket, Error> {
    let stored = store.local(DISK_ID)?.and_then(|bytes| bytes.try_into().ok()).map(u64::from_be_bytes);
    let disk = stored.unwrap_or_else(rand::random);
    if stored.is_none() {
        store.set_local(DISK_ID, &disk.to_be_bytes())?;
    }
    Ok(FounderTicket { disk, process: rand::random() })
}

/// The cluster that a configuration file proposes. It is nobody's map until the founders have agreed on it.
pub(super) struct Plan {
    pub map: ClusterMap,
    /// Covers the founders' names, regions and order, the indexes, the backup to begin with, and the release. Addresses may differ between files.
    pub digest: [u8; 32],
}

impl Plan {
    pub fn of(config: &Config) -> Result<Plan, String> {
        let cluster = &config.cluster;
        if cluster.founders.is_empty() {
            return Err(format!("the configuration of {} lists no `founders`", config.name));
        }
        let mut members = cluster.quorum().each(|_| Vec::new());
        for founder in &cluster.founders {
            let region = cluster.region_id(&founder.region)?;
            let neighbours = &mut members[region.index()];
            let number = u16::try_from(neighbours.len()).map_err(|_| "there are too many founders")?;
            let (name, address) = (founder.name.clone(), founder.address.clone());
            neighbours.push(Member { id: NodeId { region, number }, name, address, role: Role::Active });
        }
        let catalog = config.indexes.as_ref().map(|path| {
            let text = quorate_transport::read_text(path).map_err(|error| error.to_string());
            let parse = |text: &str| Ok((Catalog::from_yaml(text)?, Catalog::without_ancestor(text)?));
            let catalog = text.and_then(|text| parse(&text).map_err(|error: Invalid| error.to_string()));
            catalog.map_err(|error| format!("cannot use the indexes in {}: {error}", path.display()))
        });
        let (catalog, without_ancestor) = catalog.transpose()?.unwrap_or_default();
        let mut map = ClusterMap::new(members, cluster.shards, catalog);
        if let Some(seed) = config.seed()? {
            map.catalog.indexes.extend(seed.catalog.indexes);
            map.set_project_indexes(seed.project_indexes);
            map.set_offsets(&seed.offsets);
            // The cluster may have been restored for the sake of entities that have expired.
            map.set_expiry(&quorate_cluster::Expiry {
                policies: seed.policies.paused(),
                ..Default::default()
            });
            map.sections.insert(Origin::SECTION.into(), seed.origin.encode());
        }
        let mut of_projects = map.project_indexes();
        of_projects.entry(ALL_PROJECTS.into()).or_default().extend(without_ancestor);
        map.set_project_indexes(of_projects);
        map.check_catalog()?;
        let founders: Vec<_> = map.members().map(|member| (member.id, &member.name)).collect();
        let agreed = postcard::to_stdvec(&(founders, &map.catalog, &map.sections, map.cluster_version))
            .expect("names and indexes serialize");
        Ok(Plan { digest: blake3::hash(&agreed).into(), map })
    }

    /// The founder that collects the tickets. Since there is only one, concurrent creations take turns.
    pub fn first_founder(&self) -> &Member {
        self.map.members().next().expect("every region has a founder")
    }

    /// The first map of a new cluster. `tickets` are in the order of the map's members.
    pub fn seal(&self, tickets: impl IntoIterator<Item = FounderTicket>) -> Bytes {
        let mut map = self.map.clone();
        map.creation.cluster = rand::random();
        if let Ok(Some(Origin { point, .. })) = Origin::find(&map.sections) {
            let now = quorate_transport::micros_since_1970();
            map.set_offsets(&map.offsets().after_restore(point.whole_until, now, rand::random()));
        }
        for (member, ticket) in self.map.members().zip(tickets) {
            map.creation.tickets[member.id.region.index()].push(ticket);
        }
        map.encode()
    }
}

/// The first map of a cluster whose only founder needs no operator's word.
pub fn create_alone(config: &Config, ticket: FounderTicket) -> Result<ClusterMap, String> {
    if !quorate_storage::kept_stores(&config.data).is_empty() {
        let dir = config.data.display();
        return Err(format!(
            "{dir} has only a damaged store. Put it back with `quorate restore-store --dir {dir}`"
        ));
    }
    ClusterMap::decode(&Plan::of(config)?.seal([ticket]), config.cluster.shards)
}

fn is_unwritten(saved: &Saved) -> bool {
    saved.stamp == Stamp::default() && saved.replicas.is_empty()
}

/// The shards whose replicas [`found_replicas`] is going to write.
pub fn shards_to_found(map: &ClusterMap, me: NodeId, ticket: FounderTicket, saved: &[Saved]) -> Vec<Shard> {
    let (founders, shards) = (&map.creation.tickets[me.region.index()], map.shards().count() as u16);
    let is_founder = founders.get(usize::from(me.number)).is_some_and(|it| it.disk == ticket.disk);
    let is_due = |&shard: &Shard| {
        is_founder
            && first_holder(shard, shards, founders.len()) == me.number
            && is_unwritten(&saved[shard.partition(saved.len() as u16).index()])
    };
    map.shards().filter(is_due).collect()
}

/// If the map names this very process, what the counter knows is of an earlier cluster of the same name. A later process could not tell
/// that, so this must come before anything that takes long, such as a restore.
pub fn forget_earlier_cluster(
    counter: &mut Counter,
    map: &ClusterMap,
    me: NodeId,
    ticket: FounderTicket,
    saved: &[Saved],
) -> std::io::Result<()> {
    if map.creation.tickets[me.region.index()].get(usize::from(me.number)) != Some(&ticket) {
        return Ok(());
    }
    let partitions = Partition::all(saved.len() as u16).zip(saved);
    partitions.filter(|(_, saved)| is_unwritten(saved)).for_each(|(partition, _)| counter.forget(partition));
    counter.raise(&[])
}

/// Writes this node's replicas of the first map, if the map names its ticket and the store was never written.
///
/// If the node has restarted since it handed in the ticket, the folder may be a copy from before the node
/// voted. The replicas are then written without raising the freshness counter, so they recover as after a reboot.
pub fn found_replicas(
    store: &Store,
    counter: &mut Counter,
    map: &ClusterMap,
    me: NodeId,
    ticket: FounderTicket,
    saved: &mut [Saved],
) -> Result<(), StartError> {
    let founders = &map.creation.tickets;
    let Some(enlisted) = founders[me.region.index()].get(usize::from(me.number)) else { return Ok(()) };
    let (shards, partitions) = (map.shards().count() as u16, saved.len() as u16);
    // A crash may have left only some of the partitions founded.
    let unwritten = Partition::all(partitions).zip(saved).filter(|(_, saved)| is_unwritten(saved));
    let mut founded = 0;
    for (partition, saved) in unwritten.filter(|_| enlisted.disk == ticket.disk) {
        // The counter shows if this folder is a copy from before the node voted.
        let has_lost_writes = *enlisted != ticket && saved.counter.is_some_and(|it| it.seq > saved.stamp.seq);
        saved.is_old |= has_lost_writes;
        for shard in map.shards().filter(|shard| shard.partition(partitions) == partition) {
            let holder = |region: RegionId| first_holder(shard, shards, founders[region.index()].len());
            let holders = map.quorum().each(|region| NodeId { region, number: holder(region) });
            if holders.contains(&me) {
                saved
                    .replicas
                    .push((shard, ReplicaRecord { has_lost_writes, ..ReplicaRecord::founding(holders) }));
            }
        }
        saved.stamp = Stamp { life: rand::random::<u64>() | Stamp::HAS_SERVED, ..Stamp::default() };
        saved.counter = (*enlisted == ticket).then_some(saved.stamp);
        let records = saved
            .replicas
            .iter()
            .map(|(shard, replica)| Record::Replica(*shard, replica.clone().into()))
            .collect();
        store.append(partition, Batch { records, stamp: saved.stamp });
        founded += saved.replicas.len();
    }
    let stamps = store.sync()?;
    if *enlisted == ticket && !stamps.is_empty() {
        counter.raise(&stamps)?;
    }
    if founded > 0 {
        tracing::info!(shards = founded, "founded this node's replicas");
    }
    Ok(())
}
