//! `quorate bench grow`, `kill` and `idle`: what it costs to have many nodes, and to change them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Ok, Result, ensure};
use futures_util::future::try_join_all;
use quorate_lab::{Cluster, Fault, NodeInfo, Region};
use serde_json::Value;

use super::offer_mail;
use crate::Report;
use crate::load::{Clock, Measure, Phase, Schedule};
use crate::mail::{Mail, MailOptions};
use crate::meter::Sample;
use crate::options::{SiteOptions, seconds};
use crate::site::Site;

const WARM_UP: u32 = 5;
const REST: u32 = 20;

/// Run `mail` while every region grows from 2 nodes to 8, and shrinks to 4
#[derive(Debug, clap::Args)]
#[command(mut_arg("nodes_per_region", |nodes| nodes.default_value("2").hide(true)))]
pub struct Grow {
    /// The time allowed for growing. Shrinking gets two thirds of it, as it moves that much
    #[arg(long, default_value_t = 150, value_parser = seconds())]
    seconds: u32,
    /// As for `quorate cluster add`
    #[arg(long, value_name = "N")]
    at_once: Option<u16>,
    /// Send no load, and compare the bytes that move with the least that could
    #[arg(long, conflicts_with = "seconds")]
    bytes: bool,
    #[command(flatten)]
    mail: MailOptions,
    #[command(flatten)]
    site: SiteOptions,
}

/// Run `mail` while one node, to which no client is connected, is killed and then paused
#[derive(Debug, clap::Args)]
#[command(mut_arg("nodes_per_region", |nodes| nodes.default_value("3")))]
pub struct Kill {
    /// How long it stays away, and how long it then has to come back
    #[arg(long, default_value_t = 8, value_parser = seconds())]
    seconds: u32,
    #[command(flatten)]
    mail: MailOptions,
    #[command(flatten)]
    site: SiteOptions,
}

/// Measure what each node uses while no client calls
#[derive(Debug, clap::Args)]
pub struct Idle {
    /// How long to measure
    #[arg(long, default_value_t = 20, value_parser = seconds())]
    seconds: u32,
    #[command(flatten)]
    site: SiteOptions,
}

impl Grow {
    pub async fn run(&self) -> Result<Report> {
        let site = Site::open(&self.site).await?;
        let demo = site.demo()?;
        let mut added = Vec::new();
        for region in Region::ALL.repeat(6) {
            added.push(demo.add_node(region).await?.name);
        }
        demo.ready(Duration::from_secs(120)).await?;
        let mut mail = Mail::new(&self.mail, site.seed, site.generator.clone())?;
        mail.preload().await?;

        if self.bytes {
            return self.count_bytes(&site, &added).await;
        }

        let load = self.mail.load();
        let spans = [("2 nodes", REST), ("growing", self.seconds), ("8 nodes", REST)];
        let spans = spans.into_iter().chain([("shrinking", self.seconds * 2 / 3), ("4 nodes", REST)]);
        let phases = [load.interlude("warm-up", WARM_UP)]
            .into_iter()
            .chain(spans.map(|(name, span)| load.then(name, span)));
        let (schedule, clock) = (Schedule { phases: phases.collect() }, Clock::starting(None)?);
        let operator = async {
            let grown = self.order(demo, clock.at(WARM_UP + REST), "add", &added).await?;
            let shrunk =
                self.order(demo, clock.at(WARM_UP + 2 * REST + self.seconds), "drain", &added[10..]).await?;
            Ok([("growing", grown), ("shrinking", shrunk)])
        };
        let (outcome, changes) = tokio::try_join!(offer_mail(&site, &mut mail, &schedule, clock), operator)?;
        let mut report = site.report();
        report.add(&outcome);
        report.brief = &[Measure::Write, Measure::Read];
        for (name, (replicas, took)) in changes {
            report.figures.add(format!("{name}_moved_replicas"), replicas);
            report.figures.add(format!("{name}_took_seconds"), took.as_secs_f64());
        }
        Ok(report)
    }

    /// One copy of the data is what a region fetches when it has lost its disks. Each of five regions has to
    /// move three quarters of that to grow, and a half to shrink.
    async fn count_bytes(&self, site: &Site, added: &[String]) -> Result<Report> {
        let demo = site.demo()?;
        let founders = demo.nodes().await?.into_iter().filter(|node| !added.contains(&node.name));
        let wiped: Vec<_> =
            founders.filter(|node| node.region == Region::EuEast).map(|node| node.name).collect();
        for node in &wiped {
            demo.inject(Fault::Wipe { node: node.clone() }).await?;
        }
        let mut before = bytes_moved(demo).await?;
        for node in wiped {
            demo.inject(Fault::Start { node }).await?;
        }
        let mut since_last = async || {
            demo.ready(Duration::from_secs(600)).await?;
            let [fetched, wan] = bytes_moved(demo).await?;
            let [fetched_before, wan_before] = std::mem::replace(&mut before, [fetched, wan]);
            Ok([("fetched", fetched - fetched_before), ("all_wan", wan - wan_before)])
        };
        let (copy, mut report) = (since_last().await?, site.report());
        for (what, bytes) in copy {
            report.figures.add(format!("one_copy_{what}_mib"), bytes / f64::from(1 << 20));
        }
        for (name, verb, nodes, copies) in
            [("growing", "add", added, 3.75), ("shrinking", "drain", &added[10..], 2.5)]
        {
            self.order(demo, Instant::now(), verb, nodes).await?;
            for ((what, bytes), (_, copy)) in since_last().await?.into_iter().zip(copy) {
                report.figures.add_ratio(&format!("{name}_{what}_bytes_over_least"), bytes, copies * copy);
            }
        }
        Ok(report)
    }

    /// Returns how many replicas the order moved, and how long that took.
    async fn order(
        &self,
        demo: &Cluster,
        at: Instant,
        verb: &str,
        nodes: &[String],
    ) -> Result<(f64, Duration)> {
        let cluster = async |words: Vec<&str>| {
            let mut command = tokio::process::Command::new(std::env::current_exe()?);
            command.arg("cluster").args(words).args(["--json", "--dir"]).arg(demo.dir());
            let output = command
                .args(self.at_once.map(|pace| format!("--at-once={pace}")))
                .kill_on_drop(true)
                .output()
                .await?;
            ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
            let progress: Value = serde_json::from_slice(&output.stdout)?;
            progress["moves_left"].as_f64().context("`quorate cluster` did not say how many replicas move")
        };
        tokio::time::sleep_until(at.into()).await;
        let began = Instant::now();
        let replicas =
            cluster([verb, "--no-wait"].into_iter().chain(nodes.iter().map(String::as_str)).collect())
                .await?;
        cluster(vec!["rebalance"]).await?;
        Ok((replicas, began.elapsed()))
    }
}

impl Kill {
    /// A client that calls a dying node directly would measure its own library's patience, not the cluster's.
    pub async fn run(&self) -> Result<Report> {
        let mut site = Site::open(&self.site).await?;
        let victim = site.demo()?.nodes().await?.pop().context("the demo has no nodes")?;
        if !site.has_gateways {
            let endpoints = &mut site.generator.routes.endpoints[victim.region.index()];
            endpoints.pop();
            ensure!(!endpoints.is_empty(), "this benchmark needs two nodes in a region");
        }
        let mut mail = Mail::new(&self.mail, site.seed, site.generator.clone())?;
        mail.preload().await?;

        let victims = Some(users_held_by(&victim, &mail).await.context("cannot ask who holds what")?);
        let (load, node) = (Phase { victims, ..self.mail.load() }, || victim.name.clone());
        let mut phases = vec![load.interlude("warm-up", WARM_UP), load.then("no fault", self.seconds)];
        for (name, fault) in [
            ("killed", Fault::Kill { node: node() }),
            ("started", Fault::Start { node: node() }),
            ("paused", Fault::Pause { node: node() }),
            ("resumed", Fault::Resume { node: node() }),
        ] {
            // What is due just before a fault is still in flight when it strikes.
            let mut phase = load.then(name, 1 + self.seconds);
            phase.faults.push((1, fault));
            phases.push(phase);
        }
        let mut report = site.report();
        report.add(&offer_mail(&site, &mut mail, &Schedule { phases }, Clock::starting(None)?).await?);
        report.brief = &[
            Measure::Write,
            Measure::WriteBystander,
            Measure::WriteNeverAborted,
            Measure::Read,
            Measure::ReadBystander,
            Measure::LongestCall,
            Measure::LongestCallBystander,
        ];
        for phase in &report.phases[1..] {
            for (whose, measure) in [("all", Measure::LongestCall), ("other", Measure::LongestCallBystander)]
            {
                let name = format!("{}:_longest_call_to_{whose}_shards_ms", phase.name);
                report.figures.add(name, phase.total(measure).max_ms);
            }
        }
        Ok(report)
    }
}

async fn get(node: &NodeInfo, path: &str) -> Result<Value> {
    Ok(serde_json::from_str(&quorate_lab::get(&node.endpoint, path).await?)?)
}

/// The data that the running nodes have fetched, and all that has crossed the WAN, pings and the map included.
async fn bytes_moved(demo: &Cluster) -> Result<[f64; 2]> {
    let wan = demo.traffic().await?.total() as f64;
    let status = get(&demo.nodes().await?[0], "/admin/status").await?;
    let items = |list: &Value| list.as_array().cloned().unwrap_or_default();
    let nodes = items(&status["regions"]).into_iter().flat_map(|region| items(&region["nodes"]));
    Ok([nodes.filter_map(|node| node["status"]["catch_up"]["fetched_bytes"].as_f64()).sum(), wan])
}

/// Asks about one group of each shard, as `quorate log` does.
async fn users_held_by(node: &NodeInfo, mail: &Mail) -> Result<Arc<[bool]>> {
    let shards = get(node, "/admin/status").await?["shards"].as_u64().context("the status has no shards")?;
    let groups = (0..mail.users().count).map(|user| Ok(quorate_entity::group_of(&mail.key_of(user))?));
    let groups = groups.collect::<Result<Vec<_>>>()?;
    let samples: BTreeMap<_, _> = groups.iter().map(|group| (group.shard(shards as u16), group)).collect();
    let answers = samples.into_iter().map(async |(shard, group)| {
        let log = get(node, &format!("/admin/log/{group}?limit=0")).await?;
        let replicas = log["replicas"].as_array().context("the log has no replicas")?;
        Ok((shard, replicas.iter().any(|replica| replica["node"] == node.name)))
    });
    let held: BTreeMap<_, _> = try_join_all(answers).await?.into_iter().collect();
    Ok(groups.iter().map(|group| held[&group.shard(shards as u16)]).collect())
}

impl Idle {
    pub async fn run(&self) -> Result<Report> {
        let site = Site::open(&self.site).await?;
        let demo = site.demo()?;
        tokio::time::sleep(Duration::from_secs(WARM_UP.into())).await;
        let (before, began) = (Sample::take(demo).await?, Instant::now());
        tokio::time::sleep(Duration::from_secs(self.seconds.into())).await;
        let (after, seconds) = (Sample::take(demo).await?, began.elapsed().as_secs_f64());

        let nodes = demo.nodes().await?.len() as f64;
        let cpu_seconds = after.cpu_micros.saturating_sub(before.cpu_micros) as f64 / 1e6;
        let mut report = site.report();
        let figures = &mut report.figures;
        figures.add("nodes", nodes);
        figures.add("wan_connections_per_node", 2.0 * demo.traffic().await?.connections as f64 / nodes);
        figures.add("cpu_per_node_percent", 100.0 * cpu_seconds / seconds / nodes);
        figures
            .add("wan_bytes_per_second_per_node", (after.wan_bytes() - before.wan_bytes()) / seconds / nodes);
        figures.add("memory_per_node_mib", after.resident() / nodes / f64::from(1 << 20));
        Ok(report)
    }
}
