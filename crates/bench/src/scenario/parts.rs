//! `quorate bench merge`, and the files that it merges.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use quorate_lab::Region;
use serde::{Deserialize, Serialize};

use crate::Report;
use crate::load::{Outcome, Slice};

const HEADER: &[u8] = b"quorate bench part, format 3\n";

/// What one process of many saw.
#[derive(Serialize, Deserialize)]
pub struct Part {
    pub seed: u32,
    pub start: Option<u64>,
    pub origins: Vec<Region>,
    pub slice: Slice,
    pub outcome: Outcome,
}

impl Part {
    pub fn save(&self, path: &Path) -> Result<()> {
        let bytes = postcard::to_extend(self, HEADER.to_vec())?;
        fs::write(path, bytes).with_context(|| format!("cannot write {}", path.display()))
    }

    fn load(path: &Path) -> Result<Part> {
        let bytes = fs::read(path)?;
        Ok(postcard::from_bytes(bytes.strip_prefix(HEADER).context("it is not from this version's --part")?)?)
    }

    fn is_of_the_same_run(&self, other: &Part) -> bool {
        (self.seed, self.start, &self.outcome.schedule) == (other.seed, other.start, &other.outcome.schedule)
    }
}

/// Make one report from the parts that many `quorate bench mail --part` processes wrote
#[derive(Debug, clap::Args)]
pub struct Options {
    /// The parts, all of one run
    #[arg(required = true, value_name = "FILE")]
    parts: Vec<PathBuf>,
}

impl Options {
    pub fn run(&self) -> Result<Report> {
        let (mut whole, mut covered) = (None::<Part>, BTreeSet::new());
        for path in &self.parts {
            let name = path.display();
            let part = Part::load(path).with_context(|| format!("cannot read {name}"))?;
            let is_new = part.origins.iter().all(|&region| covered.insert((region, part.slice)));
            ensure!(is_new, "{name} has the same region and slice as an earlier part");
            if let Some(whole) = &mut whole {
                ensure!(whole.is_of_the_same_run(&part), "{name} has another seed, start or schedule");
                whole.outcome.record.merge(part.outcome.record);
            } else {
                whole = Some(part);
            }
        }
        let whole = whole.context("there are no parts")?;
        let mut report = Report::new(whole.seed);
        let share: f64 = covered.iter().map(|(_, slice)| 0.2 / f64::from(slice.count)).sum();
        report.figures.add("load_that_these_parts_cover_percent", (1e4 * share).round() / 100.0);
        super::mail::summarise(&mut report, &whole.outcome);
        // A window belongs to the phase in which it begins.
        let Outcome { record, schedule, .. } = &whole.outcome;
        for (number, first, phase) in schedule.spans() {
            let starts = first..(first + phase.seconds).min(schedule.seconds().saturating_sub(4));
            let by_region = Region::ALL.map(|region| record.worst_read_p99_of_5_s(region, starts.clone()));
            let worst = by_region.into_iter().fold(0.0, f64::max);
            report.phases[number].figures.add("worst_read_p99_of_5_s_in_one_region_ms", worst);
        }
        Ok(report)
    }
}
