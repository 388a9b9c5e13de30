//! Runs a range of seeds on several threads.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::Path;
use std::sync::Mutex;
use std::{fs, io, thread};

use quorate_protocol::Quorum;
use quorate_protocol::rules::{self, Rule};

use crate::random::{Outcome, Plan};
use crate::script::Shaken;

/// A range of seeds, and how to run them.
#[derive(Clone, Debug)]
pub struct Sweep {
    /// The seeds to run.
    pub seeds: Range<u64>,
    /// How many threads share the work.
    pub threads: usize,
    /// A safety rule to switch off, to see whether the checks notice.
    pub without: Option<Rule>,
    /// No more seeds are begun after this many have failed.
    pub most_failures: usize,
}

/// What a sweep has found.
#[derive(Debug, Default)]
pub struct Findings {
    /// How many seeds were run.
    pub runs: u64,
    /// The promise that each failing seed broke.
    pub failures: BTreeMap<u64, String>,
    /// For each path, how many runs took it, and how often it was taken in all.
    pub paths: BTreeMap<String, (u64, u64)>,
}

impl Sweep {
    /// Runs the random plan of each seed, in five regions.
    pub fn random_runs(&self) -> Findings {
        self.random_runs_for(Quorum::FIVE)
    }

    /// Runs the random plan of each seed, in so many regions.
    pub fn random_runs_for(&self, quorum: Quorum) -> Findings {
        self.planned_runs(|seed| Plan::draw_for(quorum, seed))
    }

    /// Runs the plan that is drawn for each seed.
    pub fn planned_runs(&self, draw: impl Fn(u64) -> Plan + Sync) -> Findings {
        self.run(|seed| draw(seed).run(false))
    }

    /// Each seed shakes one of the scripts in that folder's folders.
    pub fn shaken_scripts(&self, folder: &Path) -> io::Result<Findings> {
        let mut scripts = Vec::new();
        for inner in fs::read_dir(folder)? {
            for script in fs::read_dir(inner?.path())? {
                let path = script?.path();
                scripts.push((fs::read_to_string(&path)?, path));
            }
        }
        scripts.sort();
        Ok(self.run(|seed| {
            let (text, path) = &scripts[seed as usize % scripts.len()];
            let failure = Shaken::play(text, seed).map(|failure| format!("{failure}, in {}", path.display()));
            Outcome { failure, ..Outcome::default() }
        }))
    }

    fn run(&self, run: impl Fn(u64) -> Outcome + Sync) -> Findings {
        let shared = Mutex::new((self.seeds.clone(), Findings::default()));
        let lock = || shared.lock().expect("runs catch their own panics");
        let next_seed = || {
            let (seeds, findings) = &mut *lock();
            seeds.next().filter(|_| findings.failures.len() < self.most_failures)
        };
        let work = || {
            rules::switch_off(self.without);
            while let Some(seed) = next_seed() {
                let outcome = run(seed);
                let findings = &mut lock().1;
                findings.runs += 1;
                findings.failures.extend(outcome.failure.map(|failure| (seed, failure)));
                for (path, count) in outcome.counts {
                    let (runs, total) = findings.paths.entry(path).or_default();
                    (*runs, *total) = (*runs + u64::from(count > 0), *total + count);
                }
            }
        };
        thread::scope(|scope| (0..self.threads).for_each(|_| drop(scope.spawn(work))));
        std::mem::take(&mut lock().1)
    }
}
