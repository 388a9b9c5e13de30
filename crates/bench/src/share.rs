//! How the threads and processes of one run divide it without talking: each has its share of the load, and all have
//! the same clock and the same random numbers.

use std::hash::{BuildHasher, Hash};
use std::str::FromStr;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

/// Time for the workers to start and connect.
const LEAD: Duration = Duration::from_millis(500);

/// Every `count`th of something, starting with number `index`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Slice {
    pub index: u32,
    pub count: u32,
}

impl Slice {
    pub const WHOLE: Slice = Slice { index: 0, count: 1 };
}

impl FromStr for Slice {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Slice> {
        let (index, count) = text.split_once('/').context("expected I/N, such as 0/4")?;
        let (index, count): (u16, u16) = (index.parse()?, count.parse()?);
        ensure!(index < count, "in I/N, I runs from 0 to N-1");
        Ok(Slice { index: index.into(), count: count.into() })
    }
}

/// A thread's part of a process's part of the load.
#[derive(Clone, Copy, Debug)]
pub struct Share {
    pub process: Slice,
    pub thread: Slice,
}

impl Share {
    /// A process's users are the same however many threads it has.
    pub fn slice(&self) -> Slice {
        let index = self.process.index + self.process.count * self.thread.index;
        Slice { index, count: self.process.count * self.thread.count }
    }

    /// Maps 0..1 to this share's stretch of `items`, so that all shares together cover them evenly.
    pub fn place(&self, position: f64, items: usize) -> usize {
        let in_process = (f64::from(self.thread.index) + position) / f64::from(self.thread.count);
        ((f64::from(self.process.index) + in_process) / f64::from(self.process.count) * items as f64) as usize
    }
}

/// When a run starts.
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    pub start: Instant,
    pub unix_start: Duration,
}

impl Clock {
    /// Starts at the given Unix time, or else as soon as the workers can.
    pub fn starting(at: Option<u64>) -> Result<Clock> {
        let now = SystemTime::UNIX_EPOCH.elapsed().context("this machine's clock is before 1970")?;
        let unix_start = at.map_or(now + LEAD, Duration::from_secs);
        let wait = unix_start.checked_sub(now).context("--start-at has passed; no load was sent")?;
        let start = Instant::now().checked_add(wait).context("--start-at is not a Unix time in seconds")?;
        Ok(Clock { start, unix_start })
    }

    pub fn second(&self) -> u32 {
        self.start.elapsed().as_secs() as u32
    }

    pub fn at(&self, second: u32) -> Instant {
        self.start + Duration::from_secs(second.into())
    }
}

/// Random numbers that every process draws alike from the same `subject`.
pub fn dice(subject: impl Hash) -> fastrand::Rng {
    fastrand::Rng::with_seed(rustc_hash::FxBuildHasher.hash_one(subject))
}
