//! All that a worker saw. Records add up, so threads and machines can each keep their own.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use quorate_lab::Region;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tonic::Status;

use super::{Count, Due, Histogram, Measure};

const WRONG_EXAMPLES: usize = 10;
/// Filing this many latencies holds a worker up for some tens of microseconds.
const FILED_TOGETHER: usize = 1024;

/// A latency that is in no histogram yet.
#[derive(Clone, Debug)]
struct Unfiled {
    phase: usize,
    due: Duration,
    measure: Measure,
    region: Region,
    latency: Option<Duration>,
}

/// An operation belongs to the phase and the second in which it was due.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Record {
    pub by_phase: FxHashMap<(usize, Measure, Region), Histogram>,
    pub by_second: FxHashMap<(u32, Measure, Region), Histogram>,
    /// Successes, by the second in which they ended.
    pub finished: FxHashMap<(u32, Measure, Region), u64>,
    pub counts: FxHashMap<(usize, Count, Region), u64>,
    /// For each status code, how many calls failed with it, and one of their messages.
    pub errors: BTreeMap<String, (u64, String)>,
    pub wrong_answers: u64,
    pub wrong_examples: Vec<String>,
    /// Entities that were read back after the run.
    pub audited: u64,
    /// Why some could not be.
    pub audit_failure: Option<String>,
    /// What the load cost the workers themselves.
    pub client_cpu: Duration,
    /// Between one operation and the next, the histograms leave the processor's cache. So they are filled in batches.
    #[serde(skip)]
    unfiled: Vec<Unfiled>,
}

impl Record {
    /// `None` is a failure. The latency shows in the histograms after the next `file_latencies`.
    pub fn time(&mut self, due: Due, measure: Measure, region: Region, latency: Option<Duration>) {
        self.unfiled.push(Unfiled { phase: due.phase, due: due.since_start, measure, region, latency });
        if self.unfiled.len() >= FILED_TOGETHER {
            self.file_latencies();
        }
    }

    /// Brings the histograms up to date.
    pub fn file_latencies(&mut self) {
        let mut unfiled = std::mem::take(&mut self.unfiled);
        unfiled.drain(..).for_each(|latency| self.file(latency));
        self.unfiled = unfiled;
    }

    fn file(&mut self, Unfiled { phase, due, measure, region, latency }: Unfiled) {
        self.by_phase.entry((phase, measure, region)).or_default().add(latency, Histogram::FINE);
        if !measure.has_timeline() {
            return;
        }
        let after = |time: Duration| ((due + time).as_secs() as u32, measure, region);
        self.by_second.entry(after(Duration::ZERO)).or_default().add(latency, Histogram::COARSE);
        if let Some(latency) = latency {
            *self.finished.entry(after(latency)).or_default() += 1;
        }
    }

    pub fn count(&mut self, due: Due, count: Count, region: Region, amount: u64) {
        if amount > 0 {
            *self.counts.entry((due.phase, count, region)).or_default() += amount;
        }
    }

    pub fn error(&mut self, status: &Status) {
        let entry = self.errors.entry(format!("{:?}", status.code()));
        entry.or_insert_with(|| (0, status.message().to_owned())).0 += 1;
    }

    pub fn wrong(&mut self, what: String) {
        self.wrong_answers += 1;
        if self.wrong_examples.len() < WRONG_EXAMPLES {
            self.wrong_examples.push(what);
        }
    }

    pub fn merge(&mut self, mut other: Record) {
        other.file_latencies();
        for (key, histogram) in other.by_phase {
            self.by_phase.entry(key).or_default().merge(&histogram);
        }
        for (key, histogram) in other.by_second {
            self.by_second.entry(key).or_default().merge(&histogram);
        }
        for (key, count) in other.finished {
            *self.finished.entry(key).or_default() += count;
        }
        for (key, count) in other.counts {
            *self.counts.entry(key).or_default() += count;
        }
        for (code, (count, example)) in other.errors {
            self.errors.entry(code).or_insert((0, example)).0 += count;
        }
        self.wrong_answers += other.wrong_answers;
        self.wrong_examples.extend(other.wrong_examples);
        self.wrong_examples.truncate(WRONG_EXAMPLES);
        self.audited += other.audited;
        self.audit_failure = self.audit_failure.take().or(other.audit_failure);
        self.client_cpu += other.client_cpu;
    }

    /// The workers' own CPU time for each operation of the whole schedule. It is not a number if there was none.
    pub fn client_micros_per_operation(&self) -> f64 {
        match self.by_second.values().map(Histogram::count).sum::<u64>() {
            0 => f64::NAN,
            operations => self.client_cpu.as_micros() as f64 / operations as f64,
        }
    }

    /// One phase's latencies, over some regions.
    pub fn latencies(&self, phase: usize, measure: Measure, regions: &[Region]) -> Histogram {
        let mut sum = Histogram::default();
        regions
            .iter()
            .filter_map(|&region| self.by_phase.get(&(phase, measure, region)))
            .for_each(|h| sum.merge(h));
        sum
    }

    /// The latencies of what was due in these seconds, over some regions.
    pub fn during(&self, seconds: Range<u32>, measure: Measure, regions: &[Region]) -> Histogram {
        let mut sum = Histogram::default();
        let keys = seconds.flat_map(|second| regions.iter().map(move |&region| (second, measure, region)));
        keys.filter_map(|key| self.by_second.get(&key)).for_each(|second| sum.merge(second));
        sum
    }

    /// The highest p99 of one region's reads in any five seconds that begin at one of `starts`, in milliseconds.
    pub fn worst_read_p99_of_5_s(&self, region: Region, starts: Range<u32>) -> f64 {
        let p99 = |start: u32| self.during(start..start + 5, Measure::Read, &[region]).quantile_ms(0.99);
        starts.map(p99).fold(0.0, f64::max)
    }

    pub fn total(&self, phase: usize, count: Count, regions: &[Region]) -> u64 {
        regions.iter().filter_map(|&region| self.counts.get(&(phase, count, region))).sum()
    }
}
