//! `quorate serve`

use std::io::{self, ErrorKind};
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr, TcpListener, ToSocketAddrs};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use quorate_api::Security;
use quorate_gateway::ListFile;
use quorate_lab::{DEFAULT_SERVE_DIR, Served};
use quorate_node::{ClientSecurity, Config};
use quorate_port::{Copies, Listener, Suspects};

use crate::output::print;

/// A process that has been killed may hold its port for a moment longer.
const LONGEST_EXIT: Duration = Duration::from_secs(1);
const BACKLOG: i32 = 4096;
/// It lies in the data folder, since a container that crashes loses every other place.
const COMMIT_LIST: &str = "commits.list";
const UNREAD_COMMITS: &str = "commits.unread";

/// Run a single node, for development and tests
///
/// It needs no configuration, and runs the same code as a cluster. But it has the only copy of its data.
/// Stop it with Ctrl-C. With --dir, killing it loses nothing that was acknowledged.
#[derive(clap::Args)]
pub struct Args {
    /// The folder that keeps the data. Other commands find the node by it
    #[arg(long, default_value = DEFAULT_SERVE_DIR)]
    dir: PathBuf,
    /// Keep the data only in memory, and answer POST /reset and POST /shutdown as Google's emulator does
    #[arg(long, conflicts_with = "dir")]
    memory: bool,
    /// Where clients connect. Port 0 picks a free one. Beyond loopback it needs --cert or --insecure
    #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:8081", value_parser = resolve)]
    listen: SocketAddr,
    /// Listen beyond loopback without TLS or tokens: all who can reach the port can read and change all data
    #[arg(long, conflicts_with = "cert")]
    insecure: bool,
    /// Require TLS and tokens, and show this certificate
    #[arg(long, value_name = "PEM", requires_all = ["key", "root_token_hash"])]
    cert: Option<PathBuf>,
    /// The certificate's private key
    #[arg(long, value_name = "PEM", requires = "cert")]
    key: Option<PathBuf>,
    /// The hash of the first token, from `quorate token root`. It is ignored once there is any token
    #[arg(long, value_name = "HEX", requires = "cert")]
    root_token_hash: Option<String>,
    #[command(flatten)]
    restore: crate::operator::backup::RestoreFrom,
}

/// Of a name's addresses this prefers one of IPv4, which every client tries.
fn resolve(text: &str) -> Result<SocketAddr> {
    let addresses =
        text.to_socket_addrs().map_err(|error| anyhow!("{error}. Write it as in 127.0.0.1:8081"))?;
    addresses.min_by_key(SocketAddr::is_ipv6).context("that name has no address")
}

pub fn run(args: Args) -> Result<()> {
    let Args { dir, memory, listen, insecure, cert, key, root_token_hash, restore } = args;
    ensure!(
        listen.ip().is_loopback() || insecure || cert.is_some(),
        "listening on {listen}, beyond loopback, needs TLS and tokens: give --cert, --key and --root-token-hash. If all \
         who can reach the port may read and change all data, as in a test's own container, pass --insecure"
    );
    // A node restarts itself with the same flags, as after a full disk. By then its port is chosen, and its restore is done.
    let (listen, seed) = match crate::node::served_at() {
        Some(address) => (address, None),
        None => (listen, restore.seed()?),
    };
    crate::node::log_from("warn", false);
    let (socket, bound) = (bind(listen)?, Instant::now());
    let (listen, dir) = (socket.local_addr()?, (!memory).then_some(&*dir));
    let clients = cert.zip(key).zip(root_token_hash).map(|((cert, key), root_token_hash)| ClientSecurity {
        cert,
        key,
        root_token_hash,
        recovery_token_hash: None,
    });
    let backup_key_file = restore.backup_key.key_file;
    let config = Config { clients, seed, backup_key_file, ..Config::standalone(dir, Some(listen)) };
    let security = Security::for_clients(&config)?;
    let _served = dir.map(|dir| claim(dir, &config)).transpose()?;
    let welcome = welcome(&config);
    let adopt = |_: &Config| Ok(Listener::new(tokio::net::TcpListener::from_std(socket)?, bound.elapsed()));
    // The node is of use even if its output cannot be written.
    crate::node::run_until_stopped(config, security, adopt, || _ = print(welcome))
}

/// Opens the node's commit list, by which it recognizes a library's copy of a commit.
pub fn watch_for_copies(config: &Config) -> Result<Arc<Copies>> {
    let path = (!config.is_in_memory()).then(|| config.data.join(COMMIT_LIST));
    let list = ListFile::of_a_single_node(path.as_deref())?;
    // A power cut also ends every caller that can reach loopback.
    let copies = if path.is_some() && !config.client_listen.ip().is_loopback() {
        let path = config.data.join(UNREAD_COMMITS);
        Copies::outlasting_a_power_cut(list, &path)
            .with_context(|| format!("cannot use {}", path.display()))?
    } else {
        Copies::new(list, Suspects::Unread)
    };
    quorate_port::keep_notes_with(&copies);
    let ticking = copies.clone();
    // A tick that had to wait for other work would pass for a pause of the process.
    std::thread::Builder::new().name("commit-list".into()).spawn(move || {
        loop {
            std::thread::sleep(Copies::TICK_EVERY);
            ticking.tick();
        }
    })?;
    Ok(copies)
}

fn bind(address: SocketAddr) -> Result<TcpListener> {
    let began = Instant::now();
    let may_pass = |error: &io::Error| error.kind() == ErrorKind::AddrInUse && began.elapsed() < LONGEST_EXIT;
    let socket = loop {
        match TcpListener::bind(address) {
            Err(error) if may_pass(&error) => std::thread::sleep(LONGEST_EXIT / 100),
            bound => break bound,
        }
    };
    let socket = socket.map_err(|error| {
        anyhow!("cannot listen on {address}: {error}. Choose another with --listen HOST:PORT, where port 0 picks a free one")
    })?;
    rustix::net::listen(&socket, BACKLOG)?;
    socket.set_nonblocking(true)?;
    Ok(socket)
}

fn claim(dir: &Path, config: &Config) -> Result<Served> {
    quorate_node::check_folder(config).map_err(|error| anyhow!(error))?;
    Served::claim(dir, quorate_node::has_any_store(dir), reachable_at(config.client_listen))
}

/// An address at which this machine reaches a socket that listens at `address`.
fn reachable_at(address: SocketAddr) -> SocketAddr {
    match address {
        _ if !address.ip().is_unspecified() => address,
        SocketAddr::V4(_) => (Ipv4Addr::LOCALHOST, address.port()).into(),
        SocketAddr::V6(_) => (Ipv6Addr::LOCALHOST, address.port()).into(),
    }
}

fn welcome(config: &Config) -> String {
    let (listen, address) = (config.client_listen, reachable_at(config.client_listen));
    let connect = match config.clients {
        Some(_) => format!("to {address}, with TLS and a token\nWatch     https://{address}/"),
        None => format!("export DATASTORE_EMULATOR_HOST={address}\nWatch     http://{address}/"),
    };
    let is_exposed = config.clients.is_none() && !listen.ip().is_loopback();
    let warning = if is_exposed { ", where all who can reach it can read and change all data" } else { "" };
    let data = match config.is_in_memory() {
        true => "The data is only in memory, and is lost then.".into(),
        false => format!("The data is kept in {}.", config.data.display()),
    };
    format!("Quorate is ready at {listen}{warning}\n\nConnect   {connect}\nStop      Ctrl-C. {data}\n")
}
