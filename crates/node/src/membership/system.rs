//! The system group: reading and changing the map with the store's own transactions.

use std::cmp::Ordering;
use std::rc::Rc;
use std::time::{Duration, Instant};

use prost::Message;
use quorate_cluster::{ClusterMap, SYSTEM_GROUP};
use quorate_entity::pb::{self, key::path_element::IdType, mutation::Operation, value::ValueType};
use quorate_entity::{Commit, Invalid, Mutation, Outcome, Read, ReadSet, Scope};
use quorate_protocol::TxnId;
use quorate_worker::{CommitRequest, Consistency, ReadRequest, SnapshotUse};

use super::Membership;
use crate::{Error, Router};

/// The worker whose router the map's reads and commits use. It owns the system group's partition.
const ROUTING_WORKER: usize = 0;
const PROPERTY: &str = "encoded";
/// After a conflict, a node waits for a random part of this time, which is about what a few transactions take.
const MAX_BACKOFF: Duration = Duration::from_millis(600);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(50);

fn scope() -> Result<Scope<'static>, Invalid> {
    Scope::new("quorate-system", "").map(Scope::of_the_cluster)
}

fn key() -> pb::Key {
    let element = pb::key::PathElement { kind: "Cluster".into(), id_type: Some(IdType::Name("map".into())) };
    pb::Key { partition_id: None, path: vec![element] }
}

fn upsert(map: &ClusterMap) -> Result<Mutation, Invalid> {
    let value_type = Some(ValueType::BlobValue(map.encode()));
    let value = pb::Value { value_type, exclude_from_indexes: true, ..Default::default() };
    let entity = pb::Entity { key: Some(key()), properties: [(PROPERTY.into(), value)].into() };
    let mutation = pb::Mutation { operation: Some(Operation::Upsert(entity)), ..Default::default() };
    Mutation::new(scope()?, mutation, || unreachable!("the key is complete"))
}

/// Repeats an attempt that is refused for overload. The map shares its replicas with clients, and an operator needs
/// it most when those are overloaded.
async fn insist<T, F>(deadline: Instant, attempt: impl Fn() -> F) -> Result<T, Error>
where
    F: Future<Output = Result<T, Error>>,
{
    loop {
        match attempt().await {
            Err(Error::Overloaded { .. }) if Instant::now() + ASK_AGAIN_AFTER < deadline => {}
            result => return result,
        }
        tokio::time::sleep(ASK_AGAIN_AFTER).await;
    }
}

impl Membership {
    /// The map, by a current read.
    pub(crate) async fn current_map(&self, deadline: Instant) -> Result<ClusterMap, Error> {
        Ok(self.read_map(deadline).await?.0)
    }

    /// Applies `change` to the current map, as a transaction. When this returns, the node's own
    /// copy is at least that new. After an error it may have been applied, so it must be idempotent.
    pub(crate) async fn change_map(
        &self,
        deadline: Instant,
        change: impl Fn(&mut ClusterMap) -> Result<(), String>,
    ) -> Result<(), Error> {
        let lock = tokio::time::timeout_at(deadline.into(), self.changing.lock()).await;
        let _lock = lock.map_err(|_| Error::Deadline { sent: false })?;
        loop {
            let (before, observed, is_stored) = self.read_map(deadline).await?;
            let mut after = before.clone();
            after.cluster_version = after.cluster_version.max(self.node.map().cluster_version);
            if !self.enter_epoch(&mut after, is_stored).await {
                if Instant::now() + MAX_BACKOFF > deadline {
                    let why = "the cluster's map has yet to be written back after a salvage".into();
                    return Err(Error::Unavailable { why, sent: false });
                }
                tokio::time::sleep(MAX_BACKOFF / 2).await;
                continue;
            }
            change(&mut after).map_err(Error::refusal)?;
            if after == before && is_stored {
                return Ok(());
            }
            after.version += 1;
            let (id, now) =
                (TxnId(rand::random()), self.node.clock.confirmed_stamp(deadline).await?.version());
            let txn =
                Commit::new(id, self.node.clock.wall.running_time(), now, observed, vec![upsert(&after)?])
                    .into_txn();
            let request = CommitRequest {
                origin: None,
                group: SYSTEM_GROUP,
                txn,
                is_prepaid: true,
                max_result_bytes: usize::MAX,
            };
            let commit = move |router: Rc<Router>| async move {
                insist(deadline, || router.commit(request.clone(), deadline)).await
            };
            match self.node.routers.call(ROUTING_WORKER, commit).await? {
                Outcome::Committed(_) => {
                    self.copy.adopt(after, true).await;
                    return Ok(());
                }
                Outcome::Invalid(why) => return Err(why.into()),
                _ => tokio::time::sleep(MAX_BACKOFF.mul_f64(rand::random())).await,
            }
        }
    }

    /// Makes a group's log longer, and changes no entity.
    pub async fn write_nothing(
        &self,
        group: quorate_protocol::GroupId,
        deadline: Instant,
    ) -> Result<(), Error> {
        let txn = Commit::cancel(TxnId(rand::random()), self.node.clock.wall.running_time()).into_txn();
        let request =
            CommitRequest { origin: None, group, txn, is_prepaid: true, max_result_bytes: usize::MAX };
        let commit = move |router: Rc<Router>| async move {
            insist(deadline, || router.commit(request.clone(), deadline)).await
        };
        self.node.routers.call(ROUTING_WORKER, commit).await.map(drop)
    }

    /// The current map, and whether the store has it. After a salvage of the map's shard, the store may have
    /// lost changes that this node already knew of. The next change then writes them back.
    async fn read_map(&self, deadline: Instant) -> Result<(ClusterMap, ReadSet, bool), Error> {
        let known = self.node.map();
        let (_, read) = Read::lookups(scope()?, vec![key()], None)?.remove(0);
        let read = read.for_group(SYSTEM_GROUP).observing();
        let request = ReadRequest::new(SYSTEM_GROUP, Consistency::Current, SnapshotUse::None, read);
        let read = move |router: Rc<Router>| async move {
            insist(deadline, || router.read(request.clone(), deadline)).await
        };
        let (reply, _) = self.node.routers.call(ROUTING_WORKER, read).await?;
        let mut response = pb::LookupResponse::decode(reply.body).map_err(Error::refusal)?;
        let entity = response.found.pop().and_then(|found| found.entity);
        let map = match entity.and_then(|mut entity| entity.properties.remove(PROPERTY)?.value_type) {
            Some(ValueType::BlobValue(bytes)) => {
                ClusterMap::decode(&bytes, self.node.config.cluster.shards).map_err(Error::refusal)?
            }
            // The first version is never stored. So nobody has changed the map yet, or every change has been lost.
            _ => return Ok((ClusterMap::clone(&known), reply.observed, known.version == 0)),
        };
        if map.full_version().partial_cmp(&known.full_version()).is_none_or(Ordering::is_lt) {
            // No node's own copy may undo what is stored.
            let newest = if known.can_follow(&map) { ClusterMap::clone(&known) } else { map.clone() };
            let (version, epochs) = (known.version.max(map.version), known.epochs.clone());
            return Ok((ClusterMap { version, epochs, ..newest }, reply.observed, false));
        }
        self.copy.adopt(map.clone(), true).await;
        Ok((map, reply.observed, true))
    }
}
