//! What `quorate bench mail` adds when the data must not fit in the nodes' memory.

use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use quorate_lab::Cluster;

use crate::Report;
use crate::mail::{MIN_FULL_MAILBOXES, MailOptions, Mailboxes};
use crate::memory_limit::{MemoryLimit, MemoryOptions};
use crate::meter::{Sample, disk_bytes, peak_resident_bytes};
use crate::options::SiteOptions;
use crate::site::Site;

const MIB: f64 = (1 << 20) as f64;
/// A full mailbox takes about seven times this on a node's disk.
const MEMORY_FOR_EACH_FULL_MAILBOX: u64 = 20 << 10;
/// Below this a node cannot run at all, so a small trial does not reach the ratio.
const MIN_DEFAULT_MEMORY: u64 = 512 << 20;
/// The data must be at least this many times a node's memory.
const REQUIRED_RATIO: f64 = 4.0;
/// A node that uses less of a core than this has finished compacting.
const CORES_OF_A_NODE_AT_REST: f64 = 0.15;
const MAX_REST: Duration = Duration::from_secs(120);

/// The bytes that each node may use, if there is a limit.
pub fn budget(memory: &MemoryOptions, mail: &MailOptions, site: &SiteOptions) -> Option<u64> {
    let nodes_per_region = u64::from(site.demo.nodes_per_region.unwrap_or(1));
    let usual = u64::from(mail.user_count()) * MEMORY_FOR_EACH_FULL_MAILBOX / nodes_per_region;
    let usual = (mail.mailboxes == Mailboxes::Full).then_some(usual.max(MIN_DEFAULT_MEMORY));
    memory.memory_mib.map(|mib| u64::from(mib) << 20).or(usual)
}

/// Opens the site, and limits its nodes to `budget` if this process has started them. They then get a quarter
/// of it for their own cache, unless `--set` says otherwise.
pub async fn open(
    options: &SiteOptions,
    memory: &MemoryOptions,
    budget: Option<u64>,
) -> Result<(Site, Option<MemoryLimit>)> {
    let is_ours = options.endpoints.is_empty() && Cluster::attach(&options.demo.dir).await.is_err();
    ensure!(
        is_ours || memory.memory_mib.is_none(),
        "that demo is running already, so its memory cannot be limited. Stop it, and keep --dir"
    );
    let Some(bytes) = budget.filter(|_| is_ours) else { return Ok((Site::open(options).await?, None)) };
    let mut options = options.clone();
    options.demo.settings.insert(0, format!("cache_mib={}", (bytes >> 20) / 4));
    // The nodes start before their cgroups exist. Another version may not know this setting.
    if options.server.is_none() {
        options.demo.settings.insert(0, format!("memory_mib={}", bytes >> 20));
    }
    let site = Site::open(&options).await?;
    let limit = MemoryLimit::impose(memory, bytes, &site.demo()?.nodes().await?)?;
    Ok((site, Some(limit)))
}

/// Waits until the nodes have compacted what the preload wrote, so that the run does not pay for that.
pub async fn let_nodes_rest(cluster: &Cluster, report: &mut Report) -> Result<()> {
    let (began, interval) = (Instant::now(), Duration::from_secs(2));
    let at_rest = CORES_OF_A_NODE_AT_REST * cluster.nodes().await?.len() as f64 * interval.as_micros() as f64;
    loop {
        let before = Sample::take(cluster).await?.cpu_micros;
        tokio::time::sleep(interval).await;
        if (Sample::take(cluster).await?.cpu_micros.saturating_sub(before) as f64) < at_rest {
            break;
        }
        if began.elapsed() > MAX_REST {
            report.condition("preload", "the nodes were still busy with it when the load began");
            break;
        }
    }
    report.figures.add("rest_after_the_preload_seconds", began.elapsed().as_secs_f64());
    Ok(())
}

/// Ends with an error as soon as a node is down. The kernel kills a node that needs more than its limit.
pub async fn watch_nodes(cluster: &Cluster) -> Result<Report> {
    loop {
        if let Some(node) = cluster.nodes().await?.iter().find(|node| node.pid.is_none()) {
            let name = &node.name;
            bail!("{name} has ended, perhaps for lack of memory, so there is no report. Raise --memory-mib");
        }
        tokio::time::sleep(Duration::from_millis(500)).await;
    }
}

/// Reports the data and the memory of one node, and whether the run counts as one with full mailboxes.
pub async fn describe(
    report: &mut Report,
    site: &Site,
    limit: Option<&MemoryLimit>,
    mail: &MailOptions,
) -> Result<()> {
    let is_full = mail.mailboxes == Mailboxes::Full;
    report.condition("mailboxes", if is_full { "full" } else { "small" });
    let Some(limit) = limit else {
        report.condition("memory", "the benchmark did not limit it");
        return Ok(());
    };
    let demo = site.demo()?;
    let data = disk_bytes(demo).await? / demo.nodes().await?.len() as f64;
    let most_resident = peak_resident_bytes(demo).await?;
    let memory = limit.bytes(most_resident) as f64;
    report.condition("memory", limit.describe());
    report.figures.add("data_on_disk_per_node_mib", data / MIB);
    report.figures.add("memory_limit_per_node_mib", memory / MIB);
    report.figures.add("most_resident_in_a_node_mib", most_resident as f64 / MIB);
    report.figures.add_ratio("data_over_memory", data, memory);
    if is_full && (data < REQUIRED_RATIO * memory || mail.user_count() < MIN_FULL_MAILBOXES) {
        report.condition(
            "mailboxes",
            format!(
                "full, but this is only a trial: a result needs {MIN_FULL_MAILBOXES} users, and data of \
                 {REQUIRED_RATIO} times the memory"
            ),
        );
    }
    Ok(())
}
