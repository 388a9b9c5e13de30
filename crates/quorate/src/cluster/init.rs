//! `quorate cluster init`

use std::collections::BTreeSet;
use std::fs;
use std::io::Write;
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use quorate_call::Hash;
use quorate_node::{Config, Founder, Quorum, issue_certificate};
use toml::toml;

use crate::cert::DEFAULT_DAYS;
use crate::output::{say, write_file};

/// The file that names the backup which the founders begin with.
const SEED: &str = "restore.json";

/// Write the configuration files and certificates of a new cluster's first nodes
#[derive(clap::Args)]
pub struct Args {
    /// At least one node in each of 3, 5 or 7 regions, or a single node. The ports are 9081 and 8081 unless given
    #[arg(required = true, value_name = "REGION=HOST[:PEER_PORT[:CLIENT_PORT]]", value_parser = parse_machine)]
    machines: Vec<Machine>,
    /// The folder to make. Each node needs its own files from it, in the same layout
    #[arg(long, value_name = "DIR", default_value = "quorate-cluster")]
    out: PathBuf,
    /// Fixed for ever. Allow 10 or more for each node that a region may ever have. The default suits 200
    #[arg(long, default_value_t = 2048)]
    shards: u16,
    /// Fixed for ever. A node runs at most one worker for each, and only as many as its load needs. The default suits
    /// machines like this one
    #[arg(long, default_value_t = partitions_for(std::thread::available_parallelism().map_or(1, usize::from)))]
    partitions: u16,
    /// Composite indexes, in Datastore's index.yaml format
    #[arg(long, value_name = "FILE")]
    indexes: Option<PathBuf>,
    /// No TLS between nodes: anybody who can reach a peer port can read and change all data
    #[arg(long)]
    no_tls: bool,
    /// No TLS or tokens for clients, as when all nodes are on loopback: anybody who can reach a client
    /// port can read and change all data
    #[arg(long)]
    open_clients: bool,
    #[command(flatten)]
    restore: crate::operator::backup::RestoreFrom,
    /// TLS and tokens for clients even if all nodes are on loopback
    #[arg(long, conflicts_with_all = ["no_tls", "open_clients"])]
    secure: bool,
}

#[derive(Clone)]
pub struct Machine {
    pub region: String,
    host: String,
    peer_port: u16,
    client_port: u16,
}

impl Machine {
    pub fn bare_host(&self) -> &str {
        self.host.trim_matches(['[', ']'])
    }

    pub fn peer_address(&self) -> String {
        format!("{}:{}", self.host, self.peer_port)
    }

    fn addresses(&self) -> [String; 2] {
        [self.peer_address(), format!("{}:{}", self.host, self.client_port)]
    }

    /// Fails if one of its addresses is among these, however that is spelt.
    pub fn check_apart_from(&self, taken: impl Iterator<Item = String>) -> Result<()> {
        let own = BTreeSet::from_iter(self.addresses().iter().flat_map(|it| spellings(it)));
        for address in taken {
            ensure!(
                own.is_disjoint(&spellings(&address)),
                "another node has the address {address}. Nothing was written"
            );
        }
        Ok(())
    }

    /// Fills in all of a node's file that follows from its name and its machine.
    pub fn place(&self, name: &str, config: &mut toml::Table) {
        config.extend(toml! {
            name = name
            data = (format!("data/{name}"))
            client_listen = (SocketAddr::new(self.listen_ip(), self.client_port).to_string())
            peer_listen = (SocketAddr::new(self.listen_ip(), self.peer_port).to_string())
        });
        if !config.contains_key("clients") && self.bare_host().parse::<IpAddr>().is_err() {
            config.extend(toml! { client_hosts = [(self.bare_host())] });
        }
        for side in ["tls", "clients"] {
            if let Some(toml::Value::Table(files)) = config.get_mut(side) {
                files.extend(toml! {
                    cert = (format!("certs/{name}.pem"))
                    key = (format!("certs/{name}.key"))
                });
            }
        }
    }

    fn listen_ip(&self) -> IpAddr {
        self.bare_host().parse().unwrap_or(IpAddr::from([0; 4]))
    }
}

/// An address, and those that it resolves to. A machine that does not exist yet has only its name.
fn spellings(address: &str) -> BTreeSet<String> {
    let resolved = address.to_socket_addrs().into_iter().flatten();
    let resolved = resolved.map(|it| SocketAddr::new(it.ip().to_canonical(), it.port()).to_string());
    resolved.chain([address.to_lowercase().replace(".:", ":")]).collect()
}

pub fn parse_machine(text: &str) -> Result<Machine> {
    let (region, address) = text.split_once('=').context("write it as REGION=HOST")?;
    let host_end =
        address.find(']').map_or(address.find(':').unwrap_or(address.len()), |bracket| bracket + 1);
    let (host, ports) = address.split_at(host_end);
    let mut ports =
        ports.split(':').skip(1).map(|port| port.parse().context("a port is a number up to 65535"));
    let (peer_port, client_port) = (ports.next().unwrap_or(Ok(9081))?, ports.next().unwrap_or(Ok(8081))?);
    Ok(Machine { region: region.into(), host: host.into(), peer_port, client_port })
}

pub fn run(args: &Args) -> Result<()> {
    let out = &args.out;
    let is_unused = fs::read_dir(out).map_or(true, |mut files| files.next().is_none());
    ensure!(
        is_unused,
        "{} is not empty, and may describe a cluster that exists. Choose another --out",
        out.display()
    );
    let id = format!("q{:016x}", rand::random::<u64>());
    let (regions, founders) = name_founders(&args.machines);
    let quorum = Quorum::try_from(regions.len())
        .map_err(|why| anyhow!("these nodes are in {} regions, but {why}", regions.len()))?;
    let indexes = args.indexes.as_ref().map(|path| read_indexes(path)).transpose()?;
    let restore = args.restore.seed()?;
    let seed = restore.as_ref().map(serde_json::to_string).transpose()?;

    let cluster = toml! {
        id = (id.as_str())
        regions = regions
        shards = (args.shards)
        partitions = (args.partitions)
        founders = (toml::Value::try_from(&founders)?)
    };
    let exposed = args.machines.iter().any(|machine| !machine.listen_ip().is_loopback());
    let root = ((exposed || args.secure) && !args.no_tls && !args.open_clients).then(Hash::draw);
    let files = founders.iter().zip(&args.machines).map(|(founder, machine)| {
        let mut config = configure(args, founder, machine, cluster.clone(), root.as_ref().map(|root| root.1));
        config.extend(seed.as_ref().map(|_| ("restore_from".into(), SEED.into())));
        let text = config.to_string();
        Config::parse(&text, out).map(|_| (&founder.name, machine, text)).map_err(|problem| anyhow!(problem))
    });
    let files = files.collect::<Result<Vec<_>>>()?;

    fs::create_dir_all(out).with_context(|| format!("cannot make {}", out.display()))?;
    indexes.map(|text| write_file(&out.join("index.yaml"), text)).transpose()?;
    seed.as_ref().map(|seed| write_file(&out.join(SEED), seed)).transpose()?;
    say!("Cluster {id}. Start these, each on its machine:")?;
    let insecure = if exposed && root.is_none() { " --insecure" } else { "" };
    if !args.no_tls {
        quorate_node::create_authority(&out.join("certs"), &id)?;
    }
    for (name, machine, text) in files {
        let path = out.join(format!("{name}.toml"));
        write_file(&path, text)?;
        if !args.no_tls {
            issue_certificate(&out.join("certs"), &id, name, &[machine.bare_host().into()], DEFAULT_DAYS)?;
        }
        say!("  quorate node --config {}{insecure}", path.display())?;
    }
    say!("Then create the cluster, once, from any one of those machines:")?;
    say!("  quorate cluster create --config {}", out.join(format!("{}.toml", founders[0].name)).display())?;
    if !args.no_tls {
        say!("Keep {} off the nodes: it admits new members.", out.join("certs/ca.key").display())?;
    }
    if let Some(restore) = restore {
        say!("Each node then reads its part of the backup that {} names.", out.join(SEED).display())?;
        if restore.origin.label.key_check.is_some() {
            say!("For that, each needs the backup's key in the file backup.key, beside its configuration.")?;
        }
        if restore.location.url.starts_with("s3:") {
            say!(
                "Each needs the store's AWS_ variables in the file backup.env beside its configuration, or in its environment."
            )?;
        }
    }
    if quorum == Quorum::THREE {
        say!(
            "With three regions, a reboot while one is dark stops the cluster, unless each file sets `durable_counter_dir`."
        )?;
    }
    if let Some((secret, _)) = root {
        let path = out.join("root.token");
        let mut file = fs::File::options().write(true).create_new(true).mode(0o600).open(&path)?;
        writeln!(file, "{secret}").and_then(|()| file.sync_all())?;
        say!("Keep {} off the nodes: it may do anything, such as `quorate token create`.", path.display())?;
    }
    Ok(())
}

/// Workers take about half of a full node's cores. A power of two folds evenly, and eight leave room to grow.
fn partitions_for(cores: usize) -> u16 {
    cores.div_ceil(2).next_power_of_two().clamp(8, 64) as u16
}

fn read_indexes(path: &Path) -> Result<String> {
    let text = quorate_node::read_text(path).with_context(|| format!("cannot read {}", path.display()))?;
    quorate_entity::Catalog::from_yaml(&text).with_context(|| format!("cannot use {}", path.display()))?;
    Ok(text)
}

fn name_founders(machines: &[Machine]) -> (Vec<String>, Vec<Founder>) {
    let (mut regions, mut founders) = (Vec::new(), Vec::<Founder>::new());
    for machine @ Machine { region, .. } in machines {
        let number = founders.iter().filter(|founder| founder.region == *region).count() + 1;
        regions.extend((number == 1).then(|| region.clone()));
        let (name, address) = (format!("{region}-{number}"), machine.peer_address());
        founders.push(Founder { name, region: region.clone(), address });
    }
    (regions, founders)
}

fn configure(
    args: &Args,
    founder: &Founder,
    machine: &Machine,
    cluster: toml::Table,
    root: Option<Hash>,
) -> toml::Table {
    let mut config = toml! {
        region = (founder.region.as_str())
        cluster = cluster
    };
    if args.indexes.is_some() {
        config.extend(toml! { indexes = "index.yaml" });
    }
    if !args.no_tls {
        config.extend(toml! { tls = { ca = "certs/ca.pem" } });
    }
    if let Some(root) = root {
        config.extend(toml! { clients = { root_token_hash = (root.to_hex()) } });
    }
    machine.place(&founder.name, &mut config);
    config
}
