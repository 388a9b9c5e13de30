//! `quorate bench strain`: `mail` near saturation, while one thing goes wrong. Each case is a row of stages with targets.

use anyhow::Result;
use quorate_lab::{Cluster, Fault, Region};

use super::offer_mail;
use crate::Report;
use crate::load::{Clock, Count, Measure, Outcome, Phase, Schedule};
use crate::mail::{Mail, MailOptions};
use crate::options::SiteOptions;
use crate::site::Site;

/// The part of the saturation that `--writes` is taken to be.
const LOAD: f64 = 0.7;
/// A gateway that is starved, or behind a narrow link, has this part of what its load needs.
const SHORTAGE: f64 = 0.77;
/// The region that the faults strike.
const VICTIM: Region = Region::UsEast;
/// The load runs this long before each case, and its last half shows what a gateway needs.
const LEAD_SECONDS: u32 = 8;
const REBOOT_EVERY: u32 = 12;

/// Run `mail` near saturation while one thing goes wrong, and hold it to the targets for that
///
/// Set --writes to 70% of what `quorate bench mail --saturate` finds on the same machine.
#[derive(Debug, clap::Args)]
pub struct Options {
    /// What goes wrong. Several are tried one after the other [default: all]
    #[arg(long, value_delimiter = ',')]
    fault: Vec<Case>,
    #[command(flatten)]
    mail: MailOptions,
    #[command(flatten)]
    site: SiteOptions,
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
enum Case {
    /// A gateway has three quarters of the CPU that it needs
    StarvedGateway,
    /// Each region's nodes in turn lose their power for two seconds
    Reboots,
    /// A region's first node is killed, and started again
    DeadNode,
    /// A region is cut off, and returns
    DarkRegion,
    /// The load doubles for six seconds
    Burst,
    /// A region's nodes are dead, and its gateway has three quarters of the bandwidth that it needs
    NarrowLink,
    /// A region's round trips take 500 ms longer
    SlowRegion,
}

/// What a stage may have at most.
#[derive(Clone, Copy)]
enum Most {
    /// No operation and no call may fail.
    NoFailure,
    WriteP99(f64),
    ReadP99(f64),
    /// Of the region that the faults strike.
    ItsReadP50(f64),
    /// If that part of the region's writes is possible, so many percent of those may be left undone.
    Undone {
        possible: f64,
        percent: f64,
    },
}

/// A phase, and its targets.
type Stage = (Phase, Vec<Most>);

/// What the cases must know of the cluster.
struct Scene {
    load: Phase,
    /// Each node's region and name.
    nodes: Vec<(Region, String)>,
    /// The cores that a gateway uses.
    gateway_cores: f64,
    /// What the struck region receives from the others.
    mbit: f64,
}

impl Scene {
    fn for_nodes(&self, region: Region, fault: fn(String) -> Fault) -> Vec<Fault> {
        self.nodes.iter().filter(|node| node.0 == region).map(|node| fault(node.1.clone())).collect()
    }
}

impl Case {
    fn name(self) -> String {
        clap::ValueEnum::to_possible_value(&self).map_or(String::new(), |it| it.get_name().replace('-', " "))
    }

    fn stages(self, scene: &Scene) -> Vec<Stage> {
        use Most::*;
        let phase = |name, seconds, faults: &[Fault]| {
            scene.load.then(format!("{}, {name}", self.name()), seconds).starting_with(faults.to_vec())
        };
        let and_back = |seconds, faults: &[Fault], during: &[Most], cure: &[Fault], after: &[Most]| {
            vec![(phase("during", seconds, faults), during.into()), (phase("after", 16, cure), after.into())]
        };
        // What an overload leaves behind has ten seconds to drain.
        let overload = |during: Stage, cure: &[Fault], draining: &[Most], after: Most| {
            let last = (phase("after", 6, &[]), vec![NoFailure, after]);
            vec![during, (phase("draining", 10, cure), draining.into()), last]
        };
        let (region, node) = (VICTIM, format!("{VICTIM}-gateway"));
        let starts = scene.for_nodes(region, |node| Fault::Start { node });
        let beside_a_loss = [NoFailure, WriteP99(800.0), ReadP99(300.0)];
        match self {
            Case::StarvedGateway => {
                let percent = (100.0 * (1.0 - SHORTAGE * scene.gateway_cores)).clamp(1.0, 99.0) as u32;
                let starved = phase("during", 14, &[Fault::Throttle { node: node.clone(), percent }]);
                let most = vec![Undone { possible: SHORTAGE, percent: 20.0 }];
                overload((starved, most), &[Fault::Resume { node }], &[], ReadP99(100.0))
            }
            Case::Reboots => {
                let most = [NoFailure, WriteP99(2000.0), ReadP99(500.0)];
                let mut stages = and_back(5 * REBOOT_EVERY, &[], &most, &[], &[NoFailure]);
                for (second, region) in (0..).step_by(REBOOT_EVERY as usize).zip(Region::ALL) {
                    let at = |second, fault| {
                        scene.for_nodes(region, fault).into_iter().map(move |it| (second, it))
                    };
                    stages[0].0.faults.extend(at(second, |node| Fault::PowerOff { node }));
                    stages[0].0.faults.extend(at(second + 2, |node| Fault::Start { node }));
                }
                stages
            }
            Case::DeadNode => {
                let kills = scene.for_nodes(region, |node| Fault::Kill { node });
                and_back(16, &kills[..1], &beside_a_loss, &starts[..1], &beside_a_loss)
            }
            Case::DarkRegion => {
                and_back(16, &[Fault::Dark { region }], &beside_a_loss, &[Fault::Heal], &beside_a_loss)
            }
            Case::Burst => {
                let most = vec![NoFailure, Undone { possible: 1.0 / (2.0 * LOAD), percent: 15.0 }];
                overload((phase("during", 6, &[]).times(2.0), most), &[], &[NoFailure], WriteP99(500.0))
            }
            Case::NarrowLink => {
                let narrow = phase("during", 20, &[Fault::Bandwidth { region, mbit: SHORTAGE * scene.mbit }]);
                let most = vec![ItsReadP50(200.0), Undone { possible: SHORTAGE, percent: 15.0 }];
                overload((narrow, most), &[&[Fault::Heal], &starts[..]].concat(), &[], ReadP99(200.0))
            }
            Case::SlowRegion => {
                let most = [NoFailure, WriteP99(2000.0)];
                and_back(16, &[Fault::Slow { region, ms: 500 }], &most, &[Fault::Heal], &[NoFailure])
            }
        }
    }
}

impl Options {
    pub async fn run(&self) -> Result<Report> {
        let site = Site::open(&self.site).await?;
        anyhow::ensure!(site.has_gateways, "this benchmark calls a demo's gateways, and there are none");
        let mut mail = Mail::new(&self.mail, site.seed, site.generator.clone())?;
        let mut scene = self.scene(site.demo()?).await?;
        mail.preload().await?;
        let mut report = site.report();
        report.brief = &[Measure::Write, Measure::Read];
        let all = <Case as clap::ValueEnum>::value_variants();
        for &case in if self.fault.is_empty() { all } else { &self.fault } {
            let mut lead = scene.load.then(format!("{}, before", case.name()), LEAD_SECONDS);
            if case == Case::NarrowLink {
                lead = lead.starting_with(scene.for_nodes(VICTIM, |node| Fault::Kill { node }));
            }
            let before = Schedule { phases: vec![lead] };
            let before = offer_mail(&site, &mut mail, &before, Clock::starting(None)?).await?;
            report.add(&before);
            let [from, to] = [LEAD_SECONDS / 2, LEAD_SECONDS].map(|it| before.samples[it as usize]);
            let per_micro =
                |from: u64, to: u64| to.saturating_sub(from) as f64 / (5e5 * f64::from(LEAD_SECONDS));
            scene.gateway_cores = per_micro(from.gateway_cpu_micros, to.gateway_cpu_micros) / 5.0;
            scene.mbit = 8.0
                * per_micro(from.wan_bytes_received[VICTIM.index()], to.wan_bytes_received[VICTIM.index()]);

            let (mut phases, targets): (Vec<_>, Vec<_>) = case.stages(&scene).into_iter().unzip();
            phases.insert(0, scene.load.interlude("just before", 3));
            let outcome = offer_mail(&site, &mut mail, &Schedule { phases }, Clock::starting(None)?).await?;
            report.add(&outcome);
            for (phase, targets) in (1..).zip(targets) {
                targets.into_iter().for_each(|most| judge(&mut report, &outcome, phase, most));
            }
        }
        Ok(report)
    }

    async fn scene(&self, demo: &Cluster) -> Result<Scene> {
        let nodes = demo.nodes().await?.into_iter().map(|node| (node.region, node.name)).collect();
        Ok(Scene { load: self.mail.load(), nodes, gateway_cores: 0.0, mbit: 0.0 })
    }
}

fn judge(report: &mut Report, Outcome { schedule, record, .. }: &Outcome, number: usize, most: Most) {
    let (_, first, phase) = schedule.spans().nth(number).expect("each stage has a phase");
    let all = |measure| record.latencies(number, measure, &Region::ALL);
    let mut expect = |what, value, most| report.expect(format!("{}:_{what}", phase.name), value, most);
    match most {
        Most::NoFailure => {
            expect("failed", (all(Measure::Write).failed + all(Measure::Read).failed) as f64, 0.0);
            expect("failed_calls", record.total(number, Count::Errors, &Region::ALL) as f64, 0.0);
        }
        Most::WriteP99(ms) => expect("write_p99_ms", all(Measure::Write).quantile_ms(0.99), ms),
        Most::ReadP99(ms) => expect("read_p99_ms", all(Measure::Read).quantile_ms(0.99), ms),
        Most::ItsReadP50(ms) => {
            expect("its_read_p50_ms", record.latencies(number, Measure::Read, &[VICTIM]).quantile_ms(0.5), ms)
        }
        Most::Undone { possible, percent } => {
            let done = (first..first + phase.seconds)
                .filter_map(|at| record.finished.get(&(at, Measure::Write, VICTIM)));
            let offered = record.latencies(number, Measure::Write, &[VICTIM]).count() as f64;
            expect("undone_percent", 100.0 * (1.0 - done.sum::<u64>() as f64 / (possible * offered)), percent)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_case_ends_all_its_faults_and_judges_its_last_stage() {
        let nodes = Vec::from_iter(Region::ALL.map(|region| (region, format!("{region}-1"))));
        let scene = Scene { load: Phase::default(), nodes, gateway_cores: 0.5, mbit: 10.0 };
        for case in <Case as clap::ValueEnum>::value_variants() {
            let (stages, mut standing) = (case.stages(&scene), std::collections::BTreeSet::new());
            for (phase, _) in &stages {
                for (second, fault) in phase.faults.clone() {
                    assert!(second < phase.seconds, "{case:?}: {fault} is never due");
                    match fault {
                        Fault::Heal => standing.remove("network"),
                        Fault::Start { node } | Fault::Resume { node } => standing.remove(&node),
                        Fault::Kill { node } | Fault::PowerOff { node } | Fault::Throttle { node, .. } => {
                            standing.insert(node)
                        }
                        _ => standing.insert("network".to_owned()),
                    };
                }
            }
            assert!(standing.is_empty(), "{case:?} leaves {standing:?}");
            assert!(matches!(stages[stages.len() - 1].1[..], [Most::NoFailure, ..]), "{case:?}");
        }
    }

    #[test]
    fn a_stage_misses_its_target_for_one_failed_call() {
        let schedule = Schedule { phases: vec![Phase::default().then("stage", 1)] };
        let mut outcome = Outcome { schedule, ..Outcome::default() };
        let are_met = [0, 1].map(|errors| {
            outcome.record.counts.insert((0, Count::Errors, Region::EuWest), errors);
            let mut report = Report::new(0);
            judge(&mut report, &outcome, 0, Most::NoFailure);
            report.verdict_on_targets().is_ok()
        });
        assert_eq!(are_met, [true, false]);
    }
}
