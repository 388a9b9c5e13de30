//! A demo's gateways, one in each region. The demo holds their listening sockets, as a supervisor should.

use std::fs;
use std::net::TcpListener;
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};

use anyhow::{Context, Result};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use serde::{Deserialize, Serialize};

use crate::layout::Layout;
use crate::throttle::Throttle;
use crate::wan::Wan;
use crate::{NodeInfo, Region, ports, process, secrets, sys};

/// A gateway is told of so many nodes in each region, and finds the rest.
const SEEDS_PER_REGION: usize = 2;

/// One line under `gateways` in `cluster.json`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct GatewayInfo {
    /// The region whose clients it serves.
    pub region: Region,
    /// Where they connect: host:port.
    pub endpoint: String,
    /// Absent while the gateway is down.
    pub pid: Option<u32>,
}

impl GatewayInfo {
    /// The name by which faults know it: `us-east-gateway`.
    pub fn name(&self) -> String {
        format!("{}-gateway", self.region)
    }
}

pub struct Gateway {
    pub info: GatewayInfo,
    /// It owns the listening socket, so clients wait instead of being refused while there is no process.
    command: Command,
    list: PathBuf,
    log: PathBuf,
    child: Option<Child>,
    throttle: Option<Throttle>,
}

impl Gateway {
    pub fn new(
        region: Region,
        binary: &Path,
        layout: &Layout,
        nodes: &[NodeInfo],
        wan: &Wan,
        provisional_reads: bool,
    ) -> Result<Gateway> {
        let socket: TcpListener = ports::listen(layout.gateway_port(region))?;
        let info = GatewayInfo { region, endpoint: socket.local_addr()?.to_string(), pid: None };
        let list = layout.counter_dir()?.join(format!("{}.list", info.name()));
        let is_seed = |node: &&NodeInfo| {
            nodes.iter().filter(|it| it.region == node.region).take(SEEDS_PER_REGION).any(|it| it == *node)
        };
        let seeds = Vec::from_iter(nodes.iter().filter(is_seed).map(|node| node.endpoint.as_str()));
        let mut command = Command::new(binary);
        command.args([
            "gateway",
            "--listen",
            &info.endpoint,
            "--region",
            region.name(),
            "--nodes",
            &seeds.join(","),
        ]);
        command.args(["--wan-proxy", &wan.proxy(region).to_string(), "--list"]).arg(&list);
        command.args(provisional_reads.then_some("--provisional-reads"));
        for variable in ["QUORATE_CA", "QUORATE_TOKEN"] {
            command.env_remove(variable);
        }
        if let Some(credentials) = secrets::Credentials::of_demo(&layout.dir) {
            command.arg("--ca").arg(credentials.ca).arg("--token-file").arg(layout.dir.join(secrets::TOKEN));
        }
        sys::pass_listener(&mut command, socket);
        let log = layout.dir.join(format!("{}.log", info.name()));
        Ok(Gateway { info, command, list, log, child: None, throttle: None })
    }

    /// Does nothing if the gateway is up.
    pub fn start(&mut self) -> Result<()> {
        if self.child.is_none() {
            let child = process::spawn(&mut self.command, &self.log).context("cannot start a gateway")?;
            (self.info.pid, self.child) = (Some(child.id()), Some(child));
        }
        Ok(())
    }

    /// Returns the id of the process that has got the signal.
    pub fn signal(&mut self, signal: Signal) -> Result<u32> {
        self.throttle = None;
        let is_down = || format!("{0} is down. Start it with `quorate fault start {0}`", self.info.name());
        let pid = self.info.pid.with_context(is_down)?;
        kill(Pid::from_raw(pid as i32), signal)?;
        Ok(pid)
    }

    pub fn throttle(&mut self, percent: u32) -> Result<()> {
        self.throttle = Some(Throttle::begin(self.signal(Signal::SIGCONT)?, percent));
        Ok(())
    }

    pub fn kill(&mut self) {
        self.throttle = None;
        if let Some(mut child) = self.child.take() {
            _ = child.kill().and_then(|()| child.wait());
        }
        self.info.pid = None;
    }

    /// Kills it, and deletes its commit list.
    pub fn wipe(&mut self) -> Result<()> {
        self.kill();
        if self.list.exists() { Ok(fs::remove_file(&self.list)?) } else { Ok(()) }
    }

    /// Notices if the process has ended, and returns whether it has. With `restarts`, one that somebody else has killed
    /// or stopped is started again. One that has given up with an error is not.
    pub fn reap(&mut self, restarts: bool) -> bool {
        let Some(status) = self.child.as_mut().and_then(|child| child.try_wait().ok()?) else { return false };
        (self.child, self.info.pid, self.throttle) = (None, None, None);
        if restarts && (status.success() || status.signal().is_some()) {
            _ = self.start();
        }
        true
    }
}

impl Drop for Gateway {
    fn drop(&mut self) {
        self.kill();
    }
}
