//! `quorate bench comeback`: `mail`, while nodes return from a fault. Every user's operations count.

use std::time::Duration;

use anyhow::Result;
use futures_util::future::try_join_all;
use quorate_lab::{Cluster, Fault, NodeInfo, Region};
use tokio::time::{Instant, sleep_until};

use super::offer_mail;
use crate::Report;
use crate::load::{Clock, Measure, Outcome, Phase, Schedule};
use crate::mail::{Mail, MailOptions};
use crate::options::{SiteOptions, seconds};
use crate::site::Site;

/// The load runs this long before each fault.
const LEAD_SECONDS: u32 = 5;
/// After a power cut, failures count from this long after the last node is ready.
const SETTLING_SECONDS: u32 = 10;
const READY_WITHIN: Duration = Duration::from_secs(600);

/// Run `mail` while a slow region or a stalled disk recovers, and through reboots and a power cut
#[derive(Debug, clap::Args)]
pub struct Options {
    /// What happens. Several are tried one after the other
    #[arg(long, value_delimiter = ',', default_value = "slow,stall,reboots,power")]
    fault: Vec<Setback>,
    /// The region that is slow, or whose disks stall
    #[arg(long, default_value = "us-central")]
    region: Region,
    /// How long a slow region or a stall lasts
    #[arg(long, default_value_t = 30, value_parser = seconds())]
    seconds: u32,
    /// Seconds from one region's reboot to the next, which also waits until all nodes are ready
    #[arg(long, value_name = "SECONDS", default_value_t = 15, value_parser = seconds())]
    reboot_every: u32,
    /// Seconds of load after each fault. A power cut gets twice as many
    #[arg(long, value_name = "SECONDS", default_value_t = 20, value_parser = seconds())]
    rest: u32,
    #[command(flatten)]
    mail: MailOptions,
    #[command(flatten)]
    site: SiteOptions,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum Setback {
    /// One region's round trips take 500 ms longer
    Slow,
    /// One region's disks stall
    Stall,
    /// Each region's nodes in turn lose their power, and start again
    Reboots,
    /// All nodes lose their power, and start again
    Power,
}

impl Setback {
    fn name(self) -> &'static str {
        ["slow", "stall", "reboots", "power cut"][self as usize]
    }
}

impl Options {
    pub async fn run(&self) -> Result<Report> {
        let site = Site::open(&self.site).await?;
        let (demo, load) = (site.demo()?, self.mail.load());
        let nodes = demo.nodes().await?;
        let mut mail = Mail::new(&self.mail, site.seed, site.generator.clone())?;
        mail.preload().await?;
        let mut report = site.report();
        for &setback in &self.fault {
            let (name, rebooted) = (setback.name(), batches(setback, &nodes));
            let mut phases = vec![load.then(format!("{name}, before"), LEAD_SECONDS)];
            phases.extend(self.phases(setback, &load, &nodes, rebooted.len() as u32));
            let (schedule, clock) = (Schedule { phases }, Clock::starting(None)?);
            let (outcome, ready) = tokio::try_join!(
                offer_mail(&site, &mut mail, &schedule, clock),
                self.reboot(demo, &rebooted, clock)
            )?;
            report.add(&outcome);
            report.figures.add(format!("{name}:_failed"), failed_from(&outcome, 0));
            if let (Setback::Power, Some(ready)) = (setback, ready) {
                report.figures.add(format!("{name}:_ready_after_s"), ready - f64::from(LEAD_SECONDS));
                let failed = failed_from(&outcome, ready as u32 + SETTLING_SECONDS);
                report.figures.add(format!("{name}:_failed_from_10_s_after_that"), failed);
            }
        }
        report.brief = &[Measure::Write, Measure::Read];
        Ok(report)
    }

    fn phases(&self, setback: Setback, load: &Phase, nodes: &[NodeInfo], reboots: u32) -> [Phase; 2] {
        let region = self.region;
        let names = || nodes.iter().filter(|node| node.region == region).map(|node| node.name.clone());
        let (seconds, faults, cure) = match setback {
            Setback::Slow => (self.seconds, vec![Fault::Slow { region, ms: 500 }], vec![Fault::Heal]),
            Setback::Stall => (
                self.seconds,
                names().map(|node| Fault::Stall { node }).collect(),
                names().map(|node| Fault::Resume { node }).collect(),
            ),
            Setback::Reboots => (reboots * self.reboot_every, Vec::new(), Vec::new()),
            Setback::Power => (self.rest, Vec::new(), Vec::new()),
        };
        [
            load.then(setback.name(), seconds).starting_with(faults),
            load.then(format!("{}, afterwards", setback.name()), self.rest).starting_with(cure),
        ]
    }

    /// Reboots each batch in turn. Returns the second of the run in which the last was ready.
    async fn reboot(&self, demo: &Cluster, batches: &[Vec<String>], clock: Clock) -> Result<Option<f64>> {
        let mut ready = None;
        for (turn, names) in (0..).zip(batches) {
            sleep_until(clock.at(LEAD_SECONDS + turn * self.reboot_every).into()).await;
            try_join_all(names.iter().map(|node| demo.inject(Fault::PowerOff { node: node.clone() })))
                .await?;
            try_join_all(names.iter().map(|node| demo.inject(Fault::Start { node: node.clone() }))).await?;
            demo.ready(READY_WITHIN).await?;
            ready = Some(Instant::now().duration_since(clock.at(0).into()).as_secs_f64());
        }
        Ok(ready)
    }
}

/// The nodes that are rebooted together.
fn batches(setback: Setback, nodes: &[NodeInfo]) -> Vec<Vec<String>> {
    let of = |region| Vec::from_iter(nodes.iter().filter(|it| it.region == region).map(|it| it.name.clone()));
    let regions = Region::SEVEN.into_iter().map(of).filter(|names| !names.is_empty());
    match setback {
        Setback::Slow | Setback::Stall => Vec::new(),
        Setback::Reboots => regions.collect(),
        Setback::Power => vec![regions.flatten().collect()],
    }
}

/// How many of the operations that were due from that second on have failed. It is not a number if none was due.
fn failed_from(outcome: &Outcome, first: u32) -> f64 {
    let counts = |&(second, measure, _): &(u32, Measure, Region)| {
        second >= first && matches!(measure, Measure::Write | Measure::Read)
    };
    let seconds = outcome.record.by_second.iter().filter(|(key, _)| counts(key));
    seconds.map(|(_, histogram)| histogram.failed as f64).reduce(|sum, it| sum + it).unwrap_or(f64::NAN)
}
