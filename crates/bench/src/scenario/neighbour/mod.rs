//! `quorate bench neighbour`: `mail`, while another project sends the most expensive requests that are allowed.

mod caller;
mod loads;

use std::panic::resume_unwind;

use anyhow::{Context, Result, ensure};
use clap::value_parser;
use quorate_lab::Region;
use rustix::thread::{CpuSet, sched_setaffinity};
use tokio::sync::oneshot;

use super::offer_mail;
use crate::Report;
use crate::load::{Clock, Count, Measure, Outcome, Schedule};
use crate::mail::{Mail, MailOptions};
use crate::meter::peak_resident_bytes;
use crate::options::{SiteOptions, seconds};
use crate::site::Site;
use caller::{Neighbour, Tally};
use loads::Load;

const WARM_UP: u32 = 5;
/// Between two loads, for the commits of the first to be applied.
const REST: u32 = 5;
const CALM: &str = "calm";
/// The latencies that the neighbour may at most double.
const JUDGED: [(&str, Measure); 2] = [("write", Measure::Write), ("read", Measure::Read)];

/// Run `mail` while another project sends the most expensive commits and reads that are allowed
#[derive(Debug, clap::Args)]
#[command(mut_arg("writes", |writes| writes.default_value("500")))]
pub struct Options {
    /// How long each kind of load lasts
    #[arg(long, default_value_t = 10, value_parser = seconds())]
    seconds: u32,
    /// Only the loads that have one of these in their names
    #[arg(long, value_name = "TEXT,...", value_delimiter = ',')]
    only: Vec<String>,
    /// How many calls the neighbour keeps in progress, over all five regions
    #[arg(long, default_value_t = 120, value_parser = value_parser!(u16).range(1..))]
    callers: u16,
    /// Run the neighbour's client on these cores, such as 6,7. Keep the rest off them with `taskset`
    #[arg(long, value_name = "N,...", value_delimiter = ',', value_parser = value_parser!(u16).range(..CpuSet::MAX_CPU as i64))]
    neighbour_cores: Vec<u16>,
    #[command(flatten)]
    mail: MailOptions,
    #[command(flatten)]
    site: SiteOptions,
}

impl Options {
    pub async fn run(&self) -> Result<Report> {
        let mut loads = Load::ALL.to_vec();
        loads.retain(|load| self.only.is_empty() || self.only.iter().any(|text| load.name().contains(text)));
        ensure!(!loads.is_empty(), "no load has any of {:?} in its name", self.only);
        let site = Site::open(&self.site).await?;
        self.as_neighbour(&site, async |neighbour| neighbour.preload().await).await??;
        let mut mail = Mail::new(&self.mail, site.seed, site.generator.clone())?;
        mail.preload().await?;

        let (usual, turn) = (self.mail.load(), self.seconds + REST);
        let mut phases = vec![usual.interlude("warm-up", WARM_UP)];
        for name in [CALM].into_iter().chain(loads.iter().map(|load| load.name())) {
            phases.extend([usual.then(name, self.seconds), usual.interlude("rest", REST)]);
        }
        let (schedule, clock) = (Schedule { phases }, Clock::starting(None)?);
        let (seconds, callers) = (self.seconds, self.callers);
        let sending = self.as_neighbour(&site, async move |neighbour| {
            let mut tallies = Vec::new();
            for (load, number) in loads.into_iter().zip(1..) {
                let start = WARM_UP + number * turn;
                tallies.push((
                    load,
                    neighbour.send(load, callers, clock.at(start)..clock.at(start + seconds)).await,
                ));
            }
            tallies
        });
        let (outcome, tallies) = tokio::join!(offer_mail(&site, &mut mail, &schedule, clock), sending);
        let mut report = summarise(site.seed, &outcome?, &tallies?);
        if let Some(cluster) = &site.cluster {
            report
                .figures
                .add("peak_memory_of_any_node_mib", (peak_resident_bytes(cluster).await? >> 20) as f64);
        }
        Ok(report)
    }

    /// Runs `work` on a thread of its own, so that the neighbour's client does not delay that of `mail`.
    async fn as_neighbour<T: Send + 'static>(
        &self,
        site: &Site,
        work: impl AsyncFnOnce(&Neighbour) -> T + Send + 'static,
    ) -> Result<T> {
        let (routes, cores, (ended, has_ended)) =
            (site.nodes.clone(), self.neighbour_cores.clone(), oneshot::channel::<()>());
        let thread = std::thread::spawn(move || {
            let _ended = ended;
            if !cores.is_empty() {
                let mut set = CpuSet::new();
                cores.iter().for_each(|&core| set.set(core.into()));
                sched_setaffinity(None, &set).context("cannot use --neighbour-cores")?;
            }
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            Ok(tokio::task::LocalSet::new().block_on(&runtime, work(&Neighbour::new(&routes))))
        });
        let _ = has_ended.await;
        thread.join().unwrap_or_else(|panic| resume_unwind(panic))
    }
}

fn summarise(seed: u32, outcome: &Outcome, tallies: &[(Load, Tally)]) -> Report {
    let mut report = Report::new(seed);
    report.add(outcome);
    report.brief = &[Measure::Write, Measure::Read, Measure::ReadHomeAlone, Measure::Lateness];
    let p99 = |name: &str, measure| {
        let phase = outcome.schedule.spans().find(|(.., phase)| phase.name == name);
        phase.map_or(f64::NAN, |(number, ..)| {
            outcome.record.latencies(number, measure, &Region::ALL).quantile_ms(0.99)
        })
    };
    let ratio = |load: Load, measure| p99(load.name(), measure) / p99(CALM, measure);
    for &(load, Tally { answered, invalid, refused, abandoned }) in tallies {
        let counts =
            [("answered", answered), ("invalid", invalid), ("refused", refused), ("abandoned", abandoned)];
        for (what, count) in counts.into_iter().filter(|&(what, count)| count > 0 || what == "answered") {
            report.figures.add(format!("{}:_neighbours_calls_{what}", load.name()), count as f64);
        }
    }
    for (name, measure) in JUDGED {
        let worst = tallies.iter().map(|&(load, _)| ratio(load, measure)).fold(0.0, f64::max);
        report.figures.add(format!("worst_{name}_p99_as_a_multiple_of_the_calm_one"), worst);
    }
    let failed = outcome
        .schedule
        .spans()
        .map(|(number, ..)| outcome.record.total(number, Count::Errors, &Region::ALL));
    report.figures.add("failed_calls_of_mail", failed.sum::<u64>() as f64);
    report
}
