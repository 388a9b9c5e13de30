//! A node's configuration file. `docs/node.example.toml` explains every field.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::os::unix::fs::MetadataExt;
use std::path::{Component, Path, PathBuf};
use std::time::Duration;

use quorate_backup::Seed;
use quorate_protocol::{LeasePolicy, NodeId, PerRegion, Quorum, RegionId, Settings};
use quorate_transport::{Congestion, Copies, Shape, TlsFiles, check_address, check_name};
use serde::{Deserialize, Serialize};

const MAX_SHARDS: u16 = 16384;
const MAX_PARTITIONS: u16 = 64;

/// One node's configuration. `docs/node.example.toml` has the defaults, and advice.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The file that this was read from, if any.
    #[serde(skip)]
    pub file: Option<PathBuf>,
    /// Whether this is the node of `quorate serve`.
    #[serde(skip)]
    pub is_standalone: bool,
    /// The backup that `quorate serve` begins with. See [`Config::seed`].
    #[serde(skip)]
    pub seed: Option<Seed>,
    /// The file with the backup's key that `quorate serve` has been given.
    #[serde(skip)]
    pub backup_key_file: Option<PathBuf>,
    /// The node's name, which is unique in its cluster.
    pub name: String,
    /// The name of its region.
    pub region: String,
    /// Its data folder.
    pub data: PathBuf,
    /// The address of its client port.
    pub client_listen: SocketAddr,
    /// The client address that gateways dial. See [`Config::client_address`].
    pub client_advertise: Option<String>,
    /// The host names under which a node without tokens answers HTTP, besides addresses and local names.
    #[serde(default)]
    pub client_hosts: Vec<String>,
    /// The address of its port for other nodes.
    pub peer_listen: SocketAddr,
    /// Which regions may answer a group's current reads under a lease.
    #[serde(default)]
    pub readers: LeasePolicy,
    /// Whether a lease also answers those who call this node directly. See [`Settings::trusts_own_clock`].
    #[serde(default)]
    pub trust_own_clock: bool,
    /// Whether the node takes the commits that a client library may send twice, also from clients that use no gateway.
    ///
    /// It lets Go's and Java's clients and ndb write without a gateway. It is off because one crash of a node can then apply a
    /// commit twice. Set it on all nodes if every such write is harmless to repeat. See
    /// journal/transactions/libraries-that-repeat-commits-use-a-gateway.md.
    #[serde(default)]
    pub allow_repeatable_commits: bool,
    /// What the node may fetch in the background, in Mbit/s. Without it, that is whatever its links have to spare.
    ///
    /// A limit keeps bandwidth free for other users of the links. There is none by default, because no one figure suits both
    /// wide and narrow links. Set it if the WAN is shared or metered, to the region's spare bandwidth divided by its nodes.
    /// See journal/protocol/coming-back.md.
    pub catch_up_mbit: Option<usize>,
    /// The most stale groups that it catches up at a time in the background.
    pub catch_up_window: Option<usize>,
    /// The most stale groups that it fetches at a time for clients.
    pub demand_window: Option<NonZeroUsize>,
    /// The most slots that a leader keeps in flight in one group.
    pub pipeline: Option<usize>,
    /// The most transactions in one slot.
    pub batch: Option<usize>,
    /// How many nodes share the machine's memory.
    #[serde(default = "number::<1>")]
    pub nodes_on_machine: usize,
    /// See [`Config::memory`].
    pub memory_mib: Option<usize>,
    /// See [`Config::cache_size_mib`].
    pub cache_mib: Option<usize>,
    /// How many groups' protocol state stays in memory after use. By default that follows the size of the cache.
    pub cached_groups: Option<usize>,
    /// The most calls that one project may have in progress at each worker. By default that follows the memory.
    pub max_requests: Option<usize>,
    /// The memory that ordinary calls may hold, and as much again for large ones. By default that follows the memory.
    pub max_request_mib: Option<usize>,
    /// How long a node may be silent, or take to refill a lost disk, before its shards are rebuilt on others. Zero stands for ever.
    #[serde(default = "number::<1800>")]
    pub rebuild_after_s: usize,
    /// See [`Config::stop_notice`].
    pub stop_notice_s: Option<u64>,
    /// The period in which the scrubber reads the whole store once. Zero turns it off.
    #[serde(default = "number::<604_800>")]
    pub scrub_every_s: usize,
    /// The time within which deleted and overwritten data leaves the store's files, once no read can ask for it any more.
    #[serde(default = "a_week")]
    pub erase_within_s: NonZeroUsize,
    /// For how long earlier states are kept for reads with a `read_time`, up to an hour. Zero turns that off.
    #[serde(default = "number::<3600>")]
    pub history_s: usize,
    /// The share of the disk that is kept for deleting, up to 50. Commits that add data are refused once less is free. With zero none
    /// is refused, and a full disk stops voting.
    #[serde(default = "number::<10>")]
    pub disk_reserve_percent: usize,
    /// The number of workers. See [`Config::worker_count`].
    #[serde(alias = "threads")]
    pub workers: Option<usize>,
    /// A light load is folded onto no fewer workers than this.
    ///
    /// A higher number keeps partitions from moving between workers, and from starting on idle connections when the load
    /// jumps. It is 1 because that gain has not been measured, while three light workers take nearly twice the CPU of one.
    /// Raise it on a machine of its own whose load comes in sudden bursts. See journal/speed/partitions-that-fold.md.
    #[serde(default = "number::<1>")]
    pub min_workers: usize,
    /// The longest that a busy worker gathers work before it looks at its sockets again.
    #[serde(default = "number::<4000>", alias = "longest_beat_us")]
    pub max_batch_window_us: usize,
    /// The shortest such time, which applies however little there is to do.
    ///
    /// On lightly loaded nodes, 2,000 saves about 40% of the CPU. It is zero because that adds about 5 ms to a write. Set it
    /// if cores cost more than latency. See journal/speed/partitions-that-fold.md.
    #[serde(default, alias = "shortest_beat_us")]
    pub min_batch_window_us: usize,
    /// An `index.yaml` with the composite indexes that the cluster is created with.
    pub indexes: Option<PathBuf>,
    /// A file from `quorate cluster init`, which names the backup that the cluster is created with.
    pub restore_from: Option<PathBuf>,
    /// The peer address that others dial, if it is not `peer_listen` or the one in `founders`.
    pub advertise: Option<String>,
    /// The congestion control of the connections that carry votes.
    #[serde(default)]
    pub stream_congestion: Congestion,
    /// When votes are also sent over spare connections.
    #[serde(default)]
    pub stream_copies: Copies,
    /// A SOCKS5 proxy for all connections to other regions.
    pub wan_proxy: Option<SocketAddr>,
    /// Set only by `quorate demo`: the socket that the console's buttons talk to.
    pub demo_control: Option<PathBuf>,
    /// Where the freshness counter lives: in memory that outlives the process, but not the machine.
    #[serde(default = "shared_memory")]
    pub counter_dir: PathBuf,
    /// A second place for the freshness counter, which outlives a reboot and is never restored from a copy.
    ///
    /// With it a rebooted node needs no peer or operator, and a disk that was rolled back is always noticed. It is off
    /// because each batch of votes then takes a second sync, and a counter that is restored with the data would let an old
    /// disk vote. Set it with three regions, or where volumes can be rolled back. See
    /// journal/bugs/bug-261-a-reboot-beside-two-dark-regions-waits-for-an-operator.md.
    pub durable_counter_dir: Option<PathBuf>,
    /// The files for mutual TLS between nodes.
    pub tls: Option<TlsFiles>,
    /// TLS and tokens for clients.
    pub clients: Option<ClientSecurity>,
    /// What all nodes of the cluster have in common.
    pub cluster: ClusterConfig,
}

/// The `[cluster]` table of the configuration.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterConfig {
    /// The cluster's name.
    pub id: String,
    /// The regions' names. Their order gives them their numbers, so it never changes.
    pub regions: PerRegion<String>,
    /// The number of shards, which never changes.
    #[serde(default = "default_shards")]
    pub shards: u16,
    /// The number of partitions, which never changes. A node can use as many workers.
    #[serde(default = "default_partitions")]
    pub partitions: u16,
    /// Peer addresses at which to ask for the cluster.
    #[serde(default)]
    pub seeds: Vec<String>,
    /// The nodes that the cluster is created with. Afterwards they serve only as further seeds.
    #[serde(default)]
    pub founders: Vec<Founder>,
}

/// One of the nodes that a cluster is created with.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Founder {
    /// The node's name.
    pub name: String,
    /// The name of its region.
    pub region: String,
    /// Its peer address.
    pub address: String,
}

/// The `[clients]` table of the configuration.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClientSecurity {
    /// The certificate that the client port shows, in PEM format.
    pub cert: PathBuf,
    /// The certificate's private key.
    pub key: PathBuf,
    /// The first token of a new cluster. A cluster that has any token ignores it.
    pub root_token_hash: String,
    /// An admin token to add to the cluster, for an operator who has lost all others.
    pub recovery_token_hash: Option<String>,
}

/// A configuration file cannot be read, or has a mistake.
#[derive(Debug, thiserror::Error)]
#[error("cannot use the configuration in {}: {problem}", path.display())]
pub struct ConfigError {
    path: PathBuf,
    problem: String,
}

fn number<const N: usize>() -> usize {
    N
}

fn a_week() -> NonZeroUsize {
    NonZeroUsize::new(604_800).expect("it is not zero")
}

fn default_shards() -> u16 {
    Settings::default().shards
}

/// The number of partitions of a cluster whose configuration names none.
fn default_partitions() -> u16 {
    8
}

fn shared_memory() -> PathBuf {
    let shared = PathBuf::from("/dev/shm");
    if shared.is_dir() { shared } else { std::env::temp_dir() }
}

impl Config {
    /// Reads and checks a configuration file.
    pub fn load(path: &Path) -> Result<Config, ConfigError> {
        let fail = |problem| ConfigError { path: path.to_owned(), problem };
        let text = crate::read_text(path).map_err(|error| fail(error.to_string()))?;
        let config = Config::parse(&text, path.parent().unwrap_or(Path::new("."))).map_err(fail)?;
        Ok(Config { file: Some(path.to_owned()), ..config })
    }

    /// This configuration with the `seeds` and `founders` that its file has now. A node that cannot find the others
    /// may have no way to be found by them either, so it must notice when an operator corrects their addresses.
    pub(crate) async fn with_present_contacts(&self) -> Config {
        let (mut config, file) = (self.clone(), self.file.clone());
        if let Ok(Some(present)) = tokio::task::spawn_blocking(move || Config::load(&file?).ok()).await
            && present.cluster.id == self.cluster.id
        {
            (config.cluster.seeds, config.cluster.founders) =
                (present.cluster.seeds, present.cluster.founders);
        }
        config
    }

    /// Parses and checks a configuration. Relative paths in `text` are taken from `base`.
    pub fn parse(text: &str, base: &Path) -> Result<Config, String> {
        let mut config: Config = toml::from_str(text).map_err(|error| error.to_string())?;
        config.check()?;
        let tls = config.tls.iter_mut().flat_map(|tls| [&mut tls.ca, &mut tls.cert, &mut tls.key]);
        let tls =
            tls.chain(config.clients.iter_mut().flat_map(|clients| [&mut clients.cert, &mut clients.key]));
        let optional =
            config.indexes.iter_mut().chain(&mut config.restore_from).chain(&mut config.durable_counter_dir);
        for path in [&mut config.data, &mut config.counter_dir].into_iter().chain(optional).chain(tls) {
            *path = base.join(&*path);
        }
        let is_inside_data = |dir: &Path| is_inside(dir, &config.data);
        if is_inside_data(&config.counter_dir) {
            return Err(
                "`counter_dir` is inside `data`, so an old copy of the data folder would pass for the \
                        latest. Name a folder in memory, such as /dev/shm"
                    .into(),
            );
        }
        if config.durable_counter_dir.as_deref().is_some_and(is_inside_data) {
            return Err(
                "`durable_counter_dir` is inside `data`, so an old copy of the data folder would pass for \
                        the latest. Name a folder on a disk that is never restored from a copy"
                    .into(),
            );
        }
        Ok(config)
    }

    /// The backup that a new cluster is to begin with, if any.
    pub(crate) fn seed(&self) -> Result<Option<Seed>, String> {
        let Some(path) = &self.restore_from else { return Ok(self.seed.clone()) };
        let read = || Ok::<_, std::io::Error>(serde_json::from_str(&crate::read_text(path)?)?);
        read().map(Some).map_err(|error| format!("cannot use {}: {error}", path.display()))
    }

    /// For how long the node serves after SIGTERM. Common load balancers need up to 10 s to notice, and one that
    /// listens on loopback, or is the only node, seldom has any.
    pub fn stop_notice(&self) -> Duration {
        let is_alone = self.is_standalone || self.client_listen.ip().is_loopback();
        Duration::from_secs(self.stop_notice_s.unwrap_or(if is_alone { 0 } else { 15 }))
    }

    /// How many workers the node runs: one for each core unless `workers` says otherwise, and at most one for each
    /// partition.
    pub fn worker_count(&self) -> usize {
        let cores = || std::thread::available_parallelism().map_or(1, usize::from);
        self.workers.unwrap_or_else(cores).min(self.cluster.partitions.into())
    }

    /// The part of the cache that holds the reads which the workers have last answered.
    pub fn kept_reads_mib(&self) -> usize {
        self.cache_size_mib() / 16
    }

    /// The rest, which is the store's.
    pub fn store_cache_mib(&self) -> usize {
        self.cache_size_mib() - self.kept_reads_mib()
    }

    /// The size of the node's cache: `cache_mib`, or else an eighth of its memory.
    pub fn cache_size_mib(&self) -> usize {
        self.cache_mib.unwrap_or_else(|| crate::memory::cache_mib(self.memory().mib))
    }

    fn cached_group_count(&self) -> usize {
        self.cached_groups
            .unwrap_or_else(|| crate::memory::cached_groups(self.memory().mib, self.cache_size_mib()))
    }

    /// The node's memory: `memory_mib`, or else its part of the machine's or the cgroup's.
    pub fn memory(&self) -> quorate_admission::Memory {
        let mib =
            self.memory_mib.unwrap_or_else(|| quorate_turn::memory::available_mib() / self.nodes_on_machine);
        quorate_admission::Memory { mib }
    }

    pub(crate) fn worker_options(&self, me: NodeId) -> quorate_worker::Options {
        let protocol = self.settings();
        let [shortest, longest] = [self.min_batch_window_us, self.max_batch_window_us]
            .map(|micros| Duration::from_micros(micros as u64));
        let (memory, usual) = (self.memory(), quorate_admission::Settings::default());
        quorate_worker::Options {
            me,
            partitions: self.cluster.partitions,
            admission: quorate_admission::Settings {
                memory,
                max_requests: self.max_requests.unwrap_or(memory.part_of(usual.max_requests)),
                max_request_bytes: self.max_request_mib.map(|mib| mib << 20),
                workers: self.worker_count(),
                catch_up_window: protocol.catch_up_window,
                demand_window: protocol.demand_window,
            },
            protocol,
            min_workers: self.min_workers,
            copies: self.stream_copies,
            batch_window: shortest..=longest,
        }
    }

    pub(crate) fn transport_options(&self) -> quorate_transport::Options {
        let ClusterConfig { id, regions, shards, partitions, .. } = &self.cluster;
        quorate_transport::Options {
            name: self.name.clone(),
            region: self
                .cluster
                .region_id(&self.region)
                .expect("the region was checked when the file was read"),
            addresses: self.own_addresses(),
            shape: Shape {
                id: id.clone(),
                regions: regions.to_vec(),
                shards: *shards,
                partitions: *partitions,
            },
            proxy: self.wan_proxy,
            stream_congestion: self.stream_congestion,
            tls: self.tls.clone(),
        }
    }

    /// The address at which gateways reach this node. If it listens on every interface, and advertises no address, the
    /// host is that of its peer address.
    pub fn client_address(&self) -> String {
        let beside_peers = || {
            let peer = self
                .own_addresses()
                .into_iter()
                .next()
                .filter(|_| self.client_listen.ip().is_unspecified())?;
            Some(format!("{}:{}", peer.rsplit_once(':')?.0, self.client_listen.port()))
        };
        self.client_advertise.clone().or_else(beside_peers).unwrap_or_else(|| self.client_listen.to_string())
    }

    /// The peer addresses at which this node expects to be reachable, the likelier first.
    pub(crate) fn own_addresses(&self) -> Vec<String> {
        if let Some(address) = &self.advertise {
            return vec![address.clone()];
        }
        let as_founder = self.cluster.founders.iter().find(|founder| founder.name == self.name);
        let listens_at = (!self.peer_listen.ip().is_unspecified()).then(|| self.peer_listen.to_string());
        let addresses = [as_founder.map(|it| it.address.clone()), listens_at];
        let mut addresses: Vec<String> = addresses.into_iter().flatten().collect();
        addresses.dedup();
        addresses
    }

    /// Where to ask for the cluster: the seeds, and then the other founders, those of this node's
    /// own region first. A founder's address comes with its region.
    pub(crate) fn contacts(&self) -> Vec<(String, Option<RegionId>)> {
        let mut founders: Vec<_> = self.cluster.founders.iter().filter(|it| it.name != self.name).collect();
        founders.sort_by_key(|founder| founder.region != self.region);
        let founders =
            founders.iter().map(|it| (it.address.clone(), self.cluster.region_id(&it.region).ok()));
        self.cluster.seeds.iter().map(|seed| (seed.clone(), None)).chain(founders).collect()
    }

    pub(crate) fn settings(&self) -> Settings {
        let usual = Settings::default();
        Settings {
            quorum: self.cluster.quorum(),
            catch_up_window: self.catch_up_window.unwrap_or(usual.catch_up_window),
            demand_window: self.demand_window.map_or(usual.demand_window, usize::from),
            pipeline: self.pipeline.map_or(usual.pipeline, |slots| slots as u64),
            batch: self.batch.unwrap_or(usual.batch),
            shards: self.cluster.shards,
            lease_policy: self.readers,
            trusts_own_clock: self.trust_own_clock,
            cached_groups: self.cached_group_count(),
            catch_up_budget: self
                .catch_up_mbit
                .map_or(u64::MAX, |mbit| (mbit as u64).saturating_mul(125_000)),
            ..usual
        }
    }

    fn check(&self) -> Result<(), String> {
        check_name("name", &self.name)?;
        self.advertise.as_deref().map_or(Ok(()), check_address)?;
        self.client_advertise.as_deref().map_or(Ok(()), check_address)?;
        self.cluster.check()?;
        self.cluster.region_id(&self.region)?;
        let sizes = [
            ("workers", self.workers.unwrap_or(1), 1024),
            ("min_workers", self.min_workers, 1024),
            ("max_batch_window_us", self.max_batch_window_us.max(1), 10_000),
            ("min_batch_window_us", self.min_batch_window_us.max(1), 10_000),
            ("pipeline", self.pipeline.unwrap_or(1), 1024),
            ("batch", self.batch.unwrap_or(1), 4096),
            ("nodes_on_machine", self.nodes_on_machine, 1 << 16),
            ("cache_mib", self.cache_mib.unwrap_or(1), 1 << 24),
            ("memory_mib", self.memory_mib.unwrap_or(1), 1 << 27),
            ("max_requests", self.max_requests.unwrap_or(1), 1 << 24),
            ("max_request_mib", self.max_request_mib.unwrap_or(1), 1 << 20),
        ];
        if let Some((field, _, most)) = sizes.iter().find(|(_, size, most)| !(1..=*most).contains(size)) {
            return Err(format!("`{field}` must be from 1 to {most}"));
        }
        if self.disk_reserve_percent > 50 {
            return Err("`disk_reserve_percent` must be from 0 to 50".into());
        }
        match self.cluster.founders.iter().find(|founder| founder.name == self.name) {
            Some(founder) if founder.region != self.region => Err(format!(
                "`region` is {}, but `founders` puts this node in {}",
                self.region, founder.region
            )),
            None if self.cluster.seeds.is_empty() && self.cluster.founders.is_empty() => {
                Err("the cluster has neither `founders` nor `seeds`, so this node cannot find it".into())
            }
            _ => Ok(()),
        }
    }
}

impl ClusterConfig {
    /// How many regions the cluster has.
    pub fn quorum(&self) -> Quorum {
        self.regions.quorum()
    }

    /// The number of the region with this name.
    pub fn region_id(&self, name: &str) -> Result<RegionId, String> {
        let id = self.quorum().regions().find(|id| self.regions[id.index()] == name);
        id.ok_or_else(|| format!("{name} is not one of the regions ({})", self.regions.join(", ")))
    }

    fn check(&self) -> Result<(), String> {
        check_name("the cluster's id", &self.id)?;
        self.regions.iter().try_for_each(|region| check_name("a region's name", region))?;
        if self.regions.iter().collect::<BTreeSet<_>>().len() < self.quorum().count() {
            return Err("each region needs a name of its own".into());
        }
        if !(1..=MAX_SHARDS).contains(&self.shards) {
            return Err(format!("`shards` must be from 1 to {MAX_SHARDS}"));
        }
        if !(1..=MAX_PARTITIONS).contains(&self.partitions) {
            return Err(format!("`partitions` must be from 1 to {MAX_PARTITIONS}"));
        }
        self.seeds.iter().try_for_each(|seed| check_address(seed))?;
        if self.quorum() == Quorum::ONE && self.founders.len() > 1 {
            return Err(quorate_cluster::ONE_NODE_ONLY.into());
        }
        let mut seen = BTreeSet::new();
        for founder in &self.founders {
            check_name("a founder's name", &founder.name)?;
            check_address(&founder.address)?;
            self.region_id(&founder.region)?;
            if let Some(twice) =
                [&founder.name, &founder.address].into_iter().find(|word| !seen.insert(word.to_lowercase()))
            {
                return Err(format!("{twice} is in `founders` twice"));
            }
        }
        let has_founder = |region: &&String| self.founders.iter().any(|founder| founder.region == **region);
        match self.regions.iter().find(|region| !has_founder(region)) {
            Some(region) if !self.founders.is_empty() => Err(format!("{region} has no founder")),
            _ => Ok(()),
        }
    }
}

/// Whether `dir` is in `folder` under any name, such as that of a second mount.
fn is_inside(dir: &Path, folder: &Path) -> bool {
    let identity = |path: &Path| path.metadata().ok().map(|about| (about.dev(), about.ino()));
    let is_same = |above: &Path| identity(above).is_some_and(|it| Some(it) == identity(folder));
    let reached = resolved(dir);
    dir.starts_with(folder) || reached.starts_with(resolved(folder)) || reached.ancestors().any(is_same)
}

/// Where `path` leads, through links and `..`, also if its last folders have yet to be made.
fn resolved(path: &Path) -> PathBuf {
    let mut reached = PathBuf::new();
    for step in std::path::absolute(path).as_deref().unwrap_or(path).components() {
        match step {
            Component::ParentDir => _ = reached.pop(),
            step => reached.push(step),
        }
        reached = reached.canonicalize().unwrap_or(reached);
    }
    reached
}

#[cfg(test)]
mod tests {
    use super::*;

    const EXAMPLE: &str = include_str!("../../../docs/node.example.toml");

    #[test]
    fn the_example_is_valid() {
        let config = Config::parse(EXAMPLE, Path::new("/etc/quorate")).unwrap();
        assert_eq!(config.data, Path::new("/etc/quorate/data/us-east-0"));
    }

    #[test]
    fn a_node_beyond_loopback_gives_notice_of_its_stop_by_default() {
        let mut config = Config::parse(EXAMPLE, Path::new("/etc/quorate")).unwrap();
        config.stop_notice_s = None;
        assert_eq!(config.stop_notice(), Duration::ZERO);
        config.client_listen = "10.0.0.1:8081".parse().unwrap();
        assert_eq!(config.stop_notice(), Duration::from_secs(15));
    }

    #[test]
    fn mistakes_are_named() {
        for (from, to, complaint) in [
            ("shards = 256", "shards = 0", "`shards`"),
            ("\"/dev/shm\"", "\"data/us-east-0/counter\"", "inside `data`"),
            (
                "# durable_counter_dir = \"/var/lib/quorate-counter",
                "durable_counter_dir = \"data/us-east-0/x",
                "inside `data`",
            ),
            ("shards = 256", "shard = 256", "unknown field"),
            ("\nregion = \"us-east\"", "\nregion = \"mars\"", "mars is not one of"),
            ("\nregion = \"us-east\"", "\nregion = \"us-west\"", "puts this node in"),
            ("region = \"eu-east\"", "region = \"eu-west\"", "eu-east has no founder"),
            ("127.0.0.1:9085", "127.0.0.1:9084", "twice"),
            ("127.0.0.1:9085", "somewhere", "host:port"),
            ("example-5c1f09d2", "../x", "the cluster's id"),
        ] {
            let problem = Config::parse(&EXAMPLE.replace(from, to), Path::new(".")).unwrap_err();
            assert!(problem.contains(complaint), "{problem}");
        }
    }
}
