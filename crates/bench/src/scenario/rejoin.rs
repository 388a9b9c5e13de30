//! `quorate bench rejoin`.

use std::ops::Range;
use std::rc::Rc;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use quorate_lab::{Cluster, Fault, Region};

use super::offer_mail;
use crate::Report;
use crate::client::Move;
use crate::load::{Clock, Due, Measure, Outcome, Phase, Schedule, conduct, dice};
use crate::mail::{Mail, MailOptions, Mailer};
use crate::meter::Sample;
use crate::options::{SiteOptions, rate, seconds};
use crate::site::Site;

/// The seconds, after a warm-up, that the return is compared with.
const CALM: Range<u32> = 5..20;
/// A dark region's links have ended after this long.
const LEAVING_SECONDS: u32 = 7;
/// The region has this long to learn which groups it missed.
const SETTLING_SECONDS: u32 = 10;
/// Beside `mail`, it is asked for so many of the messages that it has missed, each second.
const PROBES: f64 = 50.0;

/// A region comes back to `mail` after a long outage, with all its clients at once
///
/// While it is dark, each user gets one message, as fast as the cluster takes them.
/// The full case is `--users 3000000 --writes 4500` on 32 cores, and then the same with `--links 4`.
#[derive(Debug, clap::Args)]
pub struct Options {
    /// The region that goes dark
    #[arg(long, default_value = "us-west")]
    region: Region,
    /// How many users get a message while it is dark [default: all]
    #[arg(long, value_name = "GROUPS", value_parser = clap::value_parser!(u32).range(1..))]
    stale: Option<u32>,
    /// For how long `mail` then runs without it, while its clients call the other regions
    #[arg(long, value_name = "SECONDS", default_value_t = 15, value_parser = seconds())]
    dark_seconds: u32,
    /// How long the run goes on after it returns
    #[arg(long, value_name = "SECONDS", default_value_t = 70)]
    #[arg(value_parser = clap::value_parser!(u32).range(11..=86_400))]
    after_seconds: u32,
    /// The capacity of its link when it returns, in Mbit/s
    #[arg(long, value_name = "MBIT", default_value_t = 1000.0, value_parser = rate)]
    link: f64,
    /// Instead give every region's link this multiple of what `mail` needs
    #[arg(long, value_name = "FACTOR", value_parser = rate, conflicts_with = "link")]
    links: Option<f64>,
    /// The demo in --dir has the users already, from an earlier run with the same --seed
    #[arg(long, requires = "seed")]
    preloaded: bool,
    #[command(flatten)]
    mail: MailOptions,
    #[command(flatten)]
    site: SiteOptions,
}

/// What was measured before the outage, and around the return.
struct Runs {
    calm: Outcome,
    back: Outcome,
    /// At the return, and at each second after.
    gauges: Vec<Gauges>,
}

impl Options {
    pub async fn run(&self) -> Result<Report> {
        let (region, stale) = (self.region, self.stale.unwrap_or(self.mail.user_count()));
        ensure!(stale <= self.mail.user_count(), "so many stale groups need --users {stale}");
        let site = Site::open(&self.site).await?;
        let mut mail = Mail::new(&self.mail, site.seed, site.generator.clone())?;
        let (cluster, mut report, load) = (site.demo()?, site.report(), self.mail.load());
        report.brief = &[Measure::Write, Measure::Read, Measure::ReadStale];
        mail.fresh = !self.preloaded;
        if mail.fresh {
            mail.preload().await?;
        }
        let leaving = Phase { faulty: Some(region), ..load.interlude("going dark", LEAVING_SECONDS) };
        let phases = vec![
            load.interlude("warm-up", CALM.start),
            load.then("before", CALM.len() as u32),
            // Its clients leave first, so that the fault catches none of their calls.
            Phase { faults: vec![(2, Fault::Dark { region })], ..leaving },
        ];
        mail.move_clients(Move { region, seconds: CALM.end..u32::MAX });
        let calm = offer_mail(&site, &mut mail, &Schedule { phases }, Clock::starting(None)?).await?;
        let need_mbit = each_second(&calm, CALM, Sample::wan_bytes) * 8e-6 / Region::ALL.len() as f64;

        let went_dark = Instant::now();
        let missed_bytes = mail.write_missed(stale, region).await? as f64;
        mail.move_clients(Move { region, seconds: 0..self.dark_seconds });
        let (schedule, clock) = (self.schedule(need_mbit), Clock::starting(None)?);
        let workers = mail.run(&schedule, clock, move |mailer| offer(mailer, region, stale));
        let gauges = self.watch(cluster, clock, schedule.seconds());
        let (back, gauges) = tokio::try_join!(conduct(Some(cluster), &schedule, clock, workers), gauges)?;
        cluster.inject(Fault::Heal).await?;

        report.add(&calm);
        report.add(&back);
        report.figures.add("mean_need_of_a_region_mbit", need_mbit);
        report.figures.add("dark_for_seconds", (clock.at(self.dark_seconds) - went_dark).as_secs_f64());
        report.figures.add("stale_groups", stale.into());
        report.figures.add("missed_data_mib", missed_bytes / f64::from(1 << 20));
        let runs = Runs { calm, back, gauges };
        self.add_costs(&mut report, &runs, stale.into(), missed_bytes);
        self.add_service(&mut report, &runs);
        Ok(report)
    }

    fn schedule(&self, need_mbit: f64) -> Schedule {
        let (region, load) = (self.region, self.mail.load());
        let caps = match self.links {
            Some(share) => {
                Region::ALL.map(|region| Fault::Bandwidth { region, mbit: share * need_mbit }).into()
            }
            None => vec![Fault::Bandwidth { region, mbit: self.link }],
        };
        let phases = vec![
            Phase { faulty: Some(region), ..load.then(format!("{region} dark"), self.dark_seconds) },
            load.then("back, first second", 1).starting_with([Fault::Heal]).starting_with(caps),
            load.then("back, until 10 s", SETTLING_SECONDS - 1),
            load.then("back, from 10 s", self.after_seconds - SETTLING_SECONDS),
        ];
        Schedule { phases }
    }

    /// What the region's nodes say of themselves, at its return and at each second after.
    async fn watch(&self, cluster: &Cluster, clock: Clock, end: u32) -> Result<Vec<Gauges>> {
        let (nodes, mut seconds) = (cluster.nodes().await?, Vec::new());
        for second in self.dark_seconds..=end {
            tokio::time::sleep_until(clock.at(second).into()).await;
            let mut metrics = String::new();
            for node in nodes.iter().filter(|node| node.region == self.region) {
                metrics += &quorate_lab::get(&node.endpoint, "/metrics").await?;
            }
            seconds.push(Gauges::read(&metrics)?);
        }
        Ok(seconds)
    }

    /// The seconds of the second run in which the region was catching up.
    fn catching_up(&self, runs: &Runs) -> Range<u32> {
        self.dark_seconds..self.dark_seconds + runs.caught_up().unwrap_or(self.after_seconds).max(1)
    }

    fn add_service(&self, report: &mut Report, runs @ Runs { calm, back, gauges }: &Runs) {
        let (returned, end) = (self.dark_seconds, back.schedule.seconds());
        let others = back.schedule.phases[0].healthy_regions();
        let rise = |regions: &[Region]| {
            let p99 =
                |run: &Outcome, span| run.record.during(span, Measure::Write, regions).quantile_ms(0.99);
            100.0 * (p99(back, self.catching_up(runs)) / p99(calm, CALM) - 1.0)
        };
        let failed = (1..back.schedule.phases.len()).flat_map(|phase| {
            let all = report.brief.iter().map(move |&it| back.record.latencies(phase, it, &Region::ALL));
            all.map(|it| it.count() - it.succeeded())
        });
        let summaries = settled_after(gauges, |then, now| then.summaries == now.summaries);
        for (name, value) in [
            ("had_its_summaries_after_seconds", summaries.map_or(f64::INFINITY, f64::from)),
            ("failed_since_the_return", failed.sum::<u64>() as f64),
            (
                "worst_read_p99_of_5_s_windows_ms",
                back.record.worst_read_p99_of_5_s(self.region, returned + 1..end - 4),
            ),
            ("rise_of_write_p99_elsewhere_percent", rise(&others)),
            ("worst_such_rise_in_one_region_percent", others.chunks(1).map(rise).fold(f64::MIN, f64::max)),
            ("caught_up_after_seconds", runs.caught_up().map_or(f64::INFINITY, f64::from)),
        ] {
            report.figures.add(name, value);
        }
    }

    /// `mail` goes on meanwhile. Its share of each cost is taken from before the outage.
    fn add_costs(&self, report: &mut Report, runs: &Runs, stale: f64, missed_bytes: f64) {
        let (Runs { calm, back, gauges }, here, span) = (runs, self.region.index(), self.catching_up(runs));
        let seconds = span.len() as f64;
        let extra = |meter: &dyn Fn(&Sample) -> f64| {
            seconds * (each_second(back, span.clone(), meter) - each_second(calm, CALM, meter))
        };
        // Until the summaries are in, the region does not know how many are left.
        let fetched = gauges.last().map_or(0.0, |last| last.fetched) - gauges[0].fetched;
        let done = if runs.caught_up().is_some() { stale } else { stale.min(fetched) };
        let received = extra(&|it| it.wan_bytes_received[here] as f64);
        let own_cpu = extra(&|it| it.cpu_micros_by_region[here] as f64);
        let memory = |second: u32| back.samples[second as usize].resident_bytes[here] as f64;
        let growth = (span.start..=span.end).map(memory).fold(0.0, f64::max) - memory(span.start);
        let store_growth =
            gauges.iter().map(|gauges| gauges.store_memory).fold(0.0, f64::max) - gauges[0].store_memory;
        let figures = &mut report.figures;
        figures.add_ratio("groups_caught_up_per_second", done, seconds);
        figures.add_ratio("received_beyond_live_writes_mbit", received * 8e-6, seconds);
        figures.add_ratio("bytes_received_per_missed_byte", received, missed_bytes * done / stale);
        figures.add_ratio("its_cpu_per_stale_group_us", own_cpu, done);
        figures.add_ratio("others_cpu_per_stale_group_us", extra(&|it| it.cpu_micros as f64) - own_cpu, done);
        figures.add_ratio("memory_growth_per_stale_group_with_caches_bytes", growth, stale);
        figures.add_ratio("memory_growth_per_stale_group_beyond_caches_bytes", growth - store_growth, stale);
    }
}

impl Runs {
    fn caught_up(&self) -> Option<u32> {
        settled_after(&self.gauges, |then, now| then.stale_groups + now.stale_groups == 0.0)
    }
}

/// By how much a meter has risen in each of these seconds, on average.
fn each_second(run: &Outcome, span: Range<u32>, meter: impl Fn(&Sample) -> f64) -> f64 {
    (meter(&run.samples[span.end as usize]) - meter(&run.samples[span.start as usize])) / span.len() as f64
}

struct Gauges {
    stale_groups: f64,
    /// How many entries and states it has fetched.
    fetched: f64,
    /// How many summaries it has pulled.
    summaries: f64,
    /// The store's cache and write buffers, whose limits are configured whatever is stale.
    store_memory: f64,
}

impl Gauges {
    fn read(metrics: &str) -> Result<Gauges> {
        let sum = |name| metric(metrics, name);
        Ok(Gauges {
            stale_groups: sum("quorate_stale_groups")?,
            fetched: sum("quorate_events_total{event=\"entries_fetched\"}")?
                + sum("quorate_events_total{event=\"state_installed\"}")?,
            summaries: sum("quorate_events_total{event=\"summary_pulled\"}")?,
            store_memory: sum("quorate_store_memory_bytes")?,
        })
    }
}

/// The sum of the metrics whose names begin so.
pub(super) fn metric(metrics: &str, name: &str) -> Result<f64> {
    let lines = metrics.lines().filter(|line| line.starts_with(name));
    let values = lines.map(|line| line.rsplit(' ').next()?.parse::<f64>().ok());
    let sum = values.reduce(|sum, value| Some(sum? + value?));
    sum.flatten().with_context(|| format!("/metrics has no number for {name}"))
}

/// The first second since the return from which it held to the end, if it held at the end.
fn settled_after(gauges: &[Gauges], holds: impl Fn(&Gauges, &Gauges) -> bool) -> Option<u32> {
    let held = gauges.windows(2).rev().take_while(|pair| holds(&pair[0], &pair[1])).count();
    (held > 0).then(|| (gauges.len() - 1 - held) as u32)
}

/// Offers `mail`, and checks that the region, once it is back, shows the messages that it has missed.
async fn offer(mailer: Rc<Mailer>, returning: Region, stale: u32) -> Result<()> {
    let slice = mailer.worker.share.slice();
    let rate = |phase: &Phase| if phase.faulty.is_some() { 0.0 } else { PROBES / f64::from(slice.count) };
    let probe = |due: Due, random: &mut fastrand::Rng| {
        mailer.launch_read_of_missed(due, random.u32(..stale), returning)
    };
    let probes = mailer.worker.offer(dice((mailer.data.users.seed, slice.index, "probes")), rate, probe);
    tokio::try_join!(mailer.clone().offer(), probes).map(drop)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lull_before_the_summaries_is_not_the_end() {
        let caught_up = |stale: &[f64]| {
            let gauge =
                |&stale_groups| Gauges { stale_groups, fetched: 0.0, summaries: 0.0, store_memory: 0.0 };
            settled_after(&Vec::from_iter(stale.iter().map(gauge)), |then, now| {
                then.stale_groups + now.stale_groups == 0.0
            })
        };
        assert_eq!(caught_up(&[0.0, 0.0, 9.0, 4.0, 0.0, 0.0, 0.0]), Some(4));
        assert_eq!(caught_up(&[0.0, 0.0, 9.0, 4.0]), None);
    }
}
