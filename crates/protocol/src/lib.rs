//! Per-slot Paxos for many entity groups, with no I/O, clock or randomness.

mod disk;
mod entry;
mod ids;
mod settings;

pub use disk::*;
pub use entry::*;
pub use ids::*;
pub use settings::*;
