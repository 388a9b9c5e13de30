//! A backup: a folder or a bucket from which any group can be read as it was at any covered time.
//!
//! | File | What it holds |
//! |---|---|
//! | `label` | Which backup this is, and of which cluster. It never changes |
//! | `shards/S/N` | The Nth *increment* of shard S: the entries that its groups have had since the one before, and *images* of some groups |
//! | `latest`, `awaited` | *Tallies*: up to which time the backup is complete, and which increments must exist |
//!
//! An increment is created only if it is absent, so any replica of a shard may write the next one, and a rival loses. A *sweep*
//! adds an image of every group, a few in each increment. The increments of a finished sweep are a *base*, and nothing
//! before a base is needed to read a time after it.
//!
//! `format` has the stored types, `seal` their checksums and encryption, and `bucket` the I/O. A [`Chain`] writes a shard's
//! increments, and a [`Point`] reads them. Everything here blocks, and knows nothing of nodes.

#![warn(missing_docs)]

mod backup;
mod bucket;
mod chain;
mod error;
mod format;
mod increment;
mod point;
mod rebuild;
mod seal;

pub use backup::{Backup, TallyFile};
pub use bucket::Location;
pub use chain::{Chain, Draft, Saving};
pub use error::{Error, Result, parse_time, show_time};
pub use format::{Label, Origin, Settings, Tally};
pub use point::{Point, Seed, Survey};
pub use rebuild::Restored;
