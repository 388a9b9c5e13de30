//! Who the members are, and which shards each holds.
//!
//! The map is one entity in a system group of the store itself, so it needs no master, and changes
//! to it are transactions. Every node keeps a copy, and no request waits for a newer one.

mod commands;
mod directory;
mod founding;
mod gossip;
mod join;
mod map;
mod mover;
mod placement;
mod system;
#[cfg(test)]
mod testing;

pub use commands::{Command, Progress, Share};
pub use directory::Directory;
pub use founding::{Witness, founding_map};
pub use join::{join, welcome};
pub use map::{ClusterMap, Member, Place, Role};
pub use system::SYSTEM_GROUP;
