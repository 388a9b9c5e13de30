//! What a demo's nodes use, read from outside them.

use std::fs;
use std::path::Path;

use anyhow::Result;
use quorate_lab::{Cluster, MAX_REGIONS, Region};
use serde::{Deserialize, Serialize};

/// Each array is indexed by region.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Sample {
    /// All that the running nodes have used, in the kernel too.
    pub cpu_micros: u64,
    /// The same, for each region.
    pub cpu_micros_by_region: [u64; MAX_REGIONS],
    /// All that the running gateways have used.
    pub gateway_cpu_micros: u64,
    pub resident_bytes: [u64; MAX_REGIONS],
    pub wan_bytes_received: [u64; MAX_REGIONS],
    /// What the running nodes have read from the disk itself, and not from the kernel's cache.
    pub disk_bytes_read: u64,
    /// What they have written to files, with the rewriting that compaction does.
    pub disk_bytes_written: u64,
}

impl Sample {
    pub async fn take(cluster: &Cluster) -> Result<Sample> {
        let traffic = cluster.traffic().await?;
        let mut sample =
            Sample { wan_bytes_received: Region::SEVEN.map(|to| traffic.received(to)), ..Sample::default() };
        for node in cluster.nodes().await? {
            if let Some((cpu_micros, resident_bytes)) = node.pid.and_then(usage) {
                sample.cpu_micros += cpu_micros;
                sample.cpu_micros_by_region[node.region.index()] += cpu_micros;
                sample.resident_bytes[node.region.index()] += resident_bytes;
            }
            let counter = |name| node.pid.and_then(|pid| io_counter(pid, name)).unwrap_or(0);
            sample.disk_bytes_read += counter("read_bytes");
            sample.disk_bytes_written += counter("write_bytes");
        }
        let gateways = cluster.gateways().await.unwrap_or_default();
        sample.gateway_cpu_micros = gateways.iter().filter_map(|gateway| Some(usage(gateway.pid?)?.0)).sum();
        Ok(sample)
    }

    pub fn resident(&self) -> f64 {
        self.resident_bytes.iter().sum::<u64>() as f64
    }

    pub fn wan_bytes(&self) -> f64 {
        self.wan_bytes_received.iter().sum::<u64>() as f64
    }
}

/// The memory that a process has resident now, or 0 if it has ended.
pub fn resident_bytes(pid: u32) -> u64 {
    usage(pid).map_or(0, |(_, resident_bytes)| resident_bytes)
}

/// The CPU time that a process has used, or 0 if it has ended.
pub fn cpu_micros(pid: u32) -> u64 {
    usage(pid).map_or(0, |(cpu_micros, _)| cpu_micros)
}

/// One of the counters that proc_pid_io(5) describes.
pub fn io_counter(pid: u32, name: &str) -> Option<u64> {
    let counters = fs::read_to_string(format!("/proc/{pid}/io")).ok()?;
    counters.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(": "))?.parse().ok()
}

fn usage(pid: u32) -> Option<(u64, u64)> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let after_name: Vec<_> = stat.rsplit_once(") ")?.1.split(' ').collect();
    // Numbered as in proc_pid_stat(5).
    let field = |number: usize| after_name.get(number - 3)?.parse::<u64>().ok();
    let cpu_micros = (field(14)? + field(15)?) * 1_000_000 / rustix::param::clock_ticks_per_second();
    Some((cpu_micros, field(24)? * rustix::param::page_size() as u64))
}

/// The most memory that any of the running nodes has ever had resident.
pub async fn peak_resident_bytes(cluster: &Cluster) -> Result<u64> {
    let peak = |pid: u32| {
        let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
        let kibibytes =
            status.lines().find_map(|line| line.strip_prefix("VmHWM:"))?.split_whitespace().next()?;
        Some(kibibytes.parse::<u64>().ok()? << 10)
    };
    Ok(cluster.nodes().await?.iter().filter_map(|node| peak(node.pid?)).max().unwrap_or(0))
}

pub async fn disk_bytes(cluster: &Cluster) -> Result<f64> {
    Ok(cluster.nodes().await?.iter().map(|node| size(&node.data)).sum::<u64>() as f64)
}

/// Files come and go while a node runs; one that has gone takes no room.
pub fn size(path: &Path) -> u64 {
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().map(|entry| size(&entry.path())).sum(),
        Err(_) => fs::metadata(path).map_or(0, |file| file.len()),
    }
}
