//! The report as one web page that needs no other file.

use quorate_lab::Region;

use super::chart::{Chart, Scale, escape};
use super::{Latency, Report};
use crate::load::Measure;

const STYLE: &str = "body{font:15px sans-serif;max-width:1000px;margin:2em auto;padding:0 1em}\
    h1{font:bold 17px monospace}body>svg{margin:1em 0}pre{font-size:12px;overflow-x:auto}";

impl Report {
    /// The report as one web page, with its charts.
    pub fn html(&self) -> String {
        let mut charts = self.curve_charts();
        for measure in self.timed_measures() {
            charts.push(self.over_time(measure, "p99 in each second (ms)", Scale::Logarithmic, |l| l.p99_ms));
            charts.push(self.over_time(
                measure,
                "the slowest in each second (ms)",
                Scale::Logarithmic,
                |l| l.max_ms,
            ));
            charts.push(self.over_time(measure, "successes in each second", Scale::Linear, goodput));
        }
        let charts: String = charts.iter().map(Chart::to_string).collect();
        let (command, tables) = (escape(&self.command), escape(&self.to_string()));
        format!(
            "<!doctype html><html lang=en><meta charset=utf-8><title>{command}</title><style>{STYLE}</style>\n\
             <h1>{command}</h1><p>Seed {}. {} wrong answers. A cross above a plot marks failures.</p>\n\
             {charts}<pre>{tables}</pre></html>\n",
            self.seed, self.wrong_answers,
        )
    }

    fn over_time(&self, measure: Measure, what: &str, y: Scale, value: fn(&Latency) -> f64) -> Chart {
        let line = |region: Region| {
            let points = self
                .series(measure, region)
                .map(|point| (f64::from(point.second) + 0.5, value(&point.latency)));
            (region.to_string(), points.collect())
        };
        let phases = self.phases.iter().filter(|phase| !phase.interlude);
        let bands =
            phases.map(|p| (p.name.clone(), p.first_second.into(), (p.first_second + p.seconds).into()));
        let title = format!("{}: {what}", measure.label());
        Chart {
            title,
            x_label: "seconds",
            x: Scale::Linear,
            y,
            lines: Region::ALL.map(line).into(),
            bands: bands.collect(),
        }
    }

    fn curve_charts(&self) -> Vec<Chart> {
        let chart = |title: &str, value: fn(&Latency) -> f64| {
            let lines = self.curves.iter().map(|curve| {
                (
                    curve.name.clone(),
                    curve.points.iter().map(|(offered, latency)| (*offered, value(latency))).collect(),
                )
            });
            let (x, y) = (Scale::Logarithmic, Scale::Logarithmic);
            Chart {
                title: title.into(),
                x_label: "writes offered a second",
                x,
                y,
                lines: lines.collect(),
                bands: Vec::new(),
            }
        };
        if self.curves.is_empty() {
            return Vec::new();
        }
        vec![
            chart("goodput (writes a second)", goodput),
            chart("p99 of a whole write (ms)", |latency| latency.p99_ms),
        ]
    }
}

fn goodput(latency: &Latency) -> f64 {
    latency.goodput.unwrap_or(0.0)
}
