//! Keeps a demo's nodes from holding their data in memory, the kernel's cache included.
//!
//! A memory cgroup for each node does that exactly, but making one takes privileges. The substitute needs none:
//! it keeps evicting the nodes' files from the kernel's cache, which leaves each node only its own memory.

use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::Duration;

use anyhow::{Context, Result};
use quorate_lab::NodeInfo;
use rustix::fs::{Advice, fadvise};

use crate::meter::resident_bytes;

const EVICTION_INTERVAL: Duration = Duration::from_millis(100);

/// The flags that limit the nodes' memory.
#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "The nodes' memory")]
pub struct MemoryOptions {
    /// What each node may use, with the kernel's cache of its files [default: with --mailboxes full, 20 KiB for
    /// each user, and at least 512; otherwise no limit]
    #[arg(long, value_name = "MIB", conflicts_with = "endpoints")]
    #[arg(value_parser = clap::value_parser!(u32).range(64..))]
    pub memory_mib: Option<u32>,
    /// Make the nodes' cgroups in this one, which must be able to limit memory [default: this process's own]
    #[arg(long, value_name = "DIR")]
    cgroup: Option<PathBuf>,
    /// Make no cgroups, and keep evicting the nodes' files from the kernel's cache instead [default: only if no
    /// cgroup can be made]
    #[arg(long, conflicts_with = "cgroup")]
    evict: bool,
}

/// A limit on every node, in force until it is dropped.
pub enum MemoryLimit {
    /// The kernel holds each node to this many bytes.
    Cgroups { bytes: u64, groups: Vec<Cgroup> },
    /// A thread evicts the nodes' files, until `_stop` is dropped.
    Eviction { reason: String, _stop: mpsc::Sender<()> },
}

impl MemoryLimit {
    /// Takes charge of nodes that have just started, since a cgroup does not count what a process allocated
    /// before it joined. Cgroups only count until `enforce` is called.
    pub fn impose(options: &MemoryOptions, bytes: u64, nodes: &[NodeInfo]) -> Result<MemoryLimit> {
        let folders: Vec<_> = nodes.iter().map(|node| node.data.clone()).collect();
        // Pages that an earlier run left in the cache would not be counted either.
        folders.iter().for_each(|folder| evict(folder));
        let mut reason = String::from("--evict was given");
        if !options.evict {
            match nodes.iter().map(|node| Cgroup::around(node, bytes, options.cgroup.as_deref())).collect() {
                Ok(groups) => return Ok(MemoryLimit::Cgroups { bytes, groups }),
                Err(error) if options.cgroup.is_some() => return Err(error),
                Err(error) => reason = format!("{error:#}"),
            }
        }
        Ok(MemoryLimit::Eviction { reason, _stop: keep_evicting(folders)? })
    }

    /// Holds the nodes to the limit from now on. The preload is spared, because it takes more memory than the load.
    pub fn enforce(&self) -> Result<()> {
        let MemoryLimit::Cgroups { groups, .. } = self else { return Ok(()) };
        let enforced = groups.iter().try_for_each(|group| group.limit(group.allowance));
        enforced.context("a node needs more memory than the limit, so no load was sent. Raise --memory-mib")
    }

    /// The bytes that a node could use, given the most that one was seen to have resident.
    pub fn bytes(&self, most_resident: u64) -> u64 {
        match self {
            MemoryLimit::Cgroups { bytes, .. } => *bytes,
            MemoryLimit::Eviction { .. } => most_resident,
        }
    }

    /// Says for the report how memory was limited.
    pub fn describe(&self) -> String {
        match self {
            MemoryLimit::Cgroups { bytes, .. } => {
                format!(
                    "a cgroup held each node to {} MiB, the kernel's cache included, after the preload",
                    bytes >> 20
                )
            }
            MemoryLimit::Eviction { reason, .. } => format!(
                "no cgroup was used ({reason}). The nodes' files were evicted from the kernel's cache every {} ms, \
                 and a node's memory is the most that one had resident",
                EVICTION_INTERVAL.as_millis()
            ),
        }
    }
}

/// Evicts the files in these folders from the kernel's cache again and again, until the result is dropped.
pub fn keep_evicting(folders: Vec<PathBuf>) -> io::Result<mpsc::Sender<()>> {
    let (stop, stopped) = mpsc::channel();
    std::thread::Builder::new().name("evict".into()).spawn(move || {
        while stopped.recv_timeout(EVICTION_INTERVAL) == Err(RecvTimeoutError::Timeout) {
            folders.iter().for_each(|folder| evict(folder));
        }
    })?;
    Ok(stop)
}

/// Files come and go while a node runs, so one that cannot be opened is passed over.
fn evict(path: &Path) {
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().for_each(|entry| evict(&entry.path())),
        Err(_) => _ = File::open(path).map(|file| fadvise(file, 0, None, Advice::DontNeed)),
    }
}

/// A cgroup that holds one node. Dropping it puts the node back into this process's own, and removes it.
pub struct Cgroup {
    dir: PathBuf,
    own: PathBuf,
    pid: u32,
    /// The limit, less what the node had resident before it joined.
    allowance: u64,
}

impl Cgroup {
    /// By default the new cgroup lies within this process's own, so that any limit on that one still holds.
    fn around(node: &NodeInfo, bytes: u64, parent: Option<&Path>) -> Result<Cgroup> {
        let pid = node.pid.with_context(|| format!("{} is down", node.name))?;
        let own =
            own_cgroup(&fs::read_to_string("/proc/self/cgroup")?).context("this process has no cgroup")?;
        let dir = parent.unwrap_or(&own).join(format!("quorate-bench-{pid}"));
        fs::create_dir(&dir).with_context(|| format!("cannot make {}", dir.display()))?;
        let group = Cgroup { dir, own, pid, allowance: bytes.saturating_sub(resident_bytes(pid)) };
        // A limit that no machine reaches shows whether limits can be set here.
        let joined = group.limit(1 << 50).and_then(|()| write(&group.dir, "cgroup.procs", pid.into()));
        joined.with_context(|| format!("cannot limit memory in {}", group.dir.display()))?;
        Ok(group)
    }

    fn limit(&self, bytes: u64) -> io::Result<()> {
        // The names of version 2, then of version 1.
        write(&self.dir, "memory.max", bytes)
            .or_else(|_| write(&self.dir, "memory.limit_in_bytes", bytes))?;
        // A kernel without swap has neither file.
        _ = write(&self.dir, "memory.swap.max", 0).or_else(|_| write(&self.dir, "memory.swappiness", 0));
        Ok(())
    }
}

impl Drop for Cgroup {
    fn drop(&mut self) {
        // The id of a node that has ended may belong to another process by now.
        let members = fs::read_to_string(self.dir.join("cgroup.procs")).unwrap_or_default();
        if members.lines().any(|member| member == self.pid.to_string()) {
            _ = write(&self.own, "cgroup.procs", self.pid.into());
        }
        _ = fs::remove_dir(&self.dir);
    }
}

/// Never creates the file, so that an ordinary folder is not taken for a cgroup.
fn write(dir: &Path, file: &str, value: u64) -> io::Result<()> {
    io::Write::write_all(&mut File::options().write(true).open(dir.join(file))?, value.to_string().as_bytes())
}

/// The folder of the cgroup that accounts for this process's memory, from the text of `/proc/self/cgroup`.
fn own_cgroup(listing: &str) -> Option<PathBuf> {
    let find = |marker: &str, root: &str| {
        let path = listing.lines().find_map(|line| line.split_once(marker))?.1;
        Some(Path::new(root).join(path))
    };
    find(":memory:/", "/sys/fs/cgroup/memory").or_else(|| find("0::/", "/sys/fs/cgroup"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_own_cgroup_is_found_in_either_version() {
        assert_eq!(own_cgroup("5:pids:/\n4:memory:/a/b\n0::/c\n"), Some("/sys/fs/cgroup/memory/a/b".into()));
        assert_eq!(own_cgroup("0::/user.slice\n"), Some("/sys/fs/cgroup/user.slice".into()));
        assert_eq!(own_cgroup(""), None);
    }
}
