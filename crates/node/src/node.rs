//! A node's public face.
#![allow(unused)]

use std::pin::Pin as Pinned;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use quorate_entity::{Outcome, Read, Reply};
use quorate_protocol::{GroupId, NodeId, Txn};

use crate::{Config, Consistency, Error, Pin, Pinning, Service};

pub struct Node {
    config: Config,
}

/// One admitted request. Dropping it makes room for another.
pub struct Permit;

#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct StartError(String);

impl Node {
    /// Must be called on a multi-threaded tokio runtime.
    pub async fn start(config: Config, create: bool) -> Result<Arc<Node>, StartError> {
        todo!()
    }

    pub fn config(&self) -> &Config {
        &self.config
    }

    pub fn id(&self) -> NodeId {
        todo!()
    }

    /// Microseconds since 1970, by the regions' median. A correction may move it backwards.
    pub fn stamp(&self) -> u64 {
        todo!()
    }

    /// Call once for each client request, with its size, and hold the permit until it is answered.
    pub fn admit(&self, bytes: usize) -> Result<Permit, Error> {
        todo!()
    }

    /// May be dropped at any time.
    pub async fn read(
        &self,
        group: GroupId,
        how: Consistency,
        pinning: Pinning,
        read: Read,
        deadline: Instant,
    ) -> Result<(Reply, Option<Pin>), Error> {
        todo!()
    }

    /// May be dropped at any time, after which the transaction may still commit.
    pub async fn commit(&self, group: GroupId, txn: Txn, deadline: Instant) -> Result<Outcome, Error> {
        todo!()
    }

    pub fn unpin(&self, pin: Pin) {
        todo!()
    }

    /// Asks any node, this one too. Fails within about a second if that node is dead or paused.
    pub async fn call(
        &self,
        to: NodeId,
        service: Service,
        request: Bytes,
        deadline: Instant,
    ) -> Result<Bytes, Error> {
        todo!()
    }

    /// Registers what answers [`Node::call`]s. The handler is given the caller's deadline.
    pub fn handle<F>(&self, service: Service, handler: impl Fn(Bytes, Instant) -> F + Send + Sync + 'static)
    where
        F: Future<Output = Bytes> + Send + 'static,
    {
        todo!()
    }

    /// `Ok` when all its seats are in good standing and a majority is in reach; otherwise why not.
    pub fn readiness(&self) -> Result<(), String> {
        todo!()
    }

    /// Gives up leases, and returns once the admitted requests are answered.
    pub async fn stop(&self) {
        todo!()
    }
}
