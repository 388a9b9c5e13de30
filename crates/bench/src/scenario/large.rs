//! `quorate bench large`: what megabyte writes cost the small ones.

use anyhow::Result;
use quorate_lab::Region;

use super::offer_mail;
use crate::Report;
use crate::load::{Clock, Histogram, Measure, Phase, Schedule};
use crate::mail::{Mail, MailOptions};
use crate::options::{SiteOptions, rate, seconds};
use crate::site::Site;

/// Run `mail` without its large bodies, with and without writes of a megabyte in turn
#[derive(Debug, clap::Args)]
pub struct Options {
    /// Writes of a megabyte a second [default: one for each thousand writes]
    #[arg(long, value_parser = rate)]
    rate: Option<f64>,
    /// How long each turn lasts
    #[arg(long, default_value_t = 3, value_parser = seconds())]
    seconds: u32,
    /// Turns of each kind. Many short ones spread compactions and other noise evenly
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u16).range(1..))]
    turns: u16,
    #[command(flatten)]
    mail: MailOptions,
    #[command(flatten)]
    site: SiteOptions,
}

impl Options {
    pub async fn run(&self) -> Result<Report> {
        let site = Site::open(&self.site).await?;
        let mut options = self.mail.clone();
        options.no_large_bodies = true;
        let mut mail = Mail::new(&options, site.seed, site.generator.clone())?;
        mail.preload().await?;

        let load = options.load();
        let large_writes = self.rate.unwrap_or(load.writes / 1000.0);
        let turn =
            [load.then("without", self.seconds), Phase { large_writes, ..load.then("with", self.seconds) }];
        let mut phases = vec![load.interlude("warm-up", 5)];
        phases.extend((0..self.turns).flat_map(|_| turn.clone()));
        let outcome = offer_mail(&site, &mut mail, &Schedule { phases }, Clock::starting(None)?).await?;

        let mut report = site.report();
        report.add(&outcome);
        report.brief =
            &[Measure::Write, Measure::ModifySettledExcess, Measure::ReadHome, Measure::LargeWrite];
        let p99 = |measure, turns: &str| {
            let mut sum = Histogram::default();
            for (number, ..) in outcome.schedule.spans().filter(|(.., phase)| phase.name == turns) {
                sum.merge(&outcome.record.latencies(number, measure, &Region::ALL));
            }
            sum.quantile_ms(0.99)
        };
        for (name, measure) in [
            ("write_p99", Measure::Write),
            ("home_write_p99_over_floor", Measure::ModifySettledExcess),
            ("home_read_p99", Measure::ReadHome),
        ] {
            for turns in ["without", "with"] {
                report.figures.add(format!("{name}_{turns}_ms"), p99(measure, turns));
            }
        }
        report.figures.add("megabyte_write_p99_ms", p99(Measure::LargeWrite, "with"));
        Ok(report)
    }
}
