//! `quorate bench reads`: how many current reads one node serves on the cores that it is given.
//!
//! This is the only benchmark with a closed loop, because it asks for capacity. Its latencies follow from
//! the number of reads in flight, and say nothing about what users would see.

use std::rc::Rc;

use anyhow::{Context, Result, ensure};
use quorate_lab::Region;

use crate::Report;
use crate::cores::Cores;
use crate::load::{Clock, Generator, Measure, Outcome, Phase, Schedule, conduct};
use crate::mail::{Mail, MailOptions, Mailer};
use crate::options::{SiteOptions, seconds};
use crate::site::Site;

/// The region whose one node is measured.
const REGION: Region = Region::UsEast;
const READS_IN_FLIGHT_PER_CORE: u32 = 256;
const MIN_READS_IN_FLIGHT: u32 = 1024;
/// The other four nodes and the emulator have little to do once the users have been created.
const OTHER_CORES: usize = 2;
const IDLE_SECONDS: u32 = 5;

/// The most current reads a second that one node serves on given cores, and what it uses when idle
#[derive(Debug, clap::Args)]
#[command(mut_arg("users", |users| users.default_value("100000").help(
    "Users in all five regions. Those of us-east, a fifth of them, are created and read"
)))]
#[command(mut_arg("writes", |writes| writes.hide(true)), mut_arg("reads", |reads| reads.hide(true)))]
#[command(mut_arg("threads", |threads| threads.help("Threads that send load, each on one connection [default: as many as the generator or the node has cores]")))]
pub struct Options {
    /// The cores of the node that is measured, such as 0-7. Give its settings with --set
    #[arg(long, value_name = "LIST", conflicts_with_all = ["endpoints", "nodes_per_region", "writes", "reads"])]
    node_cores: Cores,
    /// The cores of the other four nodes and the WAN emulator [default: the last two that are left]
    #[arg(long, value_name = "LIST")]
    other_cores: Option<Cores>,
    /// The cores of the load generator [default: all that are left]
    #[arg(long, value_name = "LIST")]
    generator_cores: Option<Cores>,
    /// Reads in flight, from all threads together [default: 256 for each of the node's cores, and at least 1024]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=1_000_000))]
    in_flight: Option<u32>,
    /// How long the reads are counted
    #[arg(long, default_value_t = 10, value_parser = seconds())]
    seconds: u32,
    /// Seconds of reads before that
    #[arg(long, value_name = "SECONDS", default_value_t = 5, value_parser = seconds())]
    warm_up: u32,
    #[command(flatten)]
    mail: MailOptions,
    #[command(flatten)]
    site: SiteOptions,
}

impl Options {
    pub async fn run(&self) -> Result<Report> {
        let (others, generator) = self.remaining_cores()?;
        let site = self.start_demo(&others, &generator).await?;
        // With fewer connections than cores, a node could not spread the work of its client port.
        let threads = self.site.threads.unwrap_or(generator.count().max(self.node_cores.count()) as u32);
        let readers = Generator { origins: vec![REGION], threads, ..site.generator.clone() };
        let mut mail = Mail::new(&self.mail, site.seed, readers)?;
        mail.preload().await?;
        Self::confine_others(&site, &others).await?;

        let usual = MIN_READS_IN_FLIGHT.max(READS_IN_FLIGHT_PER_CORE * self.node_cores.count() as u32);
        let each = self.in_flight.unwrap_or(usual).div_ceil(threads);
        let reads = Phase { reads: f64::INFINITY, ..Phase::default() };
        let phases = vec![
            reads.interlude("warm-up", self.warm_up),
            reads.then(format!("{} reads in flight", each * threads), self.seconds),
            Phase::default().interlude("the last reads end", 1),
            Phase::default().interlude("idle", IDLE_SECONDS),
        ];
        let (schedule, clock) = (Schedule { phases }, Clock::starting(None)?);
        let load = mail.run(&schedule, clock, move |mailer: Rc<Mailer>| mailer.keep_reading(REGION, each));
        let outcome = conduct(site.cluster.as_ref(), &schedule, clock, load).await?;

        let mut report = site.report();
        report.brief = &[Measure::Read];
        report.condition(
            "cores",
            format!("the node has {}, the others {others}, and the generator {generator}", self.node_cores),
        );
        report.figures.add("users_of_the_region", (mail.users().count / 5).into());
        report.add(&outcome);
        report.figures.add("client_cpu_per_operation_us", outcome.record.client_micros_per_operation());
        let rows = report.phases[1].figures.get("rows_per_query");
        report.figures.add("rows_per_query", rows.unwrap_or(f64::NAN));
        self.conclude(&mut report, &outcome, threads.min(generator.count() as u32));
        Ok(report)
    }

    /// The cores of the other nodes, and those of the load generator.
    fn remaining_cores(&self) -> Result<(Cores, Cores)> {
        let mut left = Cores::allowed()?.without(&self.node_cores);
        for given in [&self.other_cores, &self.generator_cores].into_iter().flatten() {
            left = left.without(given);
        }
        let others = self.other_cores.clone().unwrap_or(left.last(OTHER_CORES.min(left.count().div_ceil(3))));
        let generator = self.generator_cores.clone().unwrap_or(left.without(&others));
        ensure!(
            others.count() > 0 && generator.count() > 0,
            "no core is left for the other nodes or for the load generator. Give the node fewer, or name \
             cores to share with --other-cores and --generator-cores"
        );
        Ok((others, generator))
    }

    /// A node chooses its defaults by the cores that it finds at its start, so the whole demo starts on the
    /// measured node's cores. The other nodes then move away, at first to all other cores for a quick preload.
    async fn start_demo(&self, others: &Cores, generator: &Cores) -> Result<Site> {
        let server = self.site.server.clone().map_or_else(std::env::current_exe, Ok)?;
        self.node_cores.confine_this_thread()?;
        let mut options = SiteOptions { server: Some(server), direct: true, ..self.site.clone() };
        // Another version may not know the flag.
        if self.site.server.is_none() {
            options.demo.partitions.get_or_insert(self.node_cores.count().min(64) as u32);
        }
        let site = Site::open(&options).await?;
        Self::confine_others(&site, &others.and(generator)).await?;
        generator.confine_process(std::process::id())?;
        Ok(site)
    }

    async fn confine_others(site: &Site, cores: &Cores) -> Result<()> {
        let emulator = site.server_demo.as_ref().context("this benchmark starts a demo of its own")?.pid();
        let others = site.demo()?.nodes().await?.into_iter().filter(|node| node.region != REGION);
        others.filter_map(|node| node.pid).chain([emulator]).try_for_each(|pid| cores.confine_process(pid))
    }

    fn conclude(&self, report: &mut Report, outcome: &Outcome, generator_cores: u32) {
        let busy_cores = |first: u32, seconds: u32| {
            let used = |second: u32| outcome.samples[second as usize].cpu_micros_by_region[REGION.index()];
            used(first + seconds).saturating_sub(used(first)) as f64 / 1e6 / f64::from(seconds)
        };
        let rate = report.latest(Measure::Read).goodput.unwrap_or(0.0);
        let busy = busy_cores(self.warm_up, self.seconds);
        let idle = busy_cores(outcome.schedule.seconds() - IDLE_SECONDS, IDLE_SECONDS);
        let figures = &mut report.figures;
        // If this is near 100, the generator has set the rate and not the node.
        let generator_seconds = f64::from(generator_cores * (self.warm_up + self.seconds));
        figures
            .add("client_busy_percent", 100.0 * outcome.record.client_cpu.as_secs_f64() / generator_seconds);
        figures.add("idle_node_cpu_percent", 100.0 * idle);
        figures.add("node_cores", self.node_cores.count() as f64);
        figures.add("node_busy_cores", busy);
        figures.add_ratio("node_cpu_per_read_us", 1e6 * busy, rate);
        figures.add("reads_per_second", rate);
    }
}
