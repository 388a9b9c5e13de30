//! The shard map: who the members of a cluster are, which shards each holds, and the rules by which that changes.
//!
//! An operator's [`Command`] only changes who *should* hold each shard (`placement`). Each node then takes its
//! shards over by itself, one [`Step`] at a time (`moves`). This crate does no I/O. The node stores the map,
//! spreads it and carries the steps out, and an exhaustive model (`model`) checks the rules.

#![warn(missing_docs)]

mod applicants;
mod breaks;
mod census;
mod commands;
mod creation;
mod directory;
mod epoch;
mod expiry;
mod format;
mod map;
#[cfg(test)]
mod model;
mod moves;
mod offsets;
mod placement;
mod preferences;
mod refill;
mod room;
mod salvage;
pub mod testing;

pub use applicants::Applicant;
pub use breaks::Breaks;
pub use census::{Census, Holdings};
pub use commands::{Command, Progress, Share, retirement_notice};
pub use creation::{Creation, CreationAnswer, CreationStep, FounderTicket};
pub use directory::Directory;
pub use epoch::{Epoch, Epochs, MapVersion};
pub use expiry::{Clocks, Expiry, ExpiryChange, Obstacle, Present, Reckoning, at_the_least};
pub use map::{ClusterMap, ID_COUNTER_GROUP, Member, ONE_NODE_ONLY, Place, Role, SYSTEM_GROUP, first_holder};
pub use moves::{Step, has_been_succeeded};
pub use preferences::{Preferences, USUAL_WEIGHT};
pub use room::{DiskUse, Fullness, Room};
pub use salvage::{Damage, LostShard};
