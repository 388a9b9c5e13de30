//! What a benchmark found: plain data, which becomes a table, JSON or a web page.

mod chart;
mod html;
mod summary;
mod text;

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, bail, ensure};
use quorate_lab::Region;
use serde::{Serialize, Serializer};

use crate::load::{Histogram, Measure, Outcome};
pub(crate) use summary::LOCAL;

/// What a benchmark has measured. In JSON, a latency that falls among the failures is `null`.
#[derive(Debug, Default, Serialize)]
pub struct Report {
    format: u32,
    /// The command line that was run.
    pub command: String,
    seed: u32,
    /// What a reader must know about how the run was set up, by subject.
    conditions: BTreeMap<&'static str, String>,
    wrong_answers: u64,
    wrong_examples: Vec<String>,
    /// Entities read back after the run.
    pub(crate) audited: u64,
    audit_failure: Option<String>,
    failed_calls: BTreeMap<String, FailedCalls>,
    pub(crate) figures: Figures,
    /// The figures that are above their targets, each as a sentence.
    missed_targets: Vec<String>,
    pub(crate) phases: Vec<PhaseReport>,
    timeline: Vec<Point>,
    pub(crate) curves: Vec<Curve>,
    /// If not empty, the table shows only these measures, and no regions.
    #[serde(skip)]
    pub(crate) brief: &'static [Measure],
}

#[derive(Debug, Serialize)]
struct FailedCalls {
    count: u64,
    example: String,
}

/// Named numbers, in the order that they are best read in. A name ends with its unit.
#[derive(Debug, Default)]
pub(crate) struct Figures(Vec<(String, f64)>);

impl Figures {
    /// A ratio of nothing to nothing is left out.
    pub fn add(&mut self, name: impl Into<String>, value: f64) {
        if !value.is_nan() {
            self.0.push((name.into(), value));
        }
    }

    pub fn add_ratio(&mut self, name: &str, amount: f64, count: f64) {
        self.add(name, if count > 0.0 { amount / count } else { f64::NAN });
    }

    pub fn get(&self, name: &str) -> Option<f64> {
        self.0.iter().find(|(other, _)| other == name).map(|&(_, value)| value)
    }
}

impl Serialize for Figures {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(self.0.iter().map(|(name, value)| (name, value)))
    }
}

#[derive(Debug, Serialize)]
pub(crate) struct PhaseReport {
    pub name: String,
    first_second: u32,
    seconds: u32,
    interlude: bool,
    /// Totals leave this region out.
    faulty: Option<Region>,
    pub figures: Figures,
    pub latencies: BTreeMap<Measure, Breakdown>,
}

#[derive(Debug, Serialize)]
pub(crate) struct Breakdown {
    pub total: Latency,
    pub regions: BTreeMap<Region, Latency>,
}

#[derive(Clone, Copy, Debug, Default, Serialize)]
pub(crate) struct Latency {
    pub count: u64,
    pub failed: u64,
    /// Successes a second that ended within the span. Only for whole operations.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub goodput: Option<f64>,
    pub mean_ms: f64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub p999_ms: f64,
    pub max_ms: f64,
}

impl Latency {
    fn new(histogram: &Histogram, goodput: Option<f64>) -> Latency {
        let [p50_ms, p99_ms, p999_ms, max_ms] =
            [0.5, 0.99, 0.999, 1.0].map(|quantile| histogram.quantile_ms(quantile));
        let (count, failed, mean_ms) = (histogram.count(), histogram.failed, histogram.mean_ms());
        Latency { count, failed, goodput, mean_ms, p50_ms, p99_ms, p999_ms, max_ms }
    }
}

/// The operations of one kind that were due in one region in one second.
#[derive(Debug, Serialize)]
struct Point {
    second: u32,
    measure: Measure,
    region: Region,
    #[serde(flatten)]
    latency: Latency,
}

/// How one configuration takes a rising load.
#[derive(Debug, Serialize)]
pub(crate) struct Curve {
    pub name: String,
    /// Writes offered a second, and what became of them.
    pub points: Vec<(f64, Latency)>,
}

impl Report {
    pub(crate) fn new(seed: u32) -> Report {
        Report { format: 1, seed, ..Report::default() }
    }

    /// States one of the conditions of the run.
    pub(crate) fn condition(&mut self, subject: &'static str, statement: impl Into<String>) {
        self.conditions.insert(subject, statement.into());
    }

    /// Adds a figure whose target is at `most` so much.
    pub(crate) fn expect(&mut self, name: String, value: f64, most: f64) {
        if value > most {
            self.missed_targets.push(format!("{} is above {most}", name.replace('_', " ")));
        }
        self.figures.add(name, value);
    }

    /// Adds a run, after those already here.
    pub(crate) fn add(&mut self, outcome: &Outcome) {
        let (record, offset) = (&outcome.record, self.seconds());
        self.phases.extend(summary::phases(outcome, offset));
        self.timeline.extend(summary::timeline(record, offset));
        self.wrong_answers += record.wrong_answers;
        self.wrong_examples.extend(record.wrong_examples.iter().cloned());
        self.audited += record.audited;
        self.audit_failure = self.audit_failure.take().or(record.audit_failure.clone());
        for (code, (count, example)) in record.errors.clone() {
            self.failed_calls.entry(code).or_insert(FailedCalls { count: 0, example }).count += count;
        }
    }

    /// The totals of the latest phase that is no interlude.
    pub(crate) fn latest(&self, measure: Measure) -> Latency {
        let phase = self.phases.iter().rfind(|phase| !phase.interlude);
        phase.map(|phase| phase.total(measure)).unwrap_or_default()
    }

    fn seconds(&self) -> u32 {
        self.phases.last().map_or(0, |phase| phase.first_second + phase.seconds)
    }

    /// Those that the timeline has.
    fn timed_measures(&self) -> BTreeSet<Measure> {
        self.timeline.iter().map(|point| point.measure).collect()
    }

    fn series(&self, measure: Measure, region: Region) -> impl Iterator<Item = &Point> {
        self.timeline.iter().filter(move |point| (point.measure, point.region) == (measure, region))
    }

    /// Whether the cluster was shown to have kept its promises.
    pub fn verdict(&self) -> Result<()> {
        ensure!(self.wrong_answers == 0, "{} answers were wrong", self.wrong_answers);
        match &self.audit_failure {
            Some(why) => bail!("no answer was wrong, but the audit could not be finished: {why}"),
            None => Ok(()),
        }
    }

    /// Whether the figures that have targets have met them.
    pub fn verdict_on_targets(&self) -> Result<()> {
        ensure!(self.missed_targets.is_empty(), "targets were missed: {}", self.missed_targets.join("; "));
        Ok(())
    }

    /// The report as JSON.
    pub fn json(&self) -> String {
        serde_json::to_string(self).expect("all keys are strings")
    }
}

impl PhaseReport {
    /// What the totals leave out.
    pub fn in_faulty_region(&self, measure: Measure) -> Option<Latency> {
        self.latencies.get(&measure)?.regions.get(&self.faulty?).copied()
    }

    pub fn total(&self, measure: Measure) -> Latency {
        self.latencies.get(&measure).map(|breakdown| breakdown.total).unwrap_or_default()
    }
}
