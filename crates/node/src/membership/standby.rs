//! A node whose place another process of its name has taken, and when it may take that place back.
//!
//! A copy that starts while its original is restarting looks like a move, so the peers refuse the original. And an
//! original that has just moved or been wiped looks like a copy. No process can tell whether it is the one that is
//! wanted. So each that is refused returns once the other has been gone for longer than a restart takes. If the other
//! may have voted, this disk counts as lost until it has recovered.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use quorate_cluster::{Census, ClusterMap, Role};
use quorate_protocol::{
    Batch, Holder, NodeId, Partition, Quorum, Record, RegionId, ReplicaRecord, ReplicaStatus, Saved, Shard,
};
use quorate_storage::Store;
use quorate_transport::frame::Connection;
use quorate_transport::handshake::{Purpose, Transport, refusal};
use quorate_transport::identity::Identity;
use serde::{Deserialize, Serialize};

use super::census::SILENT_AFTER;
use super::{Home, Membership, Origin, load_addresses, load_map};
use crate::{Config, Refused, Standby, StartError, Waiting, disk};

/// Marks a store whose node has gone on, or is about to go on, with another copy of it. The mark of a prepared move
/// names the [place](Home::place) that the node is leaving, and the [folder](Home::folder) that stays there.
const LEFT_BEHIND: &str = "left behind";
/// The mark of a folder that has been displaced, or whose move has been called off.
const DISPLACED: [u8; 1] = [1];
const ASK_EVERY: Duration = Duration::from_millis(500);
/// A process that has served must have been gone for this long, so that a restart does not cost it its place.
const LONGER_THAN_A_RESTART: Duration = Duration::from_secs(15);
/// A newcomer waits this much longer, so that a process which is at home comes first.
const COURTESY: Duration = Duration::from_secs(3);

/// A member's answer to a displaced node: `None` while another process answers under that node's name,
/// and otherwise what is known about each shard that the map gives it.
type Vacancy = Option<Vec<Testimony>>;

/// What the other replicas of one shard say about the replica of a displaced node.
#[derive(Debug, Serialize, Deserialize)]
struct Testimony {
    shard: Shard,
    /// How many of them are in good standing.
    good: usize,
    /// How many of them have kept their disks, and so remember which incarnations they have recorded.
    witnesses: usize,
    /// The newest incarnation of the displaced node's replica that any of them has recorded.
    newest: Option<Holder>,
}

impl Testimony {
    fn gather(map: &ClusterMap, census: &Census, shard: Shard, displaced: NodeId) -> Testimony {
        let remembers = |node| {
            census
                .replica(node, shard)
                .is_some_and(|it| it.status != ReplicaStatus::Recovering { blank: true })
        };
        let others = || map.quorum().others(displaced.region);
        let tables = census.0.values().filter_map(|holdings| holdings.tables.get(&shard));
        Testimony {
            shard,
            good: others().filter(|&region| census.is_good(map, shard, region)).count(),
            witnesses: others().filter(|&region| remembers(map.holders(shard)[region.index()])).count(),
            newest: tables.filter_map(|table| table[displaced.region.index()]).max(),
        }
    }

    /// Whether the other process has never voted in the shard, given the incarnation on this node's own disk.
    /// Before it could, it had to record a newer one at a majority of replicas, and one of the witnesses is among those.
    fn shows_no_votes(&self, quorum: Quorum, own: Option<Holder>) -> bool {
        self.witnesses >= quorum.spare() && self.newest <= own
    }
}

impl Membership {
    /// Answers a displaced node. It changes nothing.
    pub(super) async fn describe_vacancy(self: Arc<Self>, mut connection: Connection, caller: Identity) {
        let map = self.map();
        let Some(member) = map.named(&caller.name) else { return };
        let mut vacancy: Vacancy = None;
        if self.node.transport.check_sole(member, &self.address_of(member), caller.process).await.is_ok() {
            let is_named = |&shard: &Shard| map.occupants(shard, member.id.region).any(|it| it == member.id);
            let shards: Vec<Shard> = map.shards().filter(is_named).collect();
            let replicas = shards
                .iter()
                .flat_map(|&shard| map.quorum().others(member.id.region).map(move |it| (shard, it)));
            let nodes = replicas.flat_map(|(shard, region)| map.occupants(shard, region));
            let nodes: BTreeSet<NodeId> = nodes.filter(|&node| !map.is_retired(node)).collect();
            let census = self.census(nodes, SILENT_AFTER).await;
            let gather = |&shard| Testimony::gather(&map, &census, shard, member.id);
            vacancy = Some(shards.iter().map(gather).collect());
        }
        let _ = connection.send(&vacancy).await;
    }
}

/// Returns when a node that was refused with [`Refused::standby`] may be started again. Meanwhile it has
/// no peer port, and reports in `waiting` what it waits for. The error may be a lasting [`Refused`].
pub async fn await_vacancy(
    config: &Config,
    standby: Standby,
    why: &str,
    waiting: &Waiting,
) -> Result<(), StartError> {
    let report = |status: &str| {
        let status = format!("the cluster has refused this node: {why}. {status}");
        if waiting.send_replace(Some(status.clone())).as_ref() != Some(&status) {
            tracing::error!("{status}");
        }
    };
    let standing_by = "This node returns by itself once the other process is gone, if no write can be lost";
    report(standing_by);
    let (store, mut saved) = disk::open(config).await?;
    let map = load_map(&store, config.cluster.shards)?;
    let (own_region, (known, _)) = (config.cluster.region_id(&config.region)?, load_addresses(&store)?);
    let members = map.iter().flat_map(ClusterMap::members);
    let members = members.filter(|it| it.name != config.name && it.role != Role::Retired);
    let members = Vec::from_iter(
        members.map(|it| (known.get(&it.id).unwrap_or(&it.address).clone(), Some(it.id.region))),
    );

    let transport = Arc::new(Transport::new(config.transport_options(), None)?);
    let (mut vacant_since, mut contacts) = (None, VecDeque::new());
    loop {
        let Some((address, region)) = &contacts.pop_front() else {
            contacts
                .extend(config.with_present_contacts().await.contacts().into_iter().chain(members.clone()));
            tokio::time::sleep(if contacts.is_empty() { ASK_EVERY } else { Duration::ZERO }).await;
            continue;
        };
        let answer =
            async { transport.dial_address(address, *region, Purpose::Return).await?.answer().await };
        match answer.await as std::io::Result<Vacancy> {
            Ok(None) => {
                vacant_since = None;
                report(standing_by);
            }
            Ok(Some(mut shards)) => {
                let gone_for = vacant_since.get_or_insert_with(Instant::now).elapsed();
                let holds_shards = !shards.is_empty();
                // A copy has the incarnations of the folder that it was made from, so they tell it nothing.
                let own = |shard| {
                    own_incarnation(config, &saved, shard, own_region).filter(|_| standby == Standby::AtHome)
                };
                shards.retain(|it| !it.shows_no_votes(config.cluster.quorum(), own(it.shard)));
                let has_never_served = holds_shards && shards.is_empty();
                let courtesy = if standby == Standby::AtHome { Duration::ZERO } else { COURTESY };
                // Without three other disks the shard could not recover, and only the other process can be of use.
                if let Some(risk) =
                    shards.iter().find(|it| it.good.max(it.witnesses) < config.cluster.quorum().majority())
                {
                    report(&format!(
                        "The other process is gone, but its disk may have the last copy of a write in shard {}. \
                         Start it again, or bring the shard's other nodes back. If its disk is lost, restart \
                         this node",
                        risk.shard.0
                    ));
                } else if has_never_served || gone_for >= LONGER_THAN_A_RESTART + courtesy {
                    tracing::warn!(
                        "the other process of this name is gone, so this node takes its place back"
                    );
                    let shards = shards.iter().map(|it| it.shard).collect();
                    return Ok(tokio::task::block_in_place(|| count_as_lost(&store, &mut saved, &shards))?);
                }
            }
            Err(error) if refusal(&error).is_some() => return Err(Refused::for_good(error).into()),
            Err(_) => {}
        }
        tokio::time::sleep(ASK_EVERY).await;
    }
}

/// Records that another copy of this folder serves in the node's name, or is about to. See [`heed_departure`].
pub(super) fn note_departure(store: &Store) -> quorate_storage::Result<()> {
    store.set_local(LEFT_BEHIND, &DISPLACED)
}

/// Marks the folder of a stopped node before it is copied to another machine, so that what stays behind does not start.
/// If the move `is_called_off`, the folder may start again, but must recover.
pub fn prepare_move(config: &Config, is_called_off: bool) -> Result<(), StartError> {
    let store = disk::open_existing(config)?;
    load_map(&store, config.cluster.shards)?.ok_or("this data folder belongs to no cluster")?;
    let mark = departure(&store, config)?;
    match is_called_off {
        false if Origin::load(&store, config)?.is_elsewhere(config)? => {
            Err("this data folder is a copy. Mark its original and copy that, or start the node here first"
                .into())
        }
        false => Ok(store.set_local(LEFT_BEHIND, whereabouts(config)?.join(&0).as_slice())?),
        true if mark.is_some() => Ok(note_departure(&store)?),
        true => Ok(()),
    }
}

/// Two names for where a node is. An old machine keeps its folder, although its file may be given the new address.
fn whereabouts(config: &Config) -> Result<[Vec<u8>; 2], StartError> {
    let folder = Home::folder(config).map_err(|error| format!("cannot look at the data folder: {error}"))?;
    Ok([Home::place(config).into_bytes(), folder.into_bytes()])
}

/// The folder's mark, if it has one. That of a prepared move makes a copy as good as the original.
fn departure(store: &Store, config: &Config) -> quorate_storage::Result<Option<Vec<u8>>> {
    let mark = store.local(LEFT_BEHIND)?.filter(|mark| !mark.is_empty());
    if mark.as_ref().is_some_and(|mark| *mark != DISPLACED) {
        Origin::inherit(store, config)?;
    }
    Ok(mark)
}

/// Takes the replicas of a folder that has been left behind out of good standing. Its freshness counter still matches it,
/// so three such folders would otherwise serve as a second cluster wherever they reach only each other.
///
/// Five such folders would still recover from each other, so it fails in the place that a prepared move has left.
pub fn heed_departure(store: &Store, config: &Config, saved: &mut [Saved]) -> Result<(), StartError> {
    let Some(mark) = departure(store, config)? else { return Ok(()) };
    if mark.split(|&byte| byte == 0).zip(whereabouts(config)?).any(|(marked, here)| marked == here) {
        return Err(
            "this data folder was marked for a move, and is still in its old place. If the node has moved, \
                    delete the folder. If this is its new machine, correct its own address in its file. \
                    If it is to stay here, or this machine is an image of the old one, run `quorate prepare-move --cancel` first"
                .into(),
        );
    }
    demote(store, saved, |_, record| {
        record.farewell.iter_mut().for_each(|farewell| farewell.is_fresh = false);
        record.has_been_doubled |= record.status != ReplicaStatus::Superseded;
        record.status != ReplicaStatus::Superseded
    })?;
    Ok(store.set_local(LEFT_BEHIND, &[])?)
}

/// Records that the disk lacks votes in these shards. Two further lost disks then stop the shard instead of losing a write.
fn count_as_lost(
    store: &Store,
    saved: &mut [Saved],
    shards: &BTreeSet<Shard>,
) -> quorate_storage::Result<()> {
    demote(store, saved, |shard, record| {
        record.has_lost_writes |= shards.contains(&shard);
        record.has_been_doubled |= shards.contains(&shard);
        shards.contains(&shard)
    })
}

/// Durably makes the replicas that `amend` chooses recover.
pub(super) fn demote(
    store: &Store,
    saved: &mut [Saved],
    amend: impl Fn(Shard, &mut ReplicaRecord) -> bool,
) -> quorate_storage::Result<()> {
    for (partition, saved) in Partition::all(saved.len() as u16).zip(saved) {
        let mut records = Vec::new();
        for (shard, record) in &mut saved.replicas {
            if amend(*shard, record) {
                if record.status == ReplicaStatus::Good {
                    record.status = ReplicaStatus::Recovering { blank: false };
                }
                records.push(Record::Replica(*shard, record.clone().into()));
            }
        }
        if !records.is_empty() {
            store.append(partition, Batch { records, stamp: saved.stamp });
        }
    }
    store.sync().map(drop)
}

/// The incarnation on this disk, unless another process may have voted under it too. One that has the durable counter
/// can, and only a replica that has started in good standing shows that the counter is here.
fn own_incarnation(config: &Config, saved: &[Saved], shard: Shard, region: RegionId) -> Option<Holder> {
    let (_, record) = saved.iter().flat_map(|it| &it.replicas).find(|(it, _)| *it == shard)?;
    let is_sole = config.durable_counter_dir.is_none() || record.status == ReplicaStatus::Good;
    record.table[region.index()].filter(|_| is_sole)
}
