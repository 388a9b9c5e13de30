//! `/admin/log/GROUP`: one group as each of its replicas has it.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, Query, State};
use futures_util::future::join_all;
use quorate_node::Node;
use quorate_protocol::{Ballot, Disk, Entry, GroupId, RegionSet, Slot};
use serde::{Deserialize, Serialize};

use super::{Answer, QUICK, Question, Refusal, ask, from_store, name_of, parse_group, region_of};

const MAX_SLOTS: usize = 1000;

#[derive(Debug, Serialize, Deserialize)]
pub struct GroupLog {
    pub group: String,
    pub shard: u16,
    /// The region that owns the highest ballot which any replica has promised.
    pub leader: Option<String>,
    /// These two are the most advanced replica's.
    pub readers: Vec<String>,
    pub slots: Vec<LoggedSlot>,
    pub replicas: Vec<GroupReplica>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct GroupReplica {
    pub node: String,
    /// Absent if it did not answer, and then `error` says why.
    pub log: Option<ReplicaLog>,
    pub error: Option<String>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct ReplicaLog {
    pub applied: u64,
    /// The slots after that in which it has voted.
    pub voted: Vec<u64>,
    /// The round of its promise, and the region that it was made to.
    pub promised: Option<(u32, String)>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct LoggedSlot {
    pub slot: u64,
    /// Their ids. An entry with none, and no change of readers, is a no-op.
    pub transactions: Vec<String>,
    pub bytes: usize,
    pub new_readers: Option<Vec<String>>,
}

#[derive(Serialize, Deserialize)]
pub struct Held {
    pub log: ReplicaLog,
    promise: Ballot,
    readers: RegionSet,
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
    let mut answers = join_all(holders.map(|holder| ask::<Held>(&node, holder, &question, QUICK))).await;

    let promise = answers.iter().flatten().map(|held| held.promise).max().unwrap_or_default();
    let newest = answers.iter_mut().flatten().max_by_key(|held| (held.log.applied, held.slots.len()));
    let (readers, slots) =
        newest.map(|held| (held.readers, std::mem::take(&mut held.slots))).unwrap_or_default();
    let replicas = holders.into_iter().zip(answers).map(|(holder, answer)| GroupReplica {
        node: name_of(&node, holder),
        error: answer.as_ref().err().cloned(),
        log: answer.ok().map(|held| held.log),
    });
    Ok(Json(GroupLog {
        group: group.to_string(),
        shard: shard.0,
        leader: owner(&node, promise),
        readers: regions(&node, readers),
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
    Ok(Held { log, promise, readers: stored.head.lease_regions, slots })
}

fn owner(node: &Node, ballot: Ballot) -> Option<String> {
    (ballot != Ballot::default()).then(|| region_of(node, ballot.region))
}

fn regions(node: &Node, seats: RegionSet) -> Vec<String> {
    seats.iter().map(|seat| region_of(node, seat)).collect()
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
        new_readers: entry.lease_regions.map(|readers| regions(node, readers)),
    }
}
