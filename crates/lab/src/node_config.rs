//! The nodes' configuration files, written anew whenever the demo starts.

use std::fs;
use std::net::SocketAddr;
use std::path::Path;

use anyhow::{Context, Result};
use toml::{Table, Value, toml};

use crate::layout::Layout;
use crate::secrets::Secrets;
use crate::{DemoOptions, NodeInfo, Region};

/// What the caches of all the nodes may take together, once there are many of them.
const SHARED_CACHE_MIB: usize = 4096;

/// What the files of all nodes have in common.
pub struct Template {
    settings: Table,
    founders: Vec<NodeInfo>,
    secrets: Option<Secrets>,
}

impl Template {
    pub fn new(control: &Path, layout: &Layout, options: &DemoOptions, binary: &Path) -> Result<Self> {
        let saved = &layout.saved;
        let mut settings = toml! {
            indexes = (layout.indexes().display().to_string())
            counter_dir = (layout.counter_dir()?.display().to_string())
            demo_control = (control.display().to_string())
            [cluster]
            id = (saved.cluster_id.as_str())
            regions = (Vec::from_iter(saved.all_regions().iter().copied().map(Region::name)))
            shards = (saved.shards)
            partitions = (saved.partitions)
        };
        let mut set =
            |key: &str, value: Option<Value>| settings.extend(value.map(|value| (key.into(), value)));
        set("restore_from", layout.seed().exists().then(|| layout.seed().display().to_string().into()));
        set("readers", options.readers.clone().map(Value::from));
        set("catch_up_mbit", options.catch_up_budget.map(Value::from));
        set("nodes_on_machine", Some((saved.founders as u32).into()));
        if saved.founders > saved.all_regions().len() {
            // A node's defaults suppose that it has the machine to itself.
            let cores = std::thread::available_parallelism().map_or(1, usize::from);
            set("workers", Some((cores.div_ceil(saved.founders).max(2) as u32).into()));
            set("cache_mib", Some(((SHARED_CACHE_MIB / saved.founders).max(8) as u32).into()));
        }
        for setting in &options.settings {
            let (key, value) =
                setting.split_once('=').with_context(|| format!("--set {setting} is not KEY=VALUE"))?;
            // `threads` is the old name of `workers`, and a file may not have both.
            set(
                if key.trim() == "threads" { "workers" } else { key.trim() },
                Some(value.trim().parse().unwrap_or_else(|_| value.trim().into())),
            );
        }
        let secrets = Secrets::open(&layout.dir, binary, &saved.cluster_id, options.secure)?;
        Ok(Self {
            settings,
            secrets,
            founders: (0..saved.founders).map(|index| layout.node(index)).collect(),
        })
    }

    pub fn write(&self, node: &NodeInfo, wan_proxy: SocketAddr) -> Result<()> {
        let mut config = self.settings.clone();
        config.extend(toml! {
            name = (node.name.as_str())
            region = (node.region.name())
            data = (node.data.display().to_string())
            client_listen = (node.endpoint.as_str())
            peer_listen = (node.peer.as_str())
            wan_proxy = (wan_proxy.to_string())
        });
        if let Some(secrets) = &self.secrets {
            config.extend(secrets.issue(&node.name)?);
        }
        if let Some(Value::Table(cluster)) = config.get_mut("cluster") {
            cluster.extend(self.membership(node));
        }
        let text = format!("# Written by `quorate demo` each time that it starts.\n{config}");
        fs::create_dir_all(&node.data)
            .and_then(|()| fs::write(&node.config, text))
            .with_context(|| format!("cannot write {}", node.config.display()))
    }

    fn membership(&self, node: &NodeInfo) -> Table {
        if !self.founders.iter().any(|founder| founder.name == node.name) {
            // A wiped node joins again, and by then any of them may have been replaced.
            let mut founders: Vec<_> = self.founders.iter().collect();
            founders.sort_by_key(|founder| founder.region != node.region);
            let seeds: Vec<_> = founders.iter().map(|founder| founder.peer.as_str()).collect();
            return toml! { seeds = seeds };
        }
        let describe = |founder: &NodeInfo| {
            toml! {
                name = (founder.name.as_str())
                region = (founder.region.name())
                address = (founder.peer.as_str())
            }
        };
        let founders: Vec<_> = self.founders.iter().map(describe).collect();
        toml! { founders = founders }
    }
}
