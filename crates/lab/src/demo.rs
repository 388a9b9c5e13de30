//! A demo that runs in this process.

use std::ops::Deref;
use std::path::Path;
use std::rc::Rc;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::oneshot;
use tokio::task::LocalSet;

use crate::control::{self, Request};
use crate::layout::Layout;
use crate::supervisor::Supervisor;
use crate::{Cluster, Credentials, DemoOptions, NodeInfo};

/// Enough for a thousand nodes on a small machine, or for recovery after a reboot.
const START_TIMEOUT: Duration = Duration::from_secs(300);

/// The WAN emulator and the nodes' parent. Dropping it stops every node; their data stays.
pub struct Demo {
    cluster: Cluster,
    supervisor: Option<(oneshot::Sender<()>, JoinHandle<()>)>,
}

impl Demo {
    /// Returns once every node is ready.
    pub async fn start(options: DemoOptions) -> Result<Self> {
        let layout = Layout::open(&options)?;
        let cluster = Cluster { dir: layout.dir.clone() };
        let binary = options.binary.clone().map_or_else(std::env::current_exe, Ok)?;
        let (is_new, may_salvage) = (!layout.saved.has_been_ready, options.salvage);
        let keep_tokens = options.keep_tokens;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let (stop, stopped) = oneshot::channel();
        let (report, launched) = oneshot::channel();
        let thread = thread::Builder::new().name("quorate-demo".into()).spawn(move || {
            LocalSet::new().block_on(&runtime, supervise(layout, options, report, stopped));
        })?;
        let demo = Self { cluster, supervisor: Some((stop, thread)) };
        launched.await.context("the demo's thread has failed")??;
        let nodes = demo.nodes().await?;
        let creation = async { if is_new { create_cluster(&binary, &nodes[0]).await } else { Ok(()) } };
        let ready = async {
            tokio::select! {
                ready = demo.wait_for(nodes.clone(), START_TIMEOUT) => ready,
                failed = attend_to_lost_shards(&binary, demo.dir(), &nodes, may_salvage, keep_tokens), if !is_new => failed,
            }
        };
        tokio::try_join!(creation, ready)?;
        control::call::<()>(demo.dir(), &Request::StartGateways).await?;
        demo.wait_for_gateways(START_TIMEOUT).await?;
        control::call::<()>(demo.dir(), &Request::Announce).await?;
        Ok(demo)
    }
}

/// Runs `quorate cluster create`, which waits for the founders to start.
async fn create_cluster(binary: &Path, founder: &NodeInfo) -> Result<()> {
    let mut command = tokio::process::Command::new(binary);
    command.args(["cluster", "create", "--wait", &START_TIMEOUT.as_secs().to_string(), "--config"]);
    let output = command.arg(&founder.config).kill_on_drop(true).output().await?;
    let said = String::from_utf8_lossy(&output.stderr);
    let verdict = said.lines().filter(|line| !line.starts_with("waiting")).collect::<Vec<_>>().join("\n");
    ensure!(output.status.success(), "cannot create the cluster: {verdict}");
    Ok(())
}

/// Runs `quorate cluster salvage` whenever a node waits for that, or else fails. It never ends otherwise.
async fn attend_to_lost_shards(
    binary: &Path,
    dir: &Path,
    nodes: &[NodeInfo],
    may_salvage: bool,
    keep_tokens: bool,
) -> Result<()> {
    for node in nodes.iter().cycle() {
        tokio::time::sleep(Duration::from_millis(500)).await;
        let readiness = crate::get(&node.endpoint, "/readyz").await;
        if !readiness.is_err_and(|why| why.to_string().contains("(see `quorate cluster salvage`)")) {
            continue;
        }
        ensure!(
            may_salvage,
            "the nodes' data in {0} is a copy, or is older than what they have served. To go on with all that it \
             holds, run `quorate demo --dir {0} --salvage`",
            dir.display()
        );
        let mut command = tokio::process::Command::new(binary);
        command.args(["cluster", "salvage", "--accept-data-loss", "--endpoint", &node.endpoint]);
        command.args(keep_tokens.then_some("--keep-tokens"));
        command.args(node.last_code().iter().flat_map(|code| ["--code", code]));
        match Credentials::of_demo(dir) {
            Some(secure) => command.env("QUORATE_TOKEN", secure.token).env("QUORATE_CA", secure.ca),
            None => command.env_remove("QUORATE_TOKEN").env_remove("QUORATE_CA"),
        };
        // It says itself why it has failed, as it does until every node has started.
        let said = String::from_utf8_lossy(&command.kill_on_drop(true).output().await?.stderr).into_owned();
        ensure!(!said.contains("--keep-tokens"), "{}", said.trim());
        // The node has then written its code to its log, for the next round.
        if !said.contains("--code") {
            eprint!("{said}");
        }
    }
    std::future::pending().await
}

async fn supervise(
    layout: Layout,
    options: DemoOptions,
    report: oneshot::Sender<Result<()>>,
    mut stopped: oneshot::Receiver<()>,
) {
    let launch = || {
        let (listener, exits) = (control::Listener::bind(&layout.dir)?, signal(SignalKind::child())?);
        let supervisor = Supervisor::launch(layout, options, &listener.path())?;
        Ok((listener, exits, Rc::new(supervisor)))
    };
    let (listener, mut exits, supervisor) = match launch() {
        Ok(launched) => launched,
        Err(error) => return drop(report.send(Err(error))),
    };
    let _ = report.send(Ok(()));
    let mut calls = tokio::task::JoinSet::new();
    loop {
        tokio::select! {
            call = listener.accept() => {
                let supervisor = supervisor.clone();
                calls.spawn_local(call.answer(async move |request| supervisor.handle(request).await));
            }
            Some(_) = calls.join_next() => {}
            _ = exits.recv() => supervisor.reap(),
            _ = &mut stopped => break,
        }
    }
    drop(listener);
    calls.shutdown().await;
    supervisor.stop().await;
}

impl Deref for Demo {
    type Target = Cluster;

    fn deref(&self) -> &Cluster {
        &self.cluster
    }
}

impl Drop for Demo {
    fn drop(&mut self) {
        if let Some((stop, thread)) = self.supervisor.take() {
            drop(stop);
            let _ = thread.join();
        }
    }
}
