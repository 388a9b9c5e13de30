//! `quorate bench mail`.

use std::num::NonZeroU16;
use std::path::PathBuf;
use std::str::FromStr;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use quorate_lab::Region;

use super::parts::Part;
use super::{beyond_memory, offer_mail};
use crate::Report;
use crate::client::Move;
use crate::load::{Clock, Count, Generator, Measure, Outcome, Phase, Schedule, Slice};
use crate::mail::{Mail, MailOptions, Mailboxes};
use crate::memory_limit::{MemoryLimit, MemoryOptions};
use crate::meter::{Sample, disk_bytes};
use crate::options::{SiteOptions, rate, seconds};
use crate::report::Curve;
use crate::site::Site;

/// A load is carried if the p99s stay below these, failures included.
const TOLERABLE_WRITE_MS: f64 = 400.0;
const TOLERABLE_HOME_READ_MS: f64 = 100.0;
/// A run is warm after this many seconds of its own traffic, from which the nodes learn readers and leaders.
const WARM_AFTER: u32 = 180;

/// The main job: mailboxes written and read from five regions, with every answer checked
#[derive(Debug, clap::Args)]
#[command(group = clap::ArgGroup::new("shape").args(["phases", "overload", "costs", "saturate", "cold_and_warm"]))]
pub struct Options {
    /// How long the load is measured
    #[arg(long, default_value_t = 30, value_parser = seconds())]
    seconds: u32,
    /// Seconds of load before that. With 0 the run is cold, and with 180 or more it is warm
    #[arg(long, value_name = "SECONDS", default_value_t = 5, value_parser = clap::value_parser!(u32).range(..=86_400))]
    warm_up: u32,
    /// Measure twice: from the first request on, and again after three minutes of the same load
    #[arg(long, conflicts_with = "warm_up")]
    cold_and_warm: bool,
    /// Measure these phases in turn. LOAD multiplies the rates
    #[arg(long, value_name = "NAME:SECONDS[:LOAD],...", value_delimiter = ',')]
    phases: Vec<Step>,
    /// Then offer FACTOR times the load, then the usual load again
    #[arg(long, value_name = "FACTOR", value_parser = rate)]
    overload: Option<f64>,
    /// Then offer only the writes, only the reads and nothing, to tell their costs apart
    #[arg(long)]
    costs: bool,
    /// Search for the highest load at which p99 is under 400 ms for writes and 100 ms for home reads
    #[arg(long, conflicts_with_all = ["start_at", "part", "slice", "from"])]
    saturate: bool,
    #[command(flatten)]
    mail: MailOptions,
    #[command(flatten)]
    site: SiteOptions,
    #[command(flatten)]
    memory: MemoryOptions,
    #[command(flatten)]
    many: Many,
}

#[derive(Debug, clap::Args)]
#[command(next_help_heading = "One load from many processes (give each the same --seed and workload)")]
struct Many {
    /// Play only these regions' clients
    #[arg(
        long,
        value_name = "REGION,...",
        value_delimiter = ',',
        requires = "seed",
        conflicts_with = "history"
    )]
    from: Vec<Region>,
    /// Play only slice I of N of the users, counting from 0
    #[arg(long, value_name = "I/N", requires = "seed")]
    slice: Option<Slice>,
    /// Send each user to the one gateway that the gateways' map assigns. With --slice, play the users of run I of N in that map
    // In a large cluster it takes most packets off the gateways' links. It is off because the benchmark's clients do not know which
    // node holds a group. Turn it on to see what an application would gain, and report that apart. See
    // journal/speed/packets-at-400-machines.md.
    #[arg(long, conflicts_with = "direct")]
    follow_map: bool,
    /// Do only one stage, so that one preload can serve several runs
    #[arg(long, requires = "seed")]
    stage: Option<Stage>,
    /// Start the load at this Unix time, in seconds
    #[arg(long, value_name = "TIME")]
    start_at: Option<u64>,
    /// Between these seconds of the run, send a region's clients to the other regions' nodes
    #[arg(long = "move", value_name = "REGION:FROM:UNTIL")]
    moves: Vec<Move>,
    /// Write what this process saw, for `quorate bench merge`
    #[arg(long, value_name = "FILE")]
    part: Option<PathBuf>,
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
enum Stage {
    /// Create the users, and stop
    Preload,
    /// The first run after the preload
    FirstRun,
    /// A run on data that earlier runs have changed, which allows slightly fewer checks
    LaterRun,
}

#[derive(Clone, Debug)]
struct Step {
    name: String,
    seconds: NonZeroU16,
    load: f64,
}

impl FromStr for Step {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Step> {
        let (name, rest) = text.split_once(':').context("expected NAME:SECONDS or NAME:SECONDS:LOAD")?;
        let (seconds, load) = rest.split_once(':').unwrap_or((rest, "1"));
        Ok(Step { name: name.into(), seconds: seconds.parse()?, load: rate(load)? })
    }
}

impl Options {
    pub async fn run(&self) -> Result<Report> {
        let budget = beyond_memory::budget(&self.memory, &self.mail, &self.site);
        let (mut site, limit) = beyond_memory::open(&self.site, &self.memory, budget).await?;
        if self.overload.is_some() && self.site.threads.is_none() && site.cluster.is_some() {
            // Otherwise the backlog would be the load generator's own, and the nodes never see the overload.
            site.generator.threads *= 3;
            site.generator.goes_first = true;
        }
        // A direct caller needs several connections to a node, or else one worker would take all its calls.
        if site.has_gateways && self.many.from.is_empty() {
            let threads = self.site.threads.unwrap_or(site.generator.threads / 5 * 5);
            if threads > 0 && threads.is_multiple_of(5) {
                (site.generator.threads, site.generator.by_home) = (threads, true);
            }
        }
        let mut report = match limit {
            None => self.measure(&site, None).await?,
            Some(_) => tokio::select! {
                report = self.measure(&site, limit.as_ref()) => report?,
                failure = beyond_memory::watch_nodes(site.demo()?) => failure?,
            },
        };
        beyond_memory::describe(&mut report, &site, limit.as_ref(), &self.mail).await?;
        Ok(report)
    }

    async fn measure(&self, site: &Site, limit: Option<&MemoryLimit>) -> Result<Report> {
        let generator = self.many.generator(site.generator.clone());
        let mut mail = Mail::new(&self.mail, site.seed, generator.clone())?;
        mail.fresh = self.many.stage != Some(Stage::LaterRun);
        let mut report = site.report();
        report.figures.add("users", mail.users().count.into());
        let empty = footprint(site).await?;
        let mut written = 0;
        if matches!(self.many.stage, None | Some(Stage::Preload)) {
            let began = Instant::now();
            written = mail.preload().await?;
            report.figures.add("preload_seconds", began.elapsed().as_secs_f64());
            report.figures.add("preloaded_mib", written as f64 / f64::from(1 << 20));
            let grown = (footprint(site).await?.memory - empty.memory) / 5.0;
            report.figures.add_ratio(
                "memory_per_preloaded_group_with_caches_bytes",
                grown,
                mail.users().count.into(),
            );
        }
        if let Some(cluster) = &site.cluster
            && self.mail.mailboxes == Mailboxes::Full
            && self.many.start_at.is_none()
        {
            beyond_memory::let_nodes_rest(cluster, &mut report).await?;
        }
        limit.map_or(Ok(()), MemoryLimit::enforce)?;
        if self.many.stage == Some(Stage::Preload) {
            return Ok(report);
        }
        report.condition("history", self.history());
        if self.many.follow_map {
            mail.follow_map().await?;
            report.condition("map", "each user keeps to the gateway that is assigned its node, which departs from the usual rules");
        }
        if self.saturate {
            return self.saturate(site, &mut mail, report).await;
        }
        let clock = Clock::starting(self.many.start_at)?;
        let outcome = offer_mail(site, &mut mail, &self.schedule(1.0), clock).await?;
        summarise(&mut report, &outcome);
        written += (0..report.phases.len())
            .map(|n| outcome.record.total(n, Count::DataBytes, &Region::ALL))
            .sum::<u64>();
        let grown = (footprint(site).await?.disk - empty.disk) / 5.0;
        report.figures.add_ratio("disk_bytes_per_written_byte_per_replica", grown, written as f64);
        if self.costs {
            tell_costs_apart(&mut report);
        }
        if let Some(path) = &self.many.part {
            Part {
                seed: site.seed,
                start: self.many.start_at,
                origins: generator.origins,
                slice: generator.process,
                outcome,
            }
            .save(path)?;
        }
        Ok(report)
    }

    /// Says what traffic the nodes had seen when the measurement began.
    fn history(&self) -> String {
        let earlier = match self.many.stage {
            Some(Stage::LaterRun) => "earlier runs",
            _ if self.saturate => "the preload, and the earlier steps of the search",
            _ => "the preload, which writes each group from its home region",
        };
        let is_first = self.many.stage != Some(Stage::LaterRun) && !self.saturate;
        match self.warm_up {
            _ if self.cold_and_warm => {
                format!(
                    "the first phase follows only {earlier}; the warm one follows {WARM_AFTER} s or more of its load"
                )
            }
            0 if is_first => format!("cold, after only {earlier}"),
            seconds @ WARM_AFTER.. => format!("warm, after {seconds} s of the same load"),
            seconds => format!("neither cold nor warm, after {earlier}, and {seconds} s of the same load"),
        }
    }

    fn schedule(&self, load: f64) -> Schedule {
        let usual = self.mail.load().times(load);
        if self.cold_and_warm {
            let first = if self.many.stage == Some(Stage::LaterRun) { "after earlier runs" } else { "cold" };
            let phases = [
                usual.then(first, self.seconds),
                usual.interlude("warm-up", WARM_AFTER.saturating_sub(self.seconds)),
                usual.then("warm", self.seconds),
            ];
            return Schedule { phases: phases.into_iter().filter(|phase| phase.seconds > 0).collect() };
        }
        let step = |step: &Step| usual.then(&step.name, step.seconds.get().into()).times(step.load);
        let mut phases: Vec<_> = self.phases.iter().map(step).collect();
        if phases.is_empty() {
            let name = format!("{:.0} writes and {:.0} reads a second", usual.writes, usual.reads);
            phases.push(usual.then(name, self.seconds));
        }
        if self.warm_up > 0 {
            phases.insert(0, phases[0].interlude("warm-up", self.warm_up));
        }
        if let Some(factor) = self.overload {
            phases.push(usual.then("overload", self.seconds).times(factor));
            phases.extend([
                usual.interlude("recovery", 5),
                usual.then("from 5 s after the overload", self.seconds),
            ]);
        }
        if self.costs {
            let only = |name, writes, reads| Phase {
                writes,
                reads,
                ..usual.interlude(name, self.seconds.div_ceil(2))
            };
            phases.extend([
                only("writes", usual.writes, 0.0),
                only("reads", 0.0, usual.reads),
                only("idle", 0.0, 0.0),
            ]);
        }
        Schedule { phases }
    }

    /// Raises the load by half until it is too much, then halves the gap twice.
    async fn saturate(&self, site: &Site, mail: &mut Mail, mut report: Report) -> Result<Report> {
        ensure!(self.mail.writes >= 1.0, "--saturate needs at least one write a second to start from");
        report.brief = &[Measure::Write, Measure::Read, Measure::ReadHome, Measure::Lateness];
        let (mut load, mut carried, mut too_much) = (1.0, 0.0, None);
        let (mut points, mut refinements) = (Vec::new(), 0..2);
        loop {
            report.add(&offer_mail(site, mail, &self.schedule(load), Clock::starting(None)?).await?);
            let (writes, reads) = (report.latest(Measure::Write), report.latest(Measure::ReadHome));
            points.push((load * self.mail.writes, writes));
            if writes.p99_ms <= TOLERABLE_WRITE_MS && reads.p99_ms <= TOLERABLE_HOME_READ_MS {
                carried = load;
            } else {
                too_much = Some(load);
            }
            load = match too_much {
                None => 1.5 * load,
                Some(too_much) if refinements.next().is_some() => (carried + too_much) / 2.0,
                Some(_) => break,
            };
        }
        points.sort_by(|a, b| a.0.total_cmp(&b.0));
        report.curves.push(Curve { name: "mail".into(), points });
        report.figures.add("saturation_writes_per_second", carried * self.mail.writes);
        Ok(report)
    }
}

impl Many {
    fn generator(&self, mut generator: Generator) -> Generator {
        generator.origins.retain(|region| self.from.is_empty() || self.from.contains(region));
        generator.routes.moves = self.moves.clone();
        Generator { process: self.slice.unwrap_or(Slice::WHOLE), ..generator }
    }
}

/// In bytes. Not a number if the cluster is no demo, so that figures made from it are left out.
struct Footprint {
    memory: f64,
    disk: f64,
}

async fn footprint(site: &Site) -> Result<Footprint> {
    let Some(cluster) = &site.cluster else { return Ok(Footprint { memory: f64::NAN, disk: f64::NAN }) };
    Ok(Footprint { memory: Sample::take(cluster).await?.resident(), disk: disk_bytes(cluster).await? })
}

pub(super) fn summarise(report: &mut Report, outcome: &Outcome) {
    report.add(outcome);
    report.figures.add("client_cpu_per_operation_us", outcome.record.client_micros_per_operation());
    let (cpu, seconds) = (outcome.record.client_cpu.as_secs_f64(), outcome.schedule.seconds());
    report.figures.add_ratio("client_cores", cpu, seconds.into());
}

/// Each kind bears all of the idle cost when it runs alone, so these two err on the high side.
fn tell_costs_apart(report: &mut Report) {
    for (phase, figure, name) in [
        ("writes", "server_cpu_per_operation_us", "server_cpu_per_write_us"),
        ("reads", "server_cpu_per_operation_us", "server_cpu_per_read_us"),
        ("idle", "server_cores", "idle_server_cores"),
    ] {
        let found = report
            .phases
            .iter()
            .find(|other| other.name == phase)
            .and_then(|phase| phase.figures.get(figure));
        report.figures.add(name, found.unwrap_or(f64::NAN));
    }
}
