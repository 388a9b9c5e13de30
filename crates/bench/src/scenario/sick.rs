//! `quorate bench sick`: `mail`, while one node is sick. Every user's operations count, also those of its own region.

use anyhow::Result;
use quorate_lab::Fault;

use super::offer_mail;
use crate::Report;
use crate::load::{Clock, Measure, Phase, Schedule};
use crate::mail::{Mail, MailOptions};
use crate::options::{SiteOptions, seconds};
use crate::site::Site;

const ADAPTED: &str = "from 1 s";

/// Run `mail` while one node is throttled, stalled or paused
#[derive(Debug, clap::Args)]
pub struct Options {
    /// What goes wrong. Several are tried one after the other
    #[arg(long, value_delimiter = ',', default_value = "throttle,stall,pause")]
    fault: Vec<Sickness>,
    /// The node that it happens to, or a gateway such as us-east-gateway, which has no disk to stall
    #[arg(long, value_name = "NAME", default_value = "us-central-1")]
    node: String,
    /// How long each fault lasts
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u32).range(2..=86_400))]
    seconds: u32,
    /// Seconds without a fault, before the first and after each
    #[arg(long, value_name = "SECONDS", default_value_t = 15, value_parser = seconds())]
    rest: u32,
    #[command(flatten)]
    mail: MailOptions,
    #[command(flatten)]
    site: SiteOptions,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum Sickness {
    /// It loses 75% of its CPU
    Throttle,
    /// Its disk stalls
    Stall,
    /// It is paused for two seconds in every five
    Pause,
}

impl Sickness {
    fn name(self) -> &'static str {
        ["throttled", "stalled", "paused"][self as usize]
    }

    /// What is done to the node, so many seconds after the onset.
    fn fault(self, second: u32, node: String) -> Option<Fault> {
        match (self, second, second % 5) {
            (Sickness::Throttle, 0, _) => Some(Fault::Throttle { node, percent: 75 }),
            (Sickness::Stall, 0, _) => Some(Fault::Stall { node }),
            (Sickness::Pause, _, 0) => Some(Fault::Pause { node }),
            (Sickness::Pause, _, 2) => Some(Fault::Resume { node }),
            _ => None,
        }
    }
}

impl Options {
    pub async fn run(&self) -> Result<Report> {
        let (site, load) = (Site::open(&self.site).await?, self.mail.load());
        // A wrong name should not show only after the preload.
        site.demo()?.inject(Fault::Resume { node: self.node.clone() }).await?;
        let mut phases = vec![load.interlude("warm-up", 4), load.then("no fault", self.rest)];
        phases.extend(self.fault.iter().flat_map(|&sickness| self.phases(sickness, &load)));
        let mut mail = Mail::new(&self.mail, site.seed, site.generator.clone())?;
        mail.preload().await?;
        let mut report = site.report();
        report.add(&offer_mail(&site, &mut mail, &Schedule { phases }, Clock::starting(None)?).await?);
        report.brief = &[Measure::Write, Measure::Read, Measure::LongestCall];
        for name in self.fault.iter().map(|sickness| sickness.name()) {
            let phases = || report.phases.iter().filter(|phase| phase.name.starts_with(name));
            let failed: u64 =
                phases().map(|it| it.total(Measure::Write).failed + it.total(Measure::Read).failed).sum();
            report.figures.add(format!("{name}:_failed"), failed as f64);
            for (kind, measure) in [("write", Measure::Write), ("read", Measure::Read)] {
                let adapted =
                    phases().filter(|it| it.name.ends_with(ADAPTED)).map(|it| it.total(measure).p99_ms);
                report
                    .figures
                    .add(format!("{name}:_{kind}_p99_from_1_s_ms"), adapted.fold(f64::NAN, f64::max));
            }
        }
        Ok(report)
    }

    fn phases(&self, sickness: Sickness, load: &Phase) -> [Phase; 4] {
        let name = |suffix| format!("{}, {suffix}", sickness.name());
        let sick = |suffix, from: u32, until: u32| Phase {
            faults: (from..until)
                .filter_map(|at| Some((at - from, sickness.fault(at, self.node.clone())?)))
                .collect(),
            ..load.then(name(suffix), until - from)
        };
        [
            // What is due just before a fault is still in flight when it strikes.
            load.interlude(&name("just before"), 1),
            sick("onset", 0, 1),
            sick(ADAPTED, 1, self.seconds),
            load.then(name("mended"), self.rest).starting_with([Fault::Resume { node: self.node.clone() }]),
        ]
    }
}
