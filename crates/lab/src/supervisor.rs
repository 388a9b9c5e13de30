//! The nodes' parent. It carries out requests, and keeps `cluster.json` true.
//!
//! It lives on one thread, which must outlast the nodes: the kernel kills them when it ends.

use std::cell::{Cell, RefCell, RefMut};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use nix::sys::signal::Signal;
use serde_json::{Value, json};

use crate::control::Request;
use crate::gateways::{Gateway, GatewayInfo};
use crate::layout::Layout;
use crate::load::Loads;
use crate::node_config::Template;
use crate::process::Process;
use crate::wan::{Conditions, Wan};
use crate::{DemoOptions, Fault, NodeInfo, Region, probe, sys};

const FAULT_TIMEOUT: Duration = Duration::from_secs(60);
/// How long nodes get to stop by themselves. Killing one loses nothing.
const STOP_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_SLOW_MS: u32 = 600_000;
const MIN_MBIT: f64 = 0.01;

/// Fields are dropped in order: the nodes end before the folder is unlocked.
pub struct Supervisor {
    loads: RefCell<Loads>,
    gateways: RefCell<Vec<Gateway>>,
    nodes: RefCell<Vec<Process>>,
    wan: Wan,
    options: DemoOptions,
    binary: PathBuf,
    template: Template,
    /// The nodes have been ready, so `cluster.json` is due.
    announced: Cell<bool>,
    layout: RefCell<Layout>,
}

impl Supervisor {
    /// Starts the emulator and every node.
    pub fn launch(layout: Layout, options: DemoOptions, control: &Path) -> Result<Self> {
        sys::raise_file_limit();
        let count = layout.saved.regions.len();
        let binary = options.binary.clone().map_or_else(std::env::current_exe, Ok)?;
        let supervisor = Self {
            loads: RefCell::default(),
            gateways: RefCell::default(),
            nodes: RefCell::default(),
            wan: Wan::start(layout.saved.subnet).context("cannot start the WAN emulator")?,
            template: Template::new(control, &layout, &options, &binary)?,
            binary,
            options,
            announced: Cell::new(false),
            layout: RefCell::new(layout),
        };
        (0..count).try_for_each(|index| supervisor.enlist(index).map(drop))?;
        Ok(supervisor)
    }

    pub async fn handle(&self, request: Request) -> Result<Value> {
        self.reap();
        let reply = match request {
            Request::Nodes => return Ok(json!(self.list())),
            Request::Gateways => return Ok(json!(self.list_gateways())),
            Request::Traffic => return Ok(json!(self.wan.traffic())),
            Request::State => {
                let (network, loads) = (self.wan.conditions(), self.loads.borrow_mut().running());
                return Ok(json!({ "network": network, "loads": loads, "nodes": self.list() }));
            }
            Request::Load { load, on } => {
                let dir = &self.layout.borrow().dir;
                self.loads.borrow_mut().switch(load, on, &self.binary, dir).map(|()| Value::Null)
            }
            Request::StartGateways => self.start_gateways().map(|()| Value::Null),
            Request::Announce => self.announce().map(|()| Value::Null),
            Request::Inject(fault) => self.inject(fault).await.map(|()| Value::Null),
            Request::AddNode { region } => self.add_node(region).await.map(|node| json!(node)),
        };
        self.publish()?;
        reply
    }

    /// Notices the nodes that have ended.
    pub fn reap(&self) {
        let mut changed = false;
        for node in self.nodes.borrow_mut().iter_mut().filter(|node| node.info.pid.is_some()) {
            if let Some(status) = node.reap().filter(|_| self.announced.get()) {
                _ = writeln!(
                    std::io::stderr(),
                    "{} has ended ({status}). Its log is {}",
                    node.info.name,
                    node.info.log.display()
                );
            }
            changed |= node.info.pid.is_none();
        }
        for gateway in self.gateways.borrow_mut().iter_mut() {
            changed |= gateway.reap(self.announced.get());
        }
        if changed && let Err(error) = self.publish() {
            _ = writeln!(std::io::stderr(), "{error:#}");
        }
    }

    pub async fn stop(&self) {
        self.announced.set(false);
        self.loads.take();
        self.gateways.borrow_mut().iter_mut().for_each(|gateway| _ = gateway.signal(Signal::SIGTERM));
        self.layout.borrow().withdraw();
        self.nodes.borrow_mut().iter_mut().for_each(|node| node.end(Signal::SIGTERM));
        let all_down = async || Ok(self.list().iter().all(|node| node.pid.is_none()));
        let _ = self.wait(STOP_TIMEOUT, all_down).await;
        self.nodes.borrow_mut().iter_mut().for_each(|node| node.end(Signal::SIGKILL));
    }

    async fn inject(&self, fault: Fault) -> Result<()> {
        fault.regions().into_iter().try_for_each(|region| self.layout.borrow().saved.check_region(region))?;
        let wan = &self.wan;
        match fault {
            Fault::Dark { region } => wan.change(|now| now.dark[region.index()] = true),
            Fault::Slow { region, ms } => {
                ensure!(ms <= MAX_SLOW_MS, "a region can be slower by {MAX_SLOW_MS} ms at most");
                wan.change(|now| now.slow_ms[region.index()] = ms);
            }
            Fault::Cut { a, b, one_way } => {
                ensure!(a != b, "a cut is between two different regions");
                wan.change(|now| {
                    now.cut[a.index()][b.index()] = true;
                    now.cut[b.index()][a.index()] |= !one_way;
                });
            }
            Fault::Loss { percent } => {
                ensure!((0.0..=100.0).contains(&percent), "loss is a percentage, from 0 to 100");
                wan.change(|now| now.loss_percent = percent);
            }
            Fault::Bandwidth { region, mbit } => {
                ensure!(mbit >= MIN_MBIT, "a cap is at least {MIN_MBIT} Mbit/s. `heal` removes it");
                wan.change(|now| now.cap_mbit[region.index()] = Some(mbit));
            }
            Fault::Heal => wan.change(|now| *now = Conditions::default()),
            Fault::Kill { node } if self.gateway(&node).is_ok() => self.gateway(&node)?.kill(),
            Fault::Pause { node } if self.gateway(&node).is_ok() => {
                let pid = self.gateway(&node)?.signal(Signal::SIGSTOP)?;
                self.wait(FAULT_TIMEOUT, async || Ok(!sys::can_run(pid))).await?;
            }
            Fault::Resume { node } if self.gateway(&node).is_ok() => {
                _ = self.gateway(&node)?.signal(Signal::SIGCONT)?
            }
            Fault::Start { node } if self.gateway(&node).is_ok() => self.gateway(&node)?.start()?,
            Fault::Wipe { node } if self.gateway(&node).is_ok() => self.gateway(&node)?.wipe()?,
            Fault::Restart { node } => {
                Box::pin(self.inject(Fault::Kill { node: node.clone() })).await?;
                Box::pin(self.inject(Fault::Start { node })).await?;
            }
            Fault::Kill { node } => self.kill(&node).await?,
            Fault::PowerOff { node } => {
                self.kill(&node).await?;
                self.layout.borrow().delete_counter(&node)?;
            }
            Fault::Pause { node } => {
                let pid = self.node(&node)?.pause()?;
                self.wait(FAULT_TIMEOUT, async || Ok(!sys::can_run(pid))).await?;
            }
            Fault::Throttle { node, percent } => {
                ensure!(
                    (1..100).contains(&percent),
                    "a throttle takes from 1 to 99 percent. `resume` ends it"
                );
                match self.gateway(&node) {
                    Ok(mut gateway) => gateway.throttle(percent)?,
                    Err(_) => self.node(&node)?.throttle(percent)?,
                }
            }
            Fault::Stall { node } => self.node(&node)?.stall()?,
            Fault::Resume { node } => drop(self.node(&node)?.resume()?),
            Fault::Start { node } => {
                self.start(&node)?;
                self.listening(&node).await?;
            }
            Fault::Wipe { node } => {
                self.kill(&node).await?;
                self.node(&node)?.empty_folder()?;
            }
        }
        Ok(())
    }

    async fn kill(&self, name: &str) -> Result<()> {
        // Also a process that somebody else starts meanwhile: a wipe must find the node down.
        let down = async || {
            let mut node = self.node(name)?;
            node.end(Signal::SIGKILL);
            Ok(node.info.pid.is_none())
        };
        self.wait(FAULT_TIMEOUT, down).await
    }

    async fn add_node(&self, region: Region) -> Result<NodeInfo> {
        let index = self.layout.borrow_mut().add_node(region)?;
        let name = self.enlist(index)?;
        self.listening(&name).await?;
        Ok(self.node(&name)?.info.clone())
    }

    /// Configures and starts the node at this place in the layout. Returns its name.
    fn enlist(&self, index: usize) -> Result<String> {
        let node = self.layout.borrow().node(index);
        self.template.write(&node, self.wan.proxy(node.region))?;
        self.wan.place_client_port(self.layout.borrow().client_port(index), node.region);
        let name = node.name.clone();
        self.nodes.borrow_mut().push(Process::new(node));
        self.start(&name)?;
        Ok(name)
    }

    fn start(&self, name: &str) -> Result<()> {
        let mut node = self.node(name)?;
        let mut command = Command::new(&self.binary);
        command.arg("node").envs(self.options.backup_files(&self.layout.borrow().dir));
        let environment = self.options.environment.iter().filter(|(node, ..)| node == name);
        command.envs(environment.map(|(_, variable, value)| (variable, value)));
        node.start(command)
    }

    fn start_gateways(&self) -> Result<()> {
        let regions = self.layout.borrow().saved.all_regions();
        for &region in regions.iter().filter(|_| self.options.gateways) {
            let mut gateway = Gateway::new(
                region,
                &self.binary,
                &self.layout.borrow(),
                &self.list(),
                &self.wan,
                self.options.provisional_reads,
            )?;
            gateway.start()?;
            self.gateways.borrow_mut().push(gateway);
        }
        Ok(())
    }

    fn list_gateways(&self) -> Vec<GatewayInfo> {
        self.gateways.borrow().iter().map(|gateway| gateway.info.clone()).collect()
    }

    fn gateway(&self, name: &str) -> Result<RefMut<'_, Gateway>> {
        RefMut::filter_map(self.gateways.borrow_mut(), |all| all.iter_mut().find(|it| it.info.name() == name))
            .ok()
            .with_context(|| format!("no gateway is named {name}"))
    }

    async fn listening(&self, name: &str) -> Result<()> {
        let listens = async || {
            let node = self.node(name)?.info.clone();
            ensure!(node.pid.is_some(), probe::obituary(&node));
            Ok(tokio::net::TcpStream::connect(&node.endpoint).await.is_ok())
        };
        self.wait(FAULT_TIMEOUT, listens).await
    }

    fn announce(&self) -> Result<()> {
        let mut layout = self.layout.borrow_mut();
        layout.saved.has_been_ready = true;
        self.announced.set(true);
        layout.save()
    }

    fn publish(&self) -> Result<()> {
        if self.announced.get() {
            self.layout.borrow().publish(&self.list(), &self.list_gateways())
        } else {
            Ok(())
        }
    }

    fn list(&self) -> Vec<NodeInfo> {
        self.nodes.borrow().iter().map(|node| node.info.clone()).collect()
    }

    fn node(&self, name: &str) -> Result<RefMut<'_, Process>> {
        RefMut::filter_map(self.nodes.borrow_mut(), |nodes| nodes.iter_mut().find(|n| n.info.name == name))
            .ok()
            .with_context(|| format!("no node is named {name}. Names are like us-east-1: see cluster.json"))
    }

    async fn wait(&self, max_wait: Duration, done: impl AsyncFn() -> Result<bool>) -> Result<()> {
        let deadline = Instant::now() + max_wait;
        while !done().await? {
            if Instant::now() > deadline {
                bail!("the node was told, but had not obeyed after {} s", max_wait.as_secs());
            }
            tokio::time::sleep(Duration::from_millis(2)).await;
            self.reap();
        }
        Ok(())
    }
}
