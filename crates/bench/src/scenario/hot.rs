//! `quorate bench hot`.

use anyhow::Result;
use quorate_lab::{Fault, Region};

use crate::Report;
use crate::hot::{self, Style};
use crate::load::{Clock, Measure, Phase, Schedule, conduct};
use crate::mail::{Mail, MailOptions, Mailer};
use crate::options::{SiteOptions, TEMPORARY, rate, seconds};
use crate::report::Curve;
use crate::site::Site;

const WARM_UP_SECONDS: u32 = 4;
const SWEEP_RATES: [f64; 8] = [5.0, 20.0, 80.0, 300.0, 1000.0, 2500.0, 5000.0, 10_000.0];
/// Ways to run a group's log, as settings of the nodes.
const DESIGNS: [(&str, &[&str]); 3] = [
    ("one transaction a slot", &["pipeline=1", "batch=1"]),
    ("batching", &["pipeline=1"]),
    ("batching and pipelining", &[]),
];

/// One shared calendar, written from all five regions
#[derive(Debug, clap::Args)]
pub struct Options {
    /// What to run
    #[arg(
        long,
        value_delimiter = ',',
        default_value = "events,busy,counter,contended,bursts,dark,cuts,beside-mail"
    )]
    scenario: Vec<Scenario>,
    /// Writes a second to the calendar, in place of each scenario's own rate
    #[arg(long, value_parser = rate)]
    rate: Option<f64>,
    /// How long each rate is measured. A fault lasts a third of it
    #[arg(long, default_value_t = 15, value_parser = seconds())]
    seconds: u32,
    #[command(flatten)]
    mail: MailOptions,
    #[command(flatten)]
    site: SiteOptions,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum Scenario {
    /// 80 transactions a second on different events, and 200 current reads
    Events,
    /// 5,000 such transactions a second
    Busy,
    /// 80 such transactions a second, each of which also writes a guest's group and increments one counter
    Bookings,
    /// 80 inserts a second, with no reads
    Inserts,
    /// 5,000 increments a second of one counter
    Counter,
    /// 1,000 deliveries a second to one mailbox, each of which takes the next number
    Deliveries,
    /// The same while each region in turn is dark
    DarkDeliveries,
    /// 80 read-modify-writes a second of one entity, each retried for up to 10 s
    Contended,
    /// 200 of those a second, all from one region. Try it with --provisional-reads
    ContendedAtHome,
    /// 20 simultaneous deliveries to one mailbox, or as many as --rate says, each tried three times as by Go's client
    Bursts,
    /// 80 events a second while each region in turn, and so the leader, is dark
    Dark,
    /// 80 events a second while each link in turn is cut
    Cuts,
    /// `mail`, without and with 20,000 increments a second of one counter
    BesideMail,
    /// Events at rising rates, on new demos without batching and pipelining and with them
    Sweep,
}

impl Options {
    pub async fn run(&self) -> Result<Report> {
        let site = Site::open(&self.site).await?;
        let mut report = site.report();
        report.brief =
            &[Measure::Write, Measure::Read, Measure::HotWrite, Measure::HotCommit, Measure::HotRead];
        for &scenario in &self.scenario {
            self.play(scenario, &site, &mut report).await?;
        }
        Ok(report)
    }

    async fn play(&self, scenario: Scenario, site: &Site, report: &mut Report) -> Result<()> {
        match scenario {
            Scenario::Events => {
                self.steady(site, Style::Events, Phase { hot_reads: 200.0, ..self.load(80.0) }, report).await
            }
            Scenario::Busy => self.steady(site, Style::Events, self.load(5000.0), report).await,
            Scenario::Bookings => self.steady(site, Style::Bookings, self.load(80.0), report).await,
            Scenario::Inserts => self.steady(site, Style::Inserts, self.load(80.0), report).await,
            Scenario::Counter => self.steady(site, Style::Increments, self.load(5000.0), report).await,
            Scenario::Deliveries => self.steady(site, Style::Deliveries, self.load(1000.0), report).await,
            Scenario::DarkDeliveries => {
                self.faulty(site, Style::Deliveries, self.load(1000.0), every_darkness(), report).await
            }
            Scenario::Contended => self.contended(site, report).await,
            Scenario::ContendedAtHome => {
                self.steady(site, Style::ContendedAtHome, self.load(200.0), report).await
            }
            Scenario::Bursts => self.bursts(site, report).await,
            Scenario::Dark => {
                self.faulty(site, Style::Events, self.load(80.0), every_darkness(), report).await
            }
            Scenario::Cuts => self.faulty(site, Style::Events, self.load(80.0), every_cut(), report).await,
            Scenario::BesideMail => self.beside_mail(site, report).await,
            Scenario::Sweep => self.sweep(site, report).await,
        }
    }

    fn load(&self, usual_rate: f64) -> Phase {
        Phase { hot_writes: self.rate.unwrap_or(usual_rate), ..Phase::default() }
    }

    async fn steady(&self, site: &Site, style: Style, load: Phase, report: &mut Report) -> Result<()> {
        let what = match style {
            Style::Events => "events",
            Style::Bookings => "bookings",
            Style::Inserts => "inserts",
            Style::Increments => "increments",
            Style::Deliveries => "deliveries",
            Style::Contended => "conflicting writes",
            Style::ContendedAtHome => "conflicting writes from one region",
        };
        let measured = load.then(format!("{} {what} a second", load.hot_writes), self.seconds);
        offer(site, style, vec![load.interlude("warm-up", WARM_UP_SECONDS), measured], report).await
    }

    async fn contended(&self, site: &Site, report: &mut Report) -> Result<()> {
        self.steady(site, Style::Contended, self.load(80.0), report).await?;
        let writes = report.phases.last().and_then(|phase| phase.latencies.get(&Measure::HotWrite));
        for (region, latency) in writes.iter().flat_map(|writes| &writes.regions) {
            report
                .figures
                .add(format!("conflicting_writes_per_second_from_{region}"), latency.goodput.unwrap_or(0.0));
        }
        Ok(())
    }

    async fn bursts(&self, site: &Site, report: &mut Report) -> Result<()> {
        let deliveries = self.rate.map_or(20, |rate| rate as usize);
        let phase = Phase::default().then(format!("bursts of {deliveries} deliveries"), self.seconds);
        let (schedule, clock) = (Schedule { phases: vec![phase] }, Clock::starting(None)?);
        let workers = crate::bursts::run(&site.generator, site.seed, deliveries, &schedule, clock);
        report.add(&conduct(site.cluster.as_ref(), &schedule, clock, workers).await?);
        Ok(())
    }

    async fn faulty(
        &self,
        site: &Site,
        style: Style,
        load: Phase,
        faults: impl IntoIterator<Item = Fault>,
        report: &mut Report,
    ) -> Result<()> {
        site.demo()?;
        let seconds = self.seconds.div_ceil(3);
        let mut phases = vec![load.interlude("warm-up", WARM_UP_SECONDS)];
        for fault in faults {
            let faulty = if let Fault::Dark { region } = fault { Some(region) } else { None };
            // It begins a second early, to take in the writes that the fault catches in flight.
            let phase = load.then(fault.to_string(), 1 + seconds);
            phases.push(Phase { faulty, faults: vec![(1, fault)], ..phase });
            phases.push(load.interlude("mended", seconds.div_ceil(2)).starting_with([Fault::Heal]));
        }
        offer(site, style, phases, report).await
    }

    async fn beside_mail(&self, site: &Site, report: &mut Report) -> Result<()> {
        let alone = self.mail.load();
        let both = Phase { hot_writes: self.load(20_000.0).hot_writes, ..alone.clone() };
        let phases = vec![
            alone.interlude("warm-up", WARM_UP_SECONDS),
            alone.then("mail alone", self.seconds),
            both.then(format!("mail beside {} increments a second", both.hot_writes), self.seconds),
        ];
        let mut mail = Mail::new(&self.mail, site.seed, site.generator.clone())?;
        mail.preload().await?;
        let (schedule, clock) = (Schedule { phases }, Clock::starting(None)?);
        let workers = async {
            let hot = hot::run(&site.generator, site.seed, Style::Increments, &schedule, clock);
            let (mut record, hot) = tokio::try_join!(mail.run(&schedule, clock, Mailer::offer), hot)?;
            record.merge(hot);
            Ok(record)
        };
        report.add(&conduct(site.cluster.as_ref(), &schedule, clock, workers).await?);
        for (name, measure) in
            [("write", Measure::Write), ("home_read", Measure::ReadHome), ("read", Measure::Read)]
        {
            let [alone, beside] =
                [2, 1].map(|back| report.phases[report.phases.len() - back].total(measure).p99_ms);
            report.figures.add(format!("rise_of_mail_{name}_p99_percent"), 100.0 * (beside / alone - 1.0));
        }
        Ok(())
    }

    async fn sweep(&self, first: &Site, report: &mut Report) -> Result<()> {
        first.demo()?;
        for (name, settings) in DESIGNS {
            let mut options = SiteOptions { seed: Some(first.seed), ..self.site.clone() };
            (options.demo.dir, options.demo.port) = (TEMPORARY.into(), None);
            options.demo.settings.extend(settings.iter().map(|&setting| setting.into()));
            let (site, mut points) = (Site::open(&options).await?, Vec::new());
            for hot_writes in SWEEP_RATES {
                self.steady(&site, Style::Events, Phase { hot_writes, ..Phase::default() }, report).await?;
                report.phases.last_mut().into_iter().for_each(|phase| phase.name += &format!(", {name}"));
                points.push((hot_writes, report.latest(Measure::HotWrite)));
            }
            report.curves.push(Curve { name: name.into(), points });
        }
        Ok(())
    }
}

fn every_darkness() -> [Fault; 5] {
    Region::ALL.map(|region| Fault::Dark { region })
}

fn every_cut() -> impl Iterator<Item = Fault> {
    let from =
        |a| Region::ALL.into_iter().filter(move |&b| a < b).map(move |b| Fault::Cut { a, b, one_way: false });
    Region::ALL.into_iter().flat_map(from)
}

async fn offer(site: &Site, style: Style, phases: Vec<Phase>, report: &mut Report) -> Result<()> {
    let (schedule, clock) = (Schedule { phases }, Clock::starting(None)?);
    let workers = hot::run(&site.generator, site.seed, style, &schedule, clock);
    report.add(&conduct(site.cluster.as_ref(), &schedule, clock, workers).await?);
    Ok(())
}
