//! One node's process.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, ExitStatus, Stdio};

use anyhow::{Context, Result, bail};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

use crate::stall::Stall;
use crate::throttle::Throttle;
use crate::{NodeInfo, NodeState, sys};

/// Ends each run of a node in its log.
pub const LAST_LINE: &str = "The process has ended";

pub struct Process {
    pub info: NodeInfo,
    /// Not reaped yet, so its id cannot have passed to another process.
    child: Option<Child>,
    stall: Option<Stall>,
    throttle: Option<Throttle>,
    /// We have asked it to end, so its end is no news.
    doomed: bool,
}

impl Process {
    pub fn new(info: NodeInfo) -> Self {
        Self { info, child: None, stall: None, throttle: None, doomed: false }
    }

    /// Runs `command` with the node's configuration. Does nothing if the node is up.
    pub fn start(&mut self, mut command: Command) -> Result<()> {
        if self.child.is_some() {
            return Ok(());
        }
        let child = spawn(command.arg("--config").arg(&self.info.config), &self.info.log);
        let child = child.with_context(|| format!("cannot start {}", self.info.name))?;
        (self.info.pid, self.info.state) = (Some(child.id()), NodeState::Running);
        (self.child, self.doomed) = (Some(child), false);
        Ok(())
    }

    /// Sends a signal that ends it, if it is up.
    pub fn end(&mut self, signal: Signal) {
        self.doomed = true;
        let _ = self.signal(signal, NodeState::Running).and_then(|_| self.resume());
    }

    pub fn pause(&mut self) -> Result<u32> {
        self.signal(Signal::SIGSTOP, NodeState::Paused)
    }

    pub fn resume(&mut self) -> Result<u32> {
        self.signal(Signal::SIGCONT, NodeState::Running)
    }

    pub fn stall(&mut self) -> Result<()> {
        if self.stall.is_none() {
            self.stall = Some(Stall::begin(self.resume()?)?);
            self.info.state = NodeState::Stalled;
        }
        Ok(())
    }

    pub fn throttle(&mut self, percent: u32) -> Result<()> {
        self.throttle = Some(Throttle::begin(self.resume()?, percent));
        Ok(())
    }

    fn signal(&mut self, signal: Signal, then: NodeState) -> Result<u32> {
        let Some(child) = &self.child else {
            bail!("{0} is down. Start it with `quorate fault start {0}`", self.info.name);
        };
        self.throttle = None;
        kill(Pid::from_raw(child.id() as i32), signal)?;
        (self.stall, self.info.state) = (None, then);
        Ok(child.id())
    }

    /// Notices if the process has ended. Returns how, if nobody had asked it to.
    pub fn reap(&mut self) -> Option<ExitStatus> {
        let status = self.child.as_mut()?.try_wait().ok()??;
        // A process that a signal ends writes nothing itself.
        let log = File::options().append(true).open(&self.info.log);
        let _ = log.and_then(|mut log| writeln!(log, "{LAST_LINE} ({status})."));
        (self.child, self.stall, self.throttle) = (None, None, None);
        (self.info.pid, self.info.state) = (None, NodeState::Down);
        Some(status).filter(|_| !self.doomed)
    }

    /// Keeps the folder itself, which may be a mount point.
    pub fn empty_folder(&self) -> Result<()> {
        fs::create_dir_all(&self.info.data)?;
        for entry in fs::read_dir(&self.info.data)? {
            let path = entry?.path();
            let removed = if path.is_dir() { fs::remove_dir_all(&path) } else { fs::remove_file(&path) };
            removed.with_context(|| format!("cannot remove {}", path.display()))?;
        }
        Ok(())
    }
}

/// Starts a child that appends its output to `log`, and that cannot outlive this thread.
pub fn spawn(command: &mut Command, log: &Path) -> std::io::Result<Child> {
    let log = File::options().create(true).append(true).open(log)?;
    // In a group of its own, a terminal's Ctrl-C reaches it only through the demo.
    command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).process_group(0);
    sys::tie_to_this_thread(command);
    command.spawn()
}

impl Drop for Process {
    fn drop(&mut self) {
        self.end(Signal::SIGKILL);
        if let Some(child) = &mut self.child {
            let _ = child.wait();
        }
    }
}
