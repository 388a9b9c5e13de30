//! A node that is a whole cluster, for the benchmarks that measure one store.

use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use quorate_lab::Region;
use tempfile::TempDir;
use tokio::process::{Child, Command};

use crate::client::{Credentials, Endpoint, Routes};
use crate::geography::Geography;
use crate::load::{Generator, Slice};
use crate::meter::io_counter;

#[derive(Debug, clap::Args)]
#[command(next_help_heading = "The node")]
pub struct LoneOptions {
    /// The folder in which the store is made, and removed afterwards. It must be on a disk
    #[arg(long, value_name = "DIR", default_value = ".")]
    under: PathBuf,
    /// Have this `quorate` binary be the node, so that the same load generator measures another version
    #[arg(long, value_name = "FILE")]
    server: Option<PathBuf>,
    /// Any other line of the node's configuration file, such as `cache_mib=64`. May be repeated
    #[arg(long = "set", value_name = "KEY=VALUE")]
    settings: Vec<String>,
}

pub struct LoneNode {
    child: Child,
    pub pid: u32,
    pub generator: Generator,
}

impl LoneOptions {
    /// Makes a folder for the node. Its store will be in `data/state`.
    pub fn folder(&self) -> Result<TempDir> {
        let made = tempfile::Builder::new().prefix("bench-data-").tempdir_in(&self.under);
        made.with_context(|| format!("cannot make a folder in {}", self.under.display()))
    }

    /// Starts the node in such a folder, and waits until it is ready.
    pub async fn start(&self, dir: &Path) -> Result<LoneNode> {
        let [client, peer] = [TcpListener::bind("127.0.0.1:0")?, TcpListener::bind("127.0.0.1:0")?];
        let (address, peer_address) = (client.local_addr()?.to_string(), peer.local_addr()?);
        let settings = self.settings.join("\n");
        let config = format!(
            r#"name = "local-1"
region = "local"
data = "data"
indexes = "index.yaml"
client_listen = "{address}"
peer_listen = "{peer_address}"
{settings}

[cluster]
id = "bench"
regions = ["local"]
shards = 16
partitions = 8
founders = [{{ name = "local-1", region = "local", address = "{peer_address}" }}]
"#
        );
        std::fs::write(dir.join("node.toml"), config)?;
        std::fs::write(dir.join("index.yaml"), include_str!("../index.yaml"))?;
        drop((client, peer));

        let (binary, is_new) =
            (self.server.clone().map_or_else(std::env::current_exe, Ok)?, !dir.join("data").exists());
        let spawn = |args: &[&str], log: Stdio| {
            let mut command = Command::new(&binary);
            command.args(args).arg("--config").arg(dir.join("node.toml")).stdout(Stdio::null()).stderr(log);
            command.kill_on_drop(true).spawn().with_context(|| format!("cannot start {}", binary.display()))
        };
        let mut child = spawn(&["node"], std::fs::File::create(dir.join("node.log"))?.into())?;
        let _creating = is_new.then(|| spawn(&["cluster", "create"], Stdio::null())).transpose()?;
        while quorate_lab::get(&address, "/readyz").await.is_err() {
            let log = || std::fs::read_to_string(dir.join("node.log")).unwrap_or_default();
            ensure!(child.try_wait()?.is_none(), "the node has ended: {}", log().trim_end());
            tokio::time::sleep(Duration::from_millis(10)).await;
        }

        let mut routes = Routes { geography: Geography::ONE_NODE, ..Routes::default() };
        let endpoint = Arc::new(Endpoint::new(&address, Credentials::load(None, None)?)?);
        routes.endpoints.iter_mut().for_each(|endpoints| endpoints.push(endpoint.clone()));
        let threads = std::thread::available_parallelism().map_or(1, |cores| cores.get().div_ceil(4) as u32);
        let (origins, process, gather) = (Region::ALL.into(), Slice::WHOLE, Duration::ZERO);
        let generator =
            Generator { routes, origins, process, threads, goes_first: false, by_home: false, gather };
        Ok(LoneNode { pid: child.id().context("the node has ended")?, child, generator })
    }
}

impl LoneNode {
    /// One of the counters that proc_pid_io(5) describes.
    pub fn counter(&self, name: &str) -> f64 {
        io_counter(self.pid, name).unwrap_or(0) as f64
    }

    pub async fn kill(mut self) -> Result<()> {
        Ok(self.child.kill().await?)
    }
}
