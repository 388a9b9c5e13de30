//! A demo that another `quorate` binary runs, so that one benchmark can measure any version.
//!
//! Versions differ in how their nodes are configured and started, and each binary's own `quorate demo`
//! knows that. They need to agree only on the demo's flags and on its control socket.

use std::ffi::OsString;
use std::fs;
use std::ops::Deref;
use std::path::Path;
use std::process::{Child, Command};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

use crate::{Cluster, DemoOptions, process};

/// A `quorate demo` process. Dropping it stops every node; their data stays.
pub struct ChildDemo {
    cluster: Cluster,
    child: Child,
}

impl ChildDemo {
    /// Runs `binary demo`, and returns once every node is ready. The demo and its nodes inherit the cores of
    /// the calling thread, and the kernel kills them if that thread ends.
    pub async fn start(binary: &Path, options: &DemoOptions) -> Result<ChildDemo> {
        let dir = std::path::absolute(&options.dir)?;
        let (log, listing) = (dir.join("demo.log"), dir.join("cluster.json"));
        fs::create_dir_all(&dir).with_context(|| format!("cannot make {}", dir.display()))?;
        // A demo that was killed has left its list of nodes behind. In any other folder that file is a user's, and the demo refuses.
        if dir.join("demo.json").exists() {
            let _ = fs::remove_file(&listing);
        }
        let listing_is_users = listing.exists();
        let child = process::spawn(Command::new(binary).arg("demo").args(flags(options)), &log);
        let child = child.with_context(|| format!("cannot run {}", binary.display()))?;
        let mut demo = ChildDemo { cluster: Cluster { dir }, child };
        // The demo itself gives up on nodes that do not become ready.
        while listing_is_users || !listing.exists() {
            if let Some(status) = demo.child.try_wait()? {
                let said = fs::read_to_string(&log).unwrap_or_default();
                bail!("`{} demo` has ended ({status}): {}", binary.display(), said.trim_end());
            }
            tokio::time::sleep(Duration::from_millis(25)).await;
        }
        Ok(demo)
    }

    /// The process that runs the WAN emulator and is the nodes' parent.
    pub fn pid(&self) -> u32 {
        self.child.id()
    }
}

fn flags(options: &DemoOptions) -> Vec<OsString> {
    let text = |value: &dyn ToString| OsString::from(value.to_string());
    let valued = [
        ("--dir", Some(options.dir.clone().into())),
        ("--port", options.port.map(|port| text(&port))),
        ("--regions", options.regions.map(|count| text(&count))),
        ("--nodes-per-region", options.nodes_per_region.map(|count| text(&count))),
        ("--readers", options.readers.clone().map(OsString::from)),
        ("--indexes", options.indexes.clone().map(OsString::from)),
        ("--shards", options.shards.map(|count| text(&count))),
        ("--partitions", options.partitions.map(|count| text(&count))),
        ("--catch-up-budget", options.catch_up_budget.map(|mbit| text(&mbit))),
    ];
    let settings = options.settings.iter().map(|setting| ("--set", Some(setting.into())));
    let valued = valued.into_iter().chain(settings).filter_map(|(flag, value)| Some([flag.into(), value?]));
    let switches = [
        options.secure.then_some("--secure"),
        options.gateways.then_some("--gateways"),
        options.provisional_reads.then_some("--provisional-reads"),
    ];
    valued.flatten().chain(switches.into_iter().flatten().map(OsString::from)).collect()
}

impl Deref for ChildDemo {
    type Target = Cluster;

    fn deref(&self) -> &Cluster {
        &self.cluster
    }
}

impl Drop for ChildDemo {
    fn drop(&mut self) {
        // The id of a child that has been reaped may belong to another process by now.
        if let Ok(None) = self.child.try_wait() {
            let _ = kill(Pid::from_raw(self.child.id() as i32), Signal::SIGTERM);
            let _ = self.child.wait();
        }
    }
}
