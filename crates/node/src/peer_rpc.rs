//! What nodes ask each other. Every answer is a `Result` whose error is an [`AttemptError`].

use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use quorate_admission::{Class, Limit, Rejected};
use quorate_cluster::Command;
use quorate_protocol::version::Retired;
use quorate_protocol::{NodeId, Shard};
use quorate_route::WriteLife;
use quorate_transport::rpc::{Client, Failure};
use quorate_worker::{
    AttemptError, CommitRequest, FeedRequest, GatherRequest, ReadRequest, SnapshotId, SurveyRequest,
    count_refusal,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::membership::UpgradeStep;

/// What one worker asks a worker of another node, on a client's behalf.
#[derive(Serialize, Deserialize)]
pub enum WorkerRequest {
    /// It was a read whose answer had no time.
    UndatedRead(Retired),
    /// A commit, with `is_overflow` as for a read.
    Commit { request: CommitRequest, is_overflow: bool },
    /// Lets a transaction's snapshot go. It gets no answer.
    DropSnapshot(SnapshotId),
    /// The same, but it is answered with whether the snapshot was still kept.
    TakeSnapshot(SnapshotId),
    /// Something about a transaction, for its home. Only the client port knows what the bytes mean.
    Transaction(Bytes),
    /// A survey of a part of a shard, with `is_overflow` as for a read.
    Survey { request: SurveyRequest, is_overflow: bool },
    /// A node's part of a query without an ancestor.
    Gather(GatherRequest),
    /// Lets the session of such a query go. It gets no answer.
    DropSession(u64),
    /// Has the answer to a transaction's query stayed the same, by the guard with this number?
    CheckGuard(u64, quorate_entity::Heed, quorate_entity::global::Cutoff),
    /// A question of a watch.
    Feed(FeedRequest),
    /// Lets the feed with this number go. It gets no answer.
    CloseFeed(u64),
    /// A read. With `is_overflow`, it comes from an overloaded region, and is served only if there is room to spare.
    /// Its answer is followed by [`quorate_entity::Reply::holds_until`].
    Read { request: Arc<ReadRequest>, is_overflow: bool },
    /// A check of a guard that first closes this time.
    CloseAndCheckGuard(u64, quorate_entity::Heed, quorate_entity::global::Cutoff, u64),
    /// A survey at this time.
    SurveyAt { request: SurveyRequest, is_overflow: bool, time: u64 },
    /// A page of a feed, with `is_overflow` as for a read. It is asked only from version 14.
    Changes { request: Box<quorate_worker::ChangesRequest>, is_overflow: bool },
}

/// What one node's control plane asks another's.
#[derive(Serialize, Deserialize)]
pub enum ControlRequest {
    /// How is the node, and which version of the map has it?
    News,
    /// Asks for the node's map.
    Map,
    /// Offers the node a newer map.
    AdoptMap(Bytes),
    /// An order that changes the map.
    Manage(Command),
    /// What state are the node's replicas in?
    Holdings,
    /// A step in raising the cluster's version.
    Upgrade(UpgradeStep),
    /// An operator accepts the loss that keeps the node's replicas of these shards from recovering.
    Salvage { shards: Vec<(Shard, Vec<NodeId>)> },
    /// A question for one of the client port's services.
    Call(Service, Bytes),
    /// What has the node to say before this upgrade? It is asked only of nodes whose release has version 14.
    UpgradeConditions { from: u32, to: u32 },
}

/// A part of the client port that asks its counterparts on other nodes, through [`Node::call`](crate::Node::call).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Service {
    /// The operator's commands.
    Admin,
    /// The list of tokens.
    Tokens,
    /// The address at which gateways reach the node.
    ClientAddress,
    /// The rounds of the backup.
    Backup,
    /// Confirming the last slots of a replica that has moved away, for the backup.
    Parting,
    /// Reading through the log for entries that the backup lacks.
    LogSearch,
    /// Whether the node has the key and the credentials for a backup. It is asked only from version 14.
    BackupSecrets,
}

impl WorkerRequest {
    /// Asks a peer. It ends when the peer answers or goes silent, and the caller enforces the deadline.
    pub async fn ask<A: DeserializeOwned>(
        &self,
        client: &Arc<Client>,
        peer: NodeId,
        deadline: Instant,
    ) -> Result<A, AttemptError> {
        let _waiting = quorate_trace::wait(quorate_trace::Wait::Peer);
        client.call(peer, self, self.size(), deadline).await.map_err(attempt_error)?
    }

    /// Asks a peer for something that may write. It will not do that after the write's `life`.
    pub async fn ask_until<A: DeserializeOwned>(
        &self,
        client: &Arc<Client>,
        peer: NodeId,
        life: WriteLife,
    ) -> Result<A, AttemptError> {
        let _waiting = quorate_trace::wait(quorate_trace::Wait::Peer);
        client.call_until(peer, self, self.size(), life.expires()).await.map_err(attempt_error)?
    }

    fn size(&self) -> usize {
        match self {
            WorkerRequest::UndatedRead(never) => match *never {},
            WorkerRequest::Read { request, .. } => request.read.size(),
            WorkerRequest::Commit { request, .. } => request.txn.body.len(),
            WorkerRequest::Survey { request, .. } | WorkerRequest::SurveyAt { request, .. } => {
                request.read.size()
            }
            WorkerRequest::Changes { request, .. } => request.selection.size(),
            WorkerRequest::Transaction(bytes) => bytes.len(),
            WorkerRequest::Gather(request) => request.query.size(),
            WorkerRequest::CheckGuard(.., cutoff) | WorkerRequest::CloseAndCheckGuard(_, _, cutoff, _) => {
                cutoff.size()
            }
            WorkerRequest::Feed(FeedRequest::Open(.., groups)) => size_of_val(&**groups),
            WorkerRequest::DropSession(_)
            | WorkerRequest::Feed(FeedRequest::Next(_))
            | WorkerRequest::CloseFeed(_)
            | WorkerRequest::DropSnapshot(_)
            | WorkerRequest::TakeSnapshot(_) => 0,
        }
    }
}

impl ControlRequest {
    /// Asks a peer. It ends when the peer answers or goes silent, or at the deadline.
    pub async fn ask<A: DeserializeOwned>(
        &self,
        client: &Arc<Client>,
        peer: NodeId,
        deadline: Instant,
    ) -> Result<A, AttemptError> {
        let size = if let ControlRequest::AdoptMap(bytes) | ControlRequest::Call(_, bytes) = self {
            bytes.len()
        } else {
            0
        };
        let answer = tokio::time::timeout_at(deadline.into(), client.call(peer, self, size, deadline)).await;
        answer.unwrap_or(Err(Failure::Unreachable { sent: true })).map_err(attempt_error)?
    }
}

fn attempt_error(failure: Failure) -> AttemptError {
    match failure {
        Failure::Unreachable { sent } => AttemptError::Unreachable { sent },
        Failure::Backlogged => count_refusal(Rejected::new(Class::Forwarded, Limit::Bytes)).into(),
    }
}

/// The answer of a request that has succeeded.
pub fn success<A>(answer: A) -> Result<A, AttemptError> {
    Ok(answer)
}

/// The answer of one that has not.
pub fn failure(error: AttemptError) -> Result<(), AttemptError> {
    Err(error)
}
