//! A handle on a running demo, in this process or another.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use serde::{Deserialize, Serialize};

use crate::control::{self, Request};
use crate::{Fault, GatewayInfo, NodeInfo, NodeState, Region, probe};

/// Bytes of TCP payload that the WAN has delivered since the demo started.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Traffic {
    /// Indexed by the sending region, then the receiving one. The demo of another version may know fewer regions.
    pub bytes: Vec<Vec<u64>>,
    /// Connections between regions that are open now.
    pub connections: u64,
}

impl Traffic {
    /// What a region has sent to the others.
    pub fn sent(&self, region: Region) -> u64 {
        self.bytes.get(region.index()).into_iter().flatten().sum()
    }

    /// What a region has received from the others.
    pub fn received(&self, region: Region) -> u64 {
        self.bytes.iter().filter_map(|from| from.get(region.index())).sum()
    }

    /// What all regions have sent.
    pub fn total(&self) -> u64 {
        self.bytes.iter().flatten().sum()
    }
}

/// A handle on a running demo.
#[derive(Clone, Debug)]
pub struct Cluster {
    pub(crate) dir: PathBuf,
}

impl Cluster {
    /// Finds the demo that runs in `dir`.
    pub async fn attach(dir: impl AsRef<Path>) -> Result<Self> {
        let cluster = Self { dir: std::path::absolute(dir)? };
        cluster.nodes().await?;
        Ok(cluster)
    }

    /// The demo's folder.
    pub fn dir(&self) -> &Path {
        &self.dir
    }

    /// Every node, in the order of its port. The first are one of each region.
    pub async fn nodes(&self) -> Result<Vec<NodeInfo>> {
        control::call(&self.dir, &Request::Nodes).await
    }

    /// The gateways, in the order of the regions. A demo has none unless it was started with `--gateways`.
    pub async fn gateways(&self) -> Result<Vec<GatewayInfo>> {
        control::call(&self.dir, &Request::Gateways).await
    }

    /// Waits until every gateway says that it is ready.
    pub async fn wait_for_gateways(&self, max_wait: Duration) -> Result<()> {
        let deadline = Instant::now() + max_wait;
        for (place, gateway) in self.gateways().await?.into_iter().enumerate() {
            while let Err(why) = probe::get(&gateway.endpoint, "/readyz").await {
                if Instant::now() > deadline || self.gateways().await?[place].pid.is_none() {
                    bail!(
                        "{0} is not ready: {why:#}. Its log is {1}/{0}.log",
                        gateway.name(),
                        self.dir.display()
                    );
                }
                tokio::time::sleep(Duration::from_millis(25)).await;
            }
        }
        Ok(())
    }

    /// The regions that the demo was created with.
    pub async fn regions(&self) -> Result<&'static [Region]> {
        Ok(Region::of_demo(self.nodes().await?.iter().map(|node| node.region)))
    }

    /// Returns once the fault has taken effect.
    pub async fn inject(&self, fault: Fault) -> Result<()> {
        control::call(&self.dir, &Request::Inject(fault)).await
    }

    /// What the WAN has delivered so far.
    pub async fn traffic(&self) -> Result<Traffic> {
        control::call(&self.dir, &Request::Traffic).await
    }

    /// Starts one more node, which knows a seed but holds no shards until the cluster gives it some.
    pub async fn add_node(&self, region: Region) -> Result<NodeInfo> {
        control::call(&self.dir, &Request::AddNode { region }).await
    }

    /// Waits until every node that is running says that it is ready.
    pub async fn ready(&self, max_wait: Duration) -> Result<()> {
        let running = self.nodes().await?.into_iter().filter(|node| node.state == NodeState::Running);
        self.wait_for(running.collect(), max_wait).await
    }

    /// Waits until these nodes say that they are ready.
    pub async fn wait_for(&self, nodes: Vec<NodeInfo>, max_wait: Duration) -> Result<()> {
        let deadline = Instant::now() + max_wait;
        for node in &nodes {
            while let Err(why) = probe::get(&node.endpoint, "/readyz").await {
                let awaited = |other: &NodeInfo| nodes.iter().any(|node| node.name == other.name);
                if let Some(ended) = self.nodes().await?.iter().find(|n| n.pid.is_none() && awaited(n)) {
                    bail!(probe::obituary(ended));
                }
                if Instant::now() > deadline {
                    let (name, log) = (&node.name, node.log.display());
                    bail!("{name} is not ready after {} s: {why:#}. Its log is {log}", max_wait.as_secs());
                }
                tokio::time::sleep(Duration::from_millis(25)).await;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `quorate bench --server` reads it from the demo of `c64d4c4`.
    #[test]
    fn the_traffic_of_a_demo_that_knows_only_five_regions_can_be_read() {
        let answer = serde_json::json!({ "bytes": ([[1; 5]; 5]), "connections": 0 });
        assert_eq!(serde_json::from_value::<Traffic>(answer).unwrap().received(Region::EuEast), 5);
    }
}
