//! `quorate bench dark` and `quorate bench slow`: `mail`, while each region in turn has a fault.

use anyhow::Result;
use quorate_lab::{Fault, NodeInfo, Region};
use tokio::task::LocalSet;

use super::deliveries::{Deliveries, time_deliveries, worst_ratio};
use super::offer_mail;
use super::refusals::time_refusals;
use crate::Report;
use crate::load::{Clock, Measure, Outcome, Phase, Schedule};
use crate::mail::{Mail, MailOptions};
use crate::options::{SiteOptions, seconds};
use crate::report::PhaseReport;
use crate::site::Site;

/// The cluster gets this long to adapt to a fault. It is reported apart from the rest.
const ONSET_SECONDS: u32 = 1;
const ADAPTED: &str = "from 1 s";
const MENDED: &str = "mended";
/// A commit may take this many times as long beside a slow region as beside a dark one.
const TOLERATED_RATIO: f64 = 1.2;

/// Run `mail` while each region in turn is cut off from the others
#[derive(Debug, clap::Args)]
pub struct Dark {
    #[command(flatten)]
    turns: Turns,
}

/// Run `mail` while each region in turn is slow or unreliable
///
/// Each such region is then dark for as long, which shows what the others' commits should have taken.
#[derive(Debug, clap::Args)]
pub struct Slow {
    /// What goes wrong. Several are tried one after the other
    #[arg(long, value_delimiter = ',', default_value = "delay")]
    fault: Vec<Ailment>,
    /// Milliseconds that `delay` adds to the region's round trips
    #[arg(long, default_value_t = 500)]
    ms: u32,
    #[command(flatten)]
    turns: Turns,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum Ailment {
    /// Its round trips take longer
    Delay,
    /// Its disks stall
    Stall,
    /// It is dark every other second
    Flap,
    /// Its link to the nearest region is cut
    Cut,
    /// What it sends to the nearest region is lost
    CutOneWay,
}

#[derive(Debug, clap::Args)]
#[command(mut_arg("region_count", |count| count.long("demo-regions")))]
struct Turns {
    /// The regions that take a turn [default: all]
    #[arg(long, value_name = "REGION,...", value_delimiter = ',')]
    regions: Vec<Region>,
    /// How long each fault lasts
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u32).range(3..=86_400))]
    seconds: u32,
    /// Seconds without a fault, before the first turn and after each
    #[arg(long, value_name = "SECONDS", default_value_t = 10, value_parser = seconds())]
    rest: u32,
    #[command(flatten)]
    mail: MailOptions,
    #[command(flatten)]
    site: SiteOptions,
}

/// One region's turn.
struct Turn {
    name: String,
    faulty: Option<Region>,
    faults: Vec<Fault>,
    /// The faults and their cure alternate, a second each.
    flaps: bool,
    cure: Vec<Fault>,
}

impl Turn {
    fn on_the_network(name: String, faulty: Option<Region>, fault: Fault) -> Turn {
        Turn { name, faulty, faults: vec![fault], flaps: false, cure: vec![Fault::Heal] }
    }

    fn dark(region: Region) -> Turn {
        Turn::on_the_network(format!("{region} dark"), Some(region), Fault::Dark { region })
    }

    fn phases(&self, load: &Phase, seconds: u32, rest: u32) -> [Phase; 4] {
        let cut = self.faults.iter().find_map(|fault| match *fault {
            Fault::Cut { a, b, .. } => Some((a, b)),
            _ => None,
        });
        let phase = |suffix, seconds| Phase {
            faulty: self.faulty,
            cut,
            ..load.then(format!("{}, {suffix}", self.name), seconds)
        };
        let ailing = |suffix, from: u32, until: u32| {
            let mut phase = phase(suffix, until - from);
            for second in (from..until).filter(|&second| second == 0 || self.flaps) {
                let due = if second % 2 == 0 { &self.faults } else { &self.cure };
                phase.faults.extend(due.iter().map(|fault| (second - from, fault.clone())));
            }
            phase
        };
        [
            // What is due just before a fault is still in flight when it strikes.
            Phase { interlude: true, ..phase("just before", 1) },
            ailing("onset", 0, ONSET_SECONDS),
            ailing(ADAPTED, ONSET_SECONDS, seconds),
            load.then(format!("{}, {MENDED}", self.name), rest).starting_with(self.cure.clone()),
        ]
    }
}

impl Dark {
    pub async fn run(&self) -> Result<Report> {
        let (site, mut mail) = self.turns.prepare().await?;
        let turns = Vec::from_iter(self.turns.regions().map(Turn::dark));
        Ok(summarise(&site, &self.turns.play(&site, &mut mail, &turns).await?))
    }
}

impl Slow {
    pub async fn run(&self) -> Result<Report> {
        let all =
            self.fault.iter().flat_map(|&ailment| self.turns.regions().map(move |region| (ailment, region)));
        let (site, mut mail) = self.turns.prepare().await?;
        let nodes = site.demo()?.nodes().await?;
        let turns = Vec::from_iter(all.map(|(ailment, region)| self.turn(ailment, region, &nodes)));
        let slow = self.turns.play(&site, &mut mail, &turns).await?;
        let mut report = summarise(&site, &slow);
        if !slow.deliveries.is_empty() {
            let turns = Vec::from_iter(self.turns.regions().map(Turn::dark));
            let dark = self.turns.play(&site, &mut mail, &turns).await?;
            report.add(&dark.outcome);
            let ratio = worst_ratio(&slow.deliveries, &dark.deliveries);
            report.expect(
                "worst_delivery_as_a_multiple_of_that_beside_a_dark_region".into(),
                ratio,
                TOLERATED_RATIO,
            );
        }
        Ok(report)
    }

    fn turn(&self, ailment: Ailment, region: Region, nodes: &[NodeInfo]) -> Turn {
        let names = || nodes.iter().filter(|node| node.region == region).map(|node| node.name.clone());
        let others = Region::ALL.into_iter().filter(|&other| other != region);
        let nearest = others.min_by_key(|&other| region.round_trip(other)).expect("there are other regions");
        let cut = |word, one_way| {
            let fault = Fault::Cut { a: region, b: nearest, one_way };
            Turn::on_the_network(format!("{region} {word} {nearest} cut"), None, fault)
        };
        match ailment {
            Ailment::Delay => Turn::on_the_network(
                format!("{region} slow"),
                Some(region),
                Fault::Slow { region, ms: self.ms },
            ),
            Ailment::Flap => Turn { name: format!("{region} flapping"), flaps: true, ..Turn::dark(region) },
            Ailment::Cut => cut("and", false),
            Ailment::CutOneWay => cut("to", true),
            Ailment::Stall => Turn {
                name: format!("{region} stalled"),
                faults: names().map(|node| Fault::Stall { node }).collect(),
                cure: names().map(|node| Fault::Resume { node }).collect(),
                ..Turn::dark(region)
            },
        }
    }
}

impl Turns {
    fn regions(&self) -> impl Iterator<Item = Region> {
        Region::ALL.into_iter().filter(|region| self.regions.is_empty() || self.regions.contains(region))
    }

    async fn prepare(&self) -> Result<(Site, Mail)> {
        let site = Site::open(&self.site).await?;
        site.demo()?;
        let mail = Mail::new(&self.mail, site.seed, site.generator.clone())?;
        mail.preload().await?;
        Ok((site, mail))
    }

    async fn play(&self, site: &Site, mail: &mut Mail, turns: &[Turn]) -> Result<Played> {
        let load = self.mail.load();
        let mut phases = vec![load.interlude("warm-up", 4), load.then("no fault", self.rest)];
        phases.extend(turns.iter().flat_map(|turn| turn.phases(&load, self.seconds, self.rest)));
        let (schedule, clock, mut refusals) = (Schedule { phases }, Clock::starting(None)?, Vec::new());
        let probing = async {
            let adapted = schedule.spans().filter(|(_, _, phase)| phase.name.ends_with(ADAPTED));
            for (turn, (_, first, phase)) in turns.iter().zip(adapted) {
                if let (&[Fault::Dark { region }], false) = (&turn.faults[..], turn.flaps) {
                    refusals.extend(
                        time_refusals(&site.nodes, region, clock, first..first + phase.seconds).await?,
                    );
                }
            }
            Ok(())
        };
        let delivering = time_deliveries(&site.generator.routes, &schedule, clock, ADAPTED);
        let (tasks, probing) = (LocalSet::new(), async { tokio::try_join!(probing, delivering) });
        let (outcome, ((), deliveries)) =
            tokio::try_join!(offer_mail(site, mail, &schedule, clock), tasks.run_until(probing))?;
        Ok(Played { outcome, refusals, deliveries })
    }
}

/// What came of some turns.
struct Played {
    outcome: Outcome,
    refusals: Vec<std::time::Duration>,
    deliveries: Deliveries,
}

fn summarise(site: &Site, Played { outcome, refusals, deliveries }: &Played) -> Report {
    let mut report = site.report();
    report.add(outcome);
    report.brief = &[
        Measure::Write,
        Measure::WriteBystander,
        Measure::WriteNeverAborted,
        Measure::ModifySettledExcess,
        Measure::CommitOrphanFirstExcess,
        Measure::CommitOrphanLaterExcess,
        Measure::Read,
        Measure::ReadBystander,
        Measure::LongestCall,
        Measure::Snapshot,
    ];
    add_the_worst(&mut report);
    if let Some(slowest) = refusals.iter().max() {
        report.figures.add("direct_calls_refused_from_1_s", refusals.len() as f64);
        report.figures.add("slowest_refusal_ms", slowest.as_secs_f64() * 1e3);
    }
    report
        .figures
        .add("worst_delivery_p90_from_1_s_ms", deliveries.values().copied().fold(f64::NAN, f64::max));
    report
}

fn add_the_worst(report: &mut Report) {
    let (mended, ailing): (Vec<_>, Vec<_>) = report.phases.iter().partition(|p| p.name.ends_with(MENDED));
    let (all, bystanders) =
        ([Measure::Write, Measure::Read], [Measure::WriteBystander, Measure::ReadBystander]);
    let totals = |phases: &[&PhaseReport], measures: [Measure; 2]| {
        Vec::from_iter(phases.iter().flat_map(|phase| measures.map(|measure| phase.total(measure))))
    };
    let slowest = |phases, measures| {
        totals(phases, measures).iter().filter(|t| t.count > 0).map(|t| t.max_ms).fold(f64::NAN, f64::max)
    };
    let adapted = || ailing.iter().filter(|phase| phase.name.ends_with(ADAPTED));
    let worst_p99 = |measure| {
        let totals = adapted().map(|phase| phase.total(measure)).filter(|total| total.count > 0);
        totals.map(|total| total.p99_ms).fold(f64::NAN, f64::max)
    };
    let figures = &mut report.figures;
    figures
        .add("failed_in_other_regions", totals(&ailing, all).iter().map(|total| total.failed as f64).sum());
    figures.add("slowest_in_other_regions_ms", slowest(&ailing, all));
    let own = || ailing.iter().flat_map(|phase| all.map(|measure| phase.in_faulty_region(measure))).flatten();
    figures.add("failed_in_that_region", own().map(|total| total.failed).sum::<u64>() as f64);
    figures.add("slowest_in_that_region_ms", own().map(|total| total.max_ms).fold(f64::NAN, f64::max));
    figures.add("slowest_of_users_with_no_device_there_ms", slowest(&ailing, bystanders));
    figures.add("longest_call_in_other_regions_ms", slowest(&ailing, [Measure::LongestCall; 2]));
    figures.add("worst_home_write_p99_over_floor_from_1_s_ms", worst_p99(Measure::ModifySettledExcess));
    figures.add(
        "worst_first_commit_p99_over_two_floors_from_5_s_ms",
        worst_p99(Measure::CommitOrphanFirstExcess),
    );
    figures.add(
        "worst_later_commit_p99_over_one_floor_from_5_s_ms",
        worst_p99(Measure::CommitOrphanLaterExcess),
    );
    figures.add("slowest_anywhere_once_mended_ms", slowest(&mended, all));
}
