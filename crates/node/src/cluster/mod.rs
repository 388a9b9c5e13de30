//! Who the members are, and which shards each holds.
//!
//! The map is one entity in a system group of the store itself, so it needs no master, and changes
//! to it are transactions. Every node keeps a copy, and no request waits for a newer one.

mod addresses;
mod census;
mod commands;
mod create;
mod directory;
mod founding;
mod gossip;
mod home;
mod join;
mod map;
#[cfg(test)]
mod model;
mod mover;
mod moves;
mod newcomer;
mod placement;
mod salvage;
mod standby;
mod system;
#[cfg(test)]
pub mod testing;

pub use addresses::{load_addresses, save_addresses};
pub use commands::{Command, Progress, Share};
pub use create::{Created, create_cluster};
pub use directory::Directory;
pub use founding::{CreationAnswer, CreationStep, Ticket, found_seats};
pub use home::Home;
pub use map::{ClusterMap, Member, Place, Role};
pub use newcomer::await_membership;
pub use salvage::{Damage, LostShard};
pub use standby::await_vacancy;
pub use system::SYSTEM_GROUP;
