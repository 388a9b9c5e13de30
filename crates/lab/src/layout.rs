//! A demo's folder: what is remembered in it between runs, and where each node's files and ports are.

use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::net::{Ipv4Addr, SocketAddr};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};

use crate::wan::Subnet;
use crate::{DemoOptions, GatewayInfo, NodeInfo, NodeState, Region, Served, ports, secrets};

const FORMAT: u32 = 1;
const DEFAULT_PORT: u16 = 8081;
const MAIL_INDEXES: &str = include_str!("../../bench/index.yaml");

/// The contents of `demo.json`.
#[derive(Debug, Serialize, Deserialize)]
pub struct Saved {
    format: u32,
    pub cluster_id: String,
    pub subnet: Subnet,
    pub shards: u32,
    pub partitions: u32,
    first_port: u16,
    /// Peer ports stay as they were at creation, because the cluster remembers them.
    first_peer_port: u16,
    /// Each node's region, in the order of their ports. The founders come first.
    pub regions: Vec<Region>,
    pub founders: usize,
    /// From then on the demo no longer runs `quorate cluster create` when it starts.
    pub has_been_ready: bool,
    /// What the demo itself has last written to `index.yaml`. A file with anything else in it is the user's.
    #[serde(default)]
    own_indexes: Option<String>,
}

pub struct Layout {
    pub dir: PathBuf,
    pub saved: Saved,
    /// How many ports after the founders' belong to gateways.
    gateways: usize,
    _lock: File,
    _ports: Option<ports::Claim>,
}

impl Layout {
    /// Takes the folder for this process.
    pub fn open(options: &DemoOptions) -> Result<Self> {
        let indexes = options.indexes.as_ref().map(|path| {
            fs::read_to_string(path).with_context(|| format!("cannot read the indexes in {}", path.display()))
        });
        let indexes = indexes.transpose()?;
        ensure!(
            !Served::has_used(&options.dir),
            "{0} is no demo's folder. Start `quorate serve --dir {0}`, or choose another --dir",
            options.dir.display()
        );
        let dir = fs::create_dir_all(&options.dir).and_then(|()| options.dir.canonicalize());
        let dir = dir.with_context(|| format!("cannot use the folder {}", options.dir.display()))?;
        let lock = File::open(&dir)?;
        ensure!(lock.try_lock().is_ok(), "a demo is already running in {}", dir.display());

        let saved = Saved::load(&dir.join("demo.json"))?;
        let is_new = saved.is_none();
        let mut saved = saved.unwrap_or_else(|| Saved::new(options));
        let is_restored = options.seed.is_some() || dir.join("restore.json").exists();
        let wanted = indexes.as_deref().unwrap_or(if is_restored { "indexes: []\n" } else { MAIL_INDEXES });
        let found = fs::read_to_string(dir.join("index.yaml")).ok();
        let (has_wanted, has_own) =
            (found.as_deref() == Some(wanted), found.is_some() && found == saved.own_indexes);
        let mut taken = if is_new { saved.names_to_take(options.secure) } else { Vec::new() };
        taken.extend((!saved.has_been_ready && !has_wanted && !has_own).then(|| "index.yaml".into()));
        if let Some(name) = taken.into_iter().find(|name| dir.join(name).symlink_metadata().is_ok()) {
            bail!(
                "{} has files of your own, and a demo would take its {name}. Move that away, or choose another --dir",
                dir.display()
            );
        }
        saved.check_against(options, &dir)?;
        ensure!(
            options.seed.is_none() || !saved.has_been_ready,
            "{} has data already, and was left as it is. Leave out --restore-from, or choose another --dir",
            dir.display()
        );
        let gateways = if options.gateways { saved.all_regions().len() } else { 0 };
        let (first_port, claim) =
            ports::choose(options.port.unwrap_or(saved.first_port), saved.regions.len() + gateways)?;
        saved.first_port = first_port;
        if saved.first_peer_port == 0 {
            saved.first_peer_port = saved.first_port;
        }
        let writes_indexes = !saved.has_been_ready && !has_wanted;
        if writes_indexes {
            saved.own_indexes = Some(wanted.to_owned());
        }
        let layout = Self { dir, saved, gateways, _lock: lock, _ports: claim };
        layout.withdraw();
        if !layout.saved.has_been_ready {
            // This comes first, since it shows whose the other files are.
            layout.save()?;
            options.seed.as_ref().map(|seed| layout.save_seed(seed)).transpose()?;
            if writes_indexes {
                quorate_transport::replace_text(&layout.indexes(), wanted, 0o666, false)?;
            }
        } else if indexes.is_some() && indexes != fs::read_to_string(layout.indexes()).ok() {
            bail!(
                "this demo was created with other indexes. Start it without --indexes, and use `quorate index`"
            );
        }
        layout.save()?;
        Ok(layout)
    }

    pub fn save(&self) -> Result<()> {
        replace(&self.dir.join("demo.json"), &self.saved, true)
    }

    /// Rewrites `cluster.json`.
    pub fn publish(&self, nodes: &[NodeInfo], gateways: &[GatewayInfo]) -> Result<()> {
        replace(
            &self.dir.join("cluster.json"),
            &serde_json::json!({ "nodes": nodes, "gateways": gateways }),
            false,
        )
    }

    /// Removes `cluster.json`, whose presence tells a script that the demo is ready.
    pub fn withdraw(&self) {
        let _ = fs::remove_file(self.dir.join("cluster.json"));
    }

    pub fn indexes(&self) -> PathBuf {
        self.dir.join("index.yaml")
    }

    pub fn seed(&self) -> PathBuf {
        self.dir.join("restore.json")
    }

    /// Nodes that have finished an interrupted restore never look at the seed again, so it must not change.
    fn save_seed(&self, seed: &str) -> Result<()> {
        ensure!(
            fs::read_to_string(self.seed()).ok().is_none_or(|begun| begun == seed),
            "another restore has not ended in {}. Delete that folder, or choose another --dir",
            self.dir.display()
        );
        Ok(write_secret(&self.seed(), seed)?)
    }

    /// Makes room for one more node, and returns its index.
    pub fn add_node(&mut self, region: Region) -> Result<usize> {
        self.saved.check_region(region)?;
        let index = self.saved.regions.len();
        let last = usize::from(self.saved.first_port.max(self.saved.first_peer_port)) + index + self.gateways;
        ensure!(last <= u16::MAX.into(), "there is no port left for another node");
        ports::check(self.client_port(index), 1)?;
        self.saved.regions.push(region);
        self.save()?;
        Ok(index)
    }

    /// The ports of nodes that were added later come after the gateways'.
    pub fn client_port(&self, index: usize) -> u16 {
        self.saved.first_port + (index + if index < self.saved.founders { 0 } else { self.gateways }) as u16
    }

    pub fn gateway_port(&self, region: Region) -> u16 {
        self.saved.first_port + (self.saved.founders + region.index()) as u16
    }

    /// The node as it is before it starts.
    pub fn node(&self, index: usize) -> NodeInfo {
        let Saved { regions, subnet, first_peer_port, .. } = &self.saved;
        let (region, name) = (regions[index], self.saved.name_of(index));
        let home = self.dir.join(&name);
        NodeInfo {
            name,
            region,
            endpoint: SocketAddr::from((Ipv4Addr::LOCALHOST, self.client_port(index))).to_string(),
            pid: None,
            data: home.join("data"),
            state: NodeState::Down,
            peer: SocketAddr::from((subnet.address(region), first_peer_port + index as u16)).to_string(),
            config: home.join("node.toml"),
            log: home.join("node.log"),
        }
    }

    /// Deletes a node's freshness counter, if it has one.
    pub fn delete_counter(&self, node: &str) -> Result<()> {
        let path = self.counter_dir()?.join(format!("quorate-{}-{node}.counter", self.saved.cluster_id));
        if path.exists() {
            fs::remove_file(&path).with_context(|| format!("cannot remove {}", path.display()))?;
        }
        Ok(())
    }

    /// A folder in memory for the nodes' freshness counters, which must outlive the demo but not the
    /// machine. Each links back to its demo, so that those of deleted demos can be swept away.
    pub fn counter_dir(&self) -> Result<PathBuf> {
        const PREFIX: &str = "quorate-demo-";
        let memory = Some(PathBuf::from("/dev/shm")).filter(|dir| dir.is_dir());
        let memory = memory.context("the demo needs /dev/shm")?;
        for other in fs::read_dir(&memory)?.flatten() {
            let owner = other.path().join("demo");
            let orphaned = owner.is_symlink() && matches!(owner.try_exists(), Ok(false));
            if orphaned && other.file_name().to_string_lossy().starts_with(PREFIX) {
                let _ = fs::remove_dir_all(other.path());
            }
        }
        let dir = memory.join(format!("{PREFIX}{}", self.saved.cluster_id));
        if fs::create_dir(&dir).is_ok() {
            std::os::unix::fs::symlink(self.dir.join("demo.json"), dir.join("demo"))?;
        }
        Ok(dir)
    }
}

impl Saved {
    pub fn all_regions(&self) -> &'static [Region] {
        Region::of_demo(self.regions.iter().copied())
    }

    /// Fails unless the demo has that region.
    pub fn check_region(&self, region: Region) -> Result<()> {
        let names = Vec::from_iter(self.all_regions().iter().map(|region| region.name()));
        ensure!(
            names.contains(&region.name()),
            "this demo has no {region}. Its regions are {}",
            names.join(", ")
        );
        Ok(())
    }

    fn name_of(&self, index: usize) -> String {
        let region = self.regions[index];
        format!("{region}-{}", self.regions[..=index].iter().filter(|&&other| other == region).count())
    }

    /// What a new demo would overwrite, delete or take for its own in its folder, beside `index.yaml`.
    fn names_to_take(&self, is_secure: bool) -> Vec<String> {
        let secrets = [secrets::HASH, secrets::CERTS].into_iter().filter(|_| is_secure);
        let files =
            ["cluster.json", "restore.json", "control.sock"].into_iter().chain(secrets).map(String::from);
        files.chain((0..self.founders).map(|index| format!("{}/node.toml", self.name_of(index)))).collect()
    }

    fn new(options: &DemoOptions) -> Self {
        let per_region = options.nodes_per_region.unwrap_or(1);
        let regions = &Region::SEVEN[..options.regions.unwrap_or(Region::ALL.len())];
        let founders = usize::from(per_region) * regions.len();
        Self {
            format: FORMAT,
            cluster_id: format!("{:016x}", fastrand::u64(..)),
            subnet: Subnet::random(),
            shards: options.shards.unwrap_or((u32::from(per_region) * 10).max(256)),
            partitions: options.partitions.unwrap_or_else(|| default_partitions(founders)),
            first_port: DEFAULT_PORT,
            first_peer_port: 0,
            regions: regions.iter().copied().cycle().take(founders).collect(),
            founders,
            has_been_ready: false,
            own_indexes: None,
        }
    }

    fn load(path: &Path) -> Result<Option<Self>> {
        let damaged = || format!("cannot read {}", path.display());
        let saved: Self = match fs::read(path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            json => serde_json::from_slice(&json.with_context(damaged)?).with_context(damaged)?,
        };
        ensure!(saved.format == FORMAT, "{} is from another version of Quorate", path.display());
        Ok(Some(saved))
    }

    fn check_against(&self, options: &DemoOptions, dir: &Path) -> Result<()> {
        let per_region = (self.founders / self.all_regions().len()) as u32;
        for (flag, asked, fixed) in [
            ("--regions", options.regions.map(|count| count as u32), self.all_regions().len() as u32),
            ("--nodes-per-region", options.nodes_per_region.map(u32::from), per_region),
            ("--shards", options.shards, self.shards),
            ("--partitions", options.partitions, self.partitions),
        ] {
            ensure!(
                asked.is_none_or(|asked| asked == fixed),
                "the demo in {} was created with {flag} {fixed}. Leave the flag out, or use another --dir",
                dir.display()
            );
        }
        Ok(())
    }
}

/// All the nodes share this machine, and need a third of its cores for their background work and for the WAN.
fn default_partitions(nodes: usize) -> u32 {
    let cores = std::thread::available_parallelism().map_or(1, usize::from);
    (2 * cores / 3 / nodes).clamp(1, 8) as u32
}

/// Writes a file that only its owner may read.
pub fn write_secret(path: &Path, text: &str) -> std::io::Result<()> {
    File::options().write(true).create(true).truncate(true).mode(0o600).open(path)?.write_all(text.as_bytes())
}

/// A reader sees the old file or the new one, never a part.
fn replace(path: &Path, value: &impl Serialize, durably: bool) -> Result<()> {
    quorate_transport::replace_text(path, &(serde_json::to_string_pretty(value)? + "\n"), 0o666, durably)
        .with_context(|| format!("cannot write {}", path.display()))
}
