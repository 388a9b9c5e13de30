//! The flags of `quorate gateway`.

use std::net::SocketAddr;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use quorate_call::wire::LONGEST_BEAT;
use quorate_port::Listener;
use quorate_transport::uptime;
use quorate_txn::Echoes;

/// How a gateway is set up.
#[derive(Clone, Debug, clap::Args)]
pub struct Options {
    /// Client addresses of some nodes, at which to ask for the others. Name a few in each of several regions
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',', required = true, value_parser = address)]
    #[arg(env = "QUORATE_NODES", aliases = ["node", "endpoint", "endpoints"])]
    pub nodes: Vec<String>,
    /// Where the application connects, unless a supervisor passes a listening socket. It must be on loopback
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:8080", value_parser = local_address)]
    pub listen: SocketAddr,
    /// The region of this machine, whose nodes are preferred [default: the nearest, as measured]
    #[arg(long, value_name = "NAME")]
    pub region: Option<String>,
    /// Use TLS, and trust this certificate authority. The file may be replaced while the gateway runs
    #[arg(long, value_name = "PEM", env = "QUORATE_CA")]
    pub ca: Option<PathBuf>,
    /// The name that every node's certificate has [default: the host in the node's address]
    #[arg(long, value_name = "HOST", requires = "ca")]
    pub server_name: Option<String>,
    /// A token from `quorate token`. Other users can see a command line, so prefer the variable or a file
    #[arg(long, env = "QUORATE_TOKEN", hide_env_values = true)]
    pub token: Option<String>,
    /// A file that holds the token, instead of --token. It may be replaced while the gateway runs
    #[arg(long, value_name = "FILE")]
    pub token_file: Option<PathBuf>,
    /// The commit list: a file in memory that outlives this process, and that no other gateway uses
    /// [default: /dev/shm/quorate-gateway-ADDRESS.list, unless the gateway's container is under two minutes old]
    #[arg(long, value_name = "FILE")]
    pub list: Option<PathBuf>,
    /// Make the reads of read-write transactions provisional: faster, but meaningless until the commit succeeds
    // It saves a distant transaction its barrier, and lets one entity take hundreds of updates a second from all regions, where
    // strict reads allow 16. It is off because a read may show a write that never commits, and a program may act on that
    // without committing. Turn it on for one that never does. See journal/transactions/provisional-reads.md, and
    // a-turn-goes-to-a-whole-region.md beside it.
    #[arg(long)]
    pub provisional_reads: bool,
    /// Under heavy load, send to each node at most once in so many milliseconds, so that calls share packets. 0 turns that off
    #[arg(long, value_name = "MS", default_value_t = 3)]
    #[arg(value_parser = clap::value_parser!(u64).range(..=LONGEST_BEAT.as_millis() as u64))]
    pub beat_ms: u64,
    /// A SOCKS5 proxy for the calls to other regions
    #[arg(long, value_name = "ADDRESS", requires = "region")]
    pub wan_proxy: Option<SocketAddr>,
}

fn address(text: &str) -> Result<String, String> {
    if text.contains('/') {
        return Err("give only a host and a port. For TLS, add --ca".into());
    }
    quorate_transport::check_address(text.trim()).map(|()| text.trim().into())
}

fn local_address(text: &str) -> Result<SocketAddr, &'static str> {
    text.replace("localhost:", "127.0.0.1:")
        .parse()
        .map_err(|_| "expected a loopback address, such as 127.0.0.1:8080")
}

impl Options {
    /// Takes the socket that a supervisor has passed, as systemd does, or else makes one.
    pub(crate) fn listen(&self) -> Result<(Listener, SocketAddr)> {
        let passed = listenfd::ListenFd::from_env().take_tcp_listener(0);
        let passed = passed.context("the socket that the supervisor has passed does not listen for TCP")?;
        let address = passed.as_ref().map_or(Ok(self.listen), |socket| socket.local_addr())?;
        ensure!(
            address.ip().is_loopback(),
            "{address} is not a loopback address, and whoever reaches a gateway can use its token. Listen on \
             127.0.0.1, and run one gateway on each machine or in each pod"
        );
        let listener = passed.map_or_else(|| Listener::bind(address), Listener::inherit);
        let listener = listener.context("cannot listen. Choose another port with --listen")?;
        let address = listener.address()?;
        Ok((listener, address))
    }

    pub(crate) fn list_for(&self, address: SocketAddr) -> Result<PathBuf> {
        if let Some(list) = &self.list {
            return Ok(list.clone());
        }
        ensure!(
            !is_in_a_new_container(),
            "this gateway's container has just started, and may have lost an earlier gateway's /dev/shm. A client library's \
             copy of a commit would then apply twice. Mount a volume that outlives the container, and name a file in it with --list"
        );
        Ok(format!("/dev/shm/quorate-gateway-{address}.list").into())
    }
}

/// Whether this process's container is so young that copies may still come of the commits that a gateway has had in the container's
/// last life. It does not matter what else runs there. A machine's own start is harmless, since its applications have ended too.
fn is_in_a_new_container() -> bool {
    /// The kernel's fixed number for the machine's own namespace of processes.
    const OF_THE_MACHINE: u64 = 0xEFFF_FFFC;
    /// The place of `starttime` in `/proc/PID/stat`, after the program's name. It counts hundredths of a second since the boot.
    const START_FIELD: usize = 19;
    let start = || {
        let about = std::fs::read_to_string("/proc/1/stat").ok()?;
        let ticks: u64 = about.rsplit_once(')')?.1.split_whitespace().nth(START_FIELD)?.parse().ok()?;
        Some(quorate_protocol::Instant(0) + Duration::from_millis(10 * ticks))
    };
    let is_contained = std::fs::metadata("/proc/self/ns/pid").is_ok_and(|it| it.ino() != OF_THE_MACHINE);
    std::process::id() == 1 || (is_contained && start().is_some_and(|start| uptime() < start + Echoes::LASTS))
}
