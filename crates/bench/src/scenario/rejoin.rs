//! `quorate bench rejoin`.

use std::ops::Range;
use std::rc::Rc;

use anyhow::{Context, Result, ensure};
use quorate_lab::{Cluster, Fault, Region};

use crate::Report;
use crate::load::{Clock, Count, Due, Histogram, Measure, Outcome, Phase, Schedule, conduct, dice};
use crate::mail::{Kind, Mail, MailOptions, Mailer, Operation, Users};
use crate::options::{SiteOptions, rate, seconds};
use crate::site::Site;

/// The seconds, after a warm-up, that the rest is compared with.
const CALM: Range<u32> = 4..19;
/// The region has this long to learn which groups it missed.
const SETTLING_SECONDS: u32 = 10;
/// Phases, by number.
const BEFORE: usize = 1;
const DARK: usize = 2;

/// A region comes back after a long partition, and its users read at once
///
/// While it is dark each write goes to another group, so all of those are stale when it returns.
/// The full case is `--users 6000000 --dark-seconds 1200 --after-seconds 240`.
#[derive(Debug, clap::Args)]
#[command(mut_arg("writes", |writes| writes.default_value("2500")))]
#[command(mut_arg("reads", |reads| reads.default_value("2000").help("Current reads a second on its return")))]
pub struct Options {
    /// The region that goes dark
    #[arg(long, default_value = "us-west")]
    region: Region,
    /// How long it is dark
    #[arg(long, value_name = "SECONDS", default_value_t = 60, value_parser = seconds())]
    dark_seconds: u32,
    /// Writes a second while it is dark, to leave many groups stale in less time [default: --writes]
    #[arg(long, value_name = "RATE", value_parser = rate)]
    dark_writes: Option<f64>,
    /// Have every region's users read that much, and not only those of the region that returns
    #[arg(long)]
    everyone_reads: bool,
    /// How long the run goes on after it returns
    #[arg(long, value_name = "SECONDS", default_value_t = 40)]
    #[arg(value_parser = clap::value_parser!(u32).range(11..=86_400))]
    after_seconds: u32,
    /// The capacity of its link when it returns, in Mbit/s
    #[arg(long, value_name = "MBIT", default_value_t = 1000.0, value_parser = rate)]
    link: f64,
    #[command(flatten)]
    mail: MailOptions,
    #[command(flatten)]
    site: SiteOptions,
}

impl Options {
    pub async fn run(&self) -> Result<Report> {
        let (schedule, region, everyone_reads) = (self.schedule(), self.region, self.everyone_reads);
        let site = Site::open(&self.site).await?;
        let mut mail = Mail::new(&self.mail, site.seed, site.generator.clone())?;
        let needed = 1.25 * schedule.phases.iter().map(|it| it.writes * f64::from(it.seconds)).sum::<f64>();
        ensure!(f64::from(mail.users().count) >= needed, "writes to so many groups need --users {needed:.0}");
        let cluster = site.demo()?;
        mail.preload().await?;
        let clock = Clock::starting(None)?;
        let workers = mail.run(&schedule, clock, move |mailer| offer(mailer, region, everyone_reads));
        let gauges = self.watch(cluster, clock, schedule.seconds());
        let (outcome, gauges) = tokio::try_join!(conduct(Some(cluster), &schedule, clock, workers), gauges)?;
        cluster.inject(Fault::Heal).await?;
        let mut report = site.report();
        report.add(&outcome);
        report.brief = &[Measure::Write, Measure::Read, Measure::ReadStale, Measure::ReadUntouched];
        self.add_latencies(&mut report, &outcome);
        self.add_costs(&mut report, &outcome, &gauges);
        Ok(report)
    }

    fn return_second(&self) -> u32 {
        CALM.end + self.dark_seconds
    }

    fn schedule(&self) -> Schedule {
        let (region, both) = (self.region, self.mail.load());
        let both = Phase { reads: both.reads * if self.everyone_reads { 5.0 } else { 1.0 }, ..both };
        let calm = Phase { reads: if self.everyone_reads { both.reads } else { 0.0 }, ..both.clone() };
        let (writes, dark) = (self.dark_writes.unwrap_or(both.writes), format!("{region} dark"));
        let dark = Phase { faulty: Some(region), writes, reads: 0.0, ..both.then(dark, self.dark_seconds) };
        let back = [Fault::Heal, Fault::Bandwidth { region, mbit: self.link }];
        let phases = vec![
            calm.interlude("warm-up", CALM.start),
            calm.then("before", CALM.end - CALM.start),
            dark.starting_with([Fault::Dark { region }]),
            both.then("back, first second", 1).starting_with(back),
            both.then("back, until 10 s", SETTLING_SECONDS - 1),
            both.then("back, from 10 s", self.after_seconds - SETTLING_SECONDS),
        ];
        Schedule { phases }
    }

    /// What the region's nodes say of themselves, at its return and at each second after.
    async fn watch(&self, cluster: &Cluster, clock: Clock, end: u32) -> Result<Vec<Gauges>> {
        let (nodes, mut seconds) = (cluster.nodes().await?, Vec::new());
        for second in self.return_second()..=end {
            tokio::time::sleep_until(clock.at(second).into()).await;
            let mut metrics = String::new();
            for node in nodes.iter().filter(|node| node.region == self.region) {
                metrics += &quorate_lab::get(&node.endpoint, "/metrics").await?;
            }
            seconds.push(Gauges::read(&metrics)?);
        }
        Ok(seconds)
    }

    fn add_latencies(&self, report: &mut Report, Outcome { record, schedule, .. }: &Outcome) {
        let starts = self.return_second() + 1..schedule.seconds() - 4;
        report
            .figures
            .add("worst_read_p99_of_5_s_windows_ms", record.worst_read_p99_of_5_s(self.region, starts));
        let others = schedule.phases[DARK].healthy_regions();
        let writes =
            |phases: Range<usize>| p99(phases.map(|phase| record.latencies(phase, Measure::Write, &others)));
        let rise = writes(DARK + 1..schedule.phases.len()) / writes(BEFORE..DARK) - 1.0;
        report.figures.add("rise_of_write_p99_elsewhere_percent", 100.0 * rise);
    }

    fn add_costs(&self, report: &mut Report, outcome: &Outcome, gauges: &[Gauges]) {
        let Outcome { record, samples, schedule } = outcome;
        let (here, back, end) = (self.region.index(), self.return_second(), schedule.seconds());
        let stale = record.latencies(DARK, Measure::Write, &Region::ALL).succeeded() as f64;
        let missed = record.total(DARK, Count::DataBytes, &Region::ALL) as f64;
        let received = |span: Range<u32>| {
            let until = |second: u32| samples[second as usize].wan_bytes_received[here] as f64;
            until(span.end) - until(span.start)
        };
        // Writes go on meanwhile. What they send to the region is taken from before the fault.
        let extra = |span: Range<u32>| {
            received(span.clone()) - received(CALM) * span.len() as f64 / CALM.len() as f64
        };
        let busiest = (back..end).map(|second| extra(second..second + 1)).fold(0.0, f64::max);
        let memory = |second: u32| samples[second as usize].resident_bytes[here] as f64;
        let growth = (back..=end).map(memory).fold(0.0, f64::max) - memory(back);
        let store_growth =
            gauges.iter().map(|gauges| gauges.store_memory).fold(0.0, f64::max) - gauges[0].store_memory;
        let caught_up = settled_after(gauges, |then, now| then.stale_groups + now.stale_groups == 0.0);
        let local = settled_after(gauges, |then, now| then.sent_elsewhere == now.sent_elsewhere);
        let figures = &mut report.figures;
        figures.add("stale_groups", stale);
        figures.add("missed_data_mib", missed / f64::from(1 << 20));
        figures.add("served_its_own_reads_after_seconds", local.map_or(f64::INFINITY, f64::from));
        figures.add("caught_up_after_seconds", caught_up.map_or(f64::INFINITY, f64::from));
        figures.add_ratio(
            "bytes_received_per_missed_byte",
            extra(back..caught_up.map_or(end, |took| back + took)),
            missed,
        );
        let cpu = |span: Range<u32>| {
            let until = |second: u32| samples[second as usize].cpu_micros_by_region[here] as f64;
            until(span.end) - until(span.start)
        };
        // Its clients' share is taken from the last seconds.
        let took = caught_up.unwrap_or(end - back);
        let own_cpu = cpu(back..back + took) - cpu(end - 5..end) * f64::from(took) / 5.0;
        figures.add_ratio("its_cpu_per_stale_group_us", own_cpu, stale);
        figures.add("busiest_second_beyond_live_writes_mbit", busiest * 8e-6);
        figures.add_ratio("memory_growth_per_stale_group_with_caches_bytes", growth, stale);
        figures.add_ratio("memory_growth_per_stale_group_beyond_caches_bytes", growth - store_growth, stale);
    }
}

fn p99(parts: impl Iterator<Item = Histogram>) -> f64 {
    let mut whole = Histogram::default();
    parts.for_each(|part| whole.merge(&part));
    whole.quantile_ms(0.99)
}

struct Gauges {
    stale_groups: f64,
    /// Requests that the region has passed to others, for want of summaries.
    sent_elsewhere: f64,
    /// The store's cache and write buffers, whose limits are configured whatever is stale.
    store_memory: f64,
}

impl Gauges {
    fn read(metrics: &str) -> Result<Gauges> {
        let sum = |name| metric(metrics, name);
        Ok(Gauges {
            stale_groups: sum("quorate_stale_groups")?,
            sent_elsewhere: sum("quorate_events_total{event=\"sent_elsewhere\"}")?,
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

/// Writes walk up through the users, one each. Reads are by the returned region's own users: half
/// of them written while it was dark, and half from the far end, which the writes never reach.
async fn offer(mailer: Rc<Mailer>, returning: Region, everyone_reads: bool) -> Result<()> {
    let (worker, users) = (&mailer.worker, mailer.data.users);
    let slice = worker.share.slice();
    let places = slice.place(users.count).saturating_sub(5).max(5);
    let (mut next, mut missed) = (0, None::<Range<u32>>);
    // The region's clients leave a second early, so that the fault catches none of their calls.
    let has_left = |due: Due| due.phase <= DARK && due.since_start.as_secs() as u32 + 1 >= CALM.end;
    let arrive = |due: Due, random: &mut fastrand::Rng| {
        let phase = &worker.schedule.phases[due.phase];
        if random.f64() * (phase.writes + phase.reads) >= phase.writes {
            let reader = if everyone_reads { Region::ALL[random.usize(..5)] } else { returning };
            if reader == returning && has_left(due) {
                return;
            }
            let stale = missed.clone().filter(|_| random.bool());
            let measure = if stale.is_some() { Measure::ReadStale } else { Measure::ReadUntouched };
            let place = random.u32(stale.unwrap_or(places - places.div_ceil(10)..places));
            let user = slice.user(place - place % 5 + reader.index() as u32) as u32;
            return mailer.launch(
                due,
                Operation { user, origin: reader, kind: Kind::some_read(random) },
                (reader == returning).then_some(measure),
            );
        }
        let user = slice.user(next % places) as u32;
        next += 1;
        if due.phase == DARK {
            missed.get_or_insert(next - 1..next).end = next;
        }
        let mut origin = Users::home(user);
        if origin == returning && has_left(due) {
            origin = Region::ALL[(origin.index() + random.usize(1..5)) % 5];
        }
        mailer.launch(due, Operation { user, origin, kind: Kind::some_write(random) }, None);
    };
    let rate = |phase: &Phase| (phase.writes + phase.reads) / f64::from(slice.count);
    worker.offer(dice((users.seed, slice.index)), rate, arrive).await
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lull_before_the_summaries_is_not_the_end() {
        let caught_up = |stale: &[f64]| {
            let gauge = |&stale_groups| Gauges { stale_groups, sent_elsewhere: 0.0, store_memory: 0.0 };
            settled_after(&Vec::from_iter(stale.iter().map(gauge)), |then, now| {
                then.stale_groups + now.stale_groups == 0.0
            })
        };
        assert_eq!(caught_up(&[0.0, 0.0, 9.0, 4.0, 0.0, 0.0, 0.0]), Some(4));
        assert_eq!(caught_up(&[0.0, 0.0, 9.0, 4.0]), None);
    }
}
