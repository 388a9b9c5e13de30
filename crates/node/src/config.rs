//! A node's configuration file. `docs/node.example.toml` explains every field.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::time::Duration;

use quorate_protocol::{LeasePolicy, NodeId, REGIONS, RegionId, Settings};
use quorate_transport::{Congestion, Copies, Shape, TlsFiles, check_address, check_name};
use serde::{Deserialize, Serialize};

const MAX_SHARDS: u16 = 16384;
const MAX_PARTITIONS: u16 = 64;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    pub name: String,
    pub region: String,
    pub data: PathBuf,
    pub client_listen: SocketAddr,
    /// The host names under which a node without tokens answers HTTP, besides addresses and local names.
    #[serde(default)]
    pub client_hosts: Vec<String>,
    pub peer_listen: SocketAddr,
    #[serde(default)]
    pub readers: LeasePolicy,
    #[serde(default)]
    pub optimistic_reads: bool,
    #[serde(default = "number::<600>")]
    pub catch_up_mbit: usize,
    pub catch_up_window: Option<usize>,
    pub demand_window: Option<NonZeroUsize>,
    pub pipeline: Option<usize>,
    pub batch: Option<usize>,
    #[serde(default = "number::<512>")]
    pub cache_mib: usize,
    #[serde(default = "number::<131_072>")]
    pub cached_groups: usize,
    #[serde(default = "number::<8192>")]
    pub max_requests: usize,
    #[serde(default = "number::<256>")]
    pub max_request_mib: usize,
    #[serde(default = "number::<1800>")]
    pub rebuild_after_s: usize,
    /// The period in which the scrubber reads the whole store once. Zero turns it off.
    #[serde(default = "number::<604_800>")]
    pub scrub_every_s: usize,
    #[serde(alias = "threads")]
    pub workers: Option<usize>,
    #[serde(default = "number::<2000>", alias = "longest_beat_us")]
    pub max_batch_window_us: usize,
    #[serde(default, alias = "shortest_beat_us")]
    pub min_batch_window_us: usize,
    pub indexes: Option<PathBuf>,
    pub advertise: Option<String>,
    #[serde(default)]
    pub stream_congestion: Congestion,
    #[serde(default)]
    pub stream_copies: Copies,
    pub wan_proxy: Option<SocketAddr>,
    /// Set only by `quorate demo`: the socket that the console's buttons talk to.
    pub demo_control: Option<PathBuf>,
    #[serde(default = "shared_memory")]
    pub counter_dir: PathBuf,
    pub tls: Option<TlsFiles>,
    pub clients: Option<ClientSecurity>,
    pub cluster: ClusterConfig,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClusterConfig {
    pub id: String,
    pub regions: [String; REGIONS],
    #[serde(default = "default_shards")]
    pub shards: u16,
    #[serde(default = "default_partitions")]
    pub partitions: u16,
    #[serde(default)]
    pub seeds: Vec<String>,
    #[serde(default)]
    pub founders: Vec<Founder>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Founder {
    pub name: String,
    pub region: String,
    pub address: String,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ClientSecurity {
    pub cert: PathBuf,
    pub key: PathBuf,
    /// The first token of a new cluster. A cluster that has any token ignores it.
    pub root_token_hash: String,
    /// An admin token to add to the cluster, for an operator who has lost all others.
    pub recovery_token_hash: Option<String>,
}

#[derive(Debug, thiserror::Error)]
#[error("cannot use the configuration in {}: {problem}", path.display())]
pub struct ConfigError {
    path: PathBuf,
    problem: String,
}

fn number<const N: usize>() -> usize {
    N
}

fn default_shards() -> u16 {
    Settings::default().shards
}

/// The number of partitions of a cluster whose configuration names none.
pub fn default_partitions() -> u16 {
    8
}

fn shared_memory() -> PathBuf {
    let shared = PathBuf::from("/dev/shm");
    if shared.is_dir() { shared } else { std::env::temp_dir() }
}

impl Config {
    pub fn load(path: &Path) -> Result<Config, ConfigError> {
        let fail = |problem| ConfigError { path: path.to_owned(), problem };
        let text = std::fs::read_to_string(path).map_err(|error| fail(error.to_string()))?;
        Config::parse(&text, path.parent().unwrap_or(Path::new("."))).map_err(fail)
    }

    /// Relative paths in `text` are taken from `base`.
    pub fn parse(text: &str, base: &Path) -> Result<Config, String> {
        let mut config: Config = toml::from_str(text).map_err(|error| error.to_string())?;
        config.check()?;
        let tls = config.tls.iter_mut().flat_map(|tls| [&mut tls.ca, &mut tls.cert, &mut tls.key]);
        let tls =
            tls.chain(config.clients.iter_mut().flat_map(|clients| [&mut clients.cert, &mut clients.key]));
        for path in
            [&mut config.data, &mut config.counter_dir].into_iter().chain(&mut config.indexes).chain(tls)
        {
            *path = base.join(&*path);
        }
        if config.counter_dir.starts_with(&config.data) {
            return Err(
                "`counter_dir` is inside `data`, so an old copy of the data folder would pass for the \
                        latest. Name a folder in memory, such as /dev/shm"
                    .into(),
            );
        }
        Ok(config)
    }

    /// How many workers the node runs: one for each core unless `workers` says otherwise, and at most one for each
    /// partition.
    pub fn worker_count(&self) -> usize {
        let cores = || std::thread::available_parallelism().map_or(1, usize::from);
        self.workers.unwrap_or_else(cores).min(self.cluster.partitions.into())
    }

    pub(crate) fn worker_options(&self, me: NodeId) -> quorate_worker::Options {
        let protocol = self.settings();
        let [shortest, longest] = [self.min_batch_window_us, self.max_batch_window_us]
            .map(|micros| Duration::from_micros(micros as u64));
        quorate_worker::Options {
            me,
            partitions: self.cluster.partitions,
            admission: quorate_admission::Settings {
                max_requests: self.max_requests,
                max_request_bytes: self.max_request_mib << 20,
                workers: self.worker_count(),
                catch_up_window: protocol.catch_up_window,
                demand_window: protocol.demand_window,
            },
            protocol,
            optimistic_reads: self.optimistic_reads,
            copies: self.stream_copies,
            batch_window: shortest..=longest,
        }
    }

    pub(crate) fn transport_options(&self) -> quorate_transport::Options {
        let ClusterConfig { id, regions, shards, partitions, .. } = &self.cluster;
        quorate_transport::Options {
            name: self.name.clone(),
            region: self.cluster.seat(&self.region).expect("the region was checked when the file was read"),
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
        let founders = founders.iter().map(|it| (it.address.clone(), self.cluster.seat(&it.region).ok()));
        self.cluster.seeds.iter().map(|seed| (seed.clone(), None)).chain(founders).collect()
    }

    pub(crate) fn settings(&self) -> Settings {
        let usual = Settings::default();
        Settings {
            catch_up_window: self.catch_up_window.unwrap_or(usual.catch_up_window),
            demand_window: self.demand_window.map_or(usual.demand_window, usize::from),
            pipeline: self.pipeline.map_or(usual.pipeline, |slots| slots as u64),
            batch: self.batch.unwrap_or(usual.batch),
            shards: self.cluster.shards,
            lease_policy: self.readers,
            cached_groups: self.cached_groups,
            catch_up_budget: (self.catch_up_mbit as u64).saturating_mul(125_000),
            ..usual
        }
    }

    fn check(&self) -> Result<(), String> {
        check_name("name", &self.name)?;
        self.advertise.as_deref().map_or(Ok(()), check_address)?;
        self.cluster.check()?;
        self.cluster.seat(&self.region)?;
        let sizes = [
            ("workers", self.workers.unwrap_or(1), 1024),
            ("max_batch_window_us", self.max_batch_window_us.max(1), 10_000),
            ("min_batch_window_us", self.min_batch_window_us.max(1), 10_000),
            ("pipeline", self.pipeline.unwrap_or(1), 1024),
            ("batch", self.batch.unwrap_or(1), 4096),
            ("cache_mib", self.cache_mib, 1 << 24),
            ("max_requests", self.max_requests, 1 << 24),
            ("max_request_mib", self.max_request_mib, 1 << 20),
        ];
        if let Some((field, _, most)) = sizes.iter().find(|(_, size, most)| !(1..=*most).contains(size)) {
            return Err(format!("`{field}` must be from 1 to {most}"));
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
    /// The seat of the region with this name.
    pub fn seat(&self, region: &str) -> Result<RegionId, String> {
        let seat = RegionId::ALL.into_iter().find(|seat| self.regions[seat.index()] == region);
        seat.ok_or_else(|| format!("{region} is not one of the regions ({})", self.regions.join(", ")))
    }

    fn check(&self) -> Result<(), String> {
        check_name("the cluster's id", &self.id)?;
        self.regions.iter().try_for_each(|region| check_name("a region's name", region))?;
        if self.regions.iter().collect::<BTreeSet<_>>().len() < REGIONS {
            return Err("the five regions need five different names".into());
        }
        if !(1..=MAX_SHARDS).contains(&self.shards) {
            return Err(format!("`shards` must be from 1 to {MAX_SHARDS}"));
        }
        if !(1..=MAX_PARTITIONS).contains(&self.partitions) {
            return Err(format!("`partitions` must be from 1 to {MAX_PARTITIONS}"));
        }
        self.seeds.iter().try_for_each(|seed| check_address(seed))?;
        let mut seen = BTreeSet::new();
        for founder in &self.founders {
            check_name("a founder's name", &founder.name)?;
            check_address(&founder.address)?;
            self.seat(&founder.region)?;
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
    fn mistakes_are_named() {
        for (from, to, complaint) in [
            ("shards = 256", "shards = 0", "`shards`"),
            ("\"/dev/shm\"", "\"data/us-east-0/counter\"", "inside `data`"),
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
