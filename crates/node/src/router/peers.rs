//! The replicas as one worker reaches them: those of its own node directly, and the others over its connections.

use std::rc::Rc;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use quorate_admission::{Class, Rejected, Request};
use quorate_cluster::Directory;
use quorate_protocol::{GroupId, NodeId, RegionId, Shard, Tenant};
use quorate_route::{
    AttemptError, CommitRequest, ReadRequest, ReadResult, Replicas, SnapshotId, Vantage, WriteLife,
};
use quorate_transport::rpc::Client;
use quorate_worker::{Permit, Worker, in_own_task};

use crate::Config;
use crate::peer_rpc::WorkerRequest;
use crate::reachability::Reachability;

/// What one worker knows of the cluster's nodes, and its ways to them.
pub struct Peers {
    pub(super) me: NodeId,
    pub(super) worker: Rc<Worker>,
    pub(super) config: Arc<Config>,
    pub(super) directory: Arc<Directory>,
    pub(super) reachability: Arc<Reachability>,
    pub(super) client: Arc<Client>,
}

impl Vantage for Peers {
    type Permit = Permit;

    fn directory(&self) -> &Directory {
        &self.directory
    }

    fn region(&self) -> RegionId {
        self.me.region
    }

    fn region_name(&self, region: RegionId) -> &str {
        &self.config.cluster.regions[region.index()]
    }

    fn shard_of(&self, group: GroupId) -> Shard {
        group.shard(self.config.cluster.shards)
    }

    fn first_choice(&self, shard: Shard) -> NodeId {
        self.directory.first_choice(shard, self.me)
    }

    fn round_trip(&self, region: RegionId) -> Option<Duration> {
        if region == self.me.region {
            return Some(Duration::ZERO);
        }
        self.worker.round_trip(region).or_else(|| self.reachability.round_trip(region))
    }

    fn is_quiet(&self, node: NodeId) -> bool {
        self.client.is_quiet(node)
    }

    fn is_cut_off(&self) -> bool {
        self.reachability.is_cut_off()
    }

    fn lacks_a_majority(&self) -> bool {
        self.is_cut_off() || self.worker.is_cut_off()
    }

    fn is_overloaded(&self) -> bool {
        self.worker.admission().is_overloaded()
    }

    fn do_others_have_room(&self) -> bool {
        self.worker.do_others_have_room()
    }

    fn are_cores_short(&self) -> bool {
        self.worker.drivers().any(|driver| driver.look(|host, _| host.are_cores_short()))
    }

    fn are_links_full(&self) -> bool {
        self.worker.admission().are_links_full()
    }

    async fn admit_stalled(&self, tenant: Tenant) -> Result<Permit, Rejected> {
        self.worker.admission().admit(Request::new(Class::Stalled, tenant)).await
    }
}

impl Replicas for Peers {
    async fn read(
        &self,
        node: NodeId,
        request: &Arc<ReadRequest>,
        is_overflow: bool,
        deadline: Instant,
    ) -> Result<ReadResult, AttemptError> {
        if node == self.me {
            return self.worker.read(request, deadline).await;
        }
        let (client, worker, tenant) = (self.client.clone(), self.worker.clone(), request.read.tenant());
        let request = request.clone();
        // The reply must be counted when it arrives, which may be seconds before its connection's task runs.
        let asking = async move {
            let ((mut reply, snapshot), holds_until): (ReadResult, u64) =
                WorkerRequest::Read { request, is_overflow }.ask(&client, node, deadline).await?;
            reply.holds_until = holds_until;
            reply.body = worker.count_reply(tenant, reply.body).await?;
            Ok((reply, snapshot))
        };
        Box::pin(in_own_task(asking)).await
    }

    async fn commit(
        &self,
        node: NodeId,
        request: &CommitRequest,
        is_overflow: bool,
        life: WriteLife,
    ) -> Result<Bytes, AttemptError> {
        if node == self.me {
            return self.worker.commit(request.clone(), life).await;
        }
        WorkerRequest::Commit { request: request.clone(), is_overflow }
            .ask_until(&self.client, node, life)
            .await
    }

    fn drop_snapshot(&self, snapshot: SnapshotId) {
        match snapshot.node == self.me {
            true => self.worker.drop_snapshot(snapshot),
            false => self.client.tell(snapshot.node, &WorkerRequest::DropSnapshot(snapshot)),
        }
    }
}
