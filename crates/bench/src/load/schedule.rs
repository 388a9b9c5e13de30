//! What a run offers and breaks, phase by phase. It is fixed beforehand, so that processes on many
//! machines need agree on nothing but when it starts.

use std::sync::Arc;
use std::time::{Duration, Instant};

use quorate_lab::{Fault, Region};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Phase {
    pub name: String,
    pub seconds: u32,
    /// Operations a second, from all processes together.
    pub writes: f64,
    pub reads: f64,
    pub hot_writes: f64,
    pub hot_reads: f64,
    /// Of a megabyte each, to `mail`'s users.
    pub large_writes: f64,
    /// The region that is dark or slow. Totals and floors leave it out.
    pub faulty: Option<Region>,
    /// For each user, whether the node that is faulty holds their group.
    #[serde(skip)]
    pub victims: Option<Arc<[bool]>>,
    /// The link that is cut. Its ends' floors leave each other out.
    pub cut: Option<(Region, Region)>,
    /// It only prepares the next phase, so the table leaves it out. The timeline shows it.
    pub interlude: bool,
    /// Each at so many seconds into the phase.
    #[serde(skip)]
    pub faults: Vec<(u32, Fault)>,
}

impl Phase {
    /// A phase with this one's rates, and no faults.
    pub fn then(&self, name: impl Into<String>, seconds: u32) -> Phase {
        Phase {
            name: name.into(),
            seconds,
            faulty: None,
            cut: None,
            interlude: false,
            faults: Vec::new(),
            ..self.clone()
        }
    }

    pub fn interlude(&self, name: &str, seconds: u32) -> Phase {
        Phase { interlude: true, ..self.then(name, seconds) }
    }

    pub fn mail_rate(&self) -> f64 {
        self.writes + self.reads + self.large_writes
    }

    pub fn times(self, load: f64) -> Phase {
        Phase { writes: self.writes * load, reads: self.reads * load, ..self }
    }

    pub fn starting_with(mut self, faults: impl IntoIterator<Item = Fault>) -> Phase {
        self.faults.extend(faults.into_iter().map(|fault| (0, fault)));
        self
    }

    /// The region whose votes cannot reach `region` in time.
    pub fn lost_to(&self, region: Region) -> Option<Region> {
        match self.cut {
            Some((a, b) | (b, a)) if a == region => Some(b),
            _ => self.faulty,
        }
    }

    pub fn healthy_regions(&self) -> Vec<Region> {
        Region::ALL.into_iter().filter(|&region| Some(region) != self.faulty).collect()
    }
}

/// When an operation should have been sent. Its latency runs from here.
#[derive(Clone, Copy, Debug)]
pub struct Due {
    pub at: Instant,
    pub phase: usize,
    pub since_start: Duration,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Schedule {
    pub phases: Vec<Phase>,
}

impl Schedule {
    /// Each phase, with its number and its first second.
    pub fn spans(&self) -> impl Iterator<Item = (usize, u32, &Phase)> {
        self.phases.iter().enumerate().scan(0, |next, (number, phase)| {
            let first = std::mem::replace(next, *next + phase.seconds);
            Some((number, first, phase))
        })
    }

    /// For how long a region had been faulty when that was due.
    pub fn faulty_for(&self, due: Due) -> Duration {
        let faulty = self.phases[due.phase].faulty;
        let ailing = |phase: &&Phase| phase.faulty == faulty && !phase.interlude;
        let before = self.phases[..=due.phase].iter().rev().skip_while(ailing);
        due.since_start
            .saturating_sub(Duration::from_secs(before.map(|phase| u64::from(phase.seconds)).sum()))
    }

    pub fn seconds(&self) -> u32 {
        self.phases.iter().map(|phase| phase.seconds).sum()
    }
}
