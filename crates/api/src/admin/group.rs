//! `/admin/log/GROUP`: one group as each of its replicas has it.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, Query, State};
use futures_util::future::join_all;
use quorate_node::Node;
use quorate_protocol::{Ballot, Disk, Entry, GroupId, RegionSet, Slot};
use serde::{Deserialize, Serialize};

use super::asking::{
    Answer, QUICK_TIMEOUT, Question, Refusal, ask, from_store, name_of, parse_group, region_of,
};

const MAX_SLOTS: usize = 1000;

/// One group's log, as its replicas have it.
#[derive(Debug, Serialize, Deserialize)]
pub struct GroupLog {
    /// The group's id, in hexadecimal.
    pub group: String,
    /// The shard that holds the group.
    pub shard: u16,
    /// The region that owns the highest ballot which any replica has promised.
    pub leader: Option<String>,
    /// The regions that may answer current reads under a lease, according to the most advanced replica.
    pub lease_regions: Vec<String>,
    /// That replica's latest slots, the newest first.
    pub slots: Vec<LoggedSlot>,
    /// The replica of each region.
    pub replicas: Vec<GroupReplica>,
}

/// What one node has said about its replica of a group.
#[derive(Debug, Serialize, Deserialize)]
pub struct GroupReplica {
    /// The node's name.
    pub node: String,
    /// Its answer, if it gave one.
    pub log: Option<ReplicaLog>,
    /// Why it gave none.
    pub error: Option<String>,
}

/// How far one replica of a group has got.
#[derive(Debug, Serialize, Deserialize)]
pub struct ReplicaLog {
    /// The last slot that it has applied.
    pub applied: u64,
    /// The slots after that in which it has voted.
    pub voted: Vec<u64>,
    /// The round of its promise, and the region that it was made to.
    pub promised: Option<(u32, String)>,
}

/// The entry that was chosen for one slot.
#[derive(Debug, Serialize, Deserialize)]
pub struct LoggedSlot {
    /// The slot's number.
    pub slot: u64,
    /// The ids of the entry's transactions. An entry with none, and no new lease regions, is a no-op.
    pub transactions: Vec<String>,
    /// The entry's size.
    pub bytes: usize,
    /// The group's lease regions from this slot on, if the entry changes them.
    pub new_lease_regions: Option<Vec<String>>,
}

/// One replica's answer to the node that an operator has asked about a group.
#[derive(Serialize, Deserialize)]
pub struct Held {
    pub log: ReplicaLog,
    promise: Ballot,
    lease_regions: RegionSet,
    slots: Vec<LoggedSlot>,
}

#[derive(Deserialize)]
pub struct Parameters {
    limit: usize,
}

pub async fn log(
    State(node): State<Arc<Node>>,
    Path(id): Path<String>,
    Query(Parameters { limit }): Query<Parameters>,
) -> Result<Json<GroupLog>, Refusal> {
    let group = parse_group(&id)?;
    let shard = node.shard_of(group);
    let (holders, question) = (node.map().holders(shard), Question::Log { group, limit });
    let mut answers =
        join_all(holders.map(|holder| ask::<Held>(&node, holder, &question, QUICK_TIMEOUT))).await;

    let promise = answers.iter().flatten().map(|held| held.promise).max().unwrap_or_default();
    let newest = answers.iter_mut().flatten().max_by_key(|held| (held.log.applied, held.slots.len()));
    let (lease_regions, slots) =
        newest.map(|held| (held.lease_regions, std::mem::take(&mut held.slots))).unwrap_or_default();
    let replicas = holders.into_iter().zip(answers).map(|(holder, answer)| GroupReplica {
        node: name_of(&node, holder),
        error: answer.as_ref().err().cloned(),
        log: answer.ok().map(|held| held.log),
    });
    Ok(Json(GroupLog {
        group: group.to_string(),
        shard: shard.0,
        leader: owner(&node, promise),
        lease_regions: regions(&node, lease_regions),
        slots,
        replicas: replicas.collect(),
    }))
}

pub async fn of_replica(node: &Arc<Node>, group: GroupId, limit: usize) -> Answer<Held> {
    let names = node.clone();
    let (stored, slots) = from_store(node, group, move |store| {
        let stored = store.load(group)?;
        let newest = store.logged(group, stored.head.applied)?.take(limit.min(MAX_SLOTS));
        Ok((stored, newest.map(|(slot, entry)| summarise(&names, slot, &entry)).collect()))
    })
    .await?;
    let promise = stored.acceptor.promise;
    let log = ReplicaLog {
        applied: stored.head.applied.0,
        voted: stored.votes.iter().map(|vote| vote.slot.0).collect(),
        promised: owner(node, promise).map(|region| (promise.round, region)),
    };
    Ok(Held { log, promise, lease_regions: stored.head.lease_regions, slots })
}

fn owner(node: &Node, ballot: Ballot) -> Option<String> {
    (ballot != Ballot::default()).then(|| region_of(node, ballot.region))
}

fn regions(node: &Node, set: RegionSet) -> Vec<String> {
    set.iter().map(|region| region_of(node, region)).collect()
}

fn summarise(node: &Node, slot: Slot, entry: &Entry) -> LoggedSlot {
    LoggedSlot {
        slot: slot.0,
        transactions: entry
            .txns
            .iter()
            .map(|txn| format!("{:032x}", u128::from_be_bytes(txn.id.0)))
            .collect(),
        bytes: entry.size(),
        new_lease_regions: entry.lease_regions.map(|lease_regions| regions(node, lease_regions)),
    }
}
