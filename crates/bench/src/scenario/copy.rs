//! `quorate bench outage` and `quorate bench refill`: what it costs to bring large mailboxes up to date.

use std::fs;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use quorate_lab::{Cluster, Fault, NodeInfo, Region};
use tokio::time::sleep;

use super::rejoin::metric;
use crate::Report;
use crate::load::Generator;
use crate::mail::Archive;
use crate::meter::Sample;
use crate::options::SiteOptions;
use crate::site::Site;

const MB: f64 = 1e6;
const PATIENCE: Duration = Duration::from_secs(3600);
/// By then a dark region's connections have been closed. They would otherwise deliver what it is to miss, only late.
const UNTIL_CLOSED: Duration = Duration::from_secs(15);

#[derive(Debug, clap::Args)]
struct Mailboxes {
    /// The region that is brought up to date
    #[arg(long, default_value = "us-west")]
    region: Region,
    /// How many mailboxes there are
    #[arg(long, value_name = "N", default_value_t = 40, value_parser = clap::value_parser!(u32).range(1..))]
    mailboxes: u32,
    /// The messages in each, of about 3.5 KB with their bodies
    #[arg(long, value_name = "N", default_value_t = 2000, value_parser = clap::value_parser!(i64).range(1..=1_000_000))]
    messages: i64,
    #[command(flatten)]
    site: SiteOptions,
}

/// A region misses a few messages in each large mailbox, and comes back
#[derive(Debug, clap::Args)]
pub struct Outage {
    /// The messages that it misses in each
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(i64).range(1..=1_000_000))]
    missed: i64,
    /// Delete the other regions' logs before it comes back, as a full disk would
    #[arg(long)]
    without_logs: bool,
    #[command(flatten)]
    data: Mailboxes,
}

/// A node loses its disk, and copies large mailboxes from the other regions
#[derive(Debug, clap::Args)]
pub struct Refill {
    #[command(flatten)]
    data: Mailboxes,
}

impl Mailboxes {
    /// Also returns the bytes of mail, and the region's first node.
    async fn fill(&self) -> Result<(Site, Archive, f64, NodeInfo)> {
        let site = Site::open(&self.site).await?;
        let nodes = site.demo()?.nodes().await?;
        ensure!(
            nodes.iter().filter(|it| it.region == self.region).count() == 1,
            "it needs one node a region"
        );
        let node = nodes.into_iter().find(|it| it.region == self.region).context("no such region")?;
        let generator = Generator { routes: site.nodes.clone(), ..site.generator.clone() };
        let archive = Archive::new(site.seed, 0..self.mailboxes, generator);
        let bytes = archive.deliver(1..=self.messages, None).await?;
        Ok((site, archive, bytes as f64, node))
    }
}

async fn read_metric(node: &NodeInfo, name: &str) -> Result<f64> {
    metric(&quorate_lab::get(&node.endpoint, "/metrics").await?, name)
}

impl Outage {
    pub async fn run(&self) -> Result<Report> {
        let (site, archive, stored, node) = self.data.fill().await?;
        let (cluster, region, last) = (site.demo()?, node.region, self.data.messages + self.missed);
        cluster.inject(Fault::Dark { region }).await?;
        sleep(UNTIL_CLOSED).await;
        let missed = archive.deliver(self.data.messages + 1..=last, Some(region)).await? as f64;
        // The others save that they have confirmed those writes.
        sleep(Duration::from_secs(2)).await;
        for peer in cluster.nodes().await?.iter().filter(|it| it.region != region && self.without_logs) {
            delete_log(cluster, peer).await?;
        }

        let fetched_before = read_metric(&node, "quorate_catch_up_bytes_total").await?;
        let (before, traffic, began) =
            (Sample::take(cluster).await?, cluster.traffic().await?, Instant::now());
        cluster.inject(Fault::Heal).await?;
        while read_metric(&node, "quorate_catch_up_bytes_total").await? == fetched_before
            || read_metric(&node, "quorate_stale_groups").await? > 0.0
            || archive.check(last, region).await.is_err()
        {
            ensure!(began.elapsed() < PATIENCE, "{region} has not caught up");
            sleep(Duration::from_millis(100)).await;
        }
        let (took, after, traffic_after) =
            (began.elapsed(), Sample::take(cluster).await?, cluster.traffic().await?);
        let fetched = read_metric(&node, "quorate_catch_up_bytes_total").await? - fetched_before;
        let both_ways = |it: &quorate_lab::Traffic| (it.sent(region) + it.received(region)) as f64;

        let mut report = site.report();
        let figures = &mut report.figures;
        figures.add("stored_mb", stored / MB);
        figures.add("missed_mb", missed / MB);
        figures.add("fetched_mb", fetched / MB);
        figures.add("fetched_of_stored_percent", 100.0 * fetched / stored);
        let traffic = both_ways(&traffic_after) - both_ways(&traffic);
        figures.add("all_its_traffic_both_ways_of_stored_percent", 100.0 * traffic / stored);
        figures.add("caught_up_and_checked_after_seconds", took.as_secs_f64());
        figures.add("cpu_seconds", (after.cpu_micros - before.cpu_micros) as f64 / 1e6);
        Ok(report)
    }
}

/// A start takes a checkpoint, after which the whole log is old, and may be deleted while the node is stopped.
async fn delete_log(cluster: &Cluster, node: &NodeInfo) -> Result<()> {
    let name = || node.name.clone();
    cluster.inject(Fault::Restart { node: name() }).await?;
    cluster.wait_for(vec![node.clone()], PATIENCE).await?;
    cluster.inject(Fault::Kill { node: name() }).await?;
    for file in fs::read_dir(node.data.join("state"))? {
        let path = file?.path();
        if path.extension().is_some_and(|it| it == "old") {
            fs::remove_file(path)?;
        }
    }
    cluster.inject(Fault::Start { node: name() }).await?;
    cluster.wait_for(vec![node.clone()], PATIENCE).await
}

impl Refill {
    pub async fn run(&self) -> Result<Report> {
        let (site, archive, stored, node) = self.data.fill().await?;
        let (cluster, here) = (site.demo()?, node.region.index());
        // The peers finish their own checkpoints and compactions.
        sleep(Duration::from_secs(5)).await;
        cluster.inject(Fault::Wipe { node: node.name.clone() }).await?;
        let (before, began) = (Sample::take(cluster).await?, Instant::now());
        cluster.inject(Fault::Start { node: node.name.clone() }).await?;
        cluster.wait_for(vec![node.clone()], PATIENCE).await?;
        let (took, after) = (began.elapsed().as_secs_f64(), Sample::take(cluster).await?);
        let own_cpu = after.cpu_micros_by_region[here] as f64;

        let mut report = site.report();
        let figures = &mut report.figures;
        figures.add("bodies_read_back", archive.check(self.data.messages, node.region).await? as f64);
        figures.add("stored_mb", stored / MB);
        figures.add("fetched_mb", read_metric(&node, "quorate_catch_up_bytes_total").await? / MB);
        figures.add("ready_after_seconds", took);
        figures.add("refilled_mb_a_second", stored / MB / took);
        figures.add_ratio("its_cpu_for_each_mb_us", own_cpu, stored / MB);
        let peers_cpu = (after.cpu_micros - before.cpu_micros) as f64 - own_cpu;
        figures.add_ratio("its_peers_cpu_for_each_mb_us", peers_cpu, stored / MB);
        figures.add("its_memory_mib", after.resident_bytes[here] as f64 / f64::from(1 << 20));
        Ok(report)
    }
}
