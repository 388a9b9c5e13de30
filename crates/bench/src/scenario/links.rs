//! `quorate bench links`: `mail` on links that are too narrow for it, or barely wide enough.

use anyhow::{Context, Result};
use quorate_lab::{Fault, Region};

use super::offer_mail;
use crate::Report;
use crate::load::{Clock, Measure, Phase, Schedule};
use crate::mail::{Mail, MailOptions};
use crate::options::{SiteOptions, rate, seconds};
use crate::site::Site;

/// The cluster gets this long to work off what has piled up.
const RECOVERY_SECONDS: u32 = 5;
const CALM_SECONDS: u32 = 10;

/// Measure the bandwidth that `mail` needs, and run it on links that have only a share of that
#[derive(Debug, clap::Args)]
pub struct Options {
    /// Each region's bandwidth, as a multiple of its mean need. Several are tried one after the other
    #[arg(long, value_delimiter = ',', default_value = "0.75,1.3", value_parser = rate)]
    shares: Vec<f64>,
    /// What the links are widened to after each, as such a multiple
    #[arg(long, default_value_t = 4.0, value_parser = rate)]
    widened: f64,
    /// Narrow only this region's links, and leave its clients out of the totals
    #[arg(long)]
    only: Option<Region>,
    /// How long the links stay narrow
    #[arg(long, default_value_t = 30, value_parser = seconds())]
    seconds: u32,
    #[command(flatten)]
    mail: MailOptions,
    #[command(flatten)]
    site: SiteOptions,
}

impl Options {
    pub async fn run(&self) -> Result<Report> {
        let site = Site::open(&self.site).await?;
        let mut regions = Vec::from_iter(site.demo()?.nodes().await?.into_iter().map(|node| node.region));
        regions.sort();
        regions.dedup();
        let mut mail = Mail::new(&self.mail, site.seed, site.generator.clone())?;
        mail.preload().await?;
        let (mut report, load) = (site.report(), self.mail.load());
        let mut offer =
            async |phases| offer_mail(&site, &mut mail, &Schedule { phases }, Clock::starting(None)?).await;

        report.add(&offer(vec![load.interlude("warm-up", 4), load.then("wide links", CALM_SECONDS)]).await?);
        let per_write = report.phases[1].figures.get("wan_per_write_bytes").context("no write succeeded")?;
        let need_mbit = per_write * load.writes * 8e-6 / regions.len() as f64;
        report.figures.add("mean_need_of_a_region_mbit", need_mbit);
        regions.retain(|&region| self.only.is_none_or(|only| only == region));
        let caps = |share: f64| {
            regions.iter().map(move |&region| Fault::Bandwidth { region, mbit: share * need_mbit })
        };

        for &share in &self.shares {
            let percent = (share * 100.0).round();
            let phase = |name, seconds| load.then(format!("{percent}%, {name}"), seconds);
            let phases = vec![
                Phase { faulty: self.only, ..phase("narrow", self.seconds) }.starting_with(caps(share)),
                phase("widened", RECOVERY_SECONDS).starting_with(caps(self.widened)),
                phase("afterwards", CALM_SECONDS),
            ];
            report.add(&offer(phases).await?);
            let [.., narrow, _, after] = &report.phases[..] else {
                unreachable!("three phases have been added")
            };
            let (writes, reads) = (narrow.total(Measure::Write), narrow.total(Measure::ReadHome));
            let failed = |measure| after.total(measure).failed as f64;
            for (name, value) in [
                (
                    "writes_carried_percent",
                    100.0 * writes.goodput.unwrap_or(0.0) / (writes.count as f64 / f64::from(self.seconds)),
                ),
                ("writes_failed", writes.failed as f64),
                ("home_reads_served_percent", 100.0 * (1.0 - reads.failed as f64 / reads.count as f64)),
                ("failed_afterwards", failed(Measure::Write) + failed(Measure::Read)),
                ("write_p99_afterwards_ms", after.total(Measure::Write).p99_ms),
            ] {
                report.figures.add(format!("at_{percent}_percent_{name}"), value);
            }
        }
        site.demo()?.inject(Fault::Heal).await?;
        report.brief = &[Measure::Write, Measure::Read, Measure::ReadHome];
        Ok(report)
    }
}
