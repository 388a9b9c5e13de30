//! Turns histograms and meter readings into a report's numbers.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use quorate_lab::Region;

use super::{Breakdown, Figures, Latency, PhaseReport, Point};
use crate::load::{Count, Measure, Outcome, Phase, Record};

/// A read that takes less is counted as local. It is half the shortest round trip between regions.
pub const LOCAL: Duration = Duration::from_millis(15);

pub(super) fn phases(outcome: &Outcome, offset: u32) -> impl Iterator<Item = PhaseReport> {
    outcome.schedule.spans().map(move |(number, first, phase)| {
        let span = Span { outcome, number, first, phase };
        PhaseReport {
            name: phase.name.clone(),
            first_second: offset + first,
            seconds: phase.seconds,
            interlude: phase.interlude,
            faulty: phase.faulty,
            figures: span.figures(),
            latencies: span.latencies(),
        }
    })
}

pub(super) fn timeline(record: &Record, offset: u32) -> Vec<Point> {
    let sorted: BTreeMap<_, _> = record.by_second.iter().collect();
    let point = |(key @ &(second, measure, region), histogram): (&(u32, _, _), _)| {
        let finished = record.finished.get(key).map_or(0.0, |&count| count as f64);
        Point { second: offset + second, measure, region, latency: Latency::new(histogram, Some(finished)) }
    };
    sorted.into_iter().map(point).collect()
}

/// One phase of an outcome.
struct Span<'a> {
    outcome: &'a Outcome,
    number: usize,
    first: u32,
    phase: &'a Phase,
}

impl Span<'_> {
    fn measures(&self) -> BTreeSet<Measure> {
        let keys = self.outcome.record.by_phase.keys();
        keys.filter(|(phase, ..)| *phase == self.number).map(|&(_, measure, _)| measure).collect()
    }

    fn latency(&self, measure: Measure, regions: &[Region]) -> Latency {
        let record = &self.outcome.record;
        let seconds = self.first..self.first + self.phase.seconds;
        let keys = seconds.flat_map(|second| regions.iter().map(move |&region| (second, measure, region)));
        let finished: u64 = keys.filter_map(|key| record.finished.get(&key)).sum();
        let goodput = measure.has_timeline().then(|| finished as f64 / f64::from(self.phase.seconds));
        Latency::new(&record.latencies(self.number, measure, regions), goodput)
    }

    fn latencies(&self) -> BTreeMap<Measure, Breakdown> {
        let breakdown = |measure| {
            let counted =
                if measure == Measure::Snapshot { Region::ALL.into() } else { self.phase.healthy_regions() };
            let regions = Region::ALL.into_iter().map(|region| (region, self.latency(measure, &[region])));
            let regions = regions.filter(|(_, latency)| latency.count > 0).collect();
            (measure, Breakdown { total: self.latency(measure, &counted), regions })
        };
        self.measures().into_iter().map(breakdown).collect()
    }

    fn figures(&self) -> Figures {
        let (record, healthy) = (&self.outcome.record, self.phase.healthy_regions());
        let total = |count| record.total(self.number, count, &healthy) as f64;
        let mut figures = Figures::default();
        figures.add("aborted_attempts", total(Count::Aborts));
        figures.add("failed_calls", total(Count::Errors));
        figures.add_ratio("rows_per_query", total(Count::QueryRows), total(Count::Queries));
        for (name, measure) in [
            ("home_reads_local_percent", Measure::ReadHome),
            ("home_reads_with_no_write_in_flight_local_percent", Measure::ReadHomeAlone),
        ] {
            let reads = record.latencies(self.number, measure, &healthy);
            figures.add_ratio(name, 100.0 * reads.count_under(LOCAL) as f64, reads.count() as f64);
        }
        self.add_costs(&mut figures);
        figures
    }

    fn add_costs(&self, figures: &mut Figures) {
        let Outcome { record, samples, .. } = self.outcome;
        let sample = |second: u32| samples.get(second as usize);
        let (Some(start), Some(end)) = (sample(self.first), sample(self.first + self.phase.seconds)) else {
            return;
        };
        let succeeded = |measure| record.latencies(self.number, measure, &Region::ALL).succeeded() as f64;
        let operations: f64 =
            self.measures().into_iter().filter(|measure| measure.is_operation()).map(succeeded).sum();
        let cpu = end.cpu_micros.saturating_sub(start.cpu_micros) as f64;
        figures.add("server_cores", cpu / 1e6 / f64::from(self.phase.seconds));
        figures.add_ratio("server_cpu_per_operation_us", cpu, operations);
        if end.gateway_cpu_micros > 0 {
            let cpu = end.gateway_cpu_micros.saturating_sub(start.gateway_cpu_micros) as f64;
            figures.add("gateway_cores", cpu / 1e6 / f64::from(self.phase.seconds));
            figures.add_ratio("gateway_cpu_per_operation_us", cpu, operations);
            figures.add_ratio(
                "gateway_cpu_per_call_us",
                cpu,
                record.total(self.number, Count::Calls, &Region::ALL) as f64,
            );
        }
        figures.add("server_memory_mib", end.resident() / f64::from(1 << 20));
        let writes = succeeded(Measure::Write) + succeeded(Measure::HotWrite);
        figures.add_ratio("wan_per_write_bytes", end.wan_bytes() - start.wan_bytes(), writes);
        let disk_read = end.disk_bytes_read.saturating_sub(start.disk_bytes_read);
        figures.add_ratio("disk_read_per_operation_bytes", disk_read as f64, operations);
        let disk_written = end.disk_bytes_written.saturating_sub(start.disk_bytes_written);
        figures.add_ratio("disk_written_per_write_bytes", disk_written as f64, writes);
        figures.add_ratio(
            "data_per_write_bytes",
            record.total(self.number, Count::DataBytes, &Region::ALL) as f64,
            writes,
        );
    }
}
