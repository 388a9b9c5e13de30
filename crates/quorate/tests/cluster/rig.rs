//! A demo in a folder of its own, for one test.

use std::ops::Deref;
use std::time::{Duration, Instant};

use quorate_lab::{ChildDemo, Cluster, Demo, DemoOptions, Fault, NodeInfo, Region};
use tempfile::TempDir;

use crate::client::Client;

pub const BINARY: &str = env!("CARGO_BIN_EXE_quorate");
/// Only a cluster that is stuck takes this long.
pub const PATIENCE: Duration = Duration::from_secs(60);

type AnyDemo = Box<dyn Deref<Target = Cluster> + Send + Sync>;

pub struct Rig {
    pub demo: AnyDemo,
    /// One in each region, as they were at the start.
    pub nodes: Vec<NodeInfo>,
    dir: TempDir,
}

pub const PARTITIONS: u16 = 3;

impl Rig {
    pub async fn start() -> Rig {
        Self::start_with(|_| {}).await
    }

    pub async fn start_with(adjust: impl FnOnce(&mut DemoOptions)) -> Rig {
        let dir = TempDir::new().unwrap();
        let mut options = DemoOptions::new(dir.path());
        options.binary = Some(BINARY.into());
        // Three partitions on two workers also give the workers unequal parts.
        (options.partitions, options.settings) = (Some(PARTITIONS.into()), vec!["workers=2".into()]);
        adjust(&mut options);
        // The WAN emulator needs hundreds or thousands of file descriptors, and many tests run at once. So a demo has
        // a process of its own, unless its nodes need an environment, which the command line cannot express.
        let demo: AnyDemo = match options.environment.is_empty() {
            true => Box::new(ChildDemo::start(BINARY.as_ref(), &options).await.unwrap()),
            false => Box::new(Demo::start(options).await.unwrap()),
        };
        Rig { nodes: demo.nodes().await.unwrap(), demo, dir }
    }

    pub fn node(&self, region: Region) -> &NodeInfo {
        &self.nodes[region.index()]
    }

    pub fn name(&self, region: Region) -> String {
        self.node(region).name.clone()
    }

    pub fn client(&self, region: Region) -> Client {
        Client::new(&self.node(region).endpoint)
    }

    pub async fn inject(&self, fault: Fault) {
        println!("{fault}");
        self.demo.inject(fault).await.unwrap();
    }

    /// Waits until a region's node has ended its start, ready or not. `Fault::Start` only waits for its port to open.
    pub async fn await_start(&self, region: Region) {
        let answers = async || quorate_lab::get(&self.node(region).endpoint, "/metrics").await.is_ok();
        eventually("the node has started", answers).await;
    }

    /// Deletes what a node that is down had logged before its last checkpoint.
    pub fn delete_old_log(&self, region: Region) {
        let files = std::fs::read_dir(self.node(region).data.join("state")).unwrap();
        let old = files.map(|file| file.unwrap().path()).filter(|it| it.extension() == Some("old".as_ref()));
        old.for_each(|file| std::fs::remove_file(file).unwrap());
    }

    /// Restarts the nodes until no log has what they had applied.
    pub async fn forget_logs(&self) {
        for node in self.nodes.iter().cycle().take(3 * self.nodes.len()) {
            self.inject(Fault::Kill { node: node.name.clone() }).await;
            self.delete_old_log(node.region);
            self.mend().await;
        }
    }

    /// Has each node in turn recover on an empty disk.
    pub async fn refill_each_disk(&self) {
        for node in &self.nodes {
            self.inject(Fault::Wipe { node: node.name.clone() }).await;
            self.mend().await;
        }
    }

    /// Heals the network, starts every node that is down, and waits until all are ready.
    pub async fn mend(&self) {
        self.inject(Fault::Heal).await;
        for node in self.demo.nodes().await.unwrap().into_iter().filter(|node| node.pid.is_none()) {
            self.inject(Fault::Start { node: node.name }).await;
        }
        self.demo.ready(PATIENCE).await.unwrap();
    }
}

impl Drop for Rig {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.dir.disable_cleanup(true);
            eprintln!("The nodes' logs and data are kept in {}", self.dir.path().display());
        }
    }
}

pub async fn eventually(what: &str, mut holds: impl AsyncFnMut() -> bool) {
    let deadline = Instant::now() + PATIENCE;
    while !holds().await {
        assert!(Instant::now() < deadline, "gave up waiting until {what}");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

pub async fn metric(node: &NodeInfo, series: &str) -> u64 {
    quorate_lab::metric(&node.endpoint, series).await.unwrap().unwrap()
}
