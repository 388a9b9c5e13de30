//! What a node tells gateways of its cluster: who holds each shard, and where the others take clients.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use quorate_call::wire::{Chart, ChartedRegion};
use quorate_node::{Node, Service};
use quorate_protocol::{NodeId, RegionId};
use rustc_hash::FxHashMap;
use tonic::Status;

/// However many gateways ask for a node's address, that node is asked only once in this time.
const ASK_EVERY: Duration = Duration::from_secs(1);

type Inquiry = Shared<BoxFuture<'static, Option<String>>>;

/// All the workers of a node share one.
pub struct Atlas {
    node: Arc<Node>,
    /// A random number that tells this process from the node's earlier ones.
    pub process: u64,
    inquiries: Mutex<FxHashMap<NodeId, (Instant, Inquiry)>>,
}

impl Atlas {
    /// From now on, this node tells the others its client address.
    pub fn start(node: &Arc<Node>) -> Arc<Atlas> {
        let address = Bytes::from(node.config().client_address());
        node.handle(Service::ClientAddress, move |_, _| std::future::ready(address.clone()));
        Arc::new(Atlas { node: node.clone(), process: rand::random(), inquiries: Mutex::default() })
    }

    pub fn chart(&self) -> Chart {
        let (map, cluster) = (self.node.map(), &self.node.config().cluster);
        let chart = |region: RegionId| ChartedRegion {
            name: cluster.regions[region.index()].clone(),
            nodes: map.region(region).iter().map(|member| (member.id, member.name.clone())).collect(),
            holders: map
                .shards()
                .flat_map(|it| map.occupants(it, region).next())
                .map(|it| it.number)
                .collect(),
        };
        let regions = map.quorum().regions().map(chart).collect();
        Chart { version: map.version, shards: cluster.shards, partitions: cluster.partitions, regions }
    }

    /// The map has no client addresses, because they may change at any start. So the node itself is asked.
    pub async fn locate(&self, wanted: NodeId) -> Result<String, Status> {
        if !self.node.map().members().any(|member| member.id == wanted) {
            return Err(Status::invalid_argument("the cluster has no such node."));
        }
        let inquiry = {
            let mut inquiries = self.inquiries.lock();
            inquiries.retain(|_, (began, _)| began.elapsed() < ASK_EVERY);
            inquiries.entry(wanted).or_insert_with(|| (Instant::now(), self.inquire(wanted))).1.clone()
        };
        inquiry.await.ok_or_else(|| Status::unavailable("it does not answer the other nodes"))
    }

    fn inquire(&self, wanted: NodeId) -> Inquiry {
        let (node, deadline) = (self.node.clone(), Instant::now() + 2 * ASK_EVERY);
        let asking = async move { node.call(wanted, Service::ClientAddress, Bytes::new(), deadline).await };
        let asking = self.node.control().spawn(asking);
        async move { String::from_utf8(asking.await.ok()?.ok()?.into()).ok() }.boxed().shared()
    }
}
