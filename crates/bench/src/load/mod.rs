//! Open-loop load: when operations are due, which thread sends them, and what is noted of them.

mod conductor;
mod histogram;
mod measure;
mod pacer;
mod record;
mod schedule;
mod worker;

pub use conductor::{Outcome, conduct, progress_bar};
pub use histogram::Histogram;
pub use measure::{Count, Measure};
pub use record::Record;
pub use schedule::{Due, Phase, Schedule};
pub use worker::{Generator, Worker};

pub use crate::share::{Clock, Share, Slice, dice};
