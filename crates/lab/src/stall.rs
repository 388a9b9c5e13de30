//! A stalled disk, made from outside the node and without root: as its parent we may trace the
//! thread that syncs its log, and we hold that thread when it next enters fsync.

use std::fs;
use std::path::Path;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Context, Result};
use nix::libc::{SYS_fdatasync, SYS_fsync};
use nix::sys::ptrace::{self, Options};
use nix::sys::wait::{WaitPidFlag, WaitStatus, waitpid};
use nix::unistd::Pid;

use crate::sys;

const WRITER_THREAD: &str = "quorate-writer";
const POLL: Duration = Duration::from_millis(1);

/// The disk is stalled for as long as this lives.
pub struct Stall {
    tracer: Option<(mpsc::Sender<()>, JoinHandle<()>)>,
}

impl Stall {
    pub fn begin(pid: u32) -> Result<Self> {
        let is_writer = |name: String| name.trim() == WRITER_THREAD;
        let writer =
            sys::threads(pid).find(|task| fs::read_to_string(task.join("comm")).is_ok_and(is_writer));
        let writer = writer.context("the node has not started its disk writer yet")?;
        let id = writer.file_name().and_then(|id| id.to_str()?.parse().ok()).context("unreadable /proc")?;
        let (release, released) = mpsc::channel();
        let (report, attached) = mpsc::channel();
        // The kernel lets the traced thread go when its tracer's thread ends.
        let tracer = thread::spawn(move || {
            let id = Pid::from_raw(id);
            let seized =
                ptrace::seize(id, Options::PTRACE_O_TRACESYSGOOD).and_then(|()| ptrace::interrupt(id));
            let _ = report.send(seized);
            while released.recv_timeout(POLL) == Err(RecvTimeoutError::Timeout) && step(id, &writer).is_ok() {
            }
        });
        let stall = Self { tracer: Some((release, tracer)) };
        attached.recv()?.context("this system does not let the demo trace its nodes")?;
        Ok(stall)
    }
}

/// Lets the thread run to its next system call, unless it has stopped at a sync.
fn step(id: Pid, thread: &Path) -> nix::Result<()> {
    match waitpid(id, Some(WaitPidFlag::__WALL | WaitPidFlag::WNOHANG))? {
        WaitStatus::StillAlive => Ok(()),
        WaitStatus::Stopped(_, signal) => ptrace::syscall(id, signal),
        _ if is_syncing(thread) => Ok(()),
        _ => ptrace::syscall(id, None),
    }
}

fn is_syncing(thread: &Path) -> bool {
    let call = fs::read_to_string(thread.join("syscall")).unwrap_or_default();
    call.split(' ')
        .next()
        .and_then(|number| number.parse().ok())
        .is_some_and(|number| [SYS_fsync, SYS_fdatasync].contains(&number))
}

impl Drop for Stall {
    fn drop(&mut self) {
        if let Some((release, tracer)) = self.tracer.take() {
            drop(release);
            let _ = tracer.join();
        }
    }
}
