//! `quorate node`

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::ffi::{CString, OsStr, OsString};
use std::io::IsTerminal;
use std::net::SocketAddr;
use std::os::unix::ffi::OsStringExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use anyhow::{Context, Result, anyhow};
use nix::sys::signal::{SigSet, Signal};
use quorate_api::{Protection, Security};
use quorate_node::{Config, Node, Refused, Standby, StartError, Waiting};
use quorate_port::Listener;
use signal_hook::consts::{SIGINT, SIGTERM, SIGXFSZ};
use tokio::signal::unix::{SignalKind, signal};
use tracing_subscriber::EnvFilter;

/// Holds the reason, in a process that has replaced one which the cluster refused.
const REFUSED: &str = "QUORATE_REFUSED";
/// The same, if the node returns once the other process of its name is gone.
const STANDBYS: [(Standby, &str); 2] =
    [(Standby::AtHome, "QUORATE_DISPLACED"), (Standby::Newcomer, "QUORATE_DUPLICATE")];
/// Holds the client address, in a process that has replaced one which served there.
const SERVED_AT: &str = "QUORATE_SERVED_AT";

/// Run one node of a cluster
///
/// The same command is right for a first start, a restart and an empty disk. It never creates a
/// cluster: `quorate cluster create` does.
///
/// It stops gracefully on Ctrl-C, and on SIGTERM after `stop_notice_s`. Killing it loses nothing. RUST_LOG=debug logs more.
/// Before a reboot, send SIGPWR first: the node can then return while other regions are dark.
#[derive(clap::Args)]
pub struct Args {
    /// The node's configuration: see docs/node.example.toml, and `quorate cluster init`.
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Does nothing. It is accepted so that an old service file still starts the node.
    #[arg(long, hide = true)]
    create: bool,
    /// Listen beyond loopback even without TLS, tokens or a certificate for other nodes.
    #[arg(long)]
    insecure: bool,
    /// Log one JSON object per line.
    #[arg(long)]
    log_json: bool,
}

pub fn run(args: &Args) -> Result<()> {
    let config = Config::load(&args.config)?;
    start_logging(args.log_json);
    if args.create {
        tracing::warn!("--create does nothing. To create a cluster, run `quorate cluster create` once");
    }
    let security = Security::of(&config, args.insecure)?;
    let bind = |config: &Config| Listener::bind(config.client_listen).context("cannot listen for clients");
    run_until_stopped(config, security, bind, || ())
}

/// Where this process served clients before it restarted itself, if it did.
pub fn served_at() -> Option<SocketAddr> {
    std::env::var(SERVED_AT).ok()?.parse().ok()
}

/// Runs the node, and ends the process when it has stopped. `announce` is called once clients are served.
pub fn run_until_stopped(
    config: Config,
    security: Security,
    bind: impl FnOnce(&Config) -> Result<Listener>,
    announce: impl FnOnce(),
) -> Result<()> {
    stop_at_any_panic();
    if config.cache_size_mib() >= 1024 {
        crate::allocator::spend_memory_on_speed();
    }
    // A file that reaches its size limit is a full disk to wait out, not a reason to die.
    signal_hook::flag::register(SIGXFSZ, Arc::default())?;
    let runtime = quorate_node::control_runtime().context("cannot start threads")?;
    runtime.block_on(serve(config, security, bind, announce))?;
    // All that was acknowledged is on disk, so there is no reason to wait for a compaction to end.
    signal_hook::low_level::exit(0)
}

/// A process that has lost one of its threads or tasks would look alive to others, and do nothing.
pub fn stop_at_any_panic() {
    std::panic::set_hook(Box::new(|panic| {
        tracing::error!(%panic, backtrace = %std::backtrace::Backtrace::force_capture(), "stopping at once");
        std::process::abort();
    }));
}

pub fn start_logging(json: bool) {
    log_from("info", json);
}

/// Logs from this level up, unless `RUST_LOG` names another.
pub fn log_from(level: &str, json: bool) {
    let filter = EnvFilter::try_from_default_env().unwrap_or_else(|_| EnvFilter::new(level));
    let logger =
        tracing_subscriber::fmt().with_env_filter(filter).with_writer(std::io::stderr).with_target(false);
    // With its disk full a node cannot log, and complaining of that would panic.
    let logger = logger.with_ansi(std::io::stderr().is_terminal()).log_internal_errors(false);
    if json { logger.json().init() } else { logger.init() }
}

/// What SIGINT and SIGTERM do. Process 1 of a container never gets a signal that it has no handler for.
///
/// A new process knows nothing of a signal that this one has caught. So a signal that comes before a restart cancels it,
/// and one that comes during it ends the process at once.
struct StopSignals {
    must_stop: Arc<AtomicBool>,
    /// Set whenever the node serves no client, and so has nothing to finish.
    end_at_once: Arc<AtomicBool>,
    /// Set by SIGPWR, which says that the machine is going down.
    is_reboot: Arc<AtomicBool>,
}

impl StopSignals {
    fn both() -> SigSet {
        Signal::SIGINT | Signal::SIGTERM
    }

    fn catch() -> Result<StopSignals> {
        let (must_stop, is_reboot) = Default::default();
        let signals = StopSignals { must_stop, end_at_once: Arc::new(true.into()), is_reboot };
        signal_hook::flag::register(Signal::SIGPWR as i32, signals.is_reboot.clone())?;
        for signal in [SIGINT, SIGTERM] {
            signal_hook::flag::register(signal, signals.must_stop.clone())?;
            signal_hook::flag::register_conditional_shutdown(signal, 0, signals.end_at_once.clone())?;
        }
        StopSignals::both().thread_unblock()?;
        Ok(signals)
    }
}

async fn serve(
    config: Config,
    security: Security,
    bind: impl FnOnce(&Config) -> Result<Listener>,
    announce: impl FnOnce(),
) -> Result<()> {
    let signals = StopSignals::catch()?;
    let listener = bind(&config)?;
    if let Ok(why) = std::env::var(REFUSED) {
        // Exiting would make a supervisor start the node again, and a copy must not keep trying.
        tracing::error!("the cluster has refused this node, so it serves nobody: {why}");
        let why = Waiting::new(Some(format!("the cluster has refused this node: {why}")));
        let _explaining = quorate_api::explain_wait(listener, &security, why.subscribe());
        return std::future::pending().await;
    }
    let waiting = Waiting::new(None);
    let explaining = quorate_api::explain_wait(listener, &security, waiting.subscribe());
    let start = async {
        let data = config.data.clone();
        let displaced =
            STANDBYS.iter().find_map(|&(standby, name)| Some((standby, std::env::var(name).ok()?)));
        let error = match &displaced {
            None => match start_node(config, &security, &waiting).await {
                Ok(started) => return Ok(started),
                Err(error) => error,
            },
            Some((standby, why)) => match quorate_node::await_vacancy(&config, *standby, why, &waiting).await
            {
                Ok(()) => return Err(restart(None, None).into()),
                Err(error) => error,
            },
        };
        let has_waited = quorate_node::outwait_disk(&data, &error.to_string(), &waiting).await;
        let refused = displaced.map(|(standby, why)| Refused { why, standby: Some(standby) });
        Err(if has_waited { restart(refused, None).into() } else { error })
    };
    let (started, listener) = (start.await, explaining.await);
    let (node, protection) = started.map_err(|error| match error.downcast::<Refused>() {
        Ok(refused) => restart(Some(*refused), None),
        Err(error) => anyhow!(error),
    })?;
    let copies =
        node.config().is_standalone.then(|| crate::serve::watch_for_copies(node.config())).transpose()?;
    let (mut interrupt, mut terminate) = (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    signals.end_at_once.store(false, SeqCst);
    let Config { name, region, client_listen, peer_listen, .. } = node.config();
    tracing::info!(name, region, %client_listen, %peer_listen, "serving");
    announce();

    let stopped = async {
        let is_planned = tokio::select! { _ = interrupt.recv() => false, _ = terminate.recv() => true };
        if is_planned {
            tokio::select! { () = node.give_notice() => {}, _ = interrupt.recv() => {}, _ = terminate.recv() => {} }
        }
        tracing::info!("stopping");
        node.stop(|| signals.is_reboot.load(SeqCst)).await;
    };
    let ended = async {
        tokio::select! {
            () = stopped => signals.must_stop.store(true, SeqCst),
            // Clients send a commit again if its connection breaks, so they are answered first (bug 1061).
            () = node.needs_restart() => node.drain().await,
        }
    };
    let refused = tokio::select! {
        served = quorate_api::serve(node.clone(), listener, protection, copies, ended) => served.map(|()| None)?,
        refused = node.membership().refused() => Some(refused),
    };
    signals.end_at_once.store(true, SeqCst);
    if signals.must_stop.load(SeqCst) {
        return Ok(());
    }
    if refused.is_none() {
        tracing::warn!("restarting, to open the store again");
    }
    Err(restart(refused, Some(*client_listen)))
}

async fn start_node(
    config: Config,
    security: &Security,
    waiting: &Waiting,
) -> Result<(Arc<Node>, Protection), StartError> {
    let node = Node::start(config, waiting).await?;
    let protection = security.start(&node).await?;
    node.await_welcome().await?;
    Ok((node, protection))
}

/// Replaces this process with a fresh one of the same id, so no supervisor is needed. After a
/// refusal the new process opens no peer port and serves nobody, and says why.
fn restart(refused: Option<Refused>, served_at: Option<SocketAddr>) -> anyhow::Error {
    let program =
        std::env::current_exe().ok().filter(|path| path.exists()).unwrap_or("/proc/self/exe".into());
    let arguments = std::iter::once(program.clone().into()).chain(std::env::args_os().skip(1));
    let mut variables: BTreeMap<OsString, OsString> = std::env::vars_os().collect();
    variables.retain(|variable, _| STANDBYS.iter().all(|(_, name)| variable != name));
    if let Some(Refused { why, standby }) = refused {
        let name = STANDBYS.iter().find(|it| Some(it.0) == standby).map_or(REFUSED, |it| it.1);
        variables.insert(name.into(), why.into());
    }
    variables.extend(served_at.map(|address| (SERVED_AT.into(), address.to_string().into())));
    let Err(error) = execute(program, arguments, variables);
    error.context("cannot restart")
}

/// Runs `program` in place of this process. `Command::exec` would first stop ignoring SIGPIPE, and any
/// thread that wrote to a closed connection in that moment would end the process.
fn execute(
    program: PathBuf,
    arguments: impl Iterator<Item = OsString>,
    variables: BTreeMap<OsString, OsString>,
) -> Result<Infallible> {
    let to_c = |text: OsString| CString::new(text.into_vec());
    let arguments: Vec<_> = arguments.map(to_c).collect::<Result<_, _>>()?;
    let assignments = variables.into_iter().map(|(name, value)| [name, value].join(OsStr::new("=")));
    let environment: Vec<_> = assignments.map(to_c).collect::<Result<_, _>>()?;
    // A signal waits until the new program has its handlers.
    StopSignals::both().thread_block()?;
    Ok(nix::unistd::execve(&to_c(program.into())?, &arguments, &environment)?)
}
