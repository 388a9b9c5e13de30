//! Open-loop load: when operations are due, which thread sends them, and what is noted of them.

mod conductor;
mod histogram;
mod measure;
mod pacer;
mod record;
mod schedule;
mod worker;

use std::hash::{BuildHasher, Hash};

pub use conductor::{Outcome, conduct, progress_bar};
pub use histogram::Histogram;
pub use measure::{Count, Measure, floor};
pub use record::Record;
pub use schedule::{Clock, Due, Phase, Schedule};
pub use worker::{Generator, Share, Slice, Worker};

/// Random numbers that every process draws alike from the same `subject`.
pub fn dice(subject: impl Hash) -> fastrand::Rng {
    fastrand::Rng::with_seed(rustc_hash::FxBuildHasher.hash_one(subject))
}
