//! `quorate bench hostile`: `mail`, while one node is attacked in one way after another.

use std::mem::ManuallyDrop;
use std::panic::resume_unwind;

use anyhow::{Context, Result, ensure};
use clap::value_parser;
use quorate_lab::Region;
use rustix::thread::{CpuSet, sched_setaffinity};
use tokio::runtime::{Builder, Handle};
use tokio::time::sleep_until;

use super::{attacks, offer_mail};
use crate::Report;
use crate::load::{Clock, Measure, Schedule};
use crate::mail::{Mail, MailOptions};
use crate::options::{SiteOptions, seconds};
use crate::site::Site;

const TARGET: Region = Region::UsEast;
const BYSTANDER: Region = Region::UsWest;
const REST: u32 = 3;

/// Run `mail` while slow, oversized and garbage connections attack the first node of us-east
#[derive(Debug, clap::Args)]
pub struct Options {
    /// How long each attack lasts
    #[arg(long, default_value_t = 10, value_parser = seconds())]
    seconds: u32,
    /// Only the attacks that have this in their names
    #[arg(long, value_name = "TEXT", default_value = "", hide_default_value = true)]
    only: String,
    /// Run the attackers on these cores, such as 6,7. Keep the rest off them with `taskset`
    #[arg(long, value_name = "N,...", value_delimiter = ',', value_parser = value_parser!(u16).range(..CpuSet::MAX_CPU as i64))]
    attacker_cores: Vec<u16>,
    #[command(flatten)]
    mail: MailOptions,
    #[command(flatten)]
    site: SiteOptions,
}

impl Options {
    pub async fn run(&self) -> Result<Report> {
        let runtime = if self.attacker_cores.is_empty() {
            Handle::current()
        } else {
            runtime_on(&self.attacker_cores)?
        };
        let site = Site::open(&self.site).await?;
        let target = site.demo()?.nodes().await?.into_iter().find(|node| node.region == TARGET);
        let mut attacks = attacks::against(&target.context("the demo has no node in us-east")?)?;
        attacks.retain(|attack| attack.name.contains(&self.only));
        ensure!(!attacks.is_empty(), "no attack has `{}` in its name", self.only);
        let mut mail = Mail::new(&self.mail, site.seed, site.generator.clone())?;
        mail.preload().await?;

        let load = self.mail.load();
        let mut phases = vec![load.interlude("warm-up", REST), load.then("no attack", self.seconds)];
        phases.extend(
            attacks
                .iter()
                .flat_map(|attack| [load.then(attack.name, self.seconds), load.interlude("rest", REST)]),
        );
        let (schedule, clock) = (Schedule { phases }, Clock::starting(None)?);
        let attackers = async {
            for (turn, attack) in (1..).zip(attacks) {
                let start = turn * (self.seconds + REST);
                sleep_until(clock.at(start).into()).await;
                let _attackers = attack.launch(&runtime);
                sleep_until(clock.at(start + self.seconds).into()).await;
            }
        };
        let (outcome, ()) = tokio::join!(offer_mail(&site, &mut mail, &schedule, clock), attackers);
        let (outcome, mut report) = (outcome?, site.report());
        report.add(&outcome);
        report.brief = &[Measure::Write, Measure::ReadHomeAlone];
        for (number, first, phase) in schedule.spans().filter(|(.., phase)| !phase.interlude) {
            // The attackers share this process and this machine, which delays the others' reads too.
            for (whose, region) in [("", TARGET), ("a_bystanders_", BYSTANDER)] {
                let reads = outcome.record.latencies(number, Measure::ReadHomeAlone, &[region]);
                report
                    .figures
                    .add(format!("{}:_{whose}home_read_p99_ms", phase.name), reads.quantile_ms(0.99));
            }
            let samples = &outcome.samples[first as usize..=(first + phase.seconds) as usize];
            let peak = samples.iter().map(|sample| sample.resident_bytes[TARGET.index()]).max();
            report.figures.add(format!("{}:_memory_mib", phase.name), (peak.unwrap_or(0) >> 20) as f64);
        }
        Ok(report)
    }
}

/// Filling 400 sockets takes several cores for a moment, and real attackers bring their own.
/// It lasts as long as the process.
fn runtime_on(cores: &[u16]) -> Result<Handle> {
    let (mut set, threads) = (CpuSet::new(), cores.len());
    cores.iter().for_each(|&core| set.set(core.into()));
    // Threads run where the one that started them does.
    let start = move || {
        sched_setaffinity(None, &set).context("cannot use --attacker-cores")?;
        let runtime = Builder::new_multi_thread().worker_threads(threads).enable_all().build()?;
        Ok(ManuallyDrop::new(runtime).handle().clone())
    };
    std::thread::spawn(start).join().unwrap_or_else(|panic| resume_unwind(panic))
}
