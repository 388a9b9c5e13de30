//! The report as tables for a terminal.

use std::fmt::{self, Display, Formatter};

use quorate_lab::Region;

use super::{Figures, Latency, PhaseReport, Report};
use crate::load::Measure;

const LABEL: usize = 48;
const TIMELINE_COLUMNS: u32 = 96;
/// A timeline's bar rises a step at each of these.
const STEPS_MS: [f64; 7] = [5.0, 20.0, 100.0, 200.0, 350.0, 600.0, 1000.0];
const BARS: [char; 8] = ['▁', '▂', '▃', '▄', '▅', '▆', '▇', '█'];

impl Display for Report {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        writeln!(
            f,
            "{}\nseed {}; latencies in ms, from when each operation was due",
            self.command, self.seed
        )?;
        for (subject, statement) in &self.conditions {
            writeln!(f, "{subject}: {statement}")?;
        }
        self.write_timeline(f)?;
        for phase in self.phases.iter().filter(|phase| !phase.interlude) {
            if self.brief.is_empty() {
                write_in_full(f, phase)
            } else {
                write_briefly(f, phase, self.brief)
            }?;
        }
        writeln!(f, "\n{}", self.figures)?;
        self.missed_targets.iter().try_for_each(|missed| writeln!(f, "MISSED: {missed}"))?;
        for (code, calls) in &self.failed_calls {
            writeln!(f, "{} calls failed with {code}, such as: {}", calls.count, calls.example)?;
        }
        if let Some(why) = &self.audit_failure {
            writeln!(f, "THE AUDIT IS INCOMPLETE: {why}")?;
        }
        for example in &self.wrong_examples {
            writeln!(f, "WRONG: {example}")?;
        }
        writeln!(f, "{} wrong answers; {} entities read back afterwards", self.wrong_answers, self.audited)
    }
}

impl Report {
    fn write_timeline(&self, f: &mut Formatter) -> fmt::Result {
        let step = self.seconds().div_ceil(TIMELINE_COLUMNS).max(1);
        for measure in self.timed_measures() {
            writeln!(f, "\n{}: the slowest in each {step} s", measure.label())?;
            for region in Region::ALL {
                let mut slowest = vec![None::<f64>; self.seconds().div_ceil(step) as usize];
                for point in self.series(measure, region) {
                    if let Some(column) = slowest.get_mut((point.second / step) as usize) {
                        *column = Some(point.latency.max_ms.max(column.unwrap_or(0.0)));
                    }
                }
                writeln!(f, "  {region:<11}{}", slowest.into_iter().map(bar).collect::<String>())?;
            }
        }
        if self.timeline.is_empty() {
            return Ok(());
        }
        let key: String = BARS.iter().zip(STEPS_MS).map(|(bar, ms)| format!("{bar} <{ms}  ")).collect();
        writeln!(f, "  {:11}{key}█ slower  x failed", "")
    }
}

fn bar(slowest: Option<f64>) -> char {
    match slowest {
        None => ' ',
        Some(f64::INFINITY) => 'x',
        Some(ms) => BARS[STEPS_MS.partition_point(|&step| step <= ms)],
    }
}

fn write_heading(f: &mut Formatter, phase: &PhaseReport) -> fmt::Result {
    let scope = phase.faulty.map_or("", |_| "; other regions only");
    let columns =
        ["count", "failed", "done/s", "mean", "p50", "p99", "p99.9", "max"].map(|name| format!("{name:>9}"));
    writeln!(f, "\n== {} ({} s{scope})\n{:LABEL$}{}", phase.name, phase.seconds, "", columns.concat())
}

fn write_row(f: &mut Formatter, label: &str, latency: &Latency) -> fmt::Result {
    let Latency { count, failed, goodput, mean_ms, p50_ms, p99_ms, p999_ms, max_ms } = *latency;
    let times = [mean_ms, p50_ms, p99_ms, p999_ms, max_ms].map(|ms| format!("{:>9}", number(ms)));
    writeln!(
        f,
        "{label:LABEL$}{count:>9}{failed:>9}{:>9}{}",
        goodput.map(number).unwrap_or_default(),
        times.concat()
    )
}

fn write_in_full(f: &mut Formatter, phase: &PhaseReport) -> fmt::Result {
    write_heading(f, phase)?;
    for (measure, breakdown) in &phase.latencies {
        write_row(f, measure.label(), &breakdown.total)?;
        for (region, latency) in breakdown.regions.iter().filter(|_| measure.has_timeline()) {
            write_row(f, &format!("  in {region}"), latency)?;
        }
    }
    writeln!(
        f,
        "\n{:LABEL$}{}",
        "p50 / p99 by region",
        Region::ALL.map(|region| format!("{region:>15}")).concat()
    )?;
    for (measure, breakdown) in phase.latencies.iter().filter(|(measure, _)| **measure != Measure::Lateness) {
        let cell = |latency: &Latency| format!("{} / {}", number(latency.p50_ms), number(latency.p99_ms));
        let cells = Region::ALL
            .map(|region| format!("{:>15}", breakdown.regions.get(&region).map(cell).unwrap_or_default()));
        writeln!(f, "{:LABEL$}{}", measure.label(), cells.concat())?;
    }
    write!(f, "\n{}", phase.figures)
}

fn write_briefly(f: &mut Formatter, phase: &PhaseReport, measures: &[Measure]) -> fmt::Result {
    write_heading(f, phase)?;
    for (measure, breakdown) in phase.latencies.iter().filter(|(measure, _)| measures.contains(measure)) {
        write_row(f, measure.label(), &breakdown.total)?;
    }
    let names = ["aborted_attempts", "failed_calls", "server_cores", "untouched_reads_local_percent"];
    let figure =
        |name: &str| Some(format!("{} {}", name.replace('_', " "), number(phase.figures.get(name)?)));
    writeln!(f, "{}", names.into_iter().filter_map(figure).collect::<Vec<_>>().join(", "))
}

impl Display for Figures {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        let line = |(name, value): &(String, f64)| {
            writeln!(f, "{:<57}{:>9}", name.replace('_', " "), number(*value))
        };
        self.0.iter().try_for_each(line)
    }
}

/// With about three digits that matter.
fn number(value: f64) -> String {
    match value.abs() {
        f64::INFINITY => "failed".into(),
        size if size >= 100.0 || size.fract() == 0.0 => format!("{value:.0}"),
        size if (10.0..99.0).contains(&size) => format!("{value:.1}"),
        _ => format!("{value:.2}"),
    }
}
