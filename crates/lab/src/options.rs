//! How a demo is set up.

use std::ffi::OsString;
use std::path::{Path, PathBuf};

/// The folder of a demo for which none is named.
pub const DEFAULT_DIR: &str = "demo-data";

/// The flags of `quorate demo`. One that is left out has the node's own default.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct DemoOptions {
    /// Where data, configuration files, logs and cluster.json go
    #[arg(long, default_value = DEFAULT_DIR)]
    pub dir: PathBuf,
    /// Nodes take clients on 127.0.0.1, ports FIRST, FIRST+1, ...; no other port is used. 0 picks
    /// free ones [default: as last time, at first 8081]
    #[arg(long, value_name = "FIRST")]
    pub port: Option<u16>,
    /// The number of regions: 3 in America, 5 with Europe, or 7. Fixed when DIR is created [default: 5]
    #[arg(id = "region_count", long = "regions", value_name = "N", value_parser = parse_regions)]
    pub regions: Option<usize>,
    /// Nodes in each region. Fixed when DIR is created [default: 1]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=200))]
    pub nodes_per_region: Option<u16>,
    /// Also start a gateway in each region, on the ports after the nodes'
    #[arg(long, overrides_with = "gateways")]
    pub gateways: bool,
    /// Start its gateways, if it has any, with --provisional-reads
    // The gateway's own flag says what that gains, why it is off, and when to turn it on. See
    // journal/transactions/provisional-reads.md.
    #[arg(long)]
    pub provisional_reads: bool,
    /// Which regions may answer a group's current reads without a WAN message [default: adaptive]
    // `LeasePolicy` says what each gains, and when to choose it. See journal/protocol/readers.md.
    #[arg(long, value_name = "POLICY", value_parser = ["adaptive", "all", "none"])]
    pub readers: Option<String>,
    /// TLS between nodes, and TLS and tokens for clients, who find what they need in DIR/certs/ca.pem and
    /// DIR/root.token. It stays on for this DIR
    #[arg(long)]
    pub secure: bool,
    /// Composite indexes to create the cluster with, in Datastore's index.yaml format. Later, use
    /// `quorate index` [default: those of `quorate bench mail`]
    #[arg(long, value_name = "FILE")]
    pub indexes: Option<PathBuf>,
    /// The number of shards. Fixed when DIR is created [default: 256, or 10 for each node of a region]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=16384))]
    pub shards: Option<u32>,
    /// The number of partitions, and so the most workers that a node can use. Fixed when DIR is created
    /// [default: as many as this machine's cores allow, from 1 to 8]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=64))]
    pub partitions: Option<u32>,
    /// WAN bandwidth that a node may use to catch up, in Mbit/s [default: what its links have to spare]
    // This sets `Config::catch_up_mbit`, which says when that helps. See journal/protocol/coming-back.md.
    #[arg(long, value_name = "MBIT")]
    pub catch_up_budget: Option<u32>,
    /// Any other line of the nodes' configuration file, such as `cache_mib=64`. May be repeated
    #[arg(long = "set", value_name = "KEY=VALUE")]
    pub settings: Vec<String>,
    /// Go on with the data that DIR holds, although it is a copy or most of its disks have been lost
    #[arg(long)]
    pub salvage: bool,
    /// With --salvage: go on honouring its tokens, although their revocations may have been lost
    #[arg(long, requires = "salvage")]
    pub keep_tokens: bool,
    /// The contents of the file that names the backup to create the cluster from.
    #[arg(skip)]
    pub seed: Option<String>,
    /// The file with the backup's key; by default `backup.key` in `dir`.
    #[arg(skip)]
    pub backup_key_file: Option<PathBuf>,
    /// The `quorate` binary that the nodes run; by default this process's own.
    #[arg(skip)]
    pub binary: Option<PathBuf>,
    /// Added to the nodes' environment: (node name, variable, value).
    #[arg(skip)]
    pub environment: Vec<(String, OsString, OsString)>,
}

fn parse_regions(text: &str) -> Result<usize, String> {
    match text.parse() {
        Ok(count @ (3 | 5 | 7)) => Ok(count),
        Ok(count @ (2 | 4 | 6)) => {
            Err(format!("{count} regions survive no more failures than {}. Use 3, 5 or 7", count - 1))
        }
        _ => Err("a demo has 3, 5 or 7 regions. For a single node, run `quorate serve`".into()),
    }
}

impl DemoOptions {
    /// The variables that have all nodes share one pair of files with the backup's secrets, by default in the demo's folder.
    pub(crate) fn backup_files(&self, dir: &Path) -> [(&'static str, PathBuf); 2] {
        let credentials = "QUORATE_BACKUP_CREDENTIALS_FILE";
        [
            ("QUORATE_BACKUP_KEY_FILE", self.backup_key_file.clone().unwrap_or(dir.join("backup.key"))),
            (credentials, std::env::var_os(credentials).map_or(dir.join("backup.env"), PathBuf::from)),
        ]
    }

    /// One node a region in `dir`, on free ports.
    pub fn new(dir: impl Into<PathBuf>) -> Self {
        Self { dir: dir.into(), port: Some(0), ..Self::default() }
    }
}
