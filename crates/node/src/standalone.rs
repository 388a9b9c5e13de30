//! The node of `quorate serve`. It is a whole cluster, which it creates by itself. It has no file, and no port for peers.

use std::net::SocketAddr;
use std::path::Path;

use quorate_storage::NOWHERE;

use crate::Config;

/// Every folder of `quorate serve` is bound to these names and to the `[cluster]` table, so they must never change.
const SETTINGS: &str = r#"
name = "local-1"
region = "local"
data = "data"
client_listen = "127.0.0.1:8081"
peer_listen = "127.0.0.1:0"
# The window lets a commit's steps wait, which goes unnoticed only beside a round trip between regions.
max_batch_window_us = 0

[cluster]
id = "serve"
regions = ["local"]
shards = 16
partitions = 8
founders = [{ name = "local-1", region = "local", address = "nowhere.invalid:9081" }]
"#;

/// Tests make few calls at a time, and many of them may run on one machine.
const WORKERS_IN_MEMORY: usize = 1;
const CACHE_MIB_IN_MEMORY: usize = 128;

impl Config {
    /// The configuration of a node that keeps its data in `dir`, or else only in memory.
    pub fn standalone(dir: Option<&Path>, client_listen: Option<SocketAddr>) -> Config {
        let usual: Config = toml::from_str(SETTINGS).expect("the settings are valid");
        let client_listen = client_listen.unwrap_or(usual.client_listen);
        let usual = Config { is_standalone: true, client_listen, ..usual };
        match dir {
            Some(dir) => Config { data: dir.into(), ..usual },
            None => Config {
                data: NOWHERE.into(),
                workers: Some(WORKERS_IN_MEMORY),
                cache_mib: Some(CACHE_MIB_IN_MEMORY),
                scrub_every_s: 0,
                ..usual
            },
        }
    }

    /// Whether all data ends with the process.
    pub fn is_in_memory(&self) -> bool {
        self.is_standalone && self.data == Path::new(NOWHERE)
    }
}
