//! A backup: a folder or a bucket from which any group can be read as it was at any covered time.
//!
//! | File | What it holds |
//! |---|---|
//! | `label` | Which backup this is, and of which cluster. It never changes |
//! | `shards/S/N` | The Nth *increment* of shard S: the entries that its groups have had since the one before, and *images* of some groups |
//! | `latest`, `awaited`, `waits/N` | *Tallies*: up to which time the backup is complete, and which increments must exist |
//!
//! An increment is created only if it is absent, so any replica of a shard may write the next one, and a rival loses. A *sweep*
//! adds an image of every group, a few in each increment. The increments of a finished sweep are a *base*, and nothing
//! before a base is needed to read a time after it. A writer that cannot read the chain makes a *break*: it begins again with a first sweep.
//!
//! `format` has the stored types, `seal` their checksums and encryption, `location` and `s3` the secrets, and `bucket`, `link` and `patience` the I/O.
//! `garbage` says what must leave. A [`Chain`] writes a shard's
//! increments, and a [`Point`] reads them. Everything here blocks, and knows nothing of nodes.

#![warn(missing_docs)]

mod backup;
mod bucket;
mod chain;
mod dealings;
mod error;
mod format;
mod gaps;
mod garbage;
mod increment;
mod keys;
mod link;
mod location;
mod patience;
mod point;
mod rebuild;
mod s3;
mod seal;
mod stretch;
mod tally;

pub use backup::{Backup, TallyFile};
pub use chain::{Chain, Draft, Saving};
pub use dealings::{counts_since, partners_since};
pub use error::{Error, Result, parse_time, show_time};
pub use format::{Appended, Dating, Exceptions, Label, Origin, Settings, Tally};
pub use garbage::Garbage;
pub use location::{KeyFingerprint, Location};
pub use patience::Patience;
pub use point::{Point, Seed, Survey};
pub use rebuild::Restored;

/// Clocks that the cluster takes to agree are at most two minutes apart, and a write gets its slot within seconds of its stamp.
/// So only a wrong date gives a time that is further ahead than this.
pub const MAX_SKEW_MICROS: u64 = 150_000_000;
